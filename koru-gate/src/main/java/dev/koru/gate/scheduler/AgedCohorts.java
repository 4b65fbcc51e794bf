package dev.koru.gate.scheduler;

import dev.koru.count.RobotGauge;
import dev.koru.gate.detector.incident.FloodCounts;
import dev.koru.gate.detector.incident.PosteriorDetector;
import dev.koru.gate.experiment.Draw;
import dev.koru.gate.proto.ProbeRecord;
import dev.koru.gate.state.Assignments;
import dev.koru.gate.state.EventLog;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The few cohorts that a pooled {@link SequentialProbe} leaves running until each has shown the rise, because a switch ends harm
 * that grows with the model's age, such as a leak. If they have the rise and the returns do not, a restart ends it. That does not
 * show which model causes it, so it only makes the next probe test for such harm.
 */
final class AgedCohorts {
    private static final int COHORT_COUNT = 4;
    static final int MIN_RISE_COUNT = 3;
    private static final int MIN_SCOPE_COHORT_COUNT = 12;

    // A cohort has the rise once its log likelihood ratio for this rate ratio reaches this. That takes three events.
    private static final double RATIO = 3;
    private static final double MIN_SCORE = 2.3;

    /** The floor of the score, so that a cohort soon shows a rise that begins later. */
    private static final double MIN_QUIET_SCORE = -3;

    // A cohort whose rate in this window is overwhelming keeps the candidate for at most this long after its rise.
    private static final long FLOOD_ONSET_MILLIS = 2000;
    private static final long MAX_FLOOD_WAIT_MILLIS = 8000;

    private static final long MAX_RISE_WAIT_MILLIS = 600_000;

    private final SequentialProbe probe;
    private final RolloutContext context;
    private final ProbeRecord.Builder state;
    private final PosteriorDetector detector;
    private final Map<Integer, Double> scoresByCohort = new HashMap<>();
    private final Map<Integer, Long> riseMillisByCohort = new HashMap<>();
    private long tickMillis;

    AgedCohorts(SequentialProbe probe, PosteriorDetector detector) {
        this.probe = probe;
        this.detector = detector;
        context = probe.context;
        state = probe.state;
    }

    /** Moves the working cohorts that have run the candidate longest out of the probe's sample, unless it has only a few. If a third have just switched, that is the likelier cause of the rise. */
    void selectCohorts(RandomGenerator random) {
        List<Integer> working = Draw.shuffleValues(probe.streamCohorts().toArray(), random).stream()
                .filter(cohort -> context.observations.getWorkingCount(cohort) > 0
                        && Arrays.stream(probe.getMetrics())
                                .allMatch(metric -> context.observations
                                                .getCohort(cohort)
                                                .countFloodingRobots(context.layout.getMetricId(metric))
                                        == 0))
                .sorted(Comparator.comparingLong(cohort -> -context.assignments.getMillisSinceSwitch(cohort)))
                .toList();
        if (working.size() >= MIN_SCOPE_COHORT_COUNT
                && context.assignments.getMillisSinceSwitch(working.get(working.size() * 2 / 3))
                        >= RecurrentAnomalies.MIN_AGE_MILLIS) {
            List<Integer> aged = working.subList(0, COHORT_COUNT);
            List<Integer> sample = probe.streamCohorts()
                    .boxed()
                    .filter(cohort -> !aged.contains(cohort))
                    .toList();
            state.clearCohorts().addAllCohorts(sample).addAllCohorts(aged).setSampleSize(sample.size());
        }
    }

    /** Returns whether some have had the rise, and the others may soon. A clear would leave the leak untested. */
    boolean awaitsRises() {
        return state.getSequential().getAgedRiseCount() > 0
                && probe.getElapsedMillis() < MAX_RISE_WAIT_MILLIS
                && listCohorts().length > 0;
    }

    /** Returns whether enough of them have had the rise. */
    boolean haveRisen() {
        return state.getSequential().getAgedRiseCount() >= MIN_RISE_COUNT;
    }

    /** Adds an entry of the {@link EventLog}. */
    void addEvent(int cohort, int flags) {
        if ((flags & EventLog.COUNTED) != 0) {
            scoresByCohort.computeIfPresent(cohort, (key, score) -> score + Math.log(RATIO));
        }
    }

    /** Withdraws the cohorts that have shown the rise, or all if they are not {@code needed}. Returns whether it withdrew any. */
    boolean advanceTime(boolean needed) {
        if (state.getSampleSize() == 0) {
            return false;
        }
        double seconds = tickMillis == 0 ? 0 : (double) (context.getTimeMillis() - tickMillis) / 1000;
        tickMillis = context.getTimeMillis();
        boolean changed = false;
        for (int cohort : listCohorts()) {
            double expectedCount = detector.getRates().getRate(cohort, probe.getSignal())
                    * context.observations.getCandidate(cohort).getRobotCount(RobotGauge.WORKING)
                    * seconds;
            double score =
                    Math.max(MIN_QUIET_SCORE, scoresByCohort.getOrDefault(cohort, 0.0) - (RATIO - 1) * expectedCount);
            scoresByCohort.put(cohort, score);
            boolean risen = score >= MIN_SCORE && !awaitsFlood(cohort);
            if (risen) {
                state.getSequentialBuilder()
                        .setAgedRiseCount(state.getSequential().getAgedRiseCount() + 1);
            }
            if (risen || !needed || haveRisen()) {
                context.assignments.setProbeArm(cohort, Assignments.Arm.OLD);
                changed = true;
            }
        }
        return changed;
    }

    /** Returns whether {@code cohort} may be starting to flood. It then gets a probe of its own, which the returns of the others would not replace. */
    private boolean awaitsFlood(int cohort) {
        FloodCounts counts = FloodCounts.readLatestCounts(context, probe.getMetric(), new int[] {cohort});
        if (counts.isFlood()) {
            context.findings.addFinding(
                    Finding.ofFlood(cohort, probe.getMetric(), counts.getRate(), counts.usualRate()));
        }
        long riseMillis = riseMillisByCohort.computeIfAbsent(cohort, key -> tickMillis);
        return counts.isEarlyRise()
                || (tickMillis - riseMillis < MAX_FLOOD_WAIT_MILLIS
                        && FloodCounts.readCounts(
                                        context,
                                        probe.getMetric(),
                                        new int[] {cohort},
                                        true,
                                        tickMillis - FLOOD_ONSET_MILLIS,
                                        tickMillis)
                                .isOverwhelming());
    }

    private int[] listCohorts() {
        return IntStream.range(probe.getSampleSize(), state.getCohortsCount())
                .map(state::getCohorts)
                .filter(cohort -> probe.hasCohort(cohort) && context.assignments.isOnCandidate(cohort))
                .toArray();
    }
}
