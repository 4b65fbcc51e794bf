package dev.koru.controller;

import dev.koru.controller.gate.DecisionSummaries;
import dev.koru.controller.proto.ControllerState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each decision that this replica applies after it has caught up. Call it on the replica's event loop. */
final class DecisionLogger {
    private static final Logger LOG = LoggerFactory.getLogger(DecisionLogger.class);

    private int nextIndex = Integer.MAX_VALUE;

    void onState(ControllerState state) {
        for (int index = nextIndex; index < state.getDecisionsCount(); index++) {
            LOG.info(
                    "Decision {}: {}",
                    index + 1,
                    DecisionSummaries.summarizeDecision(state, state.getDecisions(index)));
        }
        nextIndex = state.getDecisionsCount();
    }
}
