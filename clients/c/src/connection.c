#include "connection.h"

#include <errno.h>
#include <fcntl.h>
#include <inttypes.h>
#include <poll.h>
#include <string.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <unistd.h>

#include "socket.h"
#include "support.h"

enum {
    PROTOCOL_VERSION = 2,
    RECONNECT_DELAY_MILLIS = 500,
    MAX_UNSENT_BYTES = 2 * 1024 * 1024,
    CLOSE_TIMEOUT_MILLIS = 2000,
    /* Fits in the space that a full socket gains when its buffer is enlarged. */
    MAX_FINAL_BYTES = 64 * 1024,
};

static const char REPORT_PREFIX[] = "{\"type\":\"report\"";
static const char DETACH_LINE[] = "{\"type\":\"detach\"}\n";

typedef struct {
    char *bytes;
    size_t size;
    size_t capacity;
} byte_queue;

struct koru_connection {
    char *socket_path;
    char *component;
    const koru_callbacks *callbacks;
    koru_socket socket;
    int64_t next_attempt_millis;
    byte_queue received;
    byte_queue unsent;
    bool attached;
    bool attach_refused;
    double unconfirmed_report_count;
    double saved_report_count;
    /* The process that last connected. A forked worker has a copy of its counts. */
    pid_t owner_id;
    char client_id[17];
    double confirmed_report_count;
    bool identified;
    bool accepts_digests;
};

static void append_bytes(byte_queue *queue, const char *bytes, size_t size) {
    if (queue->size + size > queue->capacity) {
        queue->capacity = 2 * (queue->size + size);
        queue->bytes = require_allocation(realloc(queue->bytes, queue->capacity));
    }
    memcpy(queue->bytes + queue->size, bytes, size);
    queue->size += size;
}

static void remove_bytes(byte_queue *queue, size_t size) {
    queue->size -= size;
    memmove(queue->bytes, queue->bytes + size, queue->size);
}

/* Includes the line feed. Returns 0 without a complete line. */
static size_t get_line_size(const byte_queue *queue) {
    const char *end = queue->size == 0 ? NULL : memchr(queue->bytes, '\n', queue->size);
    return end == NULL ? 0 : (size_t)(end - queue->bytes) + 1;
}

/* Returns true if result, from recv or send, is progress. Closes the socket if it is a failure. */
static bool check_transfer(koru_connection *connection, ssize_t result) {
    if (result == 0 || (result < 0 && errno != EAGAIN && errno != EINTR)) {
        log_error(connection->callbacks, "The connection to the agent failed",
                  result == 0 ? "closed by the agent" : strerror(errno));
        koru_close_socket(&connection->socket);
    }
    return result > 0;
}

/* Reading comes first, so that a failed write does not discard the last confirmations. */
static void transfer_bytes(koru_connection *connection) {
    while (connection->socket.open) {
        char buffer[4096];
        ssize_t size = recv(connection->socket.descriptor, buffer, sizeof buffer, 0);
        if (!check_transfer(connection, size)) {
            break;
        }
        append_bytes(&connection->received, buffer, (size_t)size);
    }
    while (connection->socket.open && connection->unsent.size > 0) {
        ssize_t size =
            send(connection->socket.descriptor, connection->unsent.bytes, connection->unsent.size, MSG_NOSIGNAL);
        if (!check_transfer(connection, size)) {
            break;
        }
        remove_bytes(&connection->unsent, (size_t)size);
    }
}

static bool send_number(koru_connection *connection, const char *type, const char *name, double value) {
    cJSON *message = koru_create_message(type);
    require_allocation(cJSON_AddNumberToObject(message, name, value));
    return koru_send_message(connection, message);
}

/* Its offset is that of the last report_count reports. */
static cJSON *create_numbering_message(const koru_connection *connection, const char *type, double report_count) {
    cJSON *message = koru_create_message(type);
    double offset = connection->confirmed_report_count + connection->unconfirmed_report_count - report_count;
    require_allocation(cJSON_AddStringToObject(message, "client_id", connection->client_id));
    require_allocation(cJSON_AddNumberToObject(message, "offset", offset));
    return message;
}

static cJSON *add_clock(cJSON *message) {
    require_allocation(cJSON_AddNumberToObject(message, "clock_millis", (double)get_boot_time_millis()));
    return message;
}

/* Declares the last report_count reports as a gap. */
static void send_gap(koru_connection *connection, double report_count) {
    if (report_count > 0) {
        koru_send_message(connection, create_numbering_message(connection, "gap_id", report_count));
        send_number(connection, "gap", "report_count", report_count);
    }
}

static void resume_reports(koru_connection *connection) {
    double report_count = connection->unconfirmed_report_count;
    koru_send_message(connection, add_clock(create_numbering_message(connection, "identify", report_count)));
    send_gap(connection, report_count);
}

/* The next agent reads the gaps in this directory. */
static void create_gap_file(const koru_connection *connection) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s.gaps/%s-%.0f-%.0f", connection->socket_path, connection->client_id,
             connection->confirmed_report_count, connection->unconfirmed_report_count);
    int descriptor = open(path, O_WRONLY | O_CREAT | O_CLOEXEC, 0660);
    if (descriptor < 0) {
        log_error(connection->callbacks, "Cannot declare the unconfirmed reports as a gap", strerror(errno));
    } else {
        close(descriptor);
    }
}

/* Drops the lines that start after MAX_FINAL_BYTES, and returns how many of them are reports. */
static int truncate_queue(byte_queue *queue) {
    size_t kept_size = queue->size;
    int report_count = 0;
    for (size_t offset = queue->size; offset-- > MAX_FINAL_BYTES;) {
        if (queue->bytes[offset] == '\n') {
            size_t prefix_size = sizeof REPORT_PREFIX - 1;
            report_count +=
                kept_size - offset > prefix_size && memcmp(queue->bytes + offset + 1, REPORT_PREFIX, prefix_size) == 0;
            kept_size = offset + 1;
        }
    }
    queue->size = kept_size;
    return report_count;
}

/* The agent counts a close without this request as a crash. */
static void send_detach(koru_connection *connection) {
    if (connection->socket.open) {
        setsockopt(connection->socket.descriptor, SOL_SOCKET, SO_SNDBUF, &(int){MAX_UNSENT_BYTES}, sizeof(int));
        append_bytes(&connection->unsent, DETACH_LINE, sizeof DETACH_LINE - 1);
        transfer_bytes(connection);
    }
}

static void open_connection(koru_connection *connection) {
    connection->owner_id = getpid();
    connection->received.size = connection->unsent.size = 0;
    connection->saved_report_count = 0;
    connection->identified = false;
    connection->accepts_digests = false;
    koru_open_socket(&connection->socket, connection->socket_path);
}

static void discard_messages(koru_connection *connection, int timeout_millis) {
    for (cJSON *message = koru_receive_message(connection, timeout_millis); message != NULL;
         message = koru_receive_message(connection, 0)) {
        cJSON_Delete(message);
    }
}

static void wait_for_confirmation(koru_connection *connection, int64_t deadline_millis) {
    discard_messages(connection, 0);
    for (int64_t timeout_millis = deadline_millis - get_boot_time_millis();
         connection->socket.open && connection->unconfirmed_report_count > 0 && timeout_millis > 0;
         timeout_millis = deadline_millis - get_boot_time_millis()) {
        discard_messages(connection, (int)timeout_millis);
    }
}

static void flush_queue(koru_connection *connection, int64_t deadline_millis) {
    for (int64_t timeout_millis = CLOSE_TIMEOUT_MILLIS;
         connection->socket.open && connection->unsent.size > 0 && timeout_millis > 0;
         timeout_millis = deadline_millis - get_boot_time_millis()) {
        poll(&(struct pollfd){.fd = connection->socket.descriptor, .events = POLLOUT}, 1, (int)timeout_millis);
        transfer_bytes(connection);
    }
}

koru_connection *koru_create_connection(const char *socket_path, const char *component,
                                        const koru_callbacks *callbacks) {
    koru_connection *connection = require_allocation(calloc(1, sizeof *connection));
    connection->socket_path = require_allocation(strdup(socket_path));
    connection->component = require_allocation(strdup(component));
    connection->callbacks = callbacks;
    connection->owner_id = getpid();
    uint64_t client_id = (uint64_t)get_boot_time_millis();
    while (getrandom(&client_id, sizeof client_id, 0) < 0 && errno == EINTR) {
    }
    snprintf(connection->client_id, sizeof connection->client_id, "%016" PRIx64, client_id);
    return connection;
}

void koru_destroy_connection(koru_connection *connection) {
    discard_messages(connection, 0);
    if (connection->owner_id != getpid()) {
        connection->unconfirmed_report_count = 0;
    }
    if (!connection->socket.open && connection->unconfirmed_report_count > 0) {
        open_connection(connection);
        resume_reports(connection);
    }
    int64_t deadline_millis = get_boot_time_millis() + CLOSE_TIMEOUT_MILLIS;
    flush_queue(connection, deadline_millis);
    if (connection->socket.open && connection->unconfirmed_report_count > 0) {
        send_gap(connection, truncate_queue(&connection->unsent));
        /* An agent that saves everything after the deadline deletes the gap file of this id. */
        koru_send_message(connection, create_numbering_message(connection, "gap_id", 0));
    }
    send_detach(connection);
    wait_for_confirmation(connection, deadline_millis);
    if (connection->unconfirmed_report_count > 0) {
        create_gap_file(connection);
    }
    koru_close_socket(&connection->socket);
    free(connection->socket_path);
    free(connection->component);
    free(connection->received.bytes);
    free(connection->unsent.bytes);
    free(connection);
}

bool koru_accepts_digests(const koru_connection *connection) {
    return connection->accepts_digests;
}

bool koru_is_connected(const koru_connection *connection) {
    return connection->socket.open;
}

bool koru_is_awaiting_assignment(const koru_connection *connection) {
    return connection->socket.open && !connection->attached && !connection->attach_refused;
}

static void send_attach(koru_connection *connection) {
    cJSON *message = koru_create_message("attach");
    require_allocation(cJSON_AddNumberToObject(message, "version", PROTOCOL_VERSION));
    /* An agent without components refuses the field. */
    if (strcmp(connection->component, KORU_MAIN_COMPONENT) != 0) {
        require_allocation(cJSON_AddStringToObject(message, "component", connection->component));
    }
    koru_send_message(connection, message);
}

bool koru_try_attach(koru_connection *connection) {
    int64_t now_millis = get_boot_time_millis();
    if ((connection->socket.open && !connection->attach_refused) || now_millis < connection->next_attempt_millis) {
        return false;
    }
    connection->next_attempt_millis = now_millis + RECONNECT_DELAY_MILLIS;
    connection->attached = connection->attach_refused = false;
    bool is_new_connection = !connection->socket.open;
    if (is_new_connection) {
        open_connection(connection);
    }
    send_attach(connection);
    if (is_new_connection) {
        /* Before the answer to attach, an earlier agent's refusal would look like that answer. */
        resume_reports(connection);
    }
    return connection->socket.open;
}

bool koru_send_message(koru_connection *connection, cJSON *message) {
    if (koru_has_type(message, "report")) {
        connection->unconfirmed_report_count++;
        if (connection->identified) {
            add_clock(message);
        }
    }
    if (connection->unsent.size > MAX_UNSENT_BYTES) {
        /* The next connection declares the gap. */
        truncate_queue(&connection->unsent);
        send_detach(connection);
        koru_close_socket(&connection->socket);
    }
    if (connection->socket.open) {
        char *line = require_allocation(cJSON_PrintUnformatted(message));
        append_bytes(&connection->unsent, line, strlen(line));
        append_bytes(&connection->unsent, "\n", 1);
        cJSON_free(line);
        transfer_bytes(connection);
    }
    cJSON_Delete(message);
    return connection->socket.open;
}

static void handle_message(koru_connection *connection, const cJSON *message) {
    if (koru_has_type(message, "saved")) {
        double report_count = cJSON_GetNumberValue(cJSON_GetObjectItem(message, "report_count"));
        connection->unconfirmed_report_count -= report_count - connection->saved_report_count;
        connection->confirmed_report_count += report_count - connection->saved_report_count;
        connection->saved_report_count = report_count;
    } else if (koru_has_type(message, "identified")) {
        connection->identified = true;
        connection->accepts_digests = cJSON_IsTrue(cJSON_GetObjectItem(message, "accepts_digests"));
    } else if (koru_has_type(message, "error") && !connection->attached) {
        connection->attach_refused = true;
    } else if (koru_has_type(message, "assignment")) {
        connection->attached = true;
        connection->attach_refused = false;
    }
}

cJSON *koru_receive_message(koru_connection *connection, int timeout_millis) {
    if (get_line_size(&connection->received) == 0 && connection->socket.open) {
        poll(&(struct pollfd){.fd = connection->socket.descriptor, .events = POLLIN}, 1, timeout_millis);
        transfer_bytes(connection);
    }
    size_t line_size = get_line_size(&connection->received);
    if (line_size == 0) {
        return NULL;
    }
    cJSON *message = cJSON_ParseWithLength(connection->received.bytes, line_size);
    remove_bytes(&connection->received, line_size);
    if (message == NULL) {
        log_error(connection->callbacks, "The connection to the agent failed", "a line is not JSON");
        koru_close_socket(&connection->socket);
    }
    handle_message(connection, message);
    return message;
}
