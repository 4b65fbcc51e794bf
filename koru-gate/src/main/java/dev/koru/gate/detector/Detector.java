package dev.koru.gate.detector;

import dev.koru.gate.design.Layout;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import java.util.ArrayList;
import java.util.List;

/** Reads the counts and reports harm or an anomaly. It runs on every replica, and changes no assignment. */
public abstract class Detector {
    protected final RolloutContext context;
    protected final Layout layout;
    private final List<Finding> findings = new ArrayList<>();

    protected Detector(RolloutContext context) {
        this.context = context;
        layout = context.layout;
    }

    /** Runs the tests that are due, and returns the findings since the previous call, oldest first. */
    public final List<Finding> detectFindings() {
        runDueTests();
        List<Finding> detected = findings.isEmpty() ? List.of() : List.copyOf(findings);
        findings.clear();
        return detected;
    }

    protected abstract void runDueTests();

    protected final void reportFinding(Finding finding) {
        findings.add(finding);
    }
}
