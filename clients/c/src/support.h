/* The clock, allocation and logging of the library. */
#ifndef KORU_SUPPORT_H
#define KORU_SUPPORT_H

#include <stdio.h>
#include <stdlib.h>
#include <time.h>

#include "koru/runner.h"

/* The clock of the agent's deadlines. It continues during a system suspend. */
static inline int64_t get_boot_time_millis(void) {
    struct timespec now;
    clock_gettime(CLOCK_BOOTTIME, &now);
    return (int64_t)now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

/* Aborts if an allocation failed, because a runner that loses messages cannot follow a rollback. */
static inline void *require_allocation(void *pointer) {
    if (pointer == NULL) {
        fputs("koru: out of memory\n", stderr);
        abort();
    }
    return pointer;
}

static inline void log_error(const koru_callbacks *callbacks, const char *event, const char *detail) {
    char message[512];
    snprintf(message, sizeof message, "%s: %s", event, detail);
    if (callbacks->log_error != NULL) {
        callbacks->log_error(message, callbacks->context);
    } else {
        fprintf(stderr, "koru: %s\n", message);
    }
}

#endif
