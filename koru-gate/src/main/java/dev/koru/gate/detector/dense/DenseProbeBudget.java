package dev.koru.gate.detector.dense;

import dev.koru.gate.design.Layout;
import dev.koru.gate.design.Tolerances;
import dev.koru.gate.proto.DenseClearsRecord;
import dev.koru.gate.proto.ProbeRecord;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.protocol.wire.MetricDefinition;
import java.time.Duration;
import java.util.List;

/**
 * Limits the switches that sudden changes in demand cost. Each probe that found no harm raises the size that the next
 * sudden change needs for a probe, mostly in metrics of its kind. {@link DenseLevelDetector} is exempt.
 */
public final class DenseProbeBudget {
    public static final String KEY = "dense-clears";
    /** A probe adds sites until it has this many cohorts. */
    public static final int COHORT_COUNT = 100;

    /** This many suffice to prove a change beyond the first stage's limit in one period. */
    private static final int MIN_COHORT_COUNT = 48;

    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
    private static final long RETENTION_MILLIS = 3 * DAY_MILLIS;

    /** The severity that a change needs after one probe of the whole fleet has cleared its metric. */
    private static final double SEVERITY_PER_CLEAR = 2.4;

    /** For this long after a probe's start, other metrics and cohorts still show the change that it cleared. */
    private static final long AFTERMATH_MILLIS = 900_000;

    /** A probe also spends error budget, however few of the cohorts it switches. */
    private static final double MIN_PROBE_SHARE = 0.2;

    /** A change this near to the time of day of a cleared one is a shift change, unless it is much larger. */
    private static final long SHIFT_TOLERANCE_MILLIS = 180_000;

    private static final double REPEAT_SEVERITY_FACTOR = 1.5;

    private DenseProbeBudget() {}

    /** Returns how many members of its scope a probe needs for an anomaly of {@code severity}. */
    public static int countCohorts(Layout layout, double severity) {
        return severity > 1
                ? Math.max(MIN_COHORT_COUNT, Math.min(COHORT_COUNT, layout.getCohortCount() / 3))
                : COHORT_COUNT;
    }

    public static void addClear(RolloutContext context, ProbeRecord.Builder probe) {
        context.records.writeRecord(
                KEY,
                DenseClearsRecord.newBuilder()
                        .addAllClears(listClears(context))
                        .addClears(DenseClearsRecord.Clear.newBuilder()
                                .setScope(probe.getScope())
                                .setMetric(probe.getMetric())
                                .setStartMillis(probe.getStartMillis())
                                .setSuspectedRatio(probe.getSuspectedRatio()))
                        .build());
    }

    /** Returns whether the {@code anomaly} of a sudden change may start a probe now. One that has {@code persisted} needs half the size. */
    static boolean allowsProbe(RolloutContext context, Finding anomaly, boolean persisted) {
        Layout layout = context.layout;
        double severity = computeSeverity(context, anomaly.metric(), anomaly.getRatio());
        boolean fleet = anomaly.scope() == layout.getFleetScope();
        double probeShare = (double) (fleet ? countCohorts(layout, severity) : COHORT_COUNT)
                / layout.streamCohorts()
                        .filter(context.assignments::isOnCandidate)
                        .count();
        probeShare = Math.max(MIN_PROBE_SHARE, Math.min(1, probeShare));
        double clearWeight = 0;
        for (DenseClearsRecord.Clear clear : listClears(context)) {
            if (isSameEvent(context.getTimeMillis() - clear.getStartMillis(), persisted)
                    && severity
                            < REPEAT_SEVERITY_FACTOR
                                    * computeSeverity(context, clear.getMetric(), clear.getSuspectedRatio())) {
                return false;
            }
            // Where probes are cheap, a dip in one kind of metric or in a class must not hide harm in the fleet.
            boolean related = clear.getScope() == anomaly.scope()
                    && isSameKind(layout.getMetric(clear.getMetric()), layout.getMetric(anomaly.metric()));
            clearWeight += related || !fleet ? 1 : probeShare * probeShare;
        }
        return SEVERITY_PER_CLEAR * clearWeight * probeShare < Math.max(1, severity) * (persisted ? 2 : 1);
    }

    /** Returns whether a change is the one whose probe started {@code ageMillis} ago, or its daily repetition. */
    private static boolean isSameEvent(long ageMillis, boolean persisted) {
        long delayMillis = persisted ? DenseDetector.DEFERRAL_MILLIS : 0;
        return ageMillis < AFTERMATH_MILLIS + delayMillis
                || (ageMillis + SHIFT_TOLERANCE_MILLIS) % DAY_MILLIS <= 2 * SHIFT_TOLERANCE_MILLIS + delayMillis;
    }

    /** Metrics with the same limit are nearly always of one kind, and follow demand together. */
    private static boolean isSameKind(MetricDefinition first, MetricDefinition second) {
        return Tolerances.getLimitRatio(first, true) == Tolerances.getLimitRatio(second, true);
    }

    private static double computeSeverity(RolloutContext context, int metric, double ratio) {
        return DenseChange.computeSeverity(context.layout.getMetric(metric), ratio);
    }

    private static List<DenseClearsRecord.Clear> listClears(RolloutContext context) {
        long sinceMillis = Math.max(
                context.getTimeMillis() - RETENTION_MILLIS,
                context.stage.getRecord().getStartMillis());
        return context.records.readRecord(KEY, DenseClearsRecord.parser()).stream()
                .flatMap(record -> record.getClearsList().stream())
                .filter(clear -> clear.getStartMillis() >= sinceMillis)
                .toList();
    }
}
