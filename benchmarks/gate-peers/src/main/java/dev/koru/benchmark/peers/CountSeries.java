package dev.koru.benchmark.peers;

/**
 * Cumulative incidents of one metric for one group of canaries and of the controls at its sites, with the counts that history predicts
 * from their working time. Element {@code i} covers the first {@code i * resolutionSeconds} seconds of the stage.
 */
@SuppressWarnings("ArrayRecordComponent")
record CountSeries(
        int resolutionSeconds,
        double[] canaryCounts,
        double[] canaryExpected,
        double[] controlCounts,
        double[] controlExpected) {

    int getLength() {
        return canaryCounts.length;
    }

    boolean hasControls() {
        return controlExpected[getLength() - 1] > 0;
    }

    /** Returns the controls' observed over expected count between two elements, smoothed by one event. */
    double computeControlFactor(int startIndex, int endIndex) {
        return (controlCounts[endIndex] - controlCounts[startIndex] + 1)
                / (controlExpected[endIndex] - controlExpected[startIndex] + 1);
    }
}
