/* The parts of the API that the conformance suite cannot observe through the socket. */
#undef NDEBUG
#include "koru/runner.h"

#include <assert.h>
#include <errno.h>
#include <math.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

static const struct sockaddr_un ADDRESS = {AF_UNIX, "runner_test.sock"};

static void *load_model(const char *path, void *context) {
    (void)context;
    return strdup(path == NULL ? "built-in" : path);
}

static void unload_model(void *model, void *context) {
    (void)context;
    free(model);
}

static void stop_robot(const char *reason, void *context) {
    strcpy(context, reason);
}

static void test_revert_is_due_between_safe_points(koru_runner *runner, int agent, const char *stop_reason) {
    dprintf(agent, "{\"type\":\"assignment\",\"fallback_digest\":\"\",\"revert_sequence\":0}\n");
    const char *model;
    while ((model = koru_select_model(runner)) == NULL) {
        usleep(1000);
    }
    assert(!koru_is_revert_due(runner));
    dprintf(agent, "{\"type\":\"assignment\",\"fallback_digest\":null,\"revert_sequence\":1}\n");
    dprintf(agent, "{\"type\":\"safe_stop\",\"reason\":\"revoked\"}\n");
    assert(koru_is_revert_due(runner));
    assert(strcmp(stop_reason, "revoked") == 0);
    assert(strcmp(model, "built-in") == 0);
    koru_report_failure(runner);
    assert(koru_select_model(runner) == NULL);
}

static void test_stream_ends_although_a_forked_worker_lives(koru_runner *runner, int agent) {
    koru_counter counters[] = {{"drop_count", 1}, {"drop_count", 2}};
    koru_value values[] = {{"latency", 4.5}, {"latency", NAN}};
    koru_report report = {.counters = counters, .counter_count = 2, .values = values, .value_count = 2};
    assert(koru_send_report(runner, &report));
    pid_t worker_id = fork();
    assert(worker_id >= 0);
    if (worker_id == 0) {
        sleep(120);
        _exit(0);
    }
    koru_close_runner(runner);
    char stream[4096] = "";
    assert(recv(agent, stream, sizeof stream - 1, MSG_WAITALL) > 0);
    assert(strstr(stream, "{\"type\":\"failed\",\"digest\":\"\"}"));
    assert(
        strstr(stream, "\"counters\":{\"drop_count\":3},\"values\":{\"latency\":[4.5,null]}}\n{\"type\":\"detach\"}"));
    kill(worker_id, SIGKILL);
    waitpid(worker_id, NULL, 0);
}

static void test_close_accounts_for_every_report_although_the_agent_is_frozen(koru_runner *runner, int agent) {
    enum { REPORT_COUNT = 5000, VALUE_COUNT = 4000 };
    static koru_value values[VALUE_COUNT];
    for (int index = 0; index < VALUE_COUNT; index++) {
        values[index] = (koru_value){"force", 1.0 / 3};
    }
    assert(koru_send_report(runner, &(koru_report){.values = values, .value_count = VALUE_COUNT}));
    for (int index = 1; index < REPORT_COUNT; index++) {
        assert(koru_send_report(runner, &(koru_report){.interval_millis = 1}));
    }
    koru_close_runner(runner);
    FILE *stream = fdopen(agent, "r");
    static char line[65536];
    int report_count = 0;
    while (fgets(line, sizeof line, stream) != NULL) {
        assert(strchr(line, '\n') != NULL);
        int gap_count = 0;
        sscanf(line, "{\"type\":\"gap\",\"report_count\":%d", &gap_count);
        report_count += gap_count + (strstr(line, "\"report\"") != NULL);
    }
    assert(report_count == REPORT_COUNT);
    assert(strcmp(line, "{\"type\":\"detach\"}\n") == 0);
    fclose(stream);
}

int main(void) {
    assert(koru_create_runner(ADDRESS.sun_path, &(koru_callbacks){0}) == NULL && errno == EINVAL);
    int server = socket(AF_UNIX, SOCK_STREAM, 0);
    assert(bind(server, (const struct sockaddr *)&ADDRESS, sizeof ADDRESS) == 0 && listen(server, 1) == 0);
    char stop_reason[64] = "";
    koru_callbacks callbacks = {load_model, unload_model, stop_robot, NULL, stop_reason};
    koru_runner *runner = koru_create_runner(ADDRESS.sun_path, &callbacks);
    assert(koru_select_model(runner) == NULL);
    int agent = accept(server, NULL, NULL);
    test_close_accounts_for_every_report_although_the_agent_is_frozen(runner, agent);
    runner = koru_create_runner(ADDRESS.sun_path, &callbacks);
    assert(koru_select_model(runner) == NULL);
    agent = accept(server, NULL, NULL);
    unlink(ADDRESS.sun_path);
    test_revert_is_due_between_safe_points(runner, agent, stop_reason);
    test_stream_ends_although_a_forked_worker_lives(runner, agent);
}
