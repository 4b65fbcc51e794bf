package dev.koru.cli.rollout;

import dev.koru.cli.common.ReasonOption;
import picocli.CommandLine.Mixin;

/** A command that saves a decision on an existing rollout. */
abstract class DecisionCommand extends RolloutTargetCommand {
    @Mixin
    ReasonOption reason;
}
