package dev.koru.gate.state;

import dev.koru.count.CohortCounts;
import dev.koru.count.ModelCounts;
import dev.koru.gate.design.Baselines;
import dev.koru.gate.design.Layout;
import dev.koru.gate.design.Tolerances;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Compares one cohort's incidents in one metric with those of its neighbors at its site that run the old model. */
public final class SiteComparison {
    private static final int MAX_NEIGHBOR_COUNT = 16;

    /** A baseline that rests on no events is doubled, and one that rests on this many is raised by half. */
    private static final double UNCERTAIN_EVENT_COUNT = 10;

    /** Cumulative counts of the cohort on its model, and of its neighbors on the old one. */
    public record Totals(Counts own, Counts controls) {}

    record Counts(double seconds, long eventCount, long rawCount) {
        Counts addCounts(Counts other, int sign) {
            return new Counts(
                    seconds + sign * other.seconds,
                    eventCount + sign * other.eventCount,
                    rawCount + sign * other.rawCount);
        }
    }

    /** The cohort's events, and the number that the controls predict, in all and per hour. */
    public record Result(double observedCount, double expectedCount, double hourlyExpectedCount, long rawCount) {}

    private final RolloutContext context;
    private final int cohort;
    private final int metric;
    private final int metricId;
    private final boolean canary;

    /** How much worse than its site the cohort may have been before the comparison began; at least 1. */
    private final double ownLevel;

    public SiteComparison(RolloutContext context, int cohort, int metric, boolean canary) {
        this.context = context;
        this.cohort = cohort;
        this.metric = metric;
        this.canary = canary;
        metricId = context.layout.getMetricId(metric);
        double uncertainty =
                1 + UNCERTAIN_EVENT_COUNT / (UNCERTAIN_EVENT_COUNT + context.baselines.getEventCount(metric, cohort));
        ownLevel = Math.max(uncertainty, computeRecentLevel());
    }

    /** Returns a lower bound, at least 1, on how much worse than its site the cohort was in the last hour. */
    public double computeRecentLevel() {
        double count = getRecentCount(cohort);
        return Math.max(
                1,
                (count - 2 * Math.sqrt(count))
                        / Math.max(getRecentExpectedCount(cohort) * computeRecentSiteLevel(), 0.1));
    }

    /** Returns the counted events per working second that the old model would have, at the site's level of the last hour. */
    public double predictRate() {
        return predictRate(computeRecentSiteLevel());
    }

    private double predictRate(double siteLevel) {
        return context.offsets.getRate(metric, cohort)
                * ownLevel
                * siteLevel
                * Tolerances.getToleratedRatio(context.layout.getMetric(metric));
    }

    public Totals readTotals() {
        return new Totals(
                readCounts(cohort, canary),
                streamNeighbors()
                        .mapToObj(other -> readCounts(other, false))
                        .reduce(new Counts(0, 0, 0), (sum, counts) -> sum.addCounts(counts, 1)));
    }

    /** Returns no events if the site has too few controls. */
    public Result compareSince(Totals start) {
        Totals totals = readTotals();
        Counts own = totals.own().addCounts(start.own(), -1);
        Counts controls = totals.controls().addCounts(start.controls(), -1);
        // Controls whose events never pause have few counted ones, and would look quiet.
        boolean controlsSaturated = controls.rawCount() > RawEventLog.INTENSE_RAW_COUNT * (controls.eventCount() + 1)
                && 2 * (double) controls.rawCount() * own.seconds() > (double) own.rawCount() * controls.seconds();
        if (controls.seconds() <= Math.max(0, own.seconds() / 4) || controlsSaturated) {
            return new Result(0, 0, 0, 0);
        }
        Layout layout = context.layout;
        double controlRate = streamNeighbors()
                        .mapToDouble(other -> context.offsets.getRate(metric, other) * layout.getRobotCount(other))
                        .sum()
                / streamNeighbors().map(layout::getRobotCount).sum();
        double controlCount = (double) Math.max(0, controls.eventCount());
        double siteLevel = Math.max(
                computeRecentSiteLevel(),
                (controlCount - Math.sqrt(controlCount)) / (controlRate * controls.seconds()));
        double rate = predictRate(siteLevel);
        return new Result(
                (double) own.eventCount(),
                rate * own.seconds(),
                3600 * rate * context.observations.getUsualWorkingCount(cohort),
                own.rawCount());
    }

    private double computeRecentSiteLevel() {
        return (streamNeighbors().mapToDouble(this::getRecentCount).sum() + Baselines.PRIOR_EVENT_COUNT)
                / (streamNeighbors().mapToDouble(this::getRecentExpectedCount).sum() + Baselines.PRIOR_EVENT_COUNT);
    }

    private double getRecentCount(int member) {
        return context.observations.getCohort(member).getRecentTotals().getEventCount(metricId);
    }

    private double getRecentExpectedCount(int member) {
        return context.offsets.getRate(metric, member)
                * context.observations.getCohort(member).getRecentTotals().getWorkingSeconds();
    }

    private IntStream streamNeighbors() {
        int[] site = context.layout.getMembers(context.layout.getSite(cohort));
        int last = site.length - 1;
        int first = Math.max(
                0, Math.min(Arrays.binarySearch(site, cohort) - MAX_NEIGHBOR_COUNT / 2, last - MAX_NEIGHBOR_COUNT));
        return Arrays.stream(site, first, Math.min(last, first + MAX_NEIGHBOR_COUNT) + 1)
                .filter(other -> other != cohort);
    }

    private Counts readCounts(int member, boolean candidate) {
        ModelCounts model = context.observations.getCandidate(member);
        Counts candidateCounts =
                new Counts(model.getWorkingSeconds(), model.getEventCount(metricId), model.getRawCount(metricId));
        CohortCounts all = context.observations.getCohort(member);
        return candidate
                ? candidateCounts
                : new Counts(all.getWorkingSeconds(), all.getEventCount(metricId), all.getRawCount(metricId))
                        .addCounts(candidateCounts, -1);
    }
}
