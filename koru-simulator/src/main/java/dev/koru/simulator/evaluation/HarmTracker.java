package dev.koru.simulator.evaluation;

import dev.koru.simulator.fleet.Exposure;
import dev.koru.simulator.fleet.FleetLayout;
import dev.koru.simulator.fleet.ReportFeed;
import dev.koru.simulator.fleet.StageScript;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Measures one trial's harm against the simulator's ground truth. Times are on the feed's clock. */
final class HarmTracker {
    private static final double NEVER = Double.POSITIVE_INFINITY;

    private final FleetLayout layout;
    private final ReportFeed feed;
    private final Exposure exposure;
    /** The robots and cohorts that the candidate harms, or would harm, under the effects of the stages so far. */
    private final BitSet robots = new BitSet();

    private final BitSet cohorts = new BitSet();
    private long observedVersion = -1;
    private int peakExposedCount;
    private double detectionSeconds = NEVER;
    private double cutSeconds = NEVER;
    /** The start of the current period without an exposed robot. */
    private double unexposedSeconds = NEVER;

    private double lastRollbackSeconds;

    HarmTracker(FleetLayout layout, ReportFeed feed) {
        this.layout = layout;
        this.feed = feed;
        exposure = feed.getExposure();
    }

    void addScript(StageScript script) {
        robots.or(script.getHarmedRobots());
        robots.stream().map(layout::getCohortIndex).forEach(cohorts::set);
        observedVersion = -1;
    }

    boolean hasHarmStarted() {
        return exposure.getHarmOnsetSeconds() < NEVER;
    }

    /** Must be called after each simulated second. */
    void observeExposure() {
        if (hasHarmStarted() && observedVersion != exposure.getVersion()) {
            observedVersion = exposure.getVersion();
            int exposedCount = exposure.countExposed(robots);
            peakExposedCount = Math.max(peakExposedCount, exposedCount);
            if (2 * exposedCount <= peakExposedCount) {
                cutSeconds = Math.min(cutSeconds, feed.getElapsedSeconds());
            }
            unexposedSeconds = exposedCount > 0 ? NEVER : Math.min(unexposedSeconds, feed.getElapsedSeconds());
        }
    }

    /** Records that {@code revertedCohorts} lose the candidate for good, and returns whether any had been harmed. */
    boolean recordRollback(BitSet revertedCohorts, boolean undecided) {
        boolean harmed = exposure.hasHarmedAny(revertedCohorts);
        if (harmed && !undecided) {
            detectionSeconds = Math.min(detectionSeconds, feed.getElapsedSeconds());
        }
        if (cohorts.intersects(revertedCohorts)) {
            lastRollbackSeconds = feed.getElapsedSeconds();
        }
        return harmed;
    }

    /** {@code candidateCohorts} are those that have the candidate, even if a probe has reverted them for now. */
    boolean isReverted(BitSet candidateCohorts) {
        return unexposedSeconds < NEVER && !cohorts.intersects(candidateCohorts);
    }

    void retainHarmedCohorts(BitSet cohortIndexes) {
        cohortIndexes.and(cohorts);
    }

    boolean isCoveredBy(BitSet revertedCohorts) {
        return cohorts.stream().allMatch(revertedCohorts::get);
    }

    TrialResult.@Nullable Harm createResult(BitSet candidateCohorts) {
        double onsetSeconds = exposure.getHarmOnsetSeconds();
        return hasHarmStarted()
                ? new TrialResult.Harm(
                        detectionSeconds - onsetSeconds,
                        cutSeconds - onsetSeconds,
                        isReverted(candidateCohorts)
                                ? Math.max(unexposedSeconds, lastRollbackSeconds) - onsetSeconds
                                : NEVER,
                        feed.sumExcessIncidents(),
                        cohorts.intersects(candidateCohorts))
                : null;
    }
}
