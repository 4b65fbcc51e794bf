/**
 * Benchmark baselines for the gate: independent implementations of four published decision rules, and their tuning.
 * No server uses this package.
 */
package dev.koru.benchmark.peers;
