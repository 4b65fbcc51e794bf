package dev.koru.simulator.measurement;

import dev.koru.simulator.scenario.LiveRun;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What the coordinator observed of one rollout. Times are on the reference clock, and null if the event did not occur.
 *
 * @param harmOnsetMillis the scripted start of the first harmful effect
 * @param harmedRobots the indexes of the robots that the effects harm while they run the candidate
 * @param evidenceMillis the alarm of the reference gate
 * @param withdrawalMillis as in {@link ReferenceGate#getWithdrawalMillis}
 * @param suspendMillis when the operator began an emergency stop
 */
public record RolloutRecord(
        String name,
        long modelId,
        LiveRun.Release release,
        LiveRun.Outcome outcome,
        @Nullable Long harmOnsetMillis,
        BitSet harmedRobots,
        @Nullable Long evidenceMillis,
        IntToLongFunction withdrawalMillis,
        @Nullable Long suspendMillis,
        List<ActionRecord> actions) {}
