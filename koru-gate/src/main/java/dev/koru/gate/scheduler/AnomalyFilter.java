package dev.koru.gate.scheduler;

import dev.koru.gate.detector.incident.PosteriorDetector;
import dev.koru.gate.proto.DeferralsRecord;
import dev.koru.gate.proto.DeferralsRecord.Deferral;
import dev.koru.gate.state.EventLog;
import dev.koru.gate.state.Experiment;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.WorkLog;
import dev.koru.protocol.wire.Evidence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Checks an anomaly against the stage's controls in its scope before it starts a probe. If they share the rise, it is
 * dropped. Otherwise a pooled one waits briefly, because the looks or the rate rule are about to decide and a probe would take
 * away their data. One that the rollback of another component explains is dropped too.
 */
public final class AnomalyFilter {
    private static final String KEY = "deferrals";
    private static final int MIN_CANARY_COUNT = 8;

    /** An anomaly waits for three times as long as its events took, unless that is longer than this. */
    private static final long MAX_DELAY_MILLIS = 1_800_000;

    // Without looks, an anomaly of at least this ratio waits at most this long for the rate rule.
    private static final double MIN_RATE_RULE_RATIO = 4;
    private static final long MAX_RATE_RULE_DELAY_MILLIS = 60_000;

    private static final long LOOKBACK_MILLIS = Duration.ofHours(6).toMillis();

    private static final int MIN_CONTROL_EVENT_COUNT = 8;

    /** The odds of a rise that the controls share fall this far below their threshold. */
    private static final double SHARED_ODDS_MARGIN = 3;

    /** The latest events of a scope, back to the first of those on the candidate that raised the anomaly. */
    private static final class Run {
        int candidateCount;
        int controlCount;
        long startMillis;
    }

    /** A deferral lasts this many times as long as the run of events that raised the anomaly. */
    private static final int DELAY_FACTOR = 3;

    /** After the first stage, a withdrawal on the posterior odds costs fewer events than a longer deferral. */
    private static final long MAX_ODDS_DELAY_MILLIS = 60_000;

    private final RolloutContext context;
    private final PosteriorDetector detector;
    private final List<Deferral> deferrals = new ArrayList<>();
    private List<Deferral> savedDeferrals = List.of();

    public AnomalyFilter(RolloutContext context, PosteriorDetector detector) {
        this.context = context;
        this.detector = detector;
    }

    /** Adopts the saved deferrals. One whose step was refused remains, and the next step saves it. */
    public void restore(Set<String> changedKeys) {
        if (changedKeys.contains(KEY) || !deferrals.isEmpty()) {
            deferrals.removeAll(savedDeferrals);
            savedDeferrals = context.records
                    .readRecord(KEY, DeferralsRecord.parser())
                    .map(DeferralsRecord::getDeferralsList)
                    .orElse(List.of());
            deferrals.removeAll(savedDeferrals);
            deferrals.addAll(0, savedDeferrals);
        }
    }

    public boolean hasDeferrals() {
        return !deferrals.isEmpty();
    }

    public IntStream streamDeferredCanaries() {
        return deferrals.stream()
                .flatMapToInt(deferral -> context.streamEligible(deferral.getScope()))
                .filter(context.assignments::isCanary);
    }

    /** Takes new {@code anomalies} of any scope, and returns all that are to be probed now. */
    public List<Finding> selectDue(List<Finding> anomalies) {
        List<Finding> due = new ArrayList<>();
        deferrals.removeIf(deferral -> tryExplain(toAnomaly(deferral)));
        for (Finding anomaly : anomalies) {
            if (tryExplain(anomaly)) {
                continue;
            }
            if (context.layout.isDense(anomaly.metric())
                    || anomaly.isFlood()
                    || context.offsets.getOffset(anomaly.scope()).getRiseAgeMillis() > 0
                    || (anomaly.hasOdds() && isMostlyProbed(anomaly.scope()))
                    || context.stage.getSchedule().isLast()) {
                due.add(anomaly);
            } else if (!context.layout.isPooled(anomaly.scope())) {
                if (!isSharedByControls(anomaly, readRun(anomaly, context.getTimeMillis()))) {
                    due.add(anomaly);
                }
            } else if (deferrals.stream()
                    .noneMatch(deferral ->
                            deferral.getScope() == anomaly.scope() && deferral.getMetric() == anomaly.metric())) {
                Run run = readRun(anomaly, context.getTimeMillis());
                if (!isSharedByControls(anomaly, run)) {
                    deferrals.add(Deferral.newBuilder()
                            .setScope(anomaly.scope())
                            .setMetric(anomaly.metric())
                            .setObservedCount(anomaly.observedCount())
                            .setExpectedCount(anomaly.expectedCount())
                            .setNote(anomaly.note())
                            .setLogOdds(anomaly.hasOdds() ? detector.getLogOdds(detector.getCell(anomaly)) : 0)
                            .setStartMillis(run.startMillis)
                            .setDueMillis(context.getTimeMillis() + computeDelayMillis(anomaly, run))
                            .build());
                }
            }
        }
        // They are released together, so that the strongest of overlapping ones is probed.
        if (context.stage.getSchedule().isLast()
                || deferrals.stream()
                        .anyMatch(deferral -> deferral.getDueMillis() <= context.getTimeMillis()
                                && !context.foreignHarm.isUndecided(toAnomaly(deferral), context.getTimeMillis()))) {
            // The events that raised an anomaly overstate the candidate's rate. Those of the wait do not.
            // After a restart the log lacks both, so it cannot refute the anomaly.
            deferrals.stream()
                    .filter(deferral -> deferral.getStartMillis() < context.eventLog.getStartMillis()
                            || !isSharedByControls(
                                    toAnomaly(deferral), readRun(toAnomaly(deferral), deferral.getStartMillis())))
                    .forEach(deferral -> due.add(releaseDeferral(deferral)));
            deferrals.clear();
        }
        context.records.writeRecord(
                KEY, DeferralsRecord.newBuilder().addAllDeferrals(deferrals).build());
        return due;
    }

    private boolean tryExplain(Finding anomaly) {
        boolean explained = context.foreignHarm.isExplained(anomaly, context.getTimeMillis());
        if (explained) {
            lowerOdds(anomaly);
        }
        return explained;
    }

    private void lowerOdds(Finding anomaly) {
        if (anomaly.hasOdds()) {
            int cell = detector.getCell(anomaly);
            detector.limitOdds(cell, detector.getThreshold(cell) - SHARED_ODDS_MARGIN);
        }
    }

    /** The events of such a scope are from its probe's returns, which the controls do not match. */
    private boolean isMostlyProbed(int scope) {
        return context.streamEligible(scope)
                        .map(cohort ->
                                isInIncidentProbe(cohort) ? 1 : context.assignments.isOnCandidate(cohort) ? -1 : 0)
                        .sum()
                >= 0;
    }

    /** The arms of a dense probe are as comparable as those of a stage. */
    private boolean isInIncidentProbe(int cohort) {
        return context.assignments.isProbed(cohort)
                && context.findProbe(cohort)
                        .filter(DenseProbe.class::isInstance)
                        .isEmpty();
    }

    /** Without its odds, any open probe would explain an anomaly from before a restart. */
    private Finding releaseDeferral(Deferral deferral) {
        Finding anomaly = toAnomaly(deferral);
        if (anomaly.hasOdds() && deferral.getStartMillis() < context.eventLog.getStartMillis()) {
            detector.adoptOdds(detector.getCell(anomaly), deferral.getLogOdds());
        }
        return anomaly;
    }

    private static Finding toAnomaly(Deferral deferral) {
        return new Finding(
                Evidence.Rule.RULE_DETECTOR,
                deferral.getScope(),
                deferral.getMetric(),
                deferral.getObservedCount(),
                deferral.getExpectedCount(),
                null,
                deferral.getNote());
    }

    private Run readRun(Finding anomaly, long latestStartMillis) {
        long sinceMillis = Math.max(
                context.getTimeMillis() - LOOKBACK_MILLIS, Math.min(latestStartMillis, findRunStartMillis(anomaly)));
        Run run = new Run();
        run.startMillis = context.getTimeMillis();
        for (int metric : listMetrics(anomaly)) {
            context.eventLog.visitEvents(metric, sinceMillis, (timeMillis, cohort, flags) -> {
                if ((flags & EventLog.COUNTED) != 0 && isCompared(cohort, anomaly)) {
                    boolean onCandidate = (flags & EventLog.ON_CANDIDATE) != 0;
                    run.candidateCount += onCandidate ? 1 : 0;
                    run.controlCount += onCandidate ? 0 : 1;
                    run.startMillis = Math.min(run.startMillis, timeMillis);
                }
            });
        }
        return run;
    }

    /** Returns the time of the first event that raised {@code anomaly}, or {@link Long#MIN_VALUE} if the logs have fewer. */
    private long findRunStartMillis(Finding anomaly) {
        int eventCount = (int) Math.max(1, Math.ceil(anomaly.observedCount()));
        int candidateFlags = EventLog.COUNTED | EventLog.ON_CANDIDATE;
        LongStream.Builder times = LongStream.builder();
        for (int metric : listMetrics(anomaly)) {
            int[] remainingCount = {eventCount};
            context.eventLog.visitEvents(
                    metric, context.getTimeMillis() - LOOKBACK_MILLIS, (timeMillis, cohort, flags) -> {
                        if (remainingCount[0] > 0
                                && (flags & candidateFlags) == candidateFlags
                                && isCompared(cohort, anomaly)) {
                            remainingCount[0]--;
                            times.add(timeMillis);
                        }
                    });
        }
        long[] sortedTimes = times.build().sorted().toArray();
        return sortedTimes.length < eventCount ? Long.MIN_VALUE : sortedTimes[sortedTimes.length - eventCount];
    }

    /** The metric that names a rise of all metrics can be a rare one, in which the controls have too few events to share it. */
    private int[] listMetrics(Finding anomaly) {
        return anomaly.hasOdds()
                ? detector.getSignals().listMetrics(detector.getSignal(detector.getCell(anomaly)))
                : new int[] {anomaly.metric()};
    }

    private boolean isCompared(int cohort, Finding anomaly) {
        return context.layout.isMember(cohort, anomaly.scope())
                && context.assignments.isEligible(cohort)
                && !isInIncidentProbe(cohort);
    }

    private boolean isSharedByControls(Finding anomaly, Run run) {
        // In a swap, the arms may have changed during the run.
        WorkLog.Interval interval = context.workLog.getInterval(run.startMillis - 1000);
        double candidateExpectedCount = 0;
        double controlExpectedCount = 0;
        for (int metric : listMetrics(anomaly)) {
            for (int cohort : context.layout.getMembers(anomaly.scope())) {
                double rate = isCompared(cohort, anomaly) ? context.offsets.getRate(metric, cohort) : 0;
                candidateExpectedCount += rate * interval.getModelSeconds(cohort, true);
                controlExpectedCount += rate * interval.getModelSeconds(cohort, false);
            }
        }
        // The controls must be nearer to the candidate's level than to the baseline, on a logarithmic scale.
        boolean shared = run.candidateCount > 0
                && run.controlCount >= MIN_CONTROL_EVENT_COUNT
                && run.controlCount * candidateExpectedCount * Math.sqrt(anomaly.getRatio())
                        >= run.candidateCount * controlExpectedCount;
        if (shared) {
            lowerOdds(anomaly);
        }
        return shared;
    }

    private long computeDelayMillis(Finding anomaly, Run run) {
        long delayMillis = DELAY_FACTOR * (context.getTimeMillis() - run.startMillis + 1000);
        // In a wide stage, the looks at a class need several times the events of a proof.
        boolean isWideClass =
                !context.stage.getSchedule().isNarrow() && anomaly.scope() != context.layout.getFleetScope();
        if (anomaly.hasOdds() && context.stage.getIndex() > 0 && (delayMillis > MAX_ODDS_DELAY_MILLIS || isWideClass)) {
            return 0;
        }
        Experiment experiment = context.stage.getExperiment();
        boolean looksCanDecide = !context.stage.isSwapping()
                && experiment.isDrawn()
                && experiment
                                .getPeriod()
                                .getDraw()
                                .streamCanaryCohorts()
                                .filter(cohort -> context.layout.isMember(cohort, anomaly.scope()))
                                .count()
                        >= MIN_CANARY_COUNT;
        if (looksCanDecide && delayMillis <= MAX_DELAY_MILLIS) {
            return delayMillis;
        }
        boolean rateRuleCanDecide = context.stage.getSchedule().hasFewCanaries()
                && !context.layout.isAvailability(anomaly.metric())
                && anomaly.getRatio() >= MIN_RATE_RULE_RATIO;
        return rateRuleCanDecide ? Math.min(delayMillis, MAX_RATE_RULE_DELAY_MILLIS) : 0;
    }
}
