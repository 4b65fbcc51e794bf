package dev.koru.gate.detector;

import dev.koru.gate.design.Baselines;
import dev.koru.gate.experiment.Observations.Field;
import dev.koru.gate.experiment.Origin;
import dev.koru.gate.proto.NumberTable;
import dev.koru.gate.state.RolloutContext;
import java.time.Duration;
import java.util.Set;

/** Adds the old model's counts during a rollout to the baselines, so that a fleet without history acquires some. */
public final class BaselineLearner {
    public static final String KEY = "baselines";
    private static final int SUFFICIENT_DAY_COUNT = 2;
    private static final long FIRST_INTERVAL_MILLIS = 15_000;
    private static final long MAX_INTERVAL_MILLIS = Duration.ofHours(1).toMillis();

    private final RolloutContext context;
    private final double[] observedCounts;
    private final double[] expectedCounts;
    private Origin origin;
    private boolean discounted;
    private long intervalMillis = FIRST_INTERVAL_MILLIS;

    BaselineLearner(RolloutContext context) {
        this.context = context;
        observedCounts = new double[context.layout.getIncidentMetricCount()];
        expectedCounts = new double[observedCounts.length];
        origin = readOrigin(context);
    }

    boolean isDue() {
        return context.getTimeMillis() - origin.getTimeMillis() >= intervalMillis;
    }

    void refitBaselines() {
        Baselines baselines = context.baselines;
        double[] confirmedCounts = expectedCounts.clone();
        for (int cohort = 0; cohort < context.layout.getCohortCount(); cohort++) {
            double seconds = origin.getWorkingSeconds(cohort) - origin.getCandidateSeconds(cohort);
            if (seconds >= 1 && !context.assignments.isExcluded(cohort)) {
                for (int metric = 0; metric < observedCounts.length; metric++) {
                    double count = origin.getIncrease(Field.COUNTED, metric, cohort)
                            - origin.getIncrease(Field.CANDIDATE_COUNTED, metric, cohort);
                    baselines.addTotals(
                            metric,
                            cohort,
                            seconds,
                            count,
                            origin.getIncrease(Field.DEBOUNCED, metric, cohort)
                                    - origin.getIncrease(Field.CANDIDATE_DEBOUNCED, metric, cohort));
                    observedCounts[metric] += count;
                    expectedCounts[metric] += baselines.getRate(metric, cohort) * seconds;
                }
            }
        }
        for (int metric = 0; metric < observedCounts.length; metric++) {
            // At 100%, only suspected cohorts run the old model, and they are no sample of the fleet.
            if (!context.stage.getSchedule().isLast()
                    && baselines.reconcileHistory(metric, observedCounts[metric], expectedCounts[metric])) {
                if (confirmedCounts[metric] >= Baselines.PRIOR_EVENT_COUNT) {
                    // The history was right until now, so the rate has risen.
                    context.chartLog.keepRates(metric, baselines);
                }
                discounted = true;
                observedCounts[metric] = 0;
                expectedCounts[metric] = 0;
            }
        }
        baselines.fitRates();
        origin = readOrigin(context);
        intervalMillis = Math.min(MAX_INTERVAL_MILLIS, 2 * intervalMillis);
    }

    /** Refits the baselines and stores them for a restart, unless the plan's history would do as well. */
    public void saveBaselines() {
        if (context.layout.getPlan().getHistoryDayCount() < SUFFICIENT_DAY_COUNT || discounted) {
            refitBaselines();
            context.records.writeRecord(KEY, context.baselines.saveTotals());
        }
    }

    public void restore(Set<String> changedKeys) {
        if (changedKeys.contains(KEY)) {
            context.baselines.restoreTotals(context.records
                    .readRecord(KEY, NumberTable.parser())
                    .orElseGet(context.layout.getPlan()::getHistory));
            origin = readOrigin(context);
        }
    }

    private static Origin readOrigin(RolloutContext context) {
        return new Origin(
                context.observations,
                context.layout.getMembers(context.layout.getFleetScope()),
                Field.COUNTED,
                Field.CANDIDATE_COUNTED,
                Field.DEBOUNCED,
                Field.CANDIDATE_DEBOUNCED);
    }
}
