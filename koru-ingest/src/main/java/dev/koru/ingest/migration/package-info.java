/**
 * What the logs and snapshots of feature levels 1 to 5 need. New entries have level 6 or a later one. An older entry replays
 * with the rules of its level, because other replicas hold its effects in their snapshots.
 */
package dev.koru.ingest.migration;
