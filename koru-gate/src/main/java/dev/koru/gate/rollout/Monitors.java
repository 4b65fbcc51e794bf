package dev.koru.gate.rollout;

import dev.koru.count.CountListener;
import dev.koru.count.IncidentKind;
import dev.koru.protocol.BuiltInMetrics;
import java.util.List;

/** Feeds the counts to every rule that raises alarms. They change no durable state, so they run on every replica. */
final class Monitors implements CountListener {
    private static final long STAGE_SAMPLE_INTERVAL_MILLIS = 10_000;

    final Detectors detectors;
    final CohortRule cohortRule;
    final RateRule rateRule;
    final SilenceRule silenceRule;
    final ShutdownRule shutdownRule;
    final FloodRule floodRule;
    final SavedWarnings savedWarnings;
    final WarmUpClock warmUpClock;
    final DenseLooks denseLooks;
    final Looks looks;
    final BaselineLearner learner;
    final List<CriticalEvents> criticalEvents;
    private final RolloutContext context;
    private final long candidateModelId;
    private final GrossHarmRule grossHarm;
    private final SiteRule siteRule;
    private final CanaryDetector canaryDetector;
    private final CrashRule crashRule;
    private final StopLoopRule stopLoopRule;
    private final DenseDetectors denseDetectors;
    private final BurstWeights burstWeights;
    private final List<Detector> allDetectors;
    private long windowNumber;

    Monitors(RolloutContext context) {
        this.context = context;
        candidateModelId = context.layout.getSpec().getCandidateModelId();
        grossHarm = new GrossHarmRule(context);
        burstWeights = new BurstWeights(context);
        cohortRule = new CohortRule(context);
        siteRule = new SiteRule(context);
        canaryDetector = new CanaryDetector(context);
        rateRule = new RateRule(context);
        detectors = new Detectors(context, grossHarm, cohortRule, siteRule);
        crashRule = new CrashRule(context);
        silenceRule = new SilenceRule(context);
        shutdownRule = new ShutdownRule(context);
        stopLoopRule = new StopLoopRule(context);
        floodRule = new FloodRule(context);
        savedWarnings = new SavedWarnings(context, cohortRule, floodRule);
        warmUpClock = new WarmUpClock(context);
        denseLooks = new DenseLooks(context);
        looks = new Looks(context);
        learner = new BaselineLearner(context);
        criticalEvents = context.layout.getSpec().getCriticalEventsList().stream()
                .map(spec -> new CriticalEvents(context, spec))
                .toList();
        denseDetectors = new DenseDetectors(context);
        allDetectors = List.of(looks, denseLooks, grossHarm, cohortRule, rateRule, siteRule, canaryDetector, floodRule, crashRule, silenceRule, shutdownRule, stopLoopRule, detectors, denseDetectors);
        windowNumber = context.getTimeMillis() / Detectors.WINDOW_MILLIS;
        context.assignments.setListener(cohort -> {
            detectors.updateCohort(cohort);
            crashRule.markAssigned(cohort);
            silenceRule.markChanged(cohort);
            denseDetectors.markChanged(cohort);
        });
    }

    /** Takes over what the rules of the watch need minutes or hours to collect. */
    void inheritScores(Monitors previous, ScopeMapping mapping) {
        windowNumber = previous.windowNumber;
        detectors.inheritScores(previous.detectors, mapping);
        denseDetectors.inheritScores(previous.denseDetectors, mapping);
        silenceRule.inheritLosses(previous.silenceRule);
        shutdownRule.inheritShutdowns(previous.shutdownRule, mapping);
    }

    @Override
    public void onIncident(int cohort, int metricId, long modelId, IncidentKind kind) {
        markCriticalEvents(cohort);
        int metric = context.layout.findMetric(metricId);
        if (metric < 0 || context.layout.isDense(metric)) {
            return;
        }
        if (metricId == BuiltInMetrics.CRASH) {
            // A further crash of a robot that has failed before changes no gauge.
            crashRule.markChanged(cohort);
        }
        boolean onCandidate = modelId == candidateModelId;
        // Robots that are about to leave the candidate are in no warm-up.
        boolean inWashout = context.assignments.isInWashout(cohort)
                && !context.layout.isAvailability(metric)
                && (!onCandidate
                        || context.assignments.isOnCandidate(cohort)
                        || context.assignments.isWarmingUp(cohort));
        if (onCandidate
                && burstWeights.addEvent(cohort, metric, kind)
                && !inWashout
                && context.assignments.isOnCandidate(cohort)) {
            grossHarm.addCandidateEvent(cohort, metric);
        }
        floodRule.addEvent(cohort, metric, kind, onCandidate);
        if (kind == IncidentKind.DROPPED) {
            return;
        }
        looks.addEvent(cohort, metric, kind, onCandidate, inWashout);
        rateRule.addEvent(cohort, metric, kind, onCandidate, inWashout);
        if (kind.isCounted()) {
            grossHarm.addLevelEvent(cohort, metric, onCandidate);
            cohortRule.addEvent(cohort, metric);
            siteRule.addEvent(cohort, metric, onCandidate, inWashout);
        }
        if (onCandidate && !inWashout) {
            detectors.addEvent(cohort, metric, kind);
            if (kind.isCounted()) {
                canaryDetector.addEvent(cohort, metric);
            }
        }
    }

    @Override
    public void onRawEvents(int cohort, int metricId, long modelId, long eventCount) {
        int metric = context.layout.findMetric(metricId);
        if (metric >= 0 && !context.layout.isDense(metric)) {
            context.rawEventLog.addEvents(
                    metric, context.getTimeMillis(), cohort, modelId == candidateModelId, eventCount);
        }
    }

    @Override
    public void onBacklog(int cohort, long modelId, double workingSeconds) {
        if (modelId == candidateModelId) {
            detectors.addBacklog(cohort, workingSeconds);
        }
    }

    @Override
    public void onRobotChange(int cohort) {
        context.workLog.startCohort(cohort);
        grossHarm.addEarlierTotals(cohort);
        context.assignments.extendWashout(cohort);
        detectors.checkWorkingCount(cohort);
        crashRule.markChanged(cohort);
        silenceRule.markChanged(cohort);
        shutdownRule.markChanged(cohort);
        stopLoopRule.markChanged(cohort);
        denseDetectors.markChanged(cohort);
        markCriticalEvents(cohort);
    }

    void runDueChecks() {
        context.workLog.recordSample(
                context.stage.isPromoted() ? Detectors.WINDOW_MILLIS : STAGE_SAMPLE_INTERVAL_MILLIS);
        warmUpClock.advanceTime();
        allDetectors.forEach(this::collectFindings);
        boolean windowEnded = context.getTimeMillis() / Detectors.WINDOW_MILLIS > windowNumber;
        if (windowEnded) {
            windowNumber = context.getTimeMillis() / Detectors.WINDOW_MILLIS;
            grossHarm.finishWindow();
            detectors.finishWindow();
            collectFindings(detectors);
            context.offsets.expireOffsets(context.getTimeMillis());
        }
        boolean refitDue = learner.isDue();
        if (refitDue) {
            learner.refitBaselines();
        }
        if (windowEnded || refitDue) {
            detectors.updateAllCohorts();
        }
    }

    /** Runs the due tests of {@code detector}, and queues its findings for the leader. */
    void collectFindings(Detector detector) {
        detector.detectFindings().forEach(context.alarms::raiseAlarm);
    }

    private void markCriticalEvents(int cohort) {
        for (int index = 0; index < criticalEvents.size(); index++) {
            criticalEvents.get(index).markChanged(cohort);
        }
    }
}
