#include "loader.h"

#include <pthread.h>
#include <stdatomic.h>
#include <sys/stat.h>

#include "support.h"

enum {
    MAX_MODEL_COUNT = 2,
    RELOAD_DELAY_MILLIS = 10000,
    /* A load cannot be cancelled. After this time, one that is no longer needed stops delaying others. */
    ABANDONED_LOAD_TIMEOUT_MILLIS = 60000,
};

typedef struct koru_load {
    const koru_callbacks *callbacks;
    koru_digest digest;
    char path[PATH_MAX + sizeof(koru_digest)];
    pthread_t thread;
    /* The background thread writes model and outdated, and then sets done. */
    void *model;
    /* The agent replaced the files during the load, as it does for another hardware revision. */
    bool outdated;
    atomic_bool done;
    bool announced;
    int64_t needed_millis;
    /* Nonzero once a failure is reported. The entry then only delays the next load of its model. */
    int64_t reload_millis;
    LIST_ENTRY(koru_load) links;
} koru_load;

static koru_load *find_load(const koru_loader *loader, koru_digest digest) {
    koru_load *load = LIST_FIRST(&loader->loads);
    while (load != NULL && !koru_is_same_digest(load->digest, digest)) {
        load = LIST_NEXT(load, links);
    }
    return load;
}

/* Returns 0 if the model has no file. */
static ino_t find_inode(const koru_load *load) {
    struct stat status;
    return load->digest.text[0] != '\0' && stat(load->path, &status) == 0 ? status.st_ino : 0;
}

static void *run_load(void *argument) {
    koru_load *load = argument;
    ino_t first_inode = find_inode(load);
    load->model =
        load->callbacks->load_model(load->digest.text[0] == '\0' ? NULL : load->path, load->callbacks->context);
    ino_t last_inode = find_inode(load);
    load->outdated = last_inode != 0 && last_inode != first_inode;
    load->done = true;
    return NULL;
}

static void start_load(koru_loader *loader, const char *model_directory, koru_digest digest) {
    if (!digest.present || find_load(loader, digest) != NULL) {
        return;
    }
    koru_load *load = require_allocation(calloc(1, sizeof *load));
    load->callbacks = loader->callbacks;
    load->digest = digest;
    load->needed_millis = get_boot_time_millis();
    snprintf(load->path, sizeof load->path, "%s/%s", model_directory, digest.text);
    if (pthread_create(&load->thread, NULL, run_load, load) == 0) {
        LIST_INSERT_HEAD(&loader->loads, load, links);
    } else {
        log_error(loader->callbacks, "Cannot create a thread to load model", digest.text);
        free(load);
    }
}

static void unload_model(koru_load *load) {
    if (load->model != NULL) {
        load->callbacks->unload_model(load->model, load->callbacks->context);
        load->model = NULL;
    }
}

static void remove_load(koru_load *load) {
    pthread_join(load->thread, NULL);
    unload_model(load);
    LIST_REMOVE(load, links);
    free(load);
}

static void check_load(koru_loader *loader, koru_load *load, bool needed) {
    int64_t now_millis = get_boot_time_millis();
    if (needed) {
        load->needed_millis = now_millis;
    }
    if (!load->done || now_millis < load->reload_millis) {
        return;
    }
    if (!needed || load->outdated || load->reload_millis != 0) {
        remove_load(load);
    } else if (load->model == NULL) {
        log_error(loader->callbacks, "Cannot load model", load->digest.text);
        koru_discard_failed_model(loader, load->digest);
    } else if (!load->announced) {
        load->announced = koru_send_message(loader->connection, koru_create_model_message("loaded", load->digest));
    }
}

static int count_models(const koru_loader *loader) {
    int64_t cutoff_millis = get_boot_time_millis() - ABANDONED_LOAD_TIMEOUT_MILLIS;
    int model_count = 0;
    for (koru_load *load = LIST_FIRST(&loader->loads); load != NULL; load = LIST_NEXT(load, links)) {
        model_count += load->reload_millis == 0 && load->needed_millis > cutoff_millis;
    }
    return model_count;
}

void *koru_find_model(const koru_loader *loader, koru_digest digest) {
    const koru_load *load = find_load(loader, digest);
    return load != NULL && load->done && !load->outdated ? load->model : NULL;
}

void koru_update_loads(koru_loader *loader, const koru_assignment *assignment, koru_digest running) {
    koru_digest spare = assignment->preload.present ? assignment->preload : assignment->retained;
    if (running.present && assignment->fallback.present && find_load(loader, assignment->fallback) == NULL) {
        /* A revert loads the fallback beside the running model. */
        spare = (koru_digest){0};
    }
    for (koru_load *load = LIST_FIRST(&loader->loads), *next; load != NULL; load = next) {
        next = LIST_NEXT(load, links);
        check_load(loader, load,
                   koru_is_same_digest(load->digest, assignment->fallback) ||
                       koru_is_same_digest(load->digest, spare) || koru_is_same_digest(load->digest, running));
    }
    start_load(loader, assignment->model_directory, assignment->fallback);
    if (count_models(loader) < MAX_MODEL_COUNT) {
        start_load(loader, assignment->model_directory, spare);
    }
}

void koru_discard_failed_model(koru_loader *loader, koru_digest digest) {
    koru_load *load = find_load(loader, digest);
    unload_model(load);
    load->reload_millis = get_boot_time_millis() + RELOAD_DELAY_MILLIS;
    koru_send_message(loader->connection, koru_create_model_message("failed", digest));
}

void koru_reset_announcements(koru_loader *loader) {
    for (koru_load *load = LIST_FIRST(&loader->loads); load != NULL; load = LIST_NEXT(load, links)) {
        load->announced = false;
    }
}

void koru_unload_models(koru_loader *loader) {
    while (!LIST_EMPTY(&loader->loads)) {
        remove_load(LIST_FIRST(&loader->loads));
    }
}
