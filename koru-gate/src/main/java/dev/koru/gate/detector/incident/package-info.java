/** Detectors that compare incident rates with their baselines, in every stage and in the watch. */
package dev.koru.gate.detector.incident;
