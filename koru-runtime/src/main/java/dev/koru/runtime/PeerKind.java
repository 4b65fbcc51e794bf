package dev.koru.runtime;

/** A class of identities. Each has its own trust root, so a certificate of one kind never authenticates as another. */
public enum PeerKind {
    NODE,
    ROBOT,
    OPERATOR
}
