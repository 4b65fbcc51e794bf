/** Backups, and the recovery of a cluster or its admin token from the cluster directory. */
package dev.koru.server.backup;
