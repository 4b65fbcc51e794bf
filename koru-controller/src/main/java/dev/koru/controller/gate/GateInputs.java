package dev.koru.controller.gate;

import dev.koru.count.ComponentCounts;
import dev.koru.gate.state.ConcurrentRollouts;
import dev.koru.runtime.Environment;
import java.util.random.RandomGenerator;

/** What all gates of a replica share. Use it on their event loop. */
record GateInputs(
        Environment environment,
        ReplicaAccess replica,
        AlarmDelegation delegation,
        GateClock clock,
        RandomGenerator random,
        ComponentCounts counts,
        ConcurrentRollouts rollouts,
        PartitionTracker partitions) {}
