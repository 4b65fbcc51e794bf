package dev.koru.simulator.measurement;

import dev.koru.simulator.scenario.Action;
import org.jspecify.annotations.Nullable;

/**
 * One scripted action of a rollout.
 *
 * @param startMillis on the reference clock, or null if the rollout ended before the action's trigger
 */
public record ActionRecord(Action action, @Nullable Long startMillis) {}
