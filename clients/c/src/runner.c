#include "koru/runner.h"

#include <errno.h>
#include <string.h>

#include "loader.h"
#include "support.h"

enum { WAIT_MILLIS = 500, WAIT_PERIOD_MILLIS = 10000, SAFE_POINT_PERIOD_MILLIS = 100, IDLE_POLL_PERIOD_MILLIS = 5000 };

/* After this long without a read, renewals may have filled the socket's buffer. */
enum { BACKLOG_TIMEOUT_MILLIS = 30000 };

enum { MAX_COMPONENT_LENGTH = 32 };

static const koru_digest NO_MODEL;

struct koru_runner {
    koru_callbacks callbacks;
    koru_connection *connection;
    koru_loader loader;
    koru_assignment assignment;
    koru_digest running;
    /* When running replaced another model, or 0. */
    int64_t switch_millis;
    double confirmed_revert_sequence;
    int64_t next_safe_point_millis;
    int64_t next_wait_millis;
    /* 0 before the first poll. */
    int64_t last_poll_millis;
};

static void announce_running_model(koru_runner *runner) {
    cJSON *message = koru_create_model_message("running", runner->running);
    require_allocation(cJSON_AddNumberToObject(message, "revert_sequence", runner->assignment.revert_sequence));
    if (koru_send_message(runner->connection, message)) {
        runner->confirmed_revert_sequence = runner->assignment.revert_sequence;
    }
}

static void handle_message(koru_runner *runner, const cJSON *message) {
    if (koru_has_type(message, "assignment")) {
        koru_parse_assignment(message, &runner->assignment);
        if (runner->assignment.revert_sequence != runner->confirmed_revert_sequence) {
            announce_running_model(runner);
        }
    } else if (koru_has_type(message, "safe_stop")) {
        runner->callbacks.stop_robot(koru_get_text(message, "reason"), runner->callbacks.context);
    } else if (koru_has_type(message, "error")) {
        log_error(&runner->callbacks, "The agent refused a request", koru_get_text(message, "message"));
    }
}

/* Returns true if one of the messages is a status. */
static bool handle_messages(koru_runner *runner, int timeout_millis) {
    bool has_status = false;
    for (cJSON *message = koru_receive_message(runner->connection, timeout_millis); message != NULL;
         message = koru_receive_message(runner->connection, 0)) {
        has_status |= koru_has_type(message, "status");
        handle_message(runner, message);
        cJSON_Delete(message);
    }
    return has_status;
}

/* The status follows the assignment that the agent could not write to a full socket. */
static void handle_backlog(koru_runner *runner) {
    int64_t deadline_millis = get_boot_time_millis() + WAIT_MILLIS;
    koru_send_message(runner->connection, koru_create_message("get_status"));
    int64_t timeout_millis = WAIT_MILLIS;
    while (koru_is_connected(runner->connection) && timeout_millis > 0 &&
           !handle_messages(runner, (int)timeout_millis)) {
        timeout_millis = deadline_millis - get_boot_time_millis();
    }
}

static void process_messages(koru_runner *runner, int timeout_millis) {
    int64_t now_millis = get_boot_time_millis();
    if (now_millis - runner->last_poll_millis >= BACKLOG_TIMEOUT_MILLIS) {
        handle_backlog(runner);
    }
    runner->last_poll_millis = now_millis;
    handle_messages(runner, timeout_millis);
    if (!koru_is_connected(runner->connection)) {
        runner->assignment.preload = runner->assignment.permitted = NO_MODEL;
    }
    if (koru_try_attach(runner->connection)) {
        koru_reset_announcements(&runner->loader);
        announce_running_model(runner);
    }
    koru_update_loads(&runner->loader, &runner->assignment, runner->running);
}

static void switch_model(koru_runner *runner) {
    koru_digest digest = koru_select_digest(&runner->assignment, runner->running);
    if (koru_find_model(&runner->loader, digest) == NULL) {
        koru_digest fallback = runner->assignment.fallback;
        digest = koru_find_model(&runner->loader, fallback) == NULL ? NO_MODEL : fallback;
    }
    if (!koru_is_same_digest(digest, runner->running)) {
        runner->switch_millis = runner->running.present ? get_boot_time_millis() : 0;
        runner->running = digest;
        announce_running_model(runner);
        koru_update_loads(&runner->loader, &runner->assignment, digest);
    }
}

static bool is_grant_needed(const koru_runner *runner) {
    koru_digest digest = runner->assignment.preload;
    return !koru_is_same_digest(digest, runner->running) && koru_find_model(&runner->loader, digest) != NULL;
}

/* The fallback that the previous agent assigned may have been revoked since. */
static bool is_assignment_needed(const koru_runner *runner) {
    return runner->assignment.fallback.present && koru_is_awaiting_assignment(runner->connection);
}

static void wait_while(koru_runner *runner, bool (*condition)(const koru_runner *)) {
    int64_t now_millis = get_boot_time_millis();
    if (!condition(runner) || now_millis < runner->next_wait_millis) {
        return;
    }
    runner->next_wait_millis = now_millis + WAIT_PERIOD_MILLIS;
    int64_t deadline_millis = now_millis + WAIT_MILLIS;
    for (; condition(runner) && now_millis < deadline_millis; now_millis = get_boot_time_millis()) {
        process_messages(runner, (int)(deadline_millis - now_millis));
        switch_model(runner);
    }
}

static void request_grant(koru_runner *runner) {
    int64_t now_millis = get_boot_time_millis();
    if (!is_grant_needed(runner) || now_millis < runner->next_safe_point_millis) {
        return;
    }
    runner->next_safe_point_millis = now_millis + SAFE_POINT_PERIOD_MILLIS;
    cJSON *message = koru_create_model_message("safe_point", runner->assignment.preload);
    require_allocation(cJSON_AddNumberToObject(message, "clock_millis", (double)now_millis));
    koru_send_message(runner->connection, message);
    wait_while(runner, is_grant_needed);
}

static cJSON *name_model(const koru_runner *runner, cJSON *report) {
    if (runner->running.present && koru_accepts_digests(runner->connection)) {
        require_allocation(cJSON_AddStringToObject(report, "digest", runner->running.text));
        if (runner->switch_millis != 0) {
            double running_millis = (double)(get_boot_time_millis() - runner->switch_millis);
            require_allocation(cJSON_AddNumberToObject(report, "running_millis", running_millis));
        }
    }
    return report;
}

static bool is_valid_component(const char *name) {
    return name != NULL && name[0] >= 'a' && name[0] <= 'z' && strlen(name) <= MAX_COMPONENT_LENGTH &&
           name[strspn(name, "abcdefghijklmnopqrstuvwxyz0123456789-_")] == '\0';
}

koru_runner *koru_create_runner(const char *socket_path, const koru_callbacks *callbacks) {
    return koru_create_component_runner(socket_path, KORU_MAIN_COMPONENT, callbacks);
}

koru_runner *koru_create_component_runner(const char *socket_path, const char *component,
                                          const koru_callbacks *callbacks) {
    if (socket_path == NULL || !is_valid_component(component) || callbacks == NULL || callbacks->load_model == NULL ||
        callbacks->unload_model == NULL || callbacks->stop_robot == NULL) {
        errno = EINVAL;
        return NULL;
    }
    koru_runner *runner = require_allocation(calloc(1, sizeof *runner));
    runner->callbacks = *callbacks;
    runner->connection = koru_create_connection(socket_path, component, &runner->callbacks);
    runner->loader = (koru_loader){.callbacks = &runner->callbacks, .connection = runner->connection};
    return runner;
}

void *koru_select_model(koru_runner *runner) {
    process_messages(runner, 0);
    wait_while(runner, is_assignment_needed);
    switch_model(runner);
    request_grant(runner);
    return koru_find_model(&runner->loader, runner->running);
}

bool koru_is_revert_due(koru_runner *runner) {
    process_messages(runner, 0);
    koru_digest running = runner->running;
    return running.present && !koru_is_same_digest(running, runner->assignment.fallback) &&
           !koru_is_same_digest(running, koru_select_digest(&runner->assignment, running));
}

bool koru_send_report(koru_runner *runner, const koru_report *report) {
    /* The first report needs a connection. */
    if (runner->last_poll_millis == 0) {
        process_messages(runner, 0);
    }
    bool sent = koru_send_message(runner->connection, name_model(runner, koru_create_report_message(report)));
    /* An idle robot may only report, and must still reconnect and start its loads. */
    if (get_boot_time_millis() - runner->last_poll_millis >= IDLE_POLL_PERIOD_MILLIS) {
        process_messages(runner, 0);
    }
    return sent;
}

void koru_report_failure(koru_runner *runner) {
    if (runner->running.present) {
        koru_discard_failed_model(&runner->loader, runner->running);
        runner->running = NO_MODEL;
    }
}

void koru_close_runner(koru_runner *runner) {
    if (runner != NULL) {
        koru_destroy_connection(runner->connection);
        koru_unload_models(&runner->loader);
        free(runner);
    }
}
