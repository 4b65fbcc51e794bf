/* Loads models on background threads. It holds two, counting loads in progress. Only a fallback may exceed that. */
#ifndef KORU_LOADER_H
#define KORU_LOADER_H

#include <sys/queue.h>

#include "connection.h"

typedef struct {
    const koru_callbacks *callbacks;
    koru_connection *connection;
    LIST_HEAD(, koru_load) loads;
} koru_loader;

/* Returns NULL unless the model is loaded. */
void *koru_find_model(const koru_loader *loader, koru_digest digest);
void koru_update_loads(koru_loader *loader, const koru_assignment *assignment, koru_digest running);

/* The load of digest must have ended. */
void koru_discard_failed_model(koru_loader *loader, koru_digest digest);
void koru_reset_announcements(koru_loader *loader);

/* Waits for the loads in progress. */
void koru_unload_models(koru_loader *loader);

#endif
