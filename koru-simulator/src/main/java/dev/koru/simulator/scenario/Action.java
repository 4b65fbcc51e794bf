package dev.koru.simulator.scenario;

import static java.util.Objects.requireNonNullElse;

import dev.koru.runtime.PeerKind;
import dev.koru.runtime.Port;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A fault, a change of load or an operator command in a live run.
 *
 * @param stage the stage of the trigger, or null for the start stage
 * @param delay the time from the trigger to the action
 * @param duration the time until the action is undone, or null to undo it after the verdict and the reverts
 * @param ports the ports that a partition blocks; all ports between nodes if empty
 * @param count the largest number of selected robots, or the number of random faults
 * @param reportsPerSecond the rate of each robot in a storm
 * @param backlog the length of the report backlog that each robot has in addition when its outage ends
 * @param acknowledgementLoss the probability that an acknowledgement of the backlog breaks the connection instead
 * @param eventMetrics the metrics of which each report of a storm has an event, on any model
 * @param syncDelay the time that a slow disk adds to each fsync
 * @param megabitsPerSecond the capacity of a limited uplink
 * @param loadShare that capacity relative to the site's load when the limit starts
 * @param queueKilobytes the size of the uplink's queue
 * @param region the name of the target region, or null to draw one
 */
public record Action(
        Kind kind,
        Trigger at,
        @Nullable Integer stage,
        Duration delay,
        @Nullable Duration duration,
        Target target,
        Direction direction,
        List<Port> ports,
        RobotGroup robots,
        @Nullable Integer count,
        double reportsPerSecond,
        Duration backlog,
        double acknowledgementLoss,
        List<String> eventMetrics,
        Duration syncDelay,
        @Nullable Double megabitsPerSecond,
        @Nullable Double loadShare,
        int queueKilobytes,
        @Nullable String region,
        Link link) {
    public Action {
        Checks.require(kind != null, "kind is required");
        if (count != null) {
            Checks.requireRange("count", count, 1, Integer.MAX_VALUE);
        }
        Checks.require(count != null || kind != Kind.RANDOM_FAULTS, "random_faults requires count");
        Checks.requireRange("reports_per_second", reportsPerSecond, 10, 100_000);
        Checks.requireRange("acknowledgement_loss", acknowledgementLoss, 0, 0.5);
        Checks.require(backlog.compareTo(Duration.ofDays(1)) <= 0, "backlog must be at most 24h");
        Checks.require(
                ports.stream().allMatch(port -> port.getClientKind() == PeerKind.NODE),
                "ports must be ports between nodes");
        eventMetrics = MetricTable.normalizeNames(eventMetrics);
        Checks.require(eventMetrics.isEmpty() || kind == Kind.STORM, "event_metrics requires kind storm");
        Checks.require(
                syncDelay.isZero() != (kind == Kind.SLOW_DISK), "kind slow_disk, and no other, requires sync_delay");
        Checks.require(
                Stream.of(megabitsPerSecond, loadShare).filter(Objects::nonNull).count()
                        == (kind == Kind.LIMIT_UPLINK ? 1 : 0),
                "kind limit_uplink, and no other, requires either megabits_per_second or load_share");
        Checks.requireRange("megabits_per_second", requireNonNullElse(megabitsPerSecond, 1.0), 0.01, 1e6);
        Checks.requireRange("load_share", requireNonNullElse(loadShare, 1.0), 0.01, 100);
        Checks.require(region == null || target == Target.REGION, "region requires target region");
        Checks.require(link == Link.ROBOT || kind == Kind.OUTAGE, "link requires kind outage");
        Checks.requireRange("queue_kilobytes", queueKilobytes, 2, 1_000_000);
    }

    /** What happens. The node faults come first. docs/simulator.md describes each kind. */
    public enum Kind {
        KILL,
        PAUSE,
        PARTITION,
        FLAP,
        EMPTY_DISK,
        OLD_DISK,
        CORRUPT_DISK,
        SLOW_DISK,
        STALL_DISK,
        ROLLING_RESTART,
        REPLACE_NODE,
        RANDOM_FAULTS,
        STORM,
        OUTAGE,
        LIMIT_UPLINK,
        RECONNECT,
        REBOOT,
        CRASH_AGENT,
        MOVE_COHORT,
        DELAY_COMMANDS,
        DELIVER_COMMANDS,
        ADVANCE,
        ROLLBACK,
        SUSPEND,
        API_LOAD,
        SPLIT,
        WAIT;

        public boolean isNodeFault() {
            return compareTo(RANDOM_FAULTS) <= 0;
        }

        /** Returns whether the action stays in effect until it is undone. */
        public boolean isLasting() {
            return switch (this) {
                case KILL,
                        PAUSE,
                        PARTITION,
                        FLAP,
                        EMPTY_DISK,
                        OLD_DISK,
                        CORRUPT_DISK,
                        SLOW_DISK,
                        STALL_DISK,
                        LIMIT_UPLINK,
                        STORM,
                        OUTAGE,
                        MOVE_COHORT,
                        API_LOAD -> true;
                default -> false;
            };
        }
    }

    /** The rollout event from which an action is timed. */
    public enum Trigger {
        STAGE_START,
        /** Nearly all reachable canaries of the stage run the candidate. */
        STAGE_ACTIVE,
        HARM_ONSET,
        /** The reference gate alarms. */
        EVIDENCE,
        PROMOTION,
        /** The gate saves the start of its first probe. */
        PROBE_START,
        /** A rollback is saved. */
        ROLLBACK,
        /** The previous action of the list has taken effect. */
        PREVIOUS_START,
        /** The previous action of the list has been undone. */
        PREVIOUS_END
    }

    /** The nodes of a fault, resolved when it starts. */
    public enum Target {
        LEADER,
        /** A controller other than the leader. */
        FOLLOWER,
        /** The leader of an ingest partition, if possible not the controller leader. */
        INGEST,
        /** A gateway, if possible one without other roles. */
        GATEWAY,
        ANY,
        /** The smallest set of followers whose loss leaves the leader without a majority. */
        MAJORITY,
        /** A majority of the first partition's replicas, starting with its leader. */
        INGEST_MAJORITY,
        /** Every node with the ingest role. */
        ALL_INGEST,
        /** The nodes of one region. A partition separates them from the other nodes and from the robots. */
        REGION,
        /** The region of the controller leader. */
        LEADER_REGION,
        /** The region of the first partition's leader. */
        INGEST_REGION,
        ALL;

        public boolean isRegion() {
            return this == REGION || this == LEADER_REGION || this == INGEST_REGION;
        }
    }

    /** The traffic that a partition blocks, as seen from its target. */
    public enum Direction {
        BOTH,
        INBOUND,
        OUTBOUND
    }

    /** The robots of an action. If {@code count} limits them, they are taken site by site in random order. */
    public enum RobotGroup {
        ALL,
        CANARIES,
        /** The robots that the next stage can draw. */
        NEXT_STAGE
    }
}
