package dev.koru.simulator.deterministic;

import java.util.List;

/**
 * The outcome of one seed.
 *
 * @param eventCount the number of simulation events, which is equal in every run of the seed
 * @param failures broken promises, failures to make progress and unexpected exceptions
 */
public record SeedResult(
        long seed,
        long eventCount,
        int faultCount,
        int decisionCount,
        long gateRollbackCount,
        int probeCount,
        List<String> failures) {}
