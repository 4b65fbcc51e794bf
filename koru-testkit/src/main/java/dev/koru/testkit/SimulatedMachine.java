package dev.koru.testkit;

import dev.koru.runtime.Environment;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A disk, a clock and at most one running process. */
public final class SimulatedMachine {
    private final Simulation simulation;
    private final String name;
    private final SimulatedDisk disk;
    private @Nullable SimulatedProcess process;
    private double clockRate = 1;
    private OptionalLong clockOriginNanos = OptionalLong.empty();
    private int excessConnectionCount;
    private Duration wallClockOffset = Duration.ZERO;
    private Predicate<String> hungWorkerFilter = workerName -> false;
    private Duration workerDelay = Duration.ofMillis(1);
    private Consumer<Throwable> haltHandler = cause -> {
        throw new IllegalStateException(getName() + " halted: " + cause, cause);
    };

    SimulatedMachine(Simulation simulation, String name) {
        this.simulation = simulation;
        this.name = name;
        this.disk = new SimulatedDisk(simulation.getRandom().split());
    }

    /** Starts a new process and returns its environment. Kills the previous process, if any. */
    public Environment start() {
        kill();
        process = new SimulatedProcess(simulation, this, clockRate);
        return process;
    }

    /** Ends the process. Peers see its connections close, and unsynced writes survive. */
    public void kill() {
        endProcess(true);
    }

    /** Ends the process without closing its connections. Unsynced writes are kept, torn or dropped at random. */
    public void losePower() {
        endProcess(false);
        disk.losePower();
    }

    /** Freezes the process. Its clock continues. */
    public void pause() {
        if (process != null) {
            process.pause();
        }
    }

    public void resume() {
        if (process != null) {
            process.resume();
        }
    }

    /** Delays the next tasks of the event loop or worker {@code threadName}, as one long task would. */
    public void stallThread(String threadName, Duration duration) {
        if (process != null) {
            process.stallThread(threadName, duration);
        }
    }

    public boolean isRunning() {
        return process != null;
    }

    public String getName() {
        return name;
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    /** Sets the ratio of the monotonic clock to true time, for processes that start later. */
    public void setClockRate(double clockRate) {
        this.clockRate = clockRate;
    }

    /** Ends the process, and starts a monotonic clock that all later processes share. Until then, each has its own. */
    public void reboot() {
        kill();
        clockOriginNanos = OptionalLong.of(simulation.getRandom().nextLong(1L << 50));
    }

    OptionalLong getClockOriginNanos() {
        return clockOriginNanos;
    }

    public void setWallClockOffset(Duration offset) {
        wallClockOffset = offset;
    }

    /** Sets the longest duration of a worker task, which models the speed of the disk. */
    public void setWorkerDelay(Duration delay) {
        workerDelay = delay;
    }

    /** Replaces the default reaction to {@link Environment#halt}, which fails the simulation. */
    public void setHaltHandler(Consumer<Throwable> handler) {
        haltHandler = handler;
    }

    public void setExcessConnectionCount(int excessConnectionCount) {
        this.excessConnectionCount = excessConnectionCount;
    }

    int getExcessConnectionCount() {
        return excessConnectionCount;
    }

    Duration getWallClockOffset() {
        return wallClockOffset;
    }

    /** Makes the workers whose names match {@code filter} stop, as those that access a hung disk do. */
    public void hangWorkers(Predicate<String> filter) {
        hungWorkerFilter = filter;
    }

    Duration getWorkerDelay(String workerName) {
        return hungWorkerFilter.test(workerName) ? Duration.ofDays(1) : workerDelay;
    }

    void halt(Throwable cause) {
        kill();
        try {
            haltHandler.accept(cause);
        } catch (RuntimeException e) {
            // The task that has called Environment.halt would swallow the exception, because its process has ended.
            simulation.schedule(Duration.ZERO, () -> {
                throw e;
            });
            throw e;
        }
    }

    private void endProcess(boolean closeConnections) {
        if (process != null) {
            process.end();
            simulation.getNetwork().removeProcess(process, closeConnections);
            process = null;
        }
    }
}
