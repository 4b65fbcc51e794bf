/* A connection to the control socket that never blocks on a frozen agent. It declares the reports that the agent did
 * not confirm as a gap on the next connection. */
#ifndef KORU_CONNECTION_H
#define KORU_CONNECTION_H

#include "messages.h"

typedef struct koru_connection koru_connection;

#define KORU_MAIN_COMPONENT "main"

koru_connection *koru_create_connection(const char *socket_path, const char *component,
                                        const koru_callbacks *callbacks);

/* Detaches first. The reports that the agent does not save in time become a gap. */
void koru_destroy_connection(koru_connection *connection);

/* Returns whether the agent lets a report name its model. */
bool koru_accepts_digests(const koru_connection *connection);

bool koru_is_connected(const koru_connection *connection);
bool koru_is_awaiting_assignment(const koru_connection *connection);

/* Attaches again after a close or a refusal, if an attempt is due. Returns true if the request was sent. */
bool koru_try_attach(koru_connection *connection);

/* Queues and frees message. Returns false if the connection is closed or its buffer is full. */
bool koru_send_message(koru_connection *connection, cJSON *message);

/* Returns the next message, which the caller frees, or NULL if none is complete after timeout_millis. */
cJSON *koru_receive_message(koru_connection *connection, int timeout_millis);

#endif
