package dev.koru.api.client;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;

/** The daemon threads that all clients of a process share. */
final class ClientThreads {
    /** For name lookups, attempts and probes, which block. */
    static final Executor POOL = Executors.newCachedThreadPool(createFactory("api-attempt"));

    private ClientThreads() {}

    static ScheduledExecutorService createTimer() {
        ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(1, createFactory("api-watchdog"));
        timer.setRemoveOnCancelPolicy(true);
        return timer;
    }

    private static ThreadFactory createFactory(String threadName) {
        return task -> {
            Thread thread = new Thread(task, threadName);
            thread.setDaemon(true);
            return thread;
        };
    }
}
