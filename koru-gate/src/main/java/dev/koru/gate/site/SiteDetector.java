package dev.koru.gate.site;

import dev.koru.count.CountedCohort;
import dev.koru.count.EventCounter;
import dev.koru.count.FleetCounts;
import dev.koru.gate.design.Layout;
import dev.koru.gate.design.Tolerances;
import dev.koru.gate.detector.DetectorSet;
import dev.koru.gate.detector.incident.FloodRule;
import dev.koru.gate.proto.OffsetRecord;
import dev.koru.gate.proto.SiteBaselines;
import dev.koru.gate.proto.StageRecord;
import dev.koru.gate.state.EventLog;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.SavedRollout;
import dev.koru.protocol.HoldLimits;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Watches one model during one outage of a site's uplink, with the gate's own detectors. It runs no experiment, and an outage raises
 * incidents by itself, so it reports only a rise that is clearly larger. Times are on any monotonic clock. Not thread-safe.
 */
public final class SiteDetector {
    /** An outage can double one metric, beyond the level of the others. The rest allows for the error of the baselines. */
    private static final double OUTAGE_RATIO = 2.2;

    /** The log likelihood ratio of a rise against that, in the whole site. */
    private static final double MIN_STRENGTH = 6;

    // A site has many cohorts and classes, their baselines are less certain, and an obstruction gives one of them a few
    // events.
    private static final double MIN_PART_STRENGTH = 13;
    private static final double MIN_PART_COUNT = 12;
    private static final double PART_RATIO = 1.5;

    /** Further events add no certainty, because the error of the baselines then dominates. */
    private static final double MAX_EFFECTIVE_COUNT = 100;

    /** The level of the other metrics is shrunk toward 1 by this many events. */
    private static final double LEVEL_PRIOR_COUNT = 10;

    // A quiet shift shows in this time, in the metrics that expect this many events, and lowers the level at most this
    // far.
    private static final long QUIET_WINDOW_MILLIS = 1_800_000;
    private static final double MIN_QUIET_EXPECTED_COUNT = 8;
    private static final double MIN_LEVEL = 0.6;

    // A rise of all metrics is harm beyond an outage in a busy shift, with one shock.
    private static final double MAX_LEVEL = 4;
    private static final double SHOCK_RATIO = 5;
    private static final long MAX_SHOCK_MILLIS = 900_000;
    private static final long LEVEL_WINDOW_MILLIS = 300_000;

    // Two or three faulty robots have far more events that the distinct filter drops than harm has, and multiply those
    // that it passes.
    private static final double MAX_REPEAT_RATIO = 1.5;
    private static final double FAULTY_ROBOT_RATIO = 3;

    /** A flood shows in its robots' first events, before the flood rule reports it. The probe then uses short returns. */
    private static final double FLOOD_RATIO = 100;

    /** An obstruction or faulty hardware can make fewer robots flood, which may be most of a small cohort. */
    private static final int MIN_FLOODING_ROBOT_COUNT = 4;

    /** The ratio from which a model is held in a freeze window, as for the gate's probes. */
    private static final double FREEZE_OVERRIDING_RATIO = 8;

    /** The detectors expect harm early in a stage, which the start of an outage is not. */
    private static final long STAGE_AGE_MILLIS = Duration.ofDays(1).toMillis();

    /**
     * A rise of {@code metricName} to about {@code ratio} times its baseline.
     *
     * @param flood whether most of the site floods. The probe then expects a flood of every held robot, and takes any burst for it
     */
    public record Harm(String metricName, double ratio, boolean flood) {
        /** Returns the {@code rate_ratio} of its hold. */
        public int getRoundedRatio() {
            return (int) Math.min(HoldLimits.MAX_RATE_RATIO, Math.round(ratio));
        }
    }

    private final FleetCounts counts = new FleetCounts();
    private final EventCounter events = new EventCounter(counts);
    private final RolloutContext context;
    private final DetectorSet detectors;
    private final long modelId;
    private final long clockOffsetMillis;

    /**
     * @param cohorts those of the site with their robots, which need not all be in {@code baselines}
     * @throws IllegalArgumentException if {@code baselines} have another format version, or lack rates
     */
    public SiteDetector(SiteBaselines baselines, List<CountedCohort> cohorts, long nowMillis) {
        clockOffsetMillis = STAGE_AGE_MILLIS - nowMillis;
        counts.advanceTime(STAGE_AGE_MILLIS);
        events.configure(cohorts);
        context = new RolloutContext(baselines.getPlan(), counts);
        Layout layout = context.layout;
        modelId = layout.getSpec().getCandidateModelId();
        int metricCount = layout.getIncidentMetricCount();
        if (baselines.getRatesCount() != layout.getCohortCount() * metricCount) {
            throw new IllegalArgumentException("the baselines have " + baselines.getRatesCount() + " rates, expected "
                    + layout.getCohortCount() * metricCount);
        }
        BitSet cohortIds = new BitSet();
        for (int cohort = 0; cohort < layout.getCohortCount(); cohort++) {
            cohortIds.set(layout.getCohortId(cohort));
            OffsetRecord.Builder offset = OffsetRecord.newBuilder().setExpiryMillis(Long.MAX_VALUE);
            for (int metric = 0; metric < metricCount; metric++) {
                double rate = baselines.getRates(cohort * metricCount + metric);
                offset.addFactors((float) (rate / context.baselines.getRate(metric, cohort)));
            }
            context.offsets.setOffset(cohort, offset.build());
        }
        context.stage.startStage(StageRecord.newBuilder().setStageIndex(0).setPromotionMillis(0));
        detectors = new DetectorSet(context);
        context.assignments.restore(
                new SavedRollout(0, Map.of(), 0, cohortIds, true, new BitSet(), new BitSet()), Set.of());
        layout.streamCohorts()
                .forEach(cohort -> context.observations.getCohort(cohort).subscribe(detectors, cohort));
    }

    /** Moves the clock. Call it before the robots' states and events of that time. */
    public void advanceTime(long nowMillis) {
        events.advanceTime(nowMillis + clockOffsetMillis);
    }

    /** Records whether a robot runs the watched model and reports, and whether it works. */
    public void setRobotState(int robotId, boolean onModel, boolean working) {
        if (onModel) {
            events.setRobotState(robotId, working, modelId);
        } else {
            events.markOffline(robotId);
        }
    }

    /** Adds one raw event of a robot on the watched model. It ignores a metric that the rollout does not judge. */
    public void addEvent(int robotId, int metricId) {
        if (context.layout.findMetric(metricId) >= 0) {
            events.addIncident(robotId, metricId, modelId, 0);
        }
    }

    /** Runs the tests that are due. Call it at least once a second. */
    public Optional<Harm> detectHarm(boolean frozen) {
        detectors.runDueChecks();
        return context.findings.takeFindings(finding -> true).stream()
                .map(this::confirmFinding)
                .flatMap(Optional::stream)
                .filter(harm -> !frozen || harm.ratio() >= FREEZE_OVERRIDING_RATIO)
                .max(Comparator.comparingDouble(Harm::ratio));
    }

    /** The detector's level of the site lags behind the start of an outage or a shift, so the rise must also exceed that of the same minutes. */
    private Optional<Harm> confirmFinding(Finding finding) {
        String metricName = context.layout.getMetric(finding.metric()).getName();
        int site = context.layout.getFleetScope();
        int floodingCount = countFloodingRobots(site, finding.metric());
        boolean siteFloods = floodingCount > 0
                && 2 * floodingCount
                        >= context.layout
                                .streamCohorts()
                                .map(context.observations::getWorkingCount)
                                .sum();
        if (finding.isFlood()) {
            return siteFloods || countFloodingRobots(finding.scope(), finding.metric()) >= MIN_FLOODING_ROBOT_COUNT
                    ? Optional.of(new Harm(metricName, finding.getRatio(), siteFloods))
                    : Optional.empty();
        }
        if (context.layout.isAvailability(finding.metric())) {
            return Optional.empty();
        }
        long startMillis = findRunStartMillis(finding);
        double count = countEvents(finding.scope(), finding.metric(), startMillis, true);
        boolean hasFaultyRobots =
                countEvents(finding.scope(), finding.metric(), startMillis, false) > MAX_REPEAT_RATIO * count;
        double expectedCount = computeExpectedCount(finding.scope(), finding.metric(), startMillis);
        double otherCount = LEVEL_PRIOR_COUNT;
        double otherExpectedCount = LEVEL_PRIOR_COUNT;
        for (int metric : streamOtherMetrics(finding.metric()).toArray()) {
            otherCount += countEvents(site, metric, startMillis, true);
            otherExpectedCount += computeExpectedCount(site, metric, startMillis);
        }
        double shockShare = Math.min(1, MAX_SHOCK_MILLIS / (double) (context.getTimeMillis() - startMillis));
        double level = Math.max(getQuietLevel(finding.metric()), otherCount / otherExpectedCount);
        boolean wholeSite = context.layout.getMembers(finding.scope()).length == context.layout.getCohortCount();
        double toleratedRatio = Math.min(OUTAGE_RATIO * level, MAX_LEVEL * (1 + (SHOCK_RATIO - 1) * shockShare))
                * (hasFaultyRobots ? FAULTY_ROBOT_RATIO : 1)
                * (wholeSite ? 1 : PART_RATIO);
        double strength = Finding.computeStrength(count, toleratedRatio * expectedCount)
                * Math.min(1, MAX_EFFECTIVE_COUNT / count);
        boolean clear = wholeSite
                ? strength >= MIN_STRENGTH || (!hasFaultyRobots && outlastsShock(finding))
                : strength >= MIN_PART_STRENGTH && count >= MIN_PART_COUNT;
        boolean beginsFlood = countEvents(site, finding.metric(), startMillis, true)
                >= FLOOD_RATIO * computeExpectedCount(site, finding.metric(), startMillis);
        return clear
                ? Optional.of(new Harm(metricName, count / expectedCount, siteFloods || beginsFlood))
                : Optional.empty();
    }

    private int countFloodingRobots(int scope, int metric) {
        return Arrays.stream(context.layout.getMembers(scope))
                .map(cohort -> FloodRule.countFloodingRobots(context, cohort, metric, true))
                .sum();
    }

    /** Returns whether the metric exceeds MAX_LEVEL in two windows that one shock cannot both reach. */
    private boolean outlastsShock(Finding finding) {
        return LongStream.of(0, LEVEL_WINDOW_MILLIS + MAX_SHOCK_MILLIS).allMatch(ageMillis -> {
            long endMillis = context.getTimeMillis() - ageMillis;
            double count = countEvents(finding.scope(), finding.metric(), endMillis - LEVEL_WINDOW_MILLIS, true)
                    - countEvents(finding.scope(), finding.metric(), endMillis, true);
            double expectedCount = computeExpectedCount(
                    finding.scope(), finding.metric(), context.getTimeMillis() - LEVEL_WINDOW_MILLIS);
            return Finding.computeStrength(count, MAX_LEVEL * expectedCount) >= MIN_STRENGTH;
        });
    }

    /** Returns 1, or less if every other frequent metric has shown a quiet shift. A model that has improved one metric does not lower it. */
    private double getQuietLevel(int risenMetric) {
        int site = context.layout.getFleetScope();
        long startMillis = Math.max(STAGE_AGE_MILLIS, context.getTimeMillis() - QUIET_WINDOW_MILLIS);
        double[] levels = streamOtherMetrics(risenMetric)
                .filter(metric -> computeExpectedCount(site, metric, startMillis) >= MIN_QUIET_EXPECTED_COUNT)
                .mapToDouble(metric ->
                        countEvents(site, metric, startMillis, true) / computeExpectedCount(site, metric, startMillis))
                .sorted()
                .toArray();
        return levels.length < 2 ? 1 : Math.min(1, Math.max(MIN_LEVEL, levels[levels.length - 1]));
    }

    private IntStream streamOtherMetrics(int risenMetric) {
        return IntStream.range(0, context.layout.getIncidentMetricCount())
                .filter(metric -> metric != risenMetric && !context.layout.isAvailability(metric));
    }

    /** Returns the time just before the first of the events that raised {@code finding}. */
    private long findRunStartMillis(Finding finding) {
        long[] run = {context.getTimeMillis(), 0};
        context.eventLog.visitEvents(finding.metric(), STAGE_AGE_MILLIS, (timeMillis, cohort, flags) -> {
            if ((flags & EventLog.COUNTED) != 0
                    && context.layout.isMember(cohort, finding.scope())
                    && run[1]++ < finding.observedCount()) {
                run[0] = timeMillis;
            }
        });
        return run[0] - 1000;
    }

    /** Returns the events that the distinct filter has passed, or else those that it has dropped. */
    private double countEvents(int scope, int metric, long startMillis, boolean counted) {
        int[] count = {0};
        context.eventLog.visitEvents(
                metric,
                startMillis,
                (timeMillis, cohort, flags) -> count[0] +=
                        ((flags & EventLog.COUNTED) != 0) == counted && context.layout.isMember(cohort, scope) ? 1 : 0);
        return count[0];
    }

    private double computeExpectedCount(int scope, int metric, long startMillis) {
        return (double) (context.getTimeMillis() - startMillis)
                / 1000
                * Tolerances.getToleratedRatio(context.layout.getMetric(metric))
                * Arrays.stream(context.layout.getMembers(scope))
                        .mapToDouble(cohort -> context.offsets.getRate(metric, cohort)
                                * Math.max(1, context.observations.getWorkingCount(cohort)))
                        .sum();
    }
}
