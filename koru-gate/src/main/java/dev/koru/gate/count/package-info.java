/** Cumulative counts per cohort, model and metric. Partitions produce them, and know nothing about rollouts. */
package dev.koru.gate.count;
