/** Detectors of crashes, silence, restarts and shutdowns. */
package dev.koru.gate.detector.availability;
