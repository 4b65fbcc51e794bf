package dev.koru.agent;

import dev.koru.agent.control.ControlProcess;
import dev.koru.agent.fencing.SignatureVerifier;
import dev.koru.agent.model.ModelSource;
import dev.koru.agent.storage.AgentStorage;
import java.util.function.Function;

/**
 * The parts of a robot that differ between the daemon and a simulation. Only {@code verifier} may be shared.
 *
 * @param controlProcesses called once with the wire name of each component, on the agent's event loop
 */
public record AgentPorts(
        AgentStorage storage,
        ModelSource modelSource,
        Function<String, ? extends ControlProcess> controlProcesses,
        SignatureVerifier verifier) {}
