package dev.koru.cluster;

/** The state of a node's disk. Thread-safe. */
public interface DiskHealth {
    /** A disk that nothing probes counts as working. */
    DiskHealth UNPROBED = new DiskHealth() {};

    /** Returns why the disk does not accept writes, or an empty string. */
    default String getProblem() {
        return "";
    }

    /** Returns whether calls block. A disk that is only full or read-only still serves reads. */
    default boolean isHung() {
        return false;
    }
}
