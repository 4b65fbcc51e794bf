package dev.koru.runtime;

import java.time.Duration;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Every source of nondeterminism of one process. Thread-safe. */
public interface Environment {
    /** Creates a thread for logic and connections. Its tasks must not block. */
    EventLoop createEventLoop(String name);

    /** Creates an event loop for thousands of connections, which delays events by up to {@code maxDelay} to wake up less often. */
    default EventLoop createBatchingEventLoop(String name, Supplier<Duration> maxDelay) {
        return createEventLoop(name);
    }

    /** Creates a thread for blocking or long-running tasks, such as fsync. Tasks run in submission order. */
    Executor createWorker(String name);

    Network getNetwork();

    /** Returns the data directory of the process. */
    Disk getDisk();

    /** Creates a generator for use by one thread. It is cryptographically strong in production. */
    RandomGenerator createRandom();

    /** Returns the wall clock time. It can jump, so no safety decision may depend on it. */
    Instant getWallTime();

    /** Identifies the clock of the event loops if it outlives this process: equal ids mean one clock. Empty otherwise. */
    default OptionalLong getClockId() {
        return OptionalLong.empty();
    }

    /** Terminates the process after an unrecoverable error. An exception that escapes a task has the same effect. */
    void halt(Throwable cause);
}
