package dev.koru.gate.state;

import dev.koru.gate.experiment.Observations.Field;
import dev.koru.gate.experiment.Origin;

/** The counted events of one metric and the working time since a saved origin, by model and cohort. A restart loses neither. */
public final class OriginCounts {
    public final int metric;
    public final long startMillis;

    // By arm (other models, candidate) and cohort.
    public final double[][] counts;
    public final double[][] workingSeconds;

    /** {@code cohorts} are those of the rows of {@code origin}. All others have no counts. */
    private OriginCounts(RolloutContext context, int metric, Origin origin, int[] cohorts) {
        this.metric = metric;
        startMillis = origin.getTimeMillis();
        counts = new double[2][context.layout.getCohortCount()];
        workingSeconds = new double[2][context.layout.getCohortCount()];
        for (int row = 0; row < cohorts.length; row++) {
            int cohort = cohorts[row];
            counts[1][cohort] = origin.getIncrease(Field.CANDIDATE_COUNTED, metric, row);
            counts[0][cohort] = Math.max(0, origin.getIncrease(Field.COUNTED, metric, row) - counts[1][cohort]);
            workingSeconds[1][cohort] = origin.getCandidateSeconds(row);
            workingSeconds[0][cohort] = Math.max(0, origin.getWorkingSeconds(row) - workingSeconds[1][cohort]);
        }
    }

    /**
     * Returns the counts since the stage with {@code stageIndex} began, or since its warm-up ended. If its draw has no origin,
     * as in a swap, they start with the current stage.
     */
    public static OriginCounts sinceStage(RolloutContext context, int metric, int stageIndex) {
        Experiment draw = context.stage.getDraws().get(stageIndex);
        Origin origin = draw.findOrigin();
        // Only the origin of the current stage has the cohorts that its draw omits.
        return origin == null
                        || (stageIndex == context.stage.getIndex()
                                && context.layout.getSpec().getWarmUpMillis() == 0)
                ? new OriginCounts(
                        context,
                        metric,
                        context.stage.getOrigin(),
                        context.layout.getMembers(context.layout.getFleetScope()))
                : new OriginCounts(
                        context, metric, origin, draw.getPeriod().getDraw().getCohorts());
    }
}
