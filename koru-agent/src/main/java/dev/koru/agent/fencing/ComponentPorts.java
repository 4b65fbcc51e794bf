package dev.koru.agent.fencing;

import dev.koru.agent.control.ControlProcess;
import dev.koru.agent.model.ModelSource;
import dev.koru.agent.storage.StateStorage;

/** One component's share of a robot. {@code component} is its wire name. */
public record ComponentPorts(
        String component,
        StateStorage storage,
        ModelSource modelSource,
        ControlProcess controlProcess,
        SignatureVerifier verifier,
        RequirementArbiter arbiter) {}
