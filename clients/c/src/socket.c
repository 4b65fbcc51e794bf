#include "socket.h"

#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

static LIST_HEAD(, koru_socket) open_sockets;
static pthread_mutex_t open_sockets_mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_once_t fork_handlers_once = PTHREAD_ONCE_INIT;

static void lock_sockets(void) {
    pthread_mutex_lock(&open_sockets_mutex);
}

static void unlock_sockets(void) {
    pthread_mutex_unlock(&open_sockets_mutex);
}

static void close_locked_socket(koru_socket *client) {
    if (client->open) {
        close(client->descriptor);
        client->open = false;
        LIST_REMOVE(client, links);
    }
}

static void close_inherited_sockets(void) {
    while (!LIST_EMPTY(&open_sockets)) {
        close_locked_socket(LIST_FIRST(&open_sockets));
    }
    unlock_sockets();
}

static void register_fork_handlers(void) {
    pthread_atfork(lock_sockets, unlock_sockets, close_inherited_sockets);
}

static bool try_connect(int descriptor, const char *path, const char *suffix) {
    struct sockaddr_un address = {.sun_family = AF_UNIX};
    int path_descriptor = -1;
    if (snprintf(address.sun_path, sizeof address.sun_path, "%s%s", path, suffix) >= (int)sizeof address.sun_path) {
        char long_path[PATH_MAX];
        snprintf(long_path, sizeof long_path, "%s%s", path, suffix);
        path_descriptor = open(long_path, O_PATH | O_CLOEXEC);
        snprintf(address.sun_path, sizeof address.sun_path, "/proc/self/fd/%d", path_descriptor);
    }
    bool connected = connect(descriptor, (struct sockaddr *)&address, sizeof address) == 0;
    if (path_descriptor >= 0) {
        close(path_descriptor);
    }
    return connected;
}

void koru_open_socket(koru_socket *client, const char *path) {
    pthread_once(&fork_handlers_once, register_fork_handlers);
    lock_sockets();
    client->descriptor = socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
    client->open = client->descriptor >= 0;
    if (client->open) {
        LIST_INSERT_HEAD(&open_sockets, client, links);
        if (!try_connect(client->descriptor, path, "") && !try_connect(client->descriptor, path, ".fallback")) {
            close_locked_socket(client);
        }
    }
    unlock_sockets();
}

void koru_close_socket(koru_socket *client) {
    lock_sockets();
    close_locked_socket(client);
    unlock_sockets();
}
