package dev.koru.controller.replica;

import dev.koru.controller.proto.TokenRecord;
import dev.koru.controller.state.AccessControl;

/** What a replica's whole log says about tokens, including the entries that it cannot apply without a leader. */
public final class LoggedTokens {
    private LoggedTokens() {}

    /** Call it on the replica's event loop. */
    public static boolean mayBeRevoked(Replica replica, String tokenName) {
        return AccessControl.findToken(replica.getState(), tokenName)
                        .filter(TokenRecord::getRevoked)
                        .isPresent()
                || replica.listUnappliedCommands().stream()
                        .map(DecisionStateMachine::parseCommand)
                        .anyMatch(command -> command.getRevokeToken().equals(tokenName)
                                || command.getRecoverRevocations()
                                        .getRevocations()
                                        .getTokenNamesList()
                                        .contains(tokenName));
    }
}
