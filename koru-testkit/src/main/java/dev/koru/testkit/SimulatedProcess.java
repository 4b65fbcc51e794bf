package dev.koru.testkit;

import dev.koru.runtime.Cancellable;
import dev.koru.runtime.Disk;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Network;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** One run of a program on a machine. Its tasks are dropped after it ends, and deferred while it is paused. */
final class SimulatedProcess implements Environment {

    private static final Duration WAKE_UP_DELAY = Duration.ofNanos(100_000);

    private final Simulation simulation;
    private final SimulatedMachine machine;
    private final double clockRate;
    private final long clockOriginNanos;
    private final List<SimulatedThread> threads = new ArrayList<>();
    private boolean ended;
    private boolean paused;

    SimulatedProcess(Simulation simulation, SimulatedMachine machine, double clockRate) {
        this.simulation = simulation;
        this.machine = machine;
        this.clockRate = clockRate;
        this.clockOriginNanos = machine.getClockOriginNanos()
                .orElseGet(() -> simulation.getRandom().nextLong(1L << 50));
    }

    @Override
    public EventLoop createEventLoop(String name) {
        return addThread(name, () -> WAKE_UP_DELAY, Integer.MAX_VALUE);
    }

    @Override
    public Executor createWorker(String name) {
        return addThread(name, () -> machine.getWorkerDelay(name), 1);
    }

    @Override
    public Network getNetwork() {
        return simulation.getNetwork().createInterface(machine, this);
    }

    @Override
    public Disk getDisk() {
        return machine.getDisk().getRoot();
    }

    @Override
    public RandomGenerator createRandom() {
        return simulation.getRandom().split();
    }

    @Override
    public Instant getWallTime() {
        return Simulation.START_TIME.plusNanos(simulation.getNanoTime()).plus(machine.getWallClockOffset());
    }

    @Override
    public OptionalLong getClockId() {
        return machine.getClockOriginNanos();
    }

    @Override
    public void halt(Throwable cause) {
        if (!ended && !machine.getDisk().isPowerLost()) {
            machine.halt(cause);
        }
    }

    String getName() {
        return machine.getName();
    }

    boolean hasEnded() {
        return ended || machine.getDisk().isPowerLost();
    }

    void end() {
        ended = true;
    }

    void pause() {
        paused = true;
    }

    void resume() {
        paused = false;
        threads.forEach(SimulatedThread::wakeUp);
    }

    void stallThread(String name, Duration duration) {
        threads.stream()
                .filter(thread -> thread.name.equals(name))
                .forEach(thread -> thread.stallEndNanos = simulation.getNanoTime() + duration.toNanos());
    }

    private SimulatedThread addThread(String name, Supplier<Duration> delay, int tasksPerWakeUp) {
        SimulatedThread thread = new SimulatedThread(name, delay, tasksPerWakeUp);
        threads.add(thread);
        return thread;
    }

    /** A task queue. The random wake-up delay varies the interleaving of threads. */
    private final class SimulatedThread implements EventLoop {
        private final Queue<Runnable> tasks = new ArrayDeque<>();
        private final String name;
        private final Supplier<Duration> delay;
        private final int tasksPerWakeUp;
        private boolean wakeUpScheduled;
        private long stallEndNanos;

        SimulatedThread(String name, Supplier<Duration> delay, int tasksPerWakeUp) {
            this.name = name;
            this.delay = delay;
            this.tasksPerWakeUp = tasksPerWakeUp;
        }

        @Override
        public void execute(Runnable task) {
            if (!ended) {
                tasks.add(task);
                wakeUp();
            }
        }

        @Override
        public long getNanoTime() {
            return clockOriginNanos + (long) (simulation.getNanoTime() * clockRate);
        }

        @Override
        public Cancellable schedule(Duration timerDelay, Runnable task) {
            return new Timer(this, timerDelay, false, task).start();
        }

        @Override
        public Cancellable scheduleRepeating(Duration period, Runnable task) {
            return new Timer(this, period, true, task).start();
        }

        void wakeUp() {
            if (!wakeUpScheduled && !paused && !ended && !tasks.isEmpty()) {
                wakeUpScheduled = true;
                simulation.scheduleAt(
                        Math.max(stallEndNanos, simulation.getNanoTime()) + simulation.drawDelayNanos(delay.get()),
                        this::runTasks);
            }
        }

        private void runTasks() {
            for (int count = Math.min(tasks.size(), tasksPerWakeUp); count > 0 && !paused && !ended; count--) {
                try {
                    tasks.remove().run();
                } catch (RuntimeException e) {
                    halt(e);
                }
                if (machine.getDisk().isPowerLost()) {
                    machine.losePower();
                }
            }
            wakeUpScheduled = false;
            wakeUp();
        }
    }

    private final class Timer implements Cancellable {
        private final EventLoop eventLoop;
        private final Duration delay;
        private final boolean repeating;
        private final Runnable task;
        private boolean cancelled;

        Timer(EventLoop eventLoop, Duration delay, boolean repeating, Runnable task) {
            this.eventLoop = eventLoop;
            this.delay = delay;
            this.repeating = repeating;
            this.task = task;
        }

        Timer start() {
            simulation.scheduleAt(simulation.getNanoTime() + (long) (delay.toNanos() / clockRate), () -> {
                if (!cancelled) {
                    eventLoop.execute(this::fire);
                }
            });
            return this;
        }

        @Override
        public void cancel() {
            cancelled = true;
        }

        private void fire() {
            if (!cancelled) {
                task.run();
                if (repeating) {
                    start();
                }
            }
        }
    }
}
