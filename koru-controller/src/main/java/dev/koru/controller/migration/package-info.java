/**
 * What the logs, snapshots and backups of feature levels 1 to 5 need. Every new command raises the state to level 6 or a later
 * one. An older command replays with the rules of its time, so that it reaches the state that was acknowledged.
 */
package dev.koru.controller.migration;
