#include "messages.h"

#include <string.h>

#include "support.h"

/* One more than the agent keeps, so that it names the omission. More could make a line too long. */
enum { MAX_NUMBER_COUNT = 513 };

bool koru_is_same_digest(koru_digest first, koru_digest second) {
    return first.present == second.present && strcmp(first.text, second.text) == 0;
}

const char *koru_get_text(const cJSON *message, const char *name) {
    const char *text = cJSON_GetStringValue(cJSON_GetObjectItem(message, name));
    return text == NULL ? "" : text;
}

bool koru_has_type(const cJSON *message, const char *type) {
    return strcmp(koru_get_text(message, "type"), type) == 0;
}

static koru_digest parse_digest(const cJSON *message, const char *name) {
    koru_digest digest = {.present = cJSON_IsString(cJSON_GetObjectItem(message, name))};
    snprintf(digest.text, sizeof digest.text, "%s", koru_get_text(message, name));
    return digest;
}

void koru_parse_assignment(const cJSON *message, koru_assignment *assignment) {
    const cJSON *permit = cJSON_GetObjectItem(message, "permit");
    snprintf(assignment->model_directory, sizeof assignment->model_directory, "%s",
             koru_get_text(message, "model_directory"));
    assignment->fallback = parse_digest(message, "fallback_digest");
    assignment->preload = parse_digest(message, "preload_digest");
    assignment->retained = parse_digest(message, "retained_digest");
    assignment->permitted = parse_digest(permit, "digest");
    assignment->grant_deadline_millis = cJSON_GetNumberValue(cJSON_GetObjectItem(permit, "grant_deadline_millis"));
    assignment->lease_deadline_millis = cJSON_GetNumberValue(cJSON_GetObjectItem(permit, "lease_deadline_millis"));
    assignment->revert_sequence = cJSON_GetNumberValue(cJSON_GetObjectItem(message, "revert_sequence"));
}

koru_digest koru_select_digest(const koru_assignment *assignment, koru_digest running) {
    double now_millis = (double)get_boot_time_millis();
    bool permitted =
        assignment->permitted.present && now_millis < assignment->lease_deadline_millis &&
        (koru_is_same_digest(assignment->permitted, running) || now_millis < assignment->grant_deadline_millis);
    return permitted ? assignment->permitted : assignment->fallback;
}

cJSON *koru_create_message(const char *type) {
    cJSON *message = cJSON_CreateObject();
    require_allocation(cJSON_AddStringToObject(message, "type", type));
    return message;
}

cJSON *koru_create_model_message(const char *type, koru_digest digest) {
    cJSON *message = koru_create_message(type);
    require_allocation(digest.present ? cJSON_AddStringToObject(message, "digest", digest.text)
                                      : cJSON_AddNullToObject(message, "digest"));
    return message;
}

static void add_counters(cJSON *target, const koru_counter *counters, size_t counter_count) {
    for (size_t index = 0; index < counter_count; index++) {
        cJSON *total = cJSON_GetObjectItemCaseSensitive(target, counters[index].name);
        if (total != NULL) {
            cJSON_SetNumberHelper(total, total->valuedouble + counters[index].count);
        } else if (cJSON_GetArraySize(target) < MAX_NUMBER_COUNT) {
            require_allocation(cJSON_AddNumberToObject(target, counters[index].name, counters[index].count));
        }
    }
}

static void add_values(cJSON *target, const koru_value *values, size_t value_count, size_t max_count) {
    for (size_t index = 0; index < value_count && index < max_count; index++) {
        cJSON *measurements = cJSON_GetObjectItemCaseSensitive(target, values[index].name);
        if (measurements == NULL) {
            measurements = require_allocation(cJSON_AddArrayToObject(target, values[index].name));
        }
        cJSON_AddItemToArray(measurements, require_allocation(cJSON_CreateNumber(values[index].value)));
    }
}

cJSON *koru_create_report_message(const koru_report *report) {
    const koru_counter fields[] = {
        {"interval_millis", report->interval_millis},       {"stuck_count", report->stuck_count},
        {"safety_stop_count", report->safety_stop_count},   {"takeover_count", report->takeover_count},
        {"pick_failure_count", report->pick_failure_count}, {"pick_attempt_count", report->pick_attempt_count},
    };
    cJSON *message = koru_create_message("report");
    require_allocation(cJSON_AddTrueToObject(message, "confirm"));
    require_allocation(cJSON_AddBoolToObject(message, "working", report->working));
    add_counters(message, fields, sizeof fields / sizeof fields[0]);
    cJSON *counters = require_allocation(cJSON_AddObjectToObject(message, "counters"));
    add_counters(counters, report->counters, report->counter_count);
    add_values(cJSON_AddObjectToObject(message, "values"), report->values, report->value_count,
               (size_t)(MAX_NUMBER_COUNT - cJSON_GetArraySize(counters)));
    return message;
}
