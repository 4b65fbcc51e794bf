package dev.koru.gate.detector.late;

import dev.koru.gate.state.Finding;
import dev.koru.protocol.wire.Evidence;
import java.util.Optional;

/**
 * Clear harm in the late reports of one site or cohort.
 *
 * @param critical whether it is a count of critical events, instead of a rate
 * @param anomaly what a probe tests; empty for critical events of a metric that the rollout does not judge otherwise
 */
public record LateHarm(int scope, boolean critical, Evidence evidence, Optional<Finding> anomaly) {}
