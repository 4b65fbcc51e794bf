package dev.koru.agent.local;

import java.util.HashSet;
import java.util.Set;

/** Detects that a hook has replaced the robot's program: one of the connections that reported before it has closed, and a new one reports. */
final class RestartDetector {
    private final Set<SocketClient> reporters = new HashSet<>();

    /** The reporters at the start of the hook. Empty outside a detection. */
    private Set<SocketClient> previousReporters = Set.of();

    void startDetection() {
        previousReporters = Set.copyOf(reporters);
    }

    void stopDetection() {
        previousReporters = Set.of();
    }

    /** Returns true, and ends the detection, if {@code client} is the new program. */
    boolean recordReport(SocketClient client) {
        reporters.add(client);
        boolean restarted = !previousReporters.contains(client) && !reporters.containsAll(previousReporters);
        if (restarted) {
            stopDetection();
        }
        return restarted;
    }

    void recordClose(SocketClient client) {
        reporters.remove(client);
    }
}
