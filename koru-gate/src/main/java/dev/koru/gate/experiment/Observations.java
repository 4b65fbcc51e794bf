package dev.koru.gate.experiment;

import dev.koru.count.CohortCounts;
import dev.koru.count.FleetCounts;
import dev.koru.count.IncidentKind;
import dev.koru.count.MetricSums;
import dev.koru.count.ModelCounts;
import dev.koru.count.RecentTotals;
import dev.koru.count.RobotGauge;
import dev.koru.gate.design.Layout;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** The current counts of a rollout's cohorts, by the indexes of its {@link Layout}. */
public final class Observations {
    /** A cumulative count of one cohort and metric. Ordinals are part of the stored format. */
    public enum Field {
        COUNTED,
        CANDIDATE_COUNTED,
        DEBOUNCED,
        CANDIDATE_DEBOUNCED,
        RECOUNTED,
        RAW,
        CANDIDATE_RAW,
        NUMERATOR,
        DENOMINATOR
    }

    private final Layout layout;
    private final FleetCounts counts;
    private final CohortCounts[] cohorts;
    private final int[] sumOffsets;
    private final long candidateModelId;
    private final DenseBaselines[] denseBaselines;
    private List<Integer> robotCounts = List.of();

    // Reading a cohort's counts misses the CPU cache several times, so a tick reads its work only once.
    private final long[] cachedTickNumbers;
    private final double[] cachedSeconds;
    private long tickNumber;
    private boolean inTick;

    // The working robots change rarely, so they stay cached until their version does.
    private final int[] workingCountVersions;
    private final int[] workingCounts;
    private final int[] candidateWorkingCounts;

    public Observations(Layout layout, FleetCounts counts) {
        this.layout = layout;
        this.counts = counts;
        cohorts = layout.streamCohorts()
                .mapToObj(cohort -> counts.getCohort(layout.getCohortId(cohort)))
                .toArray(CohortCounts[]::new);
        sumOffsets = Arrays.stream(cohorts)
                .mapToInt(cohort -> cohort.getSums().getOffset())
                .toArray();
        cachedTickNumbers = new long[cohorts.length];
        workingCountVersions = new int[cohorts.length];
        workingCounts = new int[cohorts.length];
        candidateWorkingCounts = new int[cohorts.length];
        cachedSeconds = new double[2 * cohorts.length];
        candidateModelId = layout.getSpec().getCandidateModelId();
        denseBaselines = Arrays.stream(layout.listDenseMetrics())
                .mapToObj(metric -> new DenseBaselines(this, metric))
                .toArray(DenseBaselines[]::new);
    }

    public Layout getLayout() {
        return layout;
    }

    public long getTimeMillis() {
        return counts.getTimeMillis();
    }

    /** See {@link FleetCounts#getSkippedMillis}. */
    public long getSkippedMillis() {
        return counts.getSkippedMillis();
    }

    /** See {@link FleetCounts#getUnverifiedMillis}. */
    public long getUnverifiedMillis() {
        return counts.getUnverifiedMillis();
    }

    /** Returns the time that has certainly passed since {@code timeMillis}, when {@link #getUnverifiedMillis} was {@code unverifiedMillis}. */
    public long getVerifiedMillisSince(long timeMillis, long unverifiedMillis) {
        return Math.max(0, getTimeMillis() - timeMillis - Math.max(0, getUnverifiedMillis() - unverifiedMillis));
    }

    /** See {@link FleetCounts#getOldestQueuedMillis}. */
    public long getOldestQueuedMillis() {
        return counts.getOldestQueuedMillis();
    }

    /** Sets the robots that the inventory has now, by cohort id. A cohort past the end keeps those of the plan. */
    public void setRobotCounts(List<Integer> newRobotCounts) {
        robotCounts = newRobotCounts;
    }

    /** Returns the cohort's robots in the plan, or in the inventory if robots have left since. */
    public int getRobotCount(int cohort) {
        int cohortId = layout.getCohortId(cohort);
        return cohortId < robotCounts.size()
                ? Math.min(layout.getRobotCount(cohort), robotCounts.get(cohortId))
                : layout.getRobotCount(cohort);
    }

    public CohortCounts getCohort(int cohort) {
        return cohorts[cohort];
    }

    public MetricSums getSums(int cohort) {
        return counts.getSums(sumOffsets[cohort]);
    }

    public DenseBaselines getDenseBaselines(int metric) {
        return denseBaselines[metric - layout.getIncidentMetricCount()];
    }

    public ModelCounts getCandidate(int cohort) {
        return cohorts[cohort].getModel(candidateModelId);
    }

    /** See {@link FleetCounts#isInPartitions}. */
    public boolean isInPartitions(int cohort, Set<Integer> partitionIds) {
        return counts.isInPartitions(layout.getCohortId(cohort), partitionIds);
    }

    /** See {@link FleetCounts#isUnpromoted}. */
    public boolean isCandidateUnpromoted(int cohort) {
        return counts.isUnpromoted(layout.getCohortId(cohort), candidateModelId);
    }

    /** Returns the result of {@code tick}, during which neither the counts nor the time may change. */
    public <T> T runTick(Supplier<T> tick) {
        tickNumber++;
        inTick = true;
        try {
            return tick.get();
        } finally {
            inTick = false;
        }
    }

    /** Returns the cumulative working time on the candidate or on all models; NaN until the cohort is known. */
    public double getWorkingSeconds(int cohort, boolean candidateOnly) {
        if (!isCached(cohort)) {
            cachedTickNumbers[cohort] = tickNumber;
            boolean known = cohorts[cohort].isKnown();
            cachedSeconds[2 * cohort] = known ? cohorts[cohort].getWorkingSeconds() : Double.NaN;
            cachedSeconds[2 * cohort + 1] = known ? getCandidate(cohort).getWorkingSeconds() : Double.NaN;
        }
        return cachedSeconds[2 * cohort + (candidateOnly ? 1 : 0)];
    }

    public int getWorkingCount(int cohort) {
        updateWorkingCounts(cohort);
        return workingCounts[cohort];
    }

    public int getCandidateWorkingCount(int cohort) {
        updateWorkingCounts(cohort);
        return candidateWorkingCounts[cohort];
    }

    /** Returns how many of the cohort's robots usually work: in its history, or in the last hour if that is more. */
    public double getUsualWorkingCount(int cohort) {
        RecentTotals recent = cohorts[cohort].getRecentTotals();
        double recentCount = recent.getWorkingSeconds() < 600
                ? getWorkingCount(cohort)
                : recent.getMeanWorkingCount(getTimeMillis());
        int robotCount = getRobotCount(cohort);
        double remainingShare = (double) robotCount / Math.max(1, layout.getRobotCount(cohort));
        return Math.min(
                robotCount,
                Math.max(remainingShare * layout.getPlan().getCohorts(cohort).getUsualWorkingCount(), recentCount));
    }

    /** Returns whether more than half of the usual number of robots work. */
    public boolean isFleetWorking() {
        return layout.streamCohorts()
                        .mapToDouble(cohort -> getWorkingCount(cohort) - getUsualWorkingCount(cohort) / 2)
                        .sum()
                > 0;
    }

    private void updateWorkingCounts(int cohort) {
        int version = counts.getWorkingCountVersion(layout.getCohortId(cohort));
        if (workingCountVersions[cohort] != version) {
            workingCountVersions[cohort] = version;
            workingCounts[cohort] = cohorts[cohort].getRobotCount(RobotGauge.WORKING);
            candidateWorkingCounts[cohort] = getCandidate(cohort).getRobotCount(RobotGauge.WORKING);
        }
    }

    private boolean isCached(int cohort) {
        return inTick && cachedTickNumbers[cohort] == tickNumber;
    }

    public double readField(Field field, int metric, int cohort) {
        int metricId = layout.getMetricId(metric);
        return switch (field) {
            case COUNTED -> (double) cohorts[cohort].getEventCount(metricId);
            case CANDIDATE_COUNTED -> (double) getCandidate(cohort).getEventCount(metricId);
            case DEBOUNCED -> (double) cohorts[cohort].getDebouncedCount(metricId);
            case CANDIDATE_DEBOUNCED -> (double) getCandidate(cohort).getDebouncedCount(metricId);
            case RECOUNTED -> (double) cohorts[cohort].getCount(metricId, IncidentKind.RECOUNT);
            case RAW -> (double) cohorts[cohort].getRawCount(metricId);
            case CANDIDATE_RAW -> (double) getCandidate(cohort).getRawCount(metricId);
            case NUMERATOR -> getSums(cohort).getNumerator(metricId);
            case DENOMINATOR -> getSums(cohort).getDenominator(metricId);
        };
    }
}
