package dev.koru.gate.state;

import java.util.stream.IntStream;

/** What a detector may know about an open probe. */
public interface ProbeView {
    /** Returns the metric whose anomaly started the probe. */
    int getMetric();

    long getStartMillis();

    /** Returns whether a flood of {@code metric} may take its cohorts from this probe. */
    boolean yieldsToFlood(int metric);

    /** Returns whether a flood of any metric in one cohort or site may take those cohorts from this probe. */
    boolean yieldsToLocalFloods();

    /** Returns the cohorts that the probe switches. Its others keep their model, but start no further probes. */
    IntStream streamSample();
}
