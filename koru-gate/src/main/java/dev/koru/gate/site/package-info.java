/** Runs the gate's detectors for one site that has no uplink. */
package dev.koru.gate.site;
