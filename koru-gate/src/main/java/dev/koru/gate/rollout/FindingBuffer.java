package dev.koru.gate.rollout;

import java.util.ArrayList;
import java.util.List;

/** The findings of one {@link Detector} that it has not returned yet. */
final class FindingBuffer {
    private final List<Alarm> findings = new ArrayList<>();

    void add(Alarm finding) {
        findings.add(finding);
    }

    /** Removes and returns all findings, oldest first. */
    List<Alarm> drain() {
        List<Alarm> drained = findings.isEmpty() ? List.of() : List.copyOf(findings);
        findings.clear();
        return drained;
    }
}
