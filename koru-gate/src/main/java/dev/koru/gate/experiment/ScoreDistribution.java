package dev.koru.gate.experiment;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The distribution of a sum of independent terms, each uniform over the integer scores of one block. */
final class ScoreDistribution {
    /** Convolution takes quadratic time. With more blocks, the saddlepoint approximation errs by a few percent, upward. */
    private static final int MAX_CONVOLVED_BLOCK_COUNT = 150;

    private static final int MAX_ITERATION_COUNT = 30;

    /** The scores of each block, sorted, less their minimum. */
    private final List<int[]> blocks = new ArrayList<>();

    private int drawnSum;
    private int maxScore;

    /** Adds a block, and takes ownership of {@code scores}. */
    void addBlock(int[] scores, int drawnSlot) {
        int drawnScore = scores[drawnSlot];
        Arrays.sort(scores);
        int minScore = scores[0];
        if (minScore < scores[scores.length - 1]) {
            Arrays.setAll(scores, slot -> scores[slot] - minScore);
            blocks.add(scores);
            drawnSum += drawnScore - minScore;
            maxScore = Math.max(maxScore, scores[scores.length - 1]);
        }
    }

    /** Returns the probability of a sum that is at least that of the drawn slots. */
    double computeUpperTail() {
        return blocks.size() <= MAX_CONVOLVED_BLOCK_COUNT ? convolveUpperTail() : approximateUpperTail();
    }

    double convolveUpperTail() {
        double[] probabilities = {1};
        for (int[] scores : blocks) {
            double[] next = new double[probabilities.length + scores[scores.length - 1]];
            int runStart = 0;
            for (int end = 1; end <= scores.length; end++) {
                if (end == scores.length || scores[end] != scores[runStart]) {
                    double share = (double) (end - runStart) / scores.length;
                    int score = scores[runStart];
                    for (int sum = 0; sum < probabilities.length; sum++) {
                        next[sum + score] += share * probabilities[sum];
                    }
                    runStart = end;
                }
            }
            probabilities = next;
        }
        return Arrays.stream(probabilities, drawnSum, probabilities.length).sum();
    }

    /** The Chernoff bound, found by Newton's method, with the factor of Bahadur and Rao for a sum of integers. */
    double approximateUpperTail() {
        double tilt = 0;
        double[] weights = new double[maxScore + 1];
        for (int iteration = 0; ; iteration++) {
            for (int distance = 0; distance <= maxScore; distance++) {
                weights[distance] = Math.exp(-tilt * distance);
            }
            double logBound = -tilt * drawnSum;
            double mean = 0;
            double variance = 0;
            for (int[] scores : blocks) {
                int top = scores[scores.length - 1];
                double weightSum = 0;
                double firstMoment = 0;
                double secondMoment = 0;
                for (int score : scores) {
                    weightSum += weights[top - score];
                    firstMoment += weights[top - score] * score;
                    secondMoment += weights[top - score] * score * score;
                }
                logBound += tilt * top + Math.log(weightSum / scores.length);
                mean += firstMoment / weightSum;
                variance += secondMoment / weightSum - Math.pow(firstMoment / weightSum, 2);
            }
            if (iteration == 0 && drawnSum <= mean) {
                return 1;
            }
            double deviation = Math.sqrt(Math.max(0, variance));
            if (Math.abs(drawnSum - mean) <= 0.01 * deviation) {
                return Math.exp(logBound) / Math.max(1, -Math.expm1(-tilt) * Math.sqrt(2 * Math.PI) * deviation);
            }
            if (iteration == MAX_ITERATION_COUNT || deviation == 0) {
                return Math.min(1, Math.exp(logBound));
            }
            tilt += Math.max(-tilt / 2, Math.min(0.1 + tilt / 2, (drawnSum - mean) / variance));
        }
    }
}
