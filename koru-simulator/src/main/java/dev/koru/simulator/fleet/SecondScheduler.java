package dev.koru.simulator.fleet;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;

/** The clock of a {@link ReportFeed}, with a timing wheel of whole seconds. Not thread-safe. */
final class SecondScheduler {
    /** Exceeds every delay that a scenario can configure. */
    private static final int SLOT_COUNT = 1_024;

    private final List<ArrayDeque<Runnable>> slots =
            Stream.generate(ArrayDeque<Runnable>::new).limit(SLOT_COUNT).toList();
    private int nowSeconds;

    int getNowSeconds() {
        return nowSeconds;
    }

    /** Actions of the same second run in the order of these calls. */
    void scheduleAction(int delaySeconds, Runnable action) {
        slots.get((nowSeconds + delaySeconds) % SLOT_COUNT).add(action);
    }

    void startNextSecond() {
        nowSeconds++;
    }

    void runDueActions() {
        ArrayDeque<Runnable> actions = slots.get(nowSeconds % SLOT_COUNT);
        while (!actions.isEmpty()) {
            actions.remove().run();
        }
    }
}
