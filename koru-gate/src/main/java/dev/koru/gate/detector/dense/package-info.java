/** Detectors of changes in completions and measured values. */
package dev.koru.gate.detector.dense;
