package dev.koru.simulator.evaluation;

import dev.koru.count.history.FleetHistory;
import dev.koru.simulator.fleet.FleetModel;

/** One run of a fleet, with the history that precedes it. */
public record TrialSetup(FleetModel model, FleetHistory history) {}
