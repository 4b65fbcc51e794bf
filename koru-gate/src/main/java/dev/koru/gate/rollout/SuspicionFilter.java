package dev.koru.gate.rollout;

import dev.koru.gate.proto.DeferralsRecord;
import dev.koru.gate.proto.DeferralsRecord.Deferral;
import dev.koru.protocol.wire.Evidence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Checks a suspicion against the stage's controls in its scope before it starts a probe. If they share the rise, it is
 * dropped. Otherwise a pooled one waits briefly, because the looks or the rate rule are about to decide and a probe would take
 * away their data.
 */
final class SuspicionFilter {
    private static final String KEY = "deferrals";
    private static final int MIN_CANARY_COUNT = 8;

    /** A suspicion waits for three times as long as its events took, unless that is longer than this. */
    private static final long MAX_DELAY_MILLIS = 1_800_000;

    // Without looks, a suspicion of at least this ratio waits at most this long for the rate rule.
    private static final double MIN_RATE_RULE_RATIO = 5;
    private static final long MAX_RATE_RULE_DELAY_MILLIS = 30_000;

    private static final long LOOKBACK_MILLIS = Duration.ofHours(6).toMillis();

    private static final int MIN_CONTROL_EVENT_COUNT = 8;

    /** The latest events of a scope, back to the first of those on the candidate that raised the suspicion. */
    private static final class Run {
        int candidateCount;
        int controlCount;
        long startMillis;
    }

    private final RolloutContext context;
    private final List<Deferral> deferrals = new ArrayList<>();
    private List<Deferral> savedDeferrals = List.of();

    SuspicionFilter(RolloutContext context) {
        this.context = context;
    }

    /** Adopts the saved deferrals. One whose step was refused remains, and the next step saves it. */
    void restore(Set<String> changedKeys) {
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

    boolean hasDeferrals() {
        return !deferrals.isEmpty();
    }

    IntStream streamDeferredCanaries() {
        return deferrals.stream()
                .flatMapToInt(deferral -> context.streamEligible(deferral.getScope()))
                .filter(context.assignments::isCanary);
    }

    /** Takes new {@code suspicions} of any scope, and returns all that are to be probed now. */
    List<Alarm> selectDue(List<Alarm> suspicions) {
        List<Alarm> due = new ArrayList<>();
        for (Alarm suspicion : suspicions) {
            if (context.layout.isDense(suspicion.metric())
                    || suspicion.isFlood()
                    || context.stage.getSchedule().isLast()) {
                due.add(suspicion);
            } else if (!context.layout.isPooled(suspicion.scope())) {
                if (!isSharedByControls(suspicion, readRun(suspicion, context.getTimeMillis()))) {
                    due.add(suspicion);
                }
            } else if (deferrals.stream()
                    .noneMatch(deferral ->
                            deferral.getScope() == suspicion.scope() && deferral.getMetric() == suspicion.metric())) {
                Run run = readRun(suspicion, context.getTimeMillis());
                if (!isSharedByControls(suspicion, run)) {
                    deferrals.add(Deferral.newBuilder()
                            .setScope(suspicion.scope())
                            .setMetric(suspicion.metric())
                            .setObservedCount(suspicion.observedCount())
                            .setExpectedCount(suspicion.expectedCount())
                            .setNote(suspicion.note())
                            .setStartMillis(run.startMillis)
                            .setDueMillis(context.getTimeMillis() + computeDelayMillis(suspicion, run))
                            .build());
                }
            }
        }
        // They are released together, so that the strongest of overlapping ones is probed.
        if (context.stage.getSchedule().isLast()
                || deferrals.stream().anyMatch(deferral -> deferral.getDueMillis() <= context.getTimeMillis())) {
            // The events that raised a suspicion overstate the candidate's rate. Those of the wait do not.
            // After a restart the log lacks both, so it cannot refute the suspicion.
            deferrals.stream()
                    .filter(deferral -> deferral.getStartMillis() < context.eventLog.getStartMillis()
                            || !isSharedByControls(
                                    toSuspicion(deferral), readRun(toSuspicion(deferral), deferral.getStartMillis())))
                    .forEach(deferral -> due.add(toSuspicion(deferral)));
            deferrals.clear();
        }
        context.records.writeRecord(
                KEY, DeferralsRecord.newBuilder().addAllDeferrals(deferrals).build());
        return due;
    }

    private static Alarm toSuspicion(Deferral deferral) {
        return new Alarm(
                Evidence.Rule.RULE_DETECTOR,
                deferral.getScope(),
                deferral.getMetric(),
                deferral.getObservedCount(),
                deferral.getExpectedCount(),
                null,
                deferral.getNote());
    }

    private Run readRun(Alarm suspicion, long latestStartMillis) {
        Run run = new Run();
        run.startMillis = context.getTimeMillis();
        context.eventLog.visitEvents(
                suspicion.metric(), run.startMillis - LOOKBACK_MILLIS, (timeMillis, cohort, flags) -> {
                    if ((run.candidateCount < suspicion.observedCount()
                                    || timeMillis >= Math.min(run.startMillis, latestStartMillis))
                            && (flags & EventLog.COUNTED) != 0
                            && isCompared(cohort, suspicion)) {
                        boolean onCandidate = (flags & EventLog.ON_CANDIDATE) != 0;
                        run.candidateCount += onCandidate ? 1 : 0;
                        run.controlCount += onCandidate ? 0 : 1;
                        run.startMillis = timeMillis;
                    }
                });
        return run;
    }

    private boolean isCompared(int cohort, Alarm suspicion) {
        return context.layout.isMember(cohort, suspicion.scope())
                && context.assignments.isEligible(cohort)
                && !context.assignments.isProbed(cohort);
    }

    private boolean isSharedByControls(Alarm suspicion, Run run) {
        // In a swap, the arms may have changed during the run.
        WorkLog.Interval interval = context.workLog.getInterval(run.startMillis - 1000);
        double candidateExpectedCount = 0;
        double controlExpectedCount = 0;
        for (int cohort : context.layout.getMembers(suspicion.scope())) {
            double rate = isCompared(cohort, suspicion) ? context.offsets.getRate(suspicion.metric(), cohort) : 0;
            candidateExpectedCount += rate * interval.getModelSeconds(cohort, true);
            controlExpectedCount += rate * interval.getModelSeconds(cohort, false);
        }
        // The controls must be nearer to the candidate's level than to the baseline, on a logarithmic scale.
        return run.controlCount >= MIN_CONTROL_EVENT_COUNT
                && run.controlCount * candidateExpectedCount * Math.sqrt(suspicion.getRatio())
                        >= run.candidateCount * controlExpectedCount;
    }

    private long computeDelayMillis(Alarm suspicion, Run run) {
        long delayMillis = 3 * (context.getTimeMillis() - run.startMillis + 1000);
        Experiment experiment = context.stage.getExperiment();
        boolean looksCanDecide = !context.stage.isSwapping()
                && experiment.isDrawn()
                && experiment
                                .getPeriod()
                                .getDraw()
                                .streamCanaryCohorts()
                                .filter(cohort -> context.layout.isMember(cohort, suspicion.scope()))
                                .count()
                        >= MIN_CANARY_COUNT;
        if (looksCanDecide && delayMillis <= MAX_DELAY_MILLIS) {
            return delayMillis;
        }
        boolean rateRuleCanDecide = context.stage.getSchedule().hasFewCanaries()
                && !context.layout.isAvailability(suspicion.metric())
                && suspicion.getRatio() >= MIN_RATE_RULE_RATIO;
        return rateRuleCanDecide ? Math.min(delayMillis, MAX_RATE_RULE_DELAY_MILLIS) : 0;
    }
}
