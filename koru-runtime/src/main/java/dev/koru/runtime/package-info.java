/**
 * The clock, threads, network and disk of one process. Server and agent logic uses only these interfaces, so the same
 * code runs in production and in deterministic simulation.
 */
package dev.koru.runtime;
