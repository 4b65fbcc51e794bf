/** The gate of one rollout: its stages, tests, detectors and probes. {@link dev.koru.gate.rollout.Gate} is the entry. */
package dev.koru.gate.rollout;
