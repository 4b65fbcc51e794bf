package dev.koru.protocol;

import dev.koru.protocol.wire.ClusterSettings;

/**
 * A feature level selects the stored formats, the wire formats and the rules by which log entries are applied. A cluster
 * commits its level, and raises it once every node supports the next one. Each check is named after its feature.
 */
public final class FeatureLevels {
    /** The level of the first release. Its data is readable, but its nodes are refused. */
    public static final int FIRST = 1;

    public static final int SECOND = 2;

    /** The lowest level that this release writes, and the lowest that a peer must support. */
    public static final int MIN_WRITTEN = 2;

    /** Until this level is committed, nodes of level 2 may run, so its fields and log rules must stay unused. */
    public static final int THIRD = 3;

    /** Until this level is committed, nodes of levels 2 and 3 may run, so its fields and log rules must stay unused. */
    public static final int FOURTH = 4;

    /** Until this level is committed, nodes of levels 2 to 4 may run, so its fields and log rules must stay unused. */
    public static final int FIFTH = 5;

    /** Until this level is committed, nodes of levels 2 to 5 may run, so its fields and log rules must stay unused. */
    public static final int SIXTH = 6;

    /** Until this level is committed, nodes of level 6 may run, so its fields and log rules must stay unused. */
    public static final int SEVENTH = 7;

    /** The highest level that this release can apply. */
    public static final int MAX_SUPPORTED = SEVENTH;

    private FeatureLevels() {}

    public static int getCommittedLevel(ClusterSettings settings) {
        return Math.max(FIRST, settings.getFeatureLevel());
    }

    /** Returns whether nodes have regions, by which replicas are placed. */
    public static boolean supportsRegions(ClusterSettings settings) {
        return getCommittedLevel(settings) >= SEVENTH;
    }

    public static boolean hasThirdLevel(ClusterSettings settings) {
        return getCommittedLevel(settings) >= THIRD;
    }

    public static boolean hasFourthLevel(ClusterSettings settings) {
        return getCommittedLevel(settings) >= FOURTH;
    }

    public static boolean hasFifthLevel(ClusterSettings settings) {
        return getCommittedLevel(settings) >= FIFTH;
    }

    public static boolean hasSixthLevel(ClusterSettings settings) {
        return getCommittedLevel(settings) >= SIXTH;
    }

    /** Returns whether a quorum confirmation lists the partitions that are down or slow. */
    public static boolean reportsUnavailablePartitions(ClusterSettings settings) {
        return getCommittedLevel(settings) >= SEVENTH;
    }
}
