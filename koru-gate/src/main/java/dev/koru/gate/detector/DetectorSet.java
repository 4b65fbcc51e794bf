package dev.koru.gate.detector;

import dev.koru.count.CountListener;
import dev.koru.count.IncidentKind;
import dev.koru.gate.detector.availability.CrashRule;
import dev.koru.gate.detector.availability.ShutdownRule;
import dev.koru.gate.detector.availability.SilenceRule;
import dev.koru.gate.detector.availability.StopLoopRule;
import dev.koru.gate.detector.canary.CanaryDetector;
import dev.koru.gate.detector.canary.CohortRule;
import dev.koru.gate.detector.canary.InterimTests;
import dev.koru.gate.detector.canary.RateRule;
import dev.koru.gate.detector.canary.SiteRule;
import dev.koru.gate.detector.dense.DenseDetectors;
import dev.koru.gate.detector.dense.DenseInterimTests;
import dev.koru.gate.detector.incident.BurstWeights;
import dev.koru.gate.detector.incident.CusumDetector;
import dev.koru.gate.detector.incident.FloodRule;
import dev.koru.gate.detector.incident.GrossHarmRule;
import dev.koru.gate.detector.incident.PosteriorDetector;
import dev.koru.gate.detector.late.LateHarmDetector;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.ScopeMapping;
import dev.koru.protocol.BuiltInMetrics;
import java.util.List;

/** Feeds the counts to every rule that raises alarms. They change no durable state, so they run on every replica. */
public final class DetectorSet implements CountListener {
    private static final long STAGE_SAMPLE_INTERVAL_MILLIS = 10_000;

    public final PosteriorDetector posteriorDetector;
    public final CusumDetector cusumDetector;
    public final CohortRule cohortRule;
    public final RateRule rateRule;
    public final SilenceRule silenceRule;
    public final ShutdownRule shutdownRule;
    final FloodRule floodRule;
    public final SavedWarnings savedWarnings;
    public final WarmUpClock warmUpClock;
    public final DenseInterimTests denseTests;
    public final InterimTests interimTests;
    public final BaselineLearner learner;
    public final LateHarmDetector lateHarmDetector;
    public final List<CriticalEvents> criticalEvents;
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

    public DetectorSet(RolloutContext context) {
        this.context = context;
        candidateModelId = context.layout.getSpec().getCandidateModelId();
        grossHarm = new GrossHarmRule(context);
        burstWeights = new BurstWeights(context);
        cohortRule = new CohortRule(context);
        siteRule = new SiteRule(context);
        canaryDetector = new CanaryDetector(context);
        rateRule = new RateRule(context);
        cusumDetector = new CusumDetector(context, grossHarm, cohortRule, siteRule);
        posteriorDetector = new PosteriorDetector(context, grossHarm);
        crashRule = new CrashRule(context);
        silenceRule = new SilenceRule(context);
        shutdownRule = new ShutdownRule(context);
        stopLoopRule = new StopLoopRule(context);
        floodRule = new FloodRule(context);
        savedWarnings = new SavedWarnings(context, cohortRule, floodRule);
        warmUpClock = new WarmUpClock(context);
        denseTests = new DenseInterimTests(context);
        interimTests = new InterimTests(context);
        learner = new BaselineLearner(context);
        lateHarmDetector = new LateHarmDetector(context);
        criticalEvents = context.layout.getSpec().getCriticalEventsList().stream()
                .map(spec -> new CriticalEvents(context, spec))
                .toList();
        denseDetectors = new DenseDetectors(context);
        allDetectors = List.of(
                interimTests,
                denseTests,
                grossHarm,
                cohortRule,
                rateRule,
                siteRule,
                canaryDetector,
                floodRule,
                crashRule,
                silenceRule,
                shutdownRule,
                stopLoopRule,
                posteriorDetector,
                cusumDetector,
                denseDetectors);
        windowNumber = context.getTimeMillis() / CusumDetector.WINDOW_MILLIS;
        context.assignments.setListener(cohort -> {
            context.blame.updateCohort(cohort);
            context.switchTimer.updateCohort(cohort);
            posteriorDetector.markChanged(cohort);
            cusumDetector.updateCohort(cohort);
            crashRule.markAssigned(cohort);
            silenceRule.markChanged(cohort);
            denseDetectors.markChanged(cohort);
        });
    }

    /** Takes over what the rules of the watch need minutes or hours to collect. */
    public void inheritScores(DetectorSet previous, ScopeMapping mapping) {
        windowNumber = previous.windowNumber;
        posteriorDetector.inheritScores(previous.posteriorDetector, mapping);
        cusumDetector.inheritScores(previous.cusumDetector, mapping);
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
        interimTests.addEvent(cohort, metric, kind, onCandidate, inWashout);
        rateRule.addEvent(cohort, metric, kind, onCandidate, inWashout);
        if (kind.isCounted()) {
            grossHarm.addLevelEvent(cohort, metric, onCandidate);
            cohortRule.addEvent(cohort, metric);
            siteRule.addEvent(cohort, metric, onCandidate, inWashout);
        }
        if (!inWashout) {
            posteriorDetector.addEvent(cohort, metric, kind, onCandidate);
        }
        if (onCandidate && !inWashout) {
            cusumDetector.addEvent(cohort, metric, kind);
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
            posteriorDetector.addBacklog(cohort, workingSeconds);
            cusumDetector.addBacklog(cohort, workingSeconds);
        }
    }

    @Override
    public void onLateCounts(int cohort) {
        lateHarmDetector.markChanged(cohort);
    }

    @Override
    public void onRobotChange(int cohort) {
        context.workLog.startCohort(cohort);
        context.chartLog.onRobotChange(cohort);
        grossHarm.addEarlierTotals(cohort);
        context.assignments.extendWashout(cohort);
        context.switchTimer.updateCohort(cohort);
        posteriorDetector.markChanged(cohort);
        cusumDetector.checkWorkingCount(cohort);
        crashRule.markChanged(cohort);
        silenceRule.markChanged(cohort);
        shutdownRule.markChanged(cohort);
        stopLoopRule.markChanged(cohort);
        denseDetectors.markChanged(cohort);
        markCriticalEvents(cohort);
    }

    public void runDueChecks() {
        long sampleIntervalMillis =
                context.stage.isPromoted() ? CusumDetector.WINDOW_MILLIS : STAGE_SAMPLE_INTERVAL_MILLIS;
        context.workLog.recordSample(sampleIntervalMillis);
        context.chartLog.recordSample(sampleIntervalMillis);
        warmUpClock.advanceTime();
        allDetectors.forEach(this::collectFindings);
        boolean windowEnded = context.getTimeMillis() / CusumDetector.WINDOW_MILLIS > windowNumber;
        if (windowEnded) {
            windowNumber = context.getTimeMillis() / CusumDetector.WINDOW_MILLIS;
            grossHarm.finishWindow();
            cusumDetector.finishWindow();
            collectFindings(cusumDetector);
            context.offsets.expireOffsets(context.getTimeMillis());
        }
        boolean refitDue = learner.isDue();
        if (refitDue) {
            learner.refitBaselines();
        }
        if (windowEnded || refitDue) {
            posteriorDetector.readBaselines();
            cusumDetector.updateAllCohorts();
        }
    }

    /** Runs the due tests of {@code detector}, and queues its findings for the leader. */
    public void collectFindings(Detector detector) {
        for (Finding finding : detector.detectFindings()) {
            if (!SharedFloodFilter.isShared(context, finding)) {
                context.findings.addFinding(finding);
            }
        }
    }

    private void markCriticalEvents(int cohort) {
        for (int index = 0; index < criticalEvents.size(); index++) {
            criticalEvents.get(index).markChanged(cohort);
        }
    }
}
