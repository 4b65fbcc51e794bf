/** Detectors that compare the canaries of a stage with its controls. */
package dev.koru.gate.detector.canary;
