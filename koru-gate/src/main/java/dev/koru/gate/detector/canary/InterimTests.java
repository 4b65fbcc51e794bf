package dev.koru.gate.detector.canary;

import dev.koru.count.IncidentKind;
import dev.koru.count.PartitionCounter;
import dev.koru.gate.detector.Detector;
import dev.koru.gate.experiment.Origin;
import dev.koru.gate.state.EventLog;
import dev.koru.gate.state.RolloutContext;
import dev.koru.protocol.BuiltInMetrics;
import org.jspecify.annotations.Nullable;

/** Logs the rollout's events, and keeps one {@link DrawInterimTests} for each stage draw that is counting. */
public final class InterimTests extends Detector {
    private static final long RECOUNT_INTERVAL_MILLIS = 60_000;

    private final @Nullable DrawInterimTests[] draws;

    /** By metric and cohort. */
    private final long[][] nextRecountMillis;

    public InterimTests(RolloutContext context) {
        super(context);
        draws = new DrawInterimTests[layout.getSpec().getStagesCount()];
        nextRecountMillis = new long[layout.getIncidentMetricCount()][layout.getCohortCount()];
    }

    public void addEvent(int cohort, int metric, IncidentKind kind, boolean onCandidate, boolean inWashout) {
        long nowMillis = context.getTimeMillis();
        if (kind == IncidentKind.RECOUNT) {
            if (nowMillis < nextRecountMillis[metric][cohort]) {
                return;
            }
            nextRecountMillis[metric][cohort] = nowMillis + RECOUNT_INTERVAL_MILLIS;
        }
        boolean excused = inWashout || precedesSwitch(cohort, metric, onCandidate);
        context.eventLog.addEvent(
                metric,
                nowMillis,
                cohort,
                (onCandidate ? EventLog.ON_CANDIDATE : 0)
                        | (kind.isCounted() ? EventLog.COUNTED : 0)
                        | (kind == IncidentKind.REPEAT ? EventLog.REPEAT : 0)
                        | (kind == IncidentKind.TIMELY ? EventLog.TIMELY : 0)
                        | (excused ? EventLog.IN_WASHOUT : 0));
        for (DrawInterimTests draw : draws) {
            if (draw != null) {
                draw.addEvent(nowMillis, cohort, metric, excused);
            }
        }
    }

    /**
     * Returns whether an event is a silence that began before its cohort's switch. If the canaries pause after the switch, the
     * controls are thinned to their work, and such events would look like a rise.
     */
    private boolean precedesSwitch(int cohort, int metric, boolean onCandidate) {
        // A robot that stops at the switch sent its last summary up to a second before.
        return !onCandidate
                && layout.getMetricId(metric) == BuiltInMetrics.SILENCE
                && context.assignments.getMillisSinceSwitch(cohort) < PartitionCounter.SILENCE_TIMEOUT_MILLIS - 1000;
    }

    /** Starts and ends looks to match the stages' draws, and runs those that are due. */
    @Override
    protected void runDueTests() {
        for (int stageIndex = 0; stageIndex < draws.length; stageIndex++) {
            Origin origin = context.stage.getDraws().get(stageIndex).findOrigin();
            DrawInterimTests draw = draws[stageIndex];
            if (origin == null
                    || (stageIndex == context.stage.getIndex()
                            && context.stage.getRecord().getUndrawn())) {
                draws[stageIndex] = null;
            } else if (draw == null || !draw.isCurrent(origin)) {
                draws[stageIndex] = new DrawInterimTests(context, this::reportFinding, stageIndex, origin);
            } else {
                draw.runDueLooks();
            }
        }
    }
}
