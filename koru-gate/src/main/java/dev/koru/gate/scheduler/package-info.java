/** Assigns every cohort's arm, and runs the probes that confirm or clear an anomaly. */
package dev.koru.gate.scheduler;
