package dev.koru.controller.state;

import dev.koru.api.Validation;
import dev.koru.api.fleet.Selector;
import dev.koru.api.rollout.StageSpec;
import dev.koru.controller.proto.Inventory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Converts the percentages of stages, which can refer to labeled cohorts, to shares of all target cohorts. */
public final class StageShares {
    private static final double TOLERANCE = 1e-9;

    /**
     * The width of one stage.
     *
     * @param percent the expected share of all target cohorts that are canaries, without pilot sites
     * @param poolCohortIds the target cohorts that have the stage's labels; empty for a stage without labels
     * @param poolCanaryCount how many of those are canaries
     */
    public record Share(double percent, List<Integer> poolCohortIds, int poolCanaryCount) {}

    private StageShares() {}

    public static List<Share> computeShares(List<StageSpec> stages, Inventory inventory, BitSet targets) {
        return computeShares(stages, targets.stream().toArray(), cohortId -> Cohorts.getLabels(inventory, cohortId));
    }

    /** Throws {@code ApiException} if a stage's labels match no target, or a stage would add no cohort. */
    public static List<Share> computeShares(
            List<StageSpec> stages, int[] cohortIds, IntFunction<List<String>> labelsByCohortId) {
        if (stages.stream().allMatch(stage -> stage.labels().isEmpty())) {
            return stages.stream()
                    .map(stage -> new Share(stage.percent(), List.of(), 0))
                    .toList();
        }
        // The probability that each cohort is a canary after the stages so far.
        double[] probabilities = new double[cohortIds.length];
        List<Share> shares = new ArrayList<>();
        for (StageSpec stage : stages) {
            String name = "stage " + (shares.size() + 1) + " (" + stage.describeShare() + ")";
            Selector selector = stage.toSelector();
            int[] pool = IntStream.range(0, cohortIds.length)
                    .filter(index -> selector.matches("", "", "", labelsByCohortId.apply(cohortIds[index])))
                    .toArray();
            Validation.require(pool.length > 0, name + " has labels that no target cohort matches");
            int canaryCount = (int) Math.max(1, Math.ceil(stage.percent() / 100 * pool.length - TOLERANCE));
            double earlierCount = Arrays.stream(pool)
                    .mapToDouble(index -> probabilities[index])
                    .sum();
            boolean labeled = !stage.labels().isEmpty();
            double previousPercent =
                    shares.isEmpty() ? 0 : shares.get(shares.size() - 1).percent();
            Validation.require(
                    labeled
                            ? canaryCount > earlierCount + TOLERANCE
                            : stage.percent() > previousPercent || stage.coversAllCohorts(),
                    String.format(
                            Locale.ROOT,
                            "%s must be wider: the earlier stages already have %.1f%% of its %d cohorts",
                            name,
                            100 * earlierCount / pool.length,
                            pool.length));
            double drawProbability =
                    Math.max(0, canaryCount - earlierCount) / Math.max(TOLERANCE, pool.length - earlierCount);
            Arrays.stream(pool).forEach(index -> probabilities[index] += drawProbability * (1 - probabilities[index]));
            double percent = 100 * Arrays.stream(probabilities).sum() / cohortIds.length;
            Validation.require(
                    !labeled || percent < 100 - TOLERANCE,
                    name + " would leave no target cohort on the old model; only the last stage can do that");
            shares.add(
                    labeled
                            ? new Share(
                                    percent,
                                    Arrays.stream(pool)
                                            .mapToObj(index -> cohortIds[index])
                                            .toList(),
                                    canaryCount)
                            : new Share(stage.percent(), List.of(), 0));
        }
        return shares;
    }
}
