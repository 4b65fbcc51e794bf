/** Cumulative counts per cohort, model and metric. Partitions produce them, and know only the critical metrics of rollouts. */
package dev.koru.count;
