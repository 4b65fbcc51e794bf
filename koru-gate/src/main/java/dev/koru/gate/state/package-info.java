/** The state that detectors, probes and stages read: assignments, saved records and the logs of recent events. */
package dev.koru.gate.state;
