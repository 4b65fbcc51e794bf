/* Non-blocking Unix domain sockets that child processes do not inherit. A forked worker that kept the socket would hide
 * its parent's crash from the agent. */
#ifndef KORU_SOCKET_H
#define KORU_SOCKET_H

#include <stdbool.h>
#include <sys/queue.h>

/* The zero value is closed. An open socket must not move in memory. */
typedef struct koru_socket {
    bool open;
    int descriptor;
    LIST_ENTRY(koru_socket) links;
} koru_socket;

/* Connects to path, or else to the address that the agent uses while its directory is read-only. */
void koru_open_socket(koru_socket *client, const char *path);
void koru_close_socket(koru_socket *client);

#endif
