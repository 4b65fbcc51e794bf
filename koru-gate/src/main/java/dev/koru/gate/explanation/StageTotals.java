package dev.koru.gate.explanation;

import dev.koru.count.CohortCounts;
import dev.koru.gate.experiment.Observations.Field;
import dev.koru.gate.experiment.Origin;
import dev.koru.gate.state.RolloutContext;
import dev.koru.protocol.wire.Evidence;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The incidents and working time of some scopes since the stage began, by model. It reads each cohort once. */
public final class StageTotals {
    private static final class Sums {
        double eventCount;
        double rawCount;
        double workingSeconds;
        double expectedCount;

        void addCohort(double cohortEventCount, double cohortRawCount, double seconds, double rate) {
            eventCount += Math.max(0, cohortEventCount);
            rawCount += Math.max(0, cohortRawCount);
            workingSeconds += Math.max(0, seconds);
            expectedCount += rate * Math.max(0, seconds);
        }
    }

    /** By scope, then by 2 * metric, plus 1 for the candidate. */
    private final Sums[] @Nullable [] sums;

    private boolean hasProvisionalCounts;

    /** Sums the metrics from {@code firstMetric} up to {@code endMetric}. The first of {@code scopes} contains the others. */
    public StageTotals(RolloutContext context, int[] scopes, int firstMetric, int endMetric) {
        sums = new Sums[context.layout.getScopeCount()][];
        for (int scope : scopes) {
            sums[scope] = Stream.generate(Sums::new).limit(2L * endMetric).toArray(Sums[]::new);
        }
        Origin origin = context.stage.getOrigin();
        for (int cohort : context.layout.getMembers(scopes[0])) {
            CohortCounts counts = context.observations.getCohort(cohort);
            boolean provisional = counts.isKnown() && !counts.isPublished();
            hasProvisionalCounts |= provisional;
            double candidateSeconds = provisional
                    ? context.observations.getWorkingSeconds(cohort, true)
                    : origin.getCandidateSeconds(cohort);
            double otherSeconds =
                    (provisional ? counts.getWorkingSeconds() : origin.getWorkingSeconds(cohort)) - candidateSeconds;
            for (int metric = firstMetric; metric < endMetric; metric++) {
                double candidateCount = readCount(context, provisional, Field.CANDIDATE_COUNTED, metric, cohort);
                double candidateRawCount = readCount(context, provisional, Field.CANDIDATE_RAW, metric, cohort);
                double otherCount = readCount(context, provisional, Field.COUNTED, metric, cohort) - candidateCount;
                double otherRawCount = readCount(context, provisional, Field.RAW, metric, cohort) - candidateRawCount;
                double rate = context.baselines.getRate(metric, cohort);
                for (int scope : context.layout.getAllScopes(cohort)) {
                    Sums[] target = sums[scope];
                    if (target != null) {
                        target[2 * metric + 1].addCohort(candidateCount, candidateRawCount, candidateSeconds, rate);
                    }
                    if (target != null && !context.assignments.isExcluded(cohort)) {
                        target[2 * metric].addCohort(otherCount, otherRawCount, otherSeconds, rate);
                    }
                }
            }
        }
    }

    /** Provisional counts begin at 0 with this process, and cannot be compared with the stage's origin. */
    private static double readCount(RolloutContext context, boolean provisional, Field field, int metric, int cohort) {
        return provisional
                ? context.observations.readField(field, metric, cohort)
                : context.stage.getOrigin().getIncrease(field, metric, cohort);
    }

    /** Returns whether the totals of some cohorts begin with this process instead of the stage. */
    public boolean hasProvisionalCounts() {
        return hasProvisionalCounts;
    }

    public Evidence.Arm getArm(int scope, int metric, boolean candidate) {
        Sums arm = Objects.requireNonNull(sums[scope])[2 * metric + (candidate ? 1 : 0)];
        return Evidence.Arm.newBuilder()
                .setEventCount(Math.round(arm.eventCount))
                .setRawEventCount(Math.round(arm.rawCount))
                .setWorkingSeconds(arm.workingSeconds)
                .setExpectedCount(arm.expectedCount)
                .build();
    }
}
