/* The parts of the API that the conformance suite cannot observe through the socket. */
#undef NDEBUG
#include "koru/runner.h"

#include <assert.h>
#include <errno.h>
#include <glob.h>
#include <math.h>
#include <poll.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static const struct sockaddr_un ADDRESS = {AF_UNIX, "runner_test.sock"};

static atomic_int model_count;
static atomic_int peak_model_count;
static atomic_int load_count;

static void *load_model(const char *path, void *context) {
    (void)context;
    load_count++;
    if (++model_count > peak_model_count) {
        peak_model_count = model_count;
    }
    if (path != NULL && strcmp(path, "./replaced") == 0) {
        /* Fails from the second load on. */
        rename("replacement", path);
    }
    return strdup(path == NULL ? "built-in" : path);
}

static void unload_model(void *model, void *context) {
    (void)context;
    model_count--;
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
        strstr(stream, "\"counters\":{\"drop_count\":3},\"values\":{\"latency\":[4.5,null]}}\n{\"type\":\"gap_id\""));
    assert(strstr(stream, "\"offset\":1}\n{\"type\":\"detach\"}"));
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

static void test_overflow_of_the_queue_is_no_crash(koru_runner *runner, int agent) {
    while (koru_send_report(runner, &(koru_report){.interval_millis = 1})) {
    }
    FILE *stream = fdopen(agent, "r");
    char line[256] = "";
    while (fgets(line, sizeof line, stream) != NULL) {
    }
    assert(strcmp(line, "{\"type\":\"detach\"}\n") == 0);
    fclose(stream);
}

static void send_assignment(int agent, const char *fallback_json, const char *preload_json) {
    dprintf(agent, "{\"type\":\"assignment\",\"model_directory\":\".\",\"fallback_digest\":%s,\"preload_digest\":%s}\n",
            fallback_json, preload_json);
}

static void wait_for_model(koru_runner *runner, const char *expected) {
    for (const char *model; (model = koru_select_model(runner)) == NULL || strcmp(model, expected) != 0;) {
        usleep(1000);
    }
}

static int accept_connection(koru_runner *runner, int server) {
    while (poll(&(struct pollfd){.fd = server, .events = POLLIN}, 1, 10) == 0) {
        koru_is_revert_due(runner);
    }
    return accept(server, NULL, NULL);
}

static void test_model_that_is_replaced_during_its_load_is_loaded_again(koru_runner *runner, int agent) {
    fclose(fopen("replaced", "w"));
    fclose(fopen("replacement", "w"));
    load_count = 0;
    send_assignment(agent, "\"replaced\"", "null");
    wait_for_model(runner, "./replaced");
    assert(load_count == 2);
}

static void test_recall_during_a_preload_holds_two_models(koru_runner *runner, int agent) {
    load_count = 0;
    send_assignment(agent, "\"replaced\"", "\"candidate\"");
    for (char stream[4096] = ""; strstr(stream, "\"safe_point\"") == NULL; usleep(1000)) {
        koru_select_model(runner);
        recv(agent, stream, sizeof stream - 1, MSG_DONTWAIT);
    }
    send_assignment(agent, "\"older\"", "\"candidate\"");
    while (load_count < 2) {
        koru_is_revert_due(runner);
    }
    wait_for_model(runner, "./older");
    assert(peak_model_count == 2);
}

/* The new agent has accepted nothing yet, so the first safe point takes the whole timeout. */
static void test_waits_for_the_assignment_of_a_new_agent(koru_runner *runner, int agent, int server) {
    send_assignment(agent, "\"older\"", "null");
    wait_for_model(runner, "./older");
    close(agent);
    agent = accept_connection(runner, server);
    struct timespec start, end;
    clock_gettime(CLOCK_MONOTONIC, &start);
    koru_select_model(runner);
    clock_gettime(CLOCK_MONOTONIC, &end);
    assert((end.tv_sec - start.tv_sec) * 1000 + (end.tv_nsec - start.tv_nsec) / 1000000 >= 400);
    close(agent);
}

static void test_gap_keeps_its_offset_until_it_is_confirmed(koru_runner *runner, int server) {
    static const int expected_gaps[][2] = {{1, 0}, {2, 0}, {1, 2}};
    for (int index = 0; index < 3; index++) {
        koru_send_report(runner, &(koru_report){.interval_millis = 1});
        int agent = accept_connection(runner, server);
        char stream[4096] = "";
        int report_count, offset, confirmed_count;
        assert(recv(agent, stream, sizeof stream - 1, 0) > 0);
        char last_character = 0;
        assert(sscanf(stream,
                      "{\"type\":\"attach\",\"version\":2}\n"
                      "{\"type\":\"identify\",\"client_id\":\"%*16[0-9a-f]\",\"offset\":%d,\"clock_millis\":%*d}\n"
                      "{\"type\":\"gap_id\",\"client_id\":\"%*16[0-9a-f]\",\"offset\":%d}\n"
                      "{\"type\":\"gap\",\"report_count\":%d%c",
                      &confirmed_count, &offset, &report_count, &last_character) == 4);
        assert(confirmed_count == offset);
        /* Agents of earlier releases refuse a gap that has any other field. */
        assert(last_character == '}');
        assert(report_count == expected_gaps[index][0] && offset == expected_gaps[index][1]);
        if (index == 1) {
            dprintf(agent, "{\"type\":\"saved\",\"report_count\":2}\n");
        }
        close(agent);
    }
}

static void test_reports_have_a_time_once_the_agent_accepts_it(koru_runner *runner, int server) {
    int agent = accept_connection(runner, server);
    for (int identified = 0; identified < 2; identified++) {
        koru_is_revert_due(runner);
        koru_send_report(runner, &(koru_report){.interval_millis = 1});
        char stream[4096] = "";
        assert(recv(agent, stream, sizeof stream - 1, 0) > 0);
        assert((strstr(strstr(stream, "\"report\""), "clock_millis") != NULL) == identified);
        dprintf(agent, "{\"type\":\"identified\"}\n{\"type\":\"saved\",\"report_count\":%d}\n", identified + 1);
    }
    koru_close_runner(runner);
    close(agent);
}

static void test_robot_that_only_reports_still_loads(koru_runner *runner, int agent) {
    load_count = 0;
    send_assignment(agent, "\"older\"", "null");
    while (load_count == 0) {
        koru_send_report(runner, &(koru_report){.interval_millis = 100});
        usleep(100000);
    }
    koru_close_runner(runner);
    close(agent);
}

static void test_robot_that_only_reports_reconnects(koru_runner *runner, int server) {
    close(accept_connection(runner, server));
    while (!koru_send_report(runner, &(koru_report){.interval_millis = 100})) {
        usleep(100000);
    }
    koru_close_runner(runner);
    close(accept(server, NULL, NULL));
}

static void test_forked_worker_declares_no_gap(koru_runner *runner, int server) {
    int agent = accept_connection(runner, server);
    koru_send_report(runner, &(koru_report){.interval_millis = 1});
    pid_t worker_id = fork();
    if (worker_id == 0) {
        koru_close_runner(runner);
        _exit(0);
    }
    waitpid(worker_id, NULL, 0);
    assert(poll(&(struct pollfd){.fd = server, .events = POLLIN}, 1, 0) == 0);
    test_robot_that_only_reports_still_loads(runner, agent);
}

static void close_with_gap_file(koru_runner *runner, const char *pattern) {
    mkdir("runner_test.sock.gaps", 0700);
    koru_close_runner(runner);
    glob_t files;
    assert(glob(pattern, 0, NULL, &files) == 0);
    unlink(files.gl_pathv[0]);
    globfree(&files);
}

static void test_close_without_an_agent_leaves_its_gap_in_a_file(koru_runner *runner) {
    close_with_gap_file(runner, "runner_test.sock.gaps/*-2-1");
}

/* The first report connects. */
static void test_close_leaves_a_gap_for_what_the_agent_did_not_save(koru_runner *runner, int server) {
    for (int index = 0; index < 3; index++) {
        assert(koru_send_report(runner, &(koru_report){.interval_millis = 1}));
    }
    int agent = accept(server, NULL, NULL);
    dprintf(agent, "{\"type\":\"saved\",\"report_count\":2}\n");
    close_with_gap_file(runner, "runner_test.sock.gaps/*-2-1");
    close(agent);
}

static void test_waits_for_the_backlog_after_a_long_pause(koru_runner *runner, int server) {
    int agent = accept_connection(runner, server);
    sleep(30);
    koru_is_revert_due(runner);
    char stream[4096] = "";
    assert(recv(agent, stream, sizeof stream - 1, 0) > 0);
    assert(strstr(stream, "{\"type\":\"get_status\"}"));
    koru_close_runner(runner);
    close(agent);
}

int main(void) {
    alarm(180);
    assert(koru_create_runner(ADDRESS.sun_path, &(koru_callbacks){0}) == NULL && errno == EINVAL);
    int server = socket(AF_UNIX, SOCK_STREAM, 0);
    assert(bind(server, (const struct sockaddr *)&ADDRESS, sizeof ADDRESS) == 0 && listen(server, 1) == 0);
    char stop_reason[64] = "";
    koru_callbacks callbacks = {load_model, unload_model, stop_robot, NULL, stop_reason};
    const char *invalid_components[] = {NULL, "", "1st", "Arm", "arm/left", "a23456789012345678901234567890123"};
    for (size_t index = 0; index < sizeof invalid_components / sizeof invalid_components[0]; index++) {
        errno = 0;
        assert(koru_create_component_runner(ADDRESS.sun_path, invalid_components[index], &callbacks) == NULL);
        assert(errno == EINVAL);
    }
    koru_runner *runner = koru_create_runner(ADDRESS.sun_path, &callbacks);
    assert(koru_select_model(runner) == NULL);
    int agent = accept(server, NULL, NULL);
    test_close_accounts_for_every_report_although_the_agent_is_frozen(runner, agent);
    runner = koru_create_runner(ADDRESS.sun_path, &callbacks);
    assert(koru_select_model(runner) == NULL);
    agent = accept(server, NULL, NULL);
    test_revert_is_due_between_safe_points(runner, agent, stop_reason);
    test_stream_ends_although_a_forked_worker_lives(runner, agent);
    runner = koru_create_runner(ADDRESS.sun_path, &callbacks);
    agent = accept_connection(runner, server);
    test_model_that_is_replaced_during_its_load_is_loaded_again(runner, agent);
    test_recall_during_a_preload_holds_two_models(runner, agent);
    test_overflow_of_the_queue_is_no_crash(runner, agent);
    agent = accept_connection(runner, server);
    koru_close_runner(runner);
    close(agent);
    test_robot_that_only_reports_reconnects(koru_create_runner(ADDRESS.sun_path, &callbacks), server);
    test_reports_have_a_time_once_the_agent_accepts_it(koru_create_runner(ADDRESS.sun_path, &callbacks), server);
    test_forked_worker_declares_no_gap(koru_create_runner(ADDRESS.sun_path, &callbacks), server);
    runner = koru_create_runner(ADDRESS.sun_path, &callbacks);
    test_waits_for_the_assignment_of_a_new_agent(runner, accept_connection(runner, server), server);
    test_gap_keeps_its_offset_until_it_is_confirmed(runner, server);
    test_waits_for_the_backlog_after_a_long_pause(koru_create_runner(ADDRESS.sun_path, &callbacks), server);
    test_close_leaves_a_gap_for_what_the_agent_did_not_save(koru_create_runner(ADDRESS.sun_path, &callbacks), server);
    unlink(ADDRESS.sun_path);
    test_close_without_an_agent_leaves_its_gap_in_a_file(runner);
}
