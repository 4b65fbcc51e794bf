/* Connects a robot's control process to the Koru agent, and decides which model runs. Linux only. */
#ifndef KORU_RUNNER_H
#define KORU_RUNNER_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* Call all functions of one runner from the control loop's thread, and never from a callback. */
typedef struct koru_runner koru_runner;

typedef struct {
    /* Returns the model, or NULL on failure. Runs on a background thread, and two loads can overlap. path is a file,
     * the directory of a release, or NULL for the model that is built into the program. It must not throw. */
    void *(*load_model)(const char *path, void *context);
    void (*unload_model)(void *model, void *context);
    void (*stop_robot)(const char *reason, void *context);
    /* Optional. The default writes to standard error. */
    void (*log_error)(const char *message, void *context);
    void *context;
} koru_callbacks;

typedef struct {
    const char *name;
    uint32_t count;
} koru_counter;

/* One measurement. A report can have several with the same name. */
typedef struct {
    const char *name;
    double value;
} koru_value;

/* What happened during the interval that ends now. */
typedef struct {
    uint32_t interval_millis;
    bool working;
    uint32_t stuck_count;
    uint32_t safety_stop_count;
    uint32_t takeover_count;
    uint32_t pick_failure_count;
    uint32_t pick_attempt_count;
    const koru_counter *counters;
    size_t counter_count;
    const koru_value *values;
    size_t value_count;
} koru_report;

/* Copies its arguments. Returns NULL and sets errno to EINVAL if a required one is NULL. The agent need not run yet. */
koru_runner *koru_create_runner(const char *socket_path, const koru_callbacks *callbacks);

/* Like koru_create_runner, which serves the component "main". A robot can have one runner for each component, in any of
 * its processes. A name has 1 to 32 lowercase letters, digits, '-' or '_', and begins with a letter, or errno is
 * EINVAL. */
koru_runner *koru_create_component_runner(const char *socket_path, const char *component,
                                          const koru_callbacks *callbacks);

/* Returns the model to run, or NULL to keep the robot still. Call it at every safe point. The model stays loaded until
 * the next call, koru_report_failure or koru_close_runner. It waits up to 0.5 s for the agent, at most once in 10 s. */
void *koru_select_model(koru_runner *runner);

/* Returns true if the running model is no longer allowed. Call it between safe points. */
bool koru_is_revert_due(koru_runner *runner);

/* Returns false if the agent is unreachable. A report that it does not save becomes part of a gap in the totals. */
bool koru_send_report(koru_runner *runner, const koru_report *report);

/* Unloads the running model after it failed, and tells the agent. */
void koru_report_failure(koru_runner *runner);

/* Detaches, waits for loads in progress, and frees everything. The agent counts an exit without it as a crash. It waits
 * up to 2 s for the agent to save the last reports. */
void koru_close_runner(koru_runner *runner);

#ifdef __cplusplus
}
#endif

#endif
