package dev.koru.runtime;

/** The ports of a node, as offsets from its base port, and the kind of client that each accepts. */
public enum Port {
    /** HTTP. Clients authenticate with a token instead of a certificate. */
    API(0, PeerKind.OPERATOR),
    ROBOT(1, PeerKind.ROBOT),
    ROBOT_MODELS(2, PeerKind.ROBOT),
    SUSPEND(3, PeerKind.OPERATOR),
    CONTROLLER(4, PeerKind.NODE),
    CONTROLLER_RAFT(5, PeerKind.NODE),
    INGEST(6, PeerKind.NODE),
    INGEST_RAFT(7, PeerKind.NODE),
    NODE_MODELS(8, PeerKind.NODE),
    SUSPEND_RELAY(9, PeerKind.NODE);

    /** The number of consecutive ports that a node reserves. */
    public static final int COUNT = values().length;

    private final int offset;
    private final PeerKind clientKind;

    Port(int offset, PeerKind clientKind) {
        this.offset = offset;
        this.clientKind = clientKind;
    }

    public int getOffset() {
        return offset;
    }

    public PeerKind getClientKind() {
        return clientKind;
    }
}
