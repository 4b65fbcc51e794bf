/** Finds harm in reports that arrived too late for the other rules, at the time when it occurred. */
package dev.koru.gate.detector.late;
