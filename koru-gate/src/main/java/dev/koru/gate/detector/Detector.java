package dev.koru.gate.detector;

import dev.koru.gate.state.Finding;
import java.util.List;

/** Reads the counts and reports harm or an anomaly. It runs on every replica, and changes no assignment. */
public interface Detector {
    /** Runs the tests that are due, and returns the findings since the previous call. */
    List<Finding> detectFindings();
}
