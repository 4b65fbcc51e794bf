package dev.koru.simulator.scenario;

import static java.util.Objects.requireNonNullElse;

import dev.koru.api.model.ModelRegistration;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.api.rollout.RolloutSpec;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings that only runs on real processes read.
 *
 * @param warmUp the time before each rollout
 * @param releases the rollouts of the run, in order
 * @param repeat how often the list of releases is run
 * @param startDeadline the time from the start of the run after which no further rollout starts
 * @param startStage the operator overrides the gate until this stage
 * @param onsetAfterActivation counts the onsets of a stage from the activation of its canaries instead of its start
 * @param timeout the time after which a rollout without a verdict ends as held
 * @param expectedOutcomes if not empty, any other outcome of a scripted release fails the run
 * @param expectedDecisions a scripted release continues, also after its promotion, until each of these is saved
 */
public record LiveRun(
        Cluster cluster,
        Geography geography,
        Robots robots,
        long modelSizeBytes,
        Duration warmUp,
        List<Release> releases,
        int repeat,
        Duration startDeadline,
        int startStage,
        boolean onsetAfterActivation,
        Until until,
        Duration timeout,
        List<Outcome> expectedOutcomes,
        List<DecisionKind> expectedDecisions,
        List<Action> actions) {
    public LiveRun {
        Checks.require(!releases.isEmpty(), "releases must not be empty");
        Checks.requireRange("model_size_bytes", (double) modelSizeBytes, 32, ModelRegistration.MAX_SIZE_BYTES);
        Checks.requireRange("repeat", repeat, 1, 500);
        Checks.requireRange("start_stage", startStage, 1, RolloutSpec.MAX_STAGE_COUNT);
        Checks.requirePositive("timeout", timeout);
        for (Action action : actions) {
            Checks.require(
                    !action.target().isRegion() || !geography.regions().isEmpty(),
                    "an action whose target is a region requires geography.regions");
            Checks.require(
                    action.region() == null || geography.listRegionNames().contains(action.region()),
                    "an action's region must be one of %s, but is '%s'"
                            .formatted(geography.listRegionNames(), action.region()));
        }
    }

    public boolean hasNodeFaults() {
        return actions.stream().anyMatch(action -> action.kind().isNodeFault());
    }

    public boolean hasAction(Action.Kind... kinds) {
        return actions.stream().map(Action::kind).anyMatch(List.of(kinds)::contains);
    }

    /** The candidate of one rollout. */
    public enum Release {
        /** Has the scenario's effects, scripted nuisance and actions. */
        SCRIPTED,
        /** The same, but the start stage counts as active from its start, and its harm begins then. */
        IMMEDIATE,
        /** Has none of them. */
        HARMLESS
    }

    /** What ends a rollout before its timeout. Actions that have been triggered always complete. */
    public enum Until {
        VERDICT,
        /** A verdict, or the end of the last action of the list. */
        ACTIONS
    }

    /** How a rollout ended. A rollback of single cohorts counts as a rollback. */
    public enum Outcome {
        PROMOTED,
        ROLLED_BACK,
        HELD
    }

    /**
     * The cluster that the run starts.
     *
     * @param nodes the number of nodes with all roles
     * @param ingestNodes the number of ingest-only nodes; if there are any, {@code nodes} lack that role
     * @param extraGateways the number of gateway-only nodes, or null for enough to lose one gateway
     * @param partitions the number of ingest partitions, or null for the default of a new cluster
     */
    public record Cluster(
            int nodes,
            int ingestNodes,
            @Nullable Integer extraGateways,
            @Nullable Integer partitions) {
        /** Leaves room for standby connections and model downloads under a limit of 20,000 open files. */
        private static final double ROBOTS_PER_GATEWAY = 8_400;

        public Cluster {
            Checks.requireRange("nodes", nodes, 1, 9);
            Checks.requireRange("ingest_nodes", ingestNodes, 0, 30);
        }

        public int countExtraGateways(int robotCount) {
            return requireNonNullElse(
                    extraGateways, Math.max(0, (int) Math.ceil(robotCount / ROBOTS_PER_GATEWAY) + 1 - nodes));
        }
    }

    /**
     * The properties of the robots and their links. Each site draws one round trip.
     *
     * @param siteMegabitsPerSecond the capacity toward a site's robots, or null for no limit
     * @param robotMegabitsPerSecond the capacity toward each robot, or null for no limit
     * @param linkBuffer the longest wait of a packet behind the downloads on such a link
     * @param clockSkewPpm the largest rate error of a robot's monotonic clock
     */
    public record Robots(
            Duration switchTime,
            Duration minRoundTrip,
            Duration maxRoundTrip,
            double packetLoss,
            @Nullable Double siteMegabitsPerSecond,
            @Nullable Double robotMegabitsPerSecond,
            Duration linkBuffer,
            double clockSkewPpm,
            Duration maxWallClockOffset,
            double roamingGapsPerHour,
            Duration maxRoamingGap) {
        public Robots {
            Checks.requireOrdered("round_trip", minRoundTrip, maxRoundTrip);
            Checks.requireRange("packet_loss", packetLoss, 0, 0.3);
            Checks.requireRange("site_megabits_per_second", requireNonNullElse(siteMegabitsPerSecond, 1.0), 0.01, 1e6);
            Checks.requireRange(
                    "robot_megabits_per_second", requireNonNullElse(robotMegabitsPerSecond, 1.0), 0.01, 1e6);
            Checks.requireRange("clock_skew_ppm", clockSkewPpm, 0, 100_000);
            Checks.requireRange("roaming_gaps_per_hour", roamingGapsPerHour, 0, 3_600);
            Checks.requirePositive("max_roaming_gap", maxRoamingGap);
        }
    }
}
