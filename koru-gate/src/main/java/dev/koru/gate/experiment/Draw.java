package dev.koru.gate.experiment;

import dev.koru.gate.design.Layout;
import dev.koru.gate.proto.PeriodRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A random assignment. The cohorts form blocks, and one uniformly drawn slot of each block runs the candidate, or is the
 * only one that does not if the draw is <em>inverted</em>. Small blocks have empty slots, so that a lone cohort is drawn too. A <em>row</em> is a
 * position in the draw's list of cohorts. Immutable.
 */
public final class Draw {
    /** The share of its wealth that a bet keeps out of each block, so that one odd block costs a bounded amount. */
    static final double HEDGE = 0.05;

    /** Up to this many cohorts per canary, blocks are pairs within a site. */
    private static final double MAX_PAIRED_BLOCK_SIZE = 2.3;

    private static final int PAIR_SIZE = 2;
    private static final int MIN_SAMPLED_BLOCK_SIZE = 4;
    private static final double MAX_LOG_LIKELIHOOD = 99;

    private final int[] cohorts;

    /** Block {@code b} has the rows from {@code blockStarts[b]} up to {@code blockStarts[b + 1]}. */
    private final int[] blockStarts;

    private final int[] drawnSlots;
    private final boolean inverted;
    private final int minSlotCount;
    private final boolean[] canaries;

    private Draw(int[] cohorts, int[] blockSizes, int[] drawnSlots, boolean inverted, int minSlotCount) {
        this.minSlotCount = minSlotCount;
        this.cohorts = cohorts;
        this.drawnSlots = drawnSlots;
        this.inverted = inverted;
        blockStarts = new int[blockSizes.length + 1];
        canaries = new boolean[cohorts.length];
        for (int block = 0; block < blockSizes.length; block++) {
            blockStarts[block + 1] = blockStarts[block] + blockSizes[block];
            for (int slot = 0; slot < blockSizes[block]; slot++) {
                canaries[blockStarts[block] + slot] = (slot == drawnSlots[block]) != inverted;
            }
        }
    }

    /** Draws about {@code canaryShare} of {@code candidates}, in blocks of neighbors in the order of sites. */
    public static Draw drawShare(Layout layout, int[] candidates, double canaryShare, RandomGenerator random) {
        return drawShare(layout, candidates, canaryShare, cohort -> 0, random);
    }

    /** Does the same with blocks of similar {@code sizes}. A pair gives about as much evidence as its smaller cohort does. */
    public static Draw drawShare(
            Layout layout, int[] candidates, double canaryShare, IntToDoubleFunction sizes, RandomGenerator random) {
        List<Integer> sorted = shuffleValues(candidates, random);
        sorted.sort(
                Comparator.comparingInt(layout::getSite).thenComparingDouble(cohort -> -sizes.applyAsDouble(cohort)));
        int[] cohorts = toArray(sorted);
        double blockSize = 1 / Math.min(canaryShare, 1 - canaryShare);
        if (blockSize <= MAX_PAIRED_BLOCK_SIZE) {
            return drawSlots(cohorts, cutPairs(layout, cohorts), false, PAIR_SIZE, random);
        }
        return drawSlots(cohorts, cutBlocks(cohorts.length, blockSize), canaryShare > 0.5, PAIR_SIZE, random);
    }

    /** Draws a third of {@code candidates} on average, however few they are. */
    public static Draw drawThird(Layout layout, int[] candidates, RandomGenerator random) {
        return drawSlots(
                shuffleWithinSites(layout, candidates, random), cutBlocks(candidates.length, 3), false, 3, random);
    }

    /** Draws exactly {@code canaryCount} of {@code candidates}, of which at least one must remain, in blocks of neighbors. */
    public static Draw drawCount(Layout layout, int[] candidates, int canaryCount, RandomGenerator random) {
        int blockCount = Math.min(canaryCount, candidates.length - canaryCount);
        int[] cohorts = shuffleWithinSites(layout, candidates, random);
        boolean inverted = canaryCount > blockCount;
        double blockSize = (double) cohorts.length / blockCount;
        return blockSize <= MAX_PAIRED_BLOCK_SIZE
                ? drawBlocks(SiteBlocks.cutPairs(layout, cohorts, blockCount), inverted, random)
                : drawSlots(cohorts, cutBlocks(cohorts.length, blockSize), inverted, PAIR_SIZE, random);
    }

    /**
     * Draws one control at each site; empty if no cohort is left to become a canary. A site's only candidate stays a
     * control. If that leaves fewer than {@code canaryCount} canaries, those that are not {@code besideCanary} form pairs.
     */
    public static Optional<Draw> drawHoldback(
            Layout layout, int[] candidates, int canaryCount, IntPredicate besideCanary, RandomGenerator random) {
        List<List<Integer>> blocks = new ArrayList<>();
        List<Integer> singles = new ArrayList<>();
        int missingCount = canaryCount;
        for (List<Integer> site : SiteBlocks.groupBySite(layout, shuffleWithinSites(layout, candidates, random))) {
            if (site.size() > 1) {
                blocks.add(site);
                missingCount -= site.size() - 1;
            } else if (!besideCanary.test(site.get(0))) {
                singles.addAll(site);
            }
        }
        for (int pair = 0; pair < Math.min(missingCount, singles.size() / PAIR_SIZE); pair++) {
            blocks.add(singles.subList(PAIR_SIZE * pair, PAIR_SIZE * (pair + 1)));
        }
        return blocks.isEmpty() ? Optional.empty() : Optional.of(drawBlocks(blocks, true, random));
    }

    /**
     * Returns blocks of neighbors from which the given canaries could have been drawn; empty if one arm is.
     *
     * @param cohorts in the order of sites
     */
    public static Optional<Draw> fromCanaries(int[] cohorts, IntPredicate isCanary) {
        boolean inverted = 2 * Arrays.stream(cohorts).filter(isCanary).count() > cohorts.length;
        int[] drawn = Arrays.stream(cohorts)
                .filter(inverted ? isCanary.negate() : isCanary)
                .toArray();
        int[] others = Arrays.stream(cohorts)
                .filter(inverted ? isCanary : isCanary.negate())
                .toArray();
        if (drawn.length == 0) {
            return Optional.empty();
        }
        IntUnaryOperator firstOther = block -> (int) ((long) block * others.length / drawn.length);
        int[] rows = IntStream.range(0, drawn.length)
                .flatMap(block -> IntStream.concat(
                        IntStream.of(drawn[block]),
                        Arrays.stream(others, firstOther.applyAsInt(block), firstOther.applyAsInt(block + 1))))
                .toArray();
        int[] blockSizes = IntStream.range(0, drawn.length)
                .map(block -> 1 + firstOther.applyAsInt(block + 1) - firstOther.applyAsInt(block))
                .toArray();
        return Optional.of(new Draw(rows, blockSizes, new int[drawn.length], inverted, PAIR_SIZE));
    }

    /** Returns {@code values} in random order. */
    public static List<Integer> shuffleValues(int[] values, RandomGenerator random) {
        List<Integer> shuffled = Arrays.stream(values).boxed().collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(shuffled, new Random(random.nextLong()));
        return shuffled;
    }

    static Draw fromRecord(PeriodRecord record) {
        return new Draw(
                toArray(record.getCohortsList()),
                toArray(record.getBlockSizesList()),
                toArray(record.getDrawnSlotsList()),
                record.getInverted(),
                Math.max(PAIR_SIZE, record.getMinSlotCount()));
    }

    /**
     * Returns a random part of this draw with about {@code maxRowCount} rows, which bounds the cost of its tests. Large
     * blocks lose undrawn slots first, then whole blocks are left out. The drawn slot is still uniform in what remains.
     */
    public Draw sampleRows(int maxRowCount, RandomGenerator random) {
        if (getDrawnCount() <= maxRowCount) {
            return this;
        }
        int maxBlockSize = Math.max(MIN_SAMPLED_BLOCK_SIZE, maxRowCount / getBlockCount());
        double blockShare = (double) maxRowCount
                / IntStream.range(0, getBlockCount())
                        .map(block -> Math.min(maxBlockSize, getBlockSize(block)))
                        .sum();
        int[] blocks = IntStream.range(0, getBlockCount())
                .filter(block -> random.nextDouble() < blockShare)
                .toArray();
        IntStream.Builder rows = IntStream.builder();
        int[] sampledSlots = new int[blocks.length];
        int[] sampledSizes = Arrays.stream(blocks)
                .map(block -> Math.min(maxBlockSize, getBlockSize(block)))
                .toArray();
        for (int i = 0; i < blocks.length; i++) {
            // A cyclic run of slots, in which the drawn one has a uniform position.
            sampledSlots[i] = random.nextInt(sampledSizes[i]);
            for (int slot = 0; slot < sampledSizes[i]; slot++) {
                rows.add(cohorts[
                        blockStarts[blocks[i]]
                                + Math.floorMod(
                                        drawnSlots[blocks[i]] - sampledSlots[i] + slot, getBlockSize(blocks[i]))]);
            }
        }
        return new Draw(rows.build().toArray(), sampledSizes, sampledSlots, inverted, minSlotCount);
    }

    /** Returns this draw with further rows, which are in no block and only serve for comparison. */
    public Draw addReferences(IntStream references) {
        return new Draw(
                IntStream.concat(Arrays.stream(cohorts), references).toArray(),
                IntStream.range(0, getBlockCount()).map(this::getBlockSize).toArray(),
                drawnSlots,
                inverted,
                minSlotCount);
    }

    /** Returns the cohort of each row. Callers must not change it. */
    public int[] getCohorts() {
        return cohorts;
    }

    /** Returns the number of rows that are in a block. They come first. */
    public int getDrawnCount() {
        return blockStarts[getBlockCount()];
    }

    public boolean isCanary(int row) {
        return canaries[row];
    }

    public IntStream streamCanaryCohorts() {
        return IntStream.range(0, getDrawnCount()).filter(this::isCanary).map(row -> cohorts[row]);
    }

    /** Returns, by row, the share of all possible draws in which it is a canary. */
    public double[] computeCanaryProbabilities() {
        double[] probabilities = new double[getDrawnCount()];
        for (int block = 0; block < getBlockCount(); block++) {
            double probability = inverted ? 1 - 1.0 / getSlotCount(block) : 1.0 / getSlotCount(block);
            Arrays.fill(probabilities, blockStarts[block], blockStarts[block + 1], probability);
        }
        return probabilities;
    }

    /**
     * Returns the share of all possible draws whose canaries score at least as high as the drawn ones. This is Fisher's
     * randomization test: if {@code scores} do not depend on the draw, it is a p-value whatever their distribution.
     */
    public double computeUpperTail(int[] scores) {
        return computeUpperTail(scores, row -> false);
    }

    /** Returns the same among the draws that picked no {@code omitted} row, which must be independent of the scores. */
    public double computeUpperTail(int[] scores, IntPredicate omitted) {
        ScoreDistribution distribution = new ScoreDistribution();
        for (int block = 0; block < getBlockCount(); block++) {
            if (isZero(scores, block)
                    || (drawnSlots[block] < getBlockSize(block)
                            && omitted.test(blockStarts[block] + drawnSlots[block]))) {
                continue;
            }
            int[] slotScores = new int[getSlotCount(block)];
            int slotCount = 0;
            int drawnSlot = 0;
            for (int slot = 0; slot < slotScores.length; slot++) {
                int row = blockStarts[block] + slot;
                drawnSlot = slot == drawnSlots[block] ? slotCount : drawnSlot;
                if (slot >= getBlockSize(block)) {
                    slotCount++;
                } else if (!omitted.test(row)) {
                    slotScores[slotCount++] = (inverted ? -1 : 1) * scores[row];
                }
            }
            distribution.addBlock(Arrays.copyOf(slotScores, slotCount), drawnSlot);
        }
        return distribution.computeUpperTail();
    }

    /**
     * Bets in each block on its drawn slot, in proportion to the likelihoods, and returns the logarithm of the payoff. If
     * the likelihoods do not depend on the draw, the payoff has mean 1. An empty slot has likelihood 1.
     */
    double computeLogPayoff(double[] logLikelihoods) {
        return computeLogPayoff(logLikelihoods, HEDGE);
    }

    /** Returns the same for a bet that keeps the share {@code hedge} of its wealth out of each block. */
    double computeLogPayoff(double[] logLikelihoods, double hedge) {
        double logPayoff = 0;
        for (int block = 0; block < getBlockCount(); block++) {
            double sum = getSlotCount(block) - getBlockSize(block);
            double drawn = 1;
            for (int slot = 0; slot < getBlockSize(block); slot++) {
                double logLikelihood = logLikelihoods[blockStarts[block] + slot];
                double likelihood = logLikelihood == 0
                        ? 1
                        : Math.exp(Math.max(-MAX_LOG_LIKELIHOOD, Math.min(MAX_LOG_LIKELIHOOD, logLikelihood)));
                sum += likelihood;
                drawn = slot == drawnSlots[block] ? likelihood : drawn;
            }
            logPayoff += drawn == 1 && sum == getSlotCount(block)
                    ? 0
                    : Math.log(hedge + (1 - hedge) * drawn * getSlotCount(block) / sum);
        }
        return logPayoff;
    }

    boolean isInverted() {
        return inverted;
    }

    int getBlockCount() {
        return drawnSlots.length;
    }

    int getBlockStart(int block) {
        return blockStarts[block];
    }

    int findBlock(int row) {
        return SortedArrays.countLeading(getBlockCount(), block -> blockStarts[block] <= row) - 1;
    }

    int getSlotCount(int block) {
        return Math.max(minSlotCount, getBlockSize(block));
    }

    PeriodRecord.Builder toRecord() {
        PeriodRecord.Builder record =
                PeriodRecord.newBuilder().setInverted(inverted).setMinSlotCount(minSlotCount);
        Arrays.stream(cohorts).forEach(record::addCohorts);
        IntStream.range(0, getBlockCount())
                .forEach(block -> record.addBlockSizes(getBlockSize(block)).addDrawnSlots(drawnSlots[block]));
        return record;
    }

    private boolean isZero(int[] scores, int block) {
        int bits = 0;
        for (int row = blockStarts[block]; row < blockStarts[block + 1]; row++) {
            bits |= scores[row];
        }
        return bits == 0;
    }

    private int getBlockSize(int block) {
        return blockStarts[block + 1] - blockStarts[block];
    }

    private static Draw drawBlocks(List<List<Integer>> blocks, boolean inverted, RandomGenerator random) {
        return drawSlots(
                toArray(blocks.stream().flatMap(List::stream).toList()),
                blocks.stream().mapToInt(List::size).toArray(),
                inverted,
                PAIR_SIZE,
                random);
    }

    private static Draw drawSlots(
            int[] cohorts, int[] blockSizes, boolean inverted, int minSlotCount, RandomGenerator random) {
        return new Draw(
                cohorts,
                blockSizes,
                Arrays.stream(blockSizes)
                        .map(size -> random.nextInt(Math.max(minSlotCount, size)))
                        .toArray(),
                inverted,
                minSlotCount);
    }

    private static int[] cutBlocks(int cohortCount, double blockSize) {
        int blockCount = (int) Math.min(cohortCount, Math.max(1, Math.round(cohortCount / blockSize)));
        return IntStream.range(0, blockCount)
                .map(block -> (cohortCount + block) / blockCount)
                .toArray();
    }

    /** The odd cohort of a site joins that site's last pair. */
    private static int[] cutPairs(Layout layout, int[] cohorts) {
        IntUnaryOperator siteOfRow = row -> row < cohorts.length ? layout.getSite(cohorts[row]) : -1;
        IntStream.Builder blockSizes = IntStream.builder();
        int start = 0;
        while (start < cohorts.length) {
            int end = cohorts.length - start <= 3 ? cohorts.length : start + 2;
            if (siteOfRow.applyAsInt(end) == siteOfRow.applyAsInt(end - 1)
                    && siteOfRow.applyAsInt(end) != siteOfRow.applyAsInt(end + 1)) {
                end++;
            }
            blockSizes.add(end - start);
            start = end;
        }
        return blockSizes.build().toArray();
    }

    private static int[] shuffleWithinSites(Layout layout, int[] cohorts, RandomGenerator random) {
        List<Integer> shuffled = shuffleValues(cohorts, random);
        shuffled.sort(Comparator.comparingInt(layout::getSite));
        return toArray(shuffled);
    }

    private static int[] toArray(List<Integer> values) {
        return values.stream().mapToInt(Integer::intValue).toArray();
    }
}
