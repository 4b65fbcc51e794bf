package dev.koru.agent.local;

import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The control process of each component, by wire name. Confined to the agent's event loop. */
public final class ControlProcesses {
    private final Map<String, LocalControlProcess> processes;
    private final Function<String, LocalControlProcess> factory;

    /** {@code factory} creates the processes that {@code initialProcesses} lacks, and must not block. */
    public ControlProcesses(
            Map<String, LocalControlProcess> initialProcesses, Function<String, LocalControlProcess> factory) {
        processes = new TreeMap<>(initialProcesses);
        this.factory = factory;
    }

    /** Only the agent calls it, so that each process has a supervisor. */
    public LocalControlProcess openProcess(String component) {
        return processes.computeIfAbsent(component, factory);
    }

    /** Completes once the agent may exit without leaving the robot on a candidate. */
    public CompletableFuture<?> prepareExit() {
        return CompletableFuture.allOf(
                getProcesses().stream().map(LocalControlProcess::prepareExit).toArray(CompletableFuture<?>[]::new));
    }

    Optional<LocalControlProcess> findProcess(String component) {
        return Optional.ofNullable(processes.get(component));
    }

    Collection<LocalControlProcess> getProcesses() {
        return processes.values();
    }

    /** Runs the deferred submissions of all. Call it before anything that must follow them into the spool. */
    void flushReports() {
        getProcesses().forEach(LocalControlProcess::flushReports);
    }
}
