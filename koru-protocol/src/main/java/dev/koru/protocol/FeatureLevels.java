package dev.koru.protocol;

import dev.koru.protocol.wire.ClusterSettings;

/**
 * A feature level selects the stored formats, the wire formats and the rules by which log entries are applied. A cluster
 * commits its level, and raises it once every node supports the next one.
 */
public final class FeatureLevels {
    /** The level of the first release. Its data is readable, but its nodes are refused. */
    public static final int FIRST = 1;

    /** The lowest level that this release writes, and the lowest that a peer must support. */
    public static final int MIN_WRITTEN = 2;

    /** The highest level that this release can apply. Upgrade tests set the property to play a later release. */
    public static final int MAX_SUPPORTED = Integer.getInteger("koru.test.maxFeatureLevel", 2);

    private FeatureLevels() {}

    public static int getCommittedLevel(ClusterSettings settings) {
        return Math.max(FIRST, settings.getFeatureLevel());
    }
}
