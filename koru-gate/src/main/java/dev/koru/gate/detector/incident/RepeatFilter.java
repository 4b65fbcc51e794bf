package dev.koru.gate.detector.incident;

import dev.koru.count.DistinctFilter;
import dev.koru.count.IncidentKind;

/**
 * Passes timely events, and those that the distinct filter dropped by chance: the ones that follow two timely events. In a small
 * cohort that recovers a fifth more events, whereas a faulty robot's events mostly follow each other.
 */
final class RepeatFilter {
    private static final int MIN_RUN_LENGTH = 2;

    /** By stream, the timely events since the latest other one. */
    private final byte[] runLengths;

    RepeatFilter(int streamCount) {
        runLengths = new byte[streamCount];
    }

    /** Returns the passing events per counted event, if all {@code robotCount} robots have the same rate. */
    static double computePassingRatio(int robotCount) {
        double countedShare = DistinctFilter.getPassingShare(robotCount);
        return 1 + (1 - countedShare) * Math.pow(countedShare, MIN_RUN_LENGTH - 1);
    }

    boolean acceptEvent(int stream, IncidentKind kind) {
        boolean timely = kind == IncidentKind.TIMELY;
        boolean accepted = timely || (kind == IncidentKind.REPEAT && runLengths[stream] >= MIN_RUN_LENGTH);
        runLengths[stream] = (byte) (timely ? Math.min(MIN_RUN_LENGTH, runLengths[stream] + 1) : 0);
        return accepted;
    }
}
