/* The records of the control socket protocol. */
#ifndef KORU_MESSAGES_H
#define KORU_MESSAGES_H

#include <cjson/cJSON.h>
#include <limits.h>

#include "koru/runner.h"

/* The zero value is no model. A present digest with empty text is the built-in model. */
typedef struct {
    bool present;
    char text[65];
} koru_digest;

typedef struct {
    char model_directory[PATH_MAX];
    koru_digest fallback;
    koru_digest preload;
    koru_digest retained;
    koru_digest permitted;
    double grant_deadline_millis;
    double lease_deadline_millis;
    double revert_sequence;
} koru_assignment;

bool koru_is_same_digest(koru_digest first, koru_digest second);

/* Returns the empty string if the field is absent. */
const char *koru_get_text(const cJSON *message, const char *name);
bool koru_has_type(const cJSON *message, const char *type);
void koru_parse_assignment(const cJSON *message, koru_assignment *assignment);

/* Returns the model that must run now, or no model if the robot must leave service. */
koru_digest koru_select_digest(const koru_assignment *assignment, koru_digest running);

cJSON *koru_create_message(const char *type);
cJSON *koru_create_model_message(const char *type, koru_digest digest);
cJSON *koru_create_report_message(const koru_report *report);

#endif
