package dev.koru.controller.gate;

import dev.koru.controller.replica.Replica;
import dev.koru.gate.count.FleetCounts;
import dev.koru.runtime.Environment;
import java.util.random.RandomGenerator;

/** What all gates of a replica share. Use it on the replica's event loop. */
record GateInputs(
        Environment environment,
        Replica replica,
        GateClock clock,
        RandomGenerator random,
        FleetCounts counts,
        PartitionTracker partitions) {}
