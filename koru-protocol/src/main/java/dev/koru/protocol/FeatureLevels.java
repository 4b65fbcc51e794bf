package dev.koru.protocol;

import dev.koru.protocol.wire.ClusterSettings;

/**
 * A feature level selects the stored formats, the wire formats and the rules by which log entries are applied. A cluster
 * commits its level, and raises it once every node supports the next one. Each check is named after its feature. Those of the
 * levels up to {@link #MIN_WRITTEN} serve only stored data, and are in the roles' {@code migration} packages.
 */
public final class FeatureLevels {
    public static final int FIRST = 1;
    public static final int SECOND = 2;
    public static final int THIRD = 3;
    public static final int FOURTH = 4;
    public static final int FIFTH = 5;
    public static final int SIXTH = 6;

    /** Until this level is committed, nodes of level 6 may run, so its fields and log rules must stay unused. */
    public static final int SEVENTH = 7;

    /** The lowest level that this release writes, and the lowest that a peer must support. Data of every level is readable. */
    public static final int MIN_WRITTEN = SIXTH;

    /** The highest level that this release can apply. */
    public static final int MAX_SUPPORTED = SEVENTH;

    private FeatureLevels() {}

    public static int getCommittedLevel(ClusterSettings settings) {
        return Math.max(FIRST, settings.getFeatureLevel());
    }

    /** Returns whether a partition at {@code featureLevel} continues while a minority of its replicas cannot write segments. */
    public static boolean supportsSkippedSegments(int featureLevel) {
        return featureLevel >= SEVENTH;
    }

    /** Returns whether a partition at {@code featureLevel} writes segments with an index, which level 6 cannot read. */
    public static boolean supportsIndexedSegments(int featureLevel) {
        return featureLevel >= SEVENTH;
    }

    /** Returns whether an upload can be withdrawn, and a release can have a listing file. */
    public static boolean supportsResumableUploads(ClusterSettings settings) {
        return getCommittedLevel(settings) >= SEVENTH;
    }

    /** Returns whether a stage may select its canaries by label. */
    public static boolean supportsStageLabels(ClusterSettings settings) {
        return getCommittedLevel(settings) >= SEVENTH;
    }

    /** Returns whether a rollout's plan may have labels as scopes, which changes the index of the fleet's scope. */
    public static boolean supportsLabelScopes(ClusterSettings settings) {
        return getCommittedLevel(settings) >= SEVENTH;
    }

    /** Returns whether the gate may save probes whose periods end on events. */
    public static boolean supportsSequentialProbes(ClusterSettings settings) {
        return getCommittedLevel(settings) >= SEVENTH;
    }

    /** Returns whether a revoked model leaves every history, even as the last fallback. */
    public static boolean supportsRevokedFallbackRemoval(ClusterSettings settings) {
        return getCommittedLevel(settings) >= SEVENTH;
    }

    /** Returns whether gateways omit the revocations of other robots' former cohorts from a robot's directive. */
    public static boolean supportsRevocationExemptions(ClusterSettings settings) {
        return getCommittedLevel(settings) >= SEVENTH;
    }

    /** Returns whether downloads can be scheduled, limited for each site, and reported by robots. */
    public static boolean supportsDownloadControl(ClusterSettings settings) {
        return getCommittedLevel(settings) >= SEVENTH;
    }

    /** Returns whether a robot can have models of components other than "main". */
    public static boolean supportsComponents(ClusterSettings settings) {
        return getCommittedLevel(settings) >= SEVENTH;
    }

    /** Returns whether directives have local guards, and the controllers save and release holds. */
    public static boolean supportsHolds(ClusterSettings settings) {
        return getCommittedLevel(settings) >= SEVENTH;
    }

    /** Returns whether the root keys can be rotated, and emergency keys can be issued. */
    public static boolean supportsKeyRotation(ClusterSettings settings) {
        return getCommittedLevel(settings) >= SEVENTH;
    }

    /** Returns whether a token can have the role approver, or be limited to components. */
    public static boolean supportsTeamTokens(ClusterSettings settings) {
        return getCommittedLevel(settings) >= SEVENTH;
    }

    /** Returns whether the JWTs of OpenID Connect providers can authenticate requests. */
    public static boolean supportsIdentityProviders(ClusterSettings settings) {
        return getCommittedLevel(settings) >= SEVENTH;
    }

    /** Returns whether a site cache can have a key, with which it holds the robots of its site. */
    public static boolean supportsSiteNodes(ClusterSettings settings) {
        return getCommittedLevel(settings) >= SEVENTH;
    }

    /** Returns whether the controllers can save a rollout that starts later. */
    public static boolean supportsRolloutQueue(ClusterSettings settings) {
        return getCommittedLevel(settings) >= SEVENTH;
    }

    /** Returns whether single robots can be pinned to a model. */
    public static boolean supportsPins(ClusterSettings settings) {
        return getCommittedLevel(settings) >= SEVENTH;
    }

    /** Returns whether nodes have regions, by which replicas are placed. */
    public static boolean supportsRegions(ClusterSettings settings) {
        return getCommittedLevel(settings) >= SEVENTH;
    }

    /** An earlier partition counts a summary of 4 s as a backlog. */
    public static boolean supportsDoublePeriod(ClusterSettings settings) {
        return getCommittedLevel(settings) >= SEVENTH;
    }

    /** Returns whether summaries carry the counts of their activations, which gateways also send straight to the controllers. */
    public static boolean supportsActivationCounts(ClusterSettings settings) {
        return getCommittedLevel(settings) >= SEVENTH;
    }

    /** Returns whether partitions keep a robot's events in a repeated rollout apart from its earlier ones on that model. */
    public static boolean separatesRepeatedRollouts(ClusterSettings settings) {
        return getCommittedLevel(settings) >= SEVENTH;
    }

    /** Returns whether a quorum confirmation lists the partitions that are down or slow. */
    public static boolean reportsUnavailablePartitions(ClusterSettings settings) {
        return getCommittedLevel(settings) >= SEVENTH;
    }
}
