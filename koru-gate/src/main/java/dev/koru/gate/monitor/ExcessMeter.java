package dev.koru.gate.monitor;

import dev.koru.gate.Metric;
import dev.koru.gate.proto.RolloutSnapshot;
import java.util.Arrays;

/** A leaky bucket per behavioral metric, which shows whether a cohort has far more events than its baseline predicts. */
final class ExcessMeter {
    /** Above the busiest shift with drift. */
    private static final double LEAK_RATE_RATIO = 3;

    private static final double EXCESS_EVENT_COUNT = 10;
    private static final double CAPACITY = 20;

    private final double[] emptyAtMillis = new double[Metric.BEHAVIORAL.size()];

    /** Adds an event of a cohort that has {@code plannedRate} events per second. */
    void addEvent(Metric metric, double plannedRate, long nowMillis) {
        double leakMillis = computeLeakMillis(plannedRate);
        double remainingMillis = Math.max(0, emptyAtMillis[metric.ordinal()] - nowMillis);
        emptyAtMillis[metric.ordinal()] = nowMillis + Math.min(CAPACITY * leakMillis, remainingMillis + leakMillis);
    }

    boolean hasExcess(Metric metric, double plannedRate, long nowMillis) {
        return emptyAtMillis[metric.ordinal()] - nowMillis > EXCESS_EVENT_COUNT * computeLeakMillis(plannedRate);
    }

    void saveState(RolloutSnapshot.Member.Builder state) {
        Arrays.stream(emptyAtMillis).forEach(state::addExcessEmptyAtMillis);
    }

    void restoreState(RolloutSnapshot.Member state) {
        Arrays.setAll(emptyAtMillis, state::getExcessEmptyAtMillis);
    }

    private static double computeLeakMillis(double plannedRate) {
        return 1000 / (LEAK_RATE_RATIO * plannedRate);
    }
}
