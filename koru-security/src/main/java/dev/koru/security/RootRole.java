package dev.koru.security;

import dev.koru.runtime.PeerKind;
import java.util.Optional;
import java.util.stream.Stream;

/** The purposes for which a cluster has a root key. */
public enum RootRole {
    OPERATOR("operator"),
    NODE("node-ca"),
    ROBOT("robot-ca");

    private final String name;

    RootRole(String name) {
        this.name = name;
    }

    public static RootRole fromPeerKind(PeerKind kind) {
        return switch (kind) {
            case NODE -> NODE;
            case ROBOT -> ROBOT;
            case OPERATOR -> OPERATOR;
        };
    }

    public static Optional<RootRole> findByName(String name) {
        return Stream.of(values()).filter(role -> role.name.equals(name)).findFirst();
    }

    /** Returns the name of the role in commands, in trust documents and in the file name of its certificate. */
    public String getName() {
        return name;
    }
}
