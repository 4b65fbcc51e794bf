package dev.koru.api.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.koru.api.Stamp;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One controller's view of the cluster.
 *
 * @param respondingNode name of the controller that answered
 * @param leader name of the leader, if one is known
 * @param majorityAvailable whether decisions can be saved
 * @param stamp stamp of the last entry that the responding node applied
 * @param featureLevel the committed feature level, which rises once every node runs a later release
 * @param nodes every member of the cluster
 * @param partitions the ingest partitions
 * @param warnings conditions that need an operator, each with the command that resolves it
 * @param siteNodes the site caches that have a key; absent if there are none
 */
public record ClusterStatus(
        String clusterId,
        String respondingNode,
        @Nullable String leader,
        boolean majorityAvailable,
        Stamp stamp,
        int featureLevel,
        List<NodeStatus> nodes,
        List<PartitionStatus> partitions,
        List<String> warnings,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<SiteNode> siteNodes) {

    /** Returns this status with {@code newSiteNodes}, and their {@code siteWarnings} after its own. */
    public ClusterStatus withSiteNodes(List<SiteNode> newSiteNodes, List<String> siteWarnings) {
        return new ClusterStatus(
                clusterId,
                respondingNode,
                leader,
                majorityAvailable,
                stamp,
                featureLevel,
                nodes,
                partitions,
                Stream.concat(warnings.stream(), siteWarnings.stream()).toList(),
                newSiteNodes);
    }

    public Optional<URI> findLeaderUrl() {
        return nodes.stream()
                .map(NodeStatus::node)
                .filter(node -> node.name().equals(leader))
                .map(NodeSpec::toUrl)
                .findFirst();
    }

    /**
     * The state of one node.
     *
     * @param node its name, address and roles
     * @param reachable absent if the responding node has no information
     * @param controllerState absent for a node without the controller role
     * @param connectedRobotCount active connections of its gateway; absent if unknown
     */
    public record NodeStatus(
            NodeSpec node,
            @Nullable Boolean reachable,
            @Nullable ReplicaState controllerState,
            @Nullable Integer connectedRobotCount) {}

    /**
     * The state of one ingest partition.
     *
     * @param id number of the partition
     * @param replicas names of the nodes that store it
     * @param leader name of the node that leads it, if one is known
     * @param dataAgeMillis age of the partition's last scores; absent if none has arrived
     */
    public record PartitionStatus(
            int id,
            List<String> replicas,
            @Nullable String leader,
            int siteCount,
            int robotCount,
            @Nullable Long dataAgeMillis) {}

    /**
     * A site node, as of its last request to the responding node. The counts are absent if there has been none.
     *
     * @param name the robot id under which it is enrolled
     * @param site empty if that robot is retired or revoked, so that no robot accepts the node
     * @param address where the robots reach it, as {@code HOST:BASE_PORT}
     * @param contactAgeMillis the time since that request
     * @param connectedRobotCount the robots that copy their events to it
     * @param watchCount the models for which it has baselines
     * @param holdCount the holds that it offers to the robots
     */
    public record SiteNode(
            String name,
            String site,
            String address,
            @Nullable Long contactAgeMillis,
            @Nullable Integer connectedRobotCount,
            @Nullable Integer watchCount,
            @Nullable Integer holdCount) {}

    /** A controller's part in consensus. */
    public enum ReplicaState {
        LEADER,
        FOLLOWER,
        LEARNER,
        /** Restarted, and not yet counted toward a majority. */
        RECOVERING,
        /** Stopped until an operator acts; a warning says why. */
        HALTED
    }
}
