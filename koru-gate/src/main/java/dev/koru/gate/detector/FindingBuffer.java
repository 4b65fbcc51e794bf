package dev.koru.gate.detector;

import dev.koru.gate.state.Finding;
import java.util.ArrayList;
import java.util.List;

/** The findings of one {@link Detector} that it has not returned yet. */
public final class FindingBuffer {
    private final List<Finding> findings = new ArrayList<>();

    public void add(Finding finding) {
        findings.add(finding);
    }

    /** Removes and returns all findings, oldest first. */
    public List<Finding> drain() {
        List<Finding> drained = findings.isEmpty() ? List.of() : List.copyOf(findings);
        findings.clear();
        return drained;
    }
}
