package dev.koru.simulator.live;

import static java.util.Objects.requireNonNullElse;

import dev.koru.simulator.measurement.LoadWindow;
import dev.koru.simulator.measurement.UplinkUsage;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;

/** What the actions of a run have measured. Thread-safe. */
final class LoadFigures {
    final List<LoadWindow.Figures> storms = new CopyOnWriteArrayList<>();
    final List<LoadWindow.Figures> replays = new CopyOnWriteArrayList<>();
    final List<UplinkUsage> uplinks = new CopyOnWriteArrayList<>();
    final List<Long> replayDrainMillis = new CopyOnWriteArrayList<>();
    final List<Long> reconnectMillis = new CopyOnWriteArrayList<>();
    final List<Long> recoveryMillis = new CopyOnWriteArrayList<>();

    /** Returns the window with the worst freshness. */
    static Optional<LoadWindow.Figures> findWorst(List<LoadWindow.Figures> windows) {
        return windows.stream()
                .max(Comparator.comparingLong(
                        window -> requireNonNullElse(window.freshnessP99Millis(), Long.MAX_VALUE)));
    }
}
