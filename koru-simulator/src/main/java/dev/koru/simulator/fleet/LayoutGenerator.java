package dev.koru.simulator.fleet;

import dev.koru.simulator.scenario.FleetLabel;
import dev.koru.simulator.scenario.FleetShape;
import dev.koru.simulator.scenario.ScenarioException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;

/** Draws a fleet with exactly the requested numbers of robots, sites and cohorts. */
final class LayoutGenerator {
    private static final double SMALL_COHORT_FRACTION = 0.6;
    private static final double NOMINAL_MEAN_COHORT_SIZE = 16.8;
    private static final double MAX_DRAWN_SITE_SIGMA = 1;
    private static final double MAX_DRAWN_COHORT_SIGMA = 0.6;

    private LayoutGenerator() {}

    static FleetLayout generateLayout(FleetShape shape, SplittableRandom random) {
        double siteSigma = shape.drawn() ? random.nextDouble(MAX_DRAWN_SITE_SIGMA) : shape.siteSizeSigma();
        double[] siteWeights = new double[shape.resolveSiteCount()];
        Arrays.setAll(siteWeights, index -> Sampling.drawLognormal(random, siteSigma));
        int minimumCohorts = Math.min(shape.drawn() ? 1 : 2, shape.resolveCohortCount() / siteWeights.length);
        int[] cohortCounts = apportionTotal(shape.resolveCohortCount(), minimumCohorts, siteWeights);
        FleetLayout layout = shape.drawn()
                ? drawSkewedCohorts(shape, cohortCounts, random)
                : drawEvenCohorts(shape, cohortCounts, random);
        return drawLabels(layout, shape.labels(), random);
    }

    /** Each value of a label goes to at least one site or cohort. */
    private static FleetLayout drawLabels(FleetLayout layout, List<FleetLabel> labels, SplittableRandom random) {
        List<List<String>> labelsByCohort = new ArrayList<>();
        layout.getCohorts().forEach(cohort -> labelsByCohort.add(new ArrayList<>()));
        for (FleetLabel label : labels) {
            boolean perSite = label.per() == FleetLabel.Unit.SITE;
            int unitCount = perSite ? layout.getSites().size() : labelsByCohort.size();
            List<String> values = label.listLabels();
            if (unitCount < values.size()) {
                throw new ScenarioException("fleet.labels: '%s' has %d values, but the fleet has only %d %s"
                        .formatted(label.name(), values.size(), unitCount, perSite ? "sites" : "cohorts"));
            }
            int[] counts = apportionTotal(
                    unitCount,
                    1,
                    label.shares().values().stream()
                            .mapToDouble(Double::doubleValue)
                            .toArray());
            List<String> valuesByRank = new ArrayList<>();
            for (int index = 0; index < counts.length; index++) {
                valuesByRank.addAll(Collections.nCopies(counts[index], values.get(index)));
            }
            int[] ranks = Sampling.drawPermutation(random, unitCount);
            for (FleetLayout.Cohort cohort : layout.getCohorts()) {
                labelsByCohort
                        .get(cohort.index())
                        .add(valuesByRank.get(ranks[perSite ? cohort.siteIndex() : cohort.index()]));
            }
        }
        return layout.withLabels(labelsByCohort);
    }

    private static FleetLayout drawEvenCohorts(FleetShape shape, int[] cohortCounts, SplittableRandom random) {
        int[] cohortSizes = drawCohortSizes(shape, random);
        FleetLayout.Builder builder = new FleetLayout.Builder();
        int cohortIndex = 0;
        for (int siteIndex = 0; siteIndex < cohortCounts.length; siteIndex++) {
            String siteName = formatSiteName(siteIndex);
            int revisionCount = shape.hardwareRevisions().size();
            int[] pairs = Sampling.drawPermutation(
                    random, revisionCount * shape.tasks().size());
            for (int offset = 0; offset < cohortCounts[siteIndex]; offset++) {
                int pair = pairs[offset % pairs.length];
                String task = getTaskVariant(shape.tasks().get(pair / revisionCount), offset / pairs.length);
                String revision = shape.hardwareRevisions().get(pair % revisionCount);
                builder.addCohort(siteName, revision, task, cohortSizes[cohortIndex++]);
            }
        }
        return builder.build();
    }

    /** Draws 2 to 6 revisions and 3 to 12 tasks with Zipf shares. A site can have several cohorts of one pair. */
    private static FleetLayout drawSkewedCohorts(FleetShape shape, int[] cohortCounts, SplittableRandom random) {
        double[] revisionShares = drawCumulativeZipfShares(random.nextInt(2, 7), random);
        double[] taskShares = drawCumulativeZipfShares(random.nextInt(3, 13), random);
        double sizeSigma = random.nextDouble(MAX_DRAWN_COHORT_SIGMA);
        double[] weights = new double[shape.resolveCohortCount()];
        int minimumSize = Math.min(3, shape.robots() / weights.length);
        Arrays.setAll(weights, index -> {
            int size = random.nextDouble() < SMALL_COHORT_FRACTION ? random.nextInt(8, 16) : random.nextInt(16, 35);
            return Math.max(0.01, size * Sampling.drawLognormal(random, sizeSigma) - minimumSize);
        });
        int[] cohortSizes = apportionTotal(shape.robots(), minimumSize, weights);
        FleetLayout.Builder builder = new FleetLayout.Builder();
        int cohortIndex = 0;
        for (int siteIndex = 0; siteIndex < cohortCounts.length; siteIndex++) {
            String siteName = formatSiteName(siteIndex);
            for (int offset = 0; offset < cohortCounts[siteIndex]; offset++) {
                builder.addCohort(
                        siteName,
                        "rev-" + drawRank(revisionShares, random),
                        "task-" + drawRank(taskShares, random),
                        cohortSizes[cohortIndex++]);
            }
        }
        return builder.build();
    }

    private static double[] drawCumulativeZipfShares(int count, SplittableRandom random) {
        double exponent = Sampling.drawUniform(random, 0.5, 2);
        double[] shares = new double[count];
        Arrays.setAll(shares, index -> (index == 0 ? 0 : shares[index - 1]) + Math.pow(index + 1, -exponent));
        return shares;
    }

    private static int drawRank(double[] cumulativeShares, SplittableRandom random) {
        double offset = random.nextDouble(cumulativeShares[cumulativeShares.length - 1]);
        return 1
                + (int) Arrays.stream(cumulativeShares)
                        .filter(share -> share <= offset)
                        .count();
    }

    private static String formatSiteName(int siteIndex) {
        return String.format(Locale.ROOT, "site-%03d", siteIndex);
    }

    /** A site with more cohorts than (hardware revision, task) pairs gets the tasks {@code TASK.2}, {@code TASK.3}, ... */
    private static String getTaskVariant(String task, int variantIndex) {
        return variantIndex == 0 ? task : task + "." + (variantIndex + 1);
    }

    static String getBaseTask(String task) {
        int separatorIndex = task.indexOf('.');
        return separatorIndex < 0 ? task : task.substring(0, separatorIndex);
    }

    /** At the nominal mean size, 60% of the cohorts have 8 to 15 robots and the others share the remaining robots. */
    private static int[] drawCohortSizes(FleetShape shape, SplittableRandom random) {
        int cohortCount = shape.resolveCohortCount();
        double[] smallWeights = new double[cohortCount];
        double[] largeWeights = new double[cohortCount];
        int[] order = Sampling.drawPermutation(random, cohortCount);
        for (int rank = 0; rank < cohortCount; rank++) {
            // A weight excludes the one robot that every cohort has.
            if (rank < (int) (cohortCount * SMALL_COHORT_FRACTION)) {
                smallWeights[order[rank]] = random.nextInt(7, 15);
            } else {
                largeWeights[order[rank]] =
                        random.nextInt(15, 34) * Sampling.drawLognormal(random, shape.cohortSizeSigma());
            }
        }
        double largeScale = ((NOMINAL_MEAN_COHORT_SIZE - 1) * cohortCount
                        - Arrays.stream(smallWeights).sum())
                / Arrays.stream(largeWeights).sum();
        double[] weights = new double[cohortCount];
        Arrays.setAll(weights, index -> smallWeights[index] + largeScale * largeWeights[index]);
        return apportionTotal(shape.robots(), 1, weights);
    }

    /** Gives each element {@code minimum} and divides the rest of {@code total} by weight, rounding cumulatively. */
    private static int[] apportionTotal(int total, int minimum, double[] weights) {
        double scale =
                (total - minimum * weights.length) / Arrays.stream(weights).sum();
        int[] shares = new int[weights.length];
        double cumulativeShare = 0;
        for (int index = 0; index < weights.length; index++) {
            long assigned = Math.round(cumulativeShare);
            cumulativeShare += weights[index] * scale;
            shares[index] = minimum + (int) (Math.round(cumulativeShare) - assigned);
        }
        return shares;
    }
}
