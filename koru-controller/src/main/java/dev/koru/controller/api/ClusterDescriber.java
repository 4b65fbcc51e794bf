package dev.koru.controller.api;

import dev.koru.api.cluster.ClusterStatus;
import dev.koru.cluster.NodeContext;
import dev.koru.cluster.SitePartitions;
import dev.koru.controller.model.ModelCopies;
import dev.koru.controller.peer.NodeReplicas;
import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Inventory;
import dev.koru.controller.service.LocalObservation;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.ComponentStates;
import dev.koru.controller.state.Lineages;
import dev.koru.controller.state.Regions;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.NodeHeartbeat;
import dev.koru.protocol.wire.PartitionStatus;
import dev.koru.protocol.wire.ReplicaStatus;
import dev.koru.protocol.wire.Topology;
import dev.koru.security.RootRole;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Builds the cluster status, with a warning for each condition that needs an operator.
 *
 * @param unassignedReplicas what nodes keep of the leaderless partitions that are not assigned to them
 * @param leaderReports indexed by partition id; empty for a partition whose leader did not answer
 */
record ClusterDescriber(
        NodeContext context,
        Topology topology,
        LocalObservation local,
        List<NodeReplicas> nodes,
        List<NodeReplicas> unassignedReplicas,
        List<Optional<PartitionStatus>> leaderReports) {
    ClusterStatus describeCluster(ModelCopies.MissingCopies missingCopies) {
        List<String> warnings = new ArrayList<>();
        addControllerWarnings(warnings);
        addGenerationWarning(warnings);
        UnlistedNodes unlistedNodes = UnlistedNodes.findNodes(topology, local);
        warnings.addAll(unlistedNodes.listWarnings());
        nodes.stream()
                .filter(node -> !unlistedNodes.isReplaced(node.node()))
                .forEach(node -> addNodeWarnings(node, warnings));
        List<Integer> partitionIds = PartitionCaller.listPartitionIds(topology);
        partitionIds.forEach(partitionId -> addPartitionWarnings(partitionId, warnings));
        Topology knownTopology = local.state().getTopology();
        if (hasLeader()
                && new StoredPartitions(knownTopology, local.heartbeats()).countPartitions()
                        > knownTopology.getPartitionsCount()) {
            warnings.add(StoredPartitions.describeDetached(knownTopology));
        }
        warnings.addAll(Regions.listWarnings(topology));
        addArchiveWarnings(warnings);
        Stream.of(RootRole.values())
                .filter(role ->
                        context.trustRoots().chain().findPreviousRoot(role).isPresent())
                .forEach(role -> warnings.add("The previous " + role.getName()
                        + " key is still trusted. Complete its rotation with 'koru trust retire'."));
        addBaselineWarning(warnings);
        addUnlistedRobotWarning(warnings);
        missingCopies
                .modelNamesByNode()
                .forEach((nodeName, names) -> warnings.add(
                        "Node %s is still copying the files of %d models, such as %s. Do not stop or discard another controller."
                                .formatted(nodeName, names.size(), names.get(0))));
        missingCopies
                .lostModelNames()
                .forEach(name -> warnings.add("No reachable controller has the file of model " + name
                        + ". To supply it, run: koru model register FILE --name " + name));
        missingCopies
                .lostUnassignedNames()
                .forEach(name -> warnings.add(("No reachable controller has the file of model %1$s, so backups lack it."
                                + " Run 'koru model register FILE --name %1$s', or 'koru model delete %1$s' if it is unused.")
                        .formatted(name)));
        return new ClusterStatus(
                context.clusterId(),
                context.nodeName(),
                findLeaderName().orElse(null),
                findLeaderName().isPresent(),
                Decisions.toApiStamp(local.state().getStamp()),
                FeatureLevels.getCommittedLevel(local.state().getSettings()),
                nodes.stream().map(this::describeNode).toList(),
                partitionIds.stream().map(this::describePartition).toList(),
                warnings,
                List.of());
    }

    private ClusterStatus.NodeStatus describeNode(NodeReplicas replicas) {
        NodeHeartbeat heartbeat =
                local.heartbeats().getOrDefault(replicas.node().getName(), NodeHeartbeat.getDefaultInstance());
        return new ClusterStatus.NodeStatus(
                NodeSpecs.toSpec(replicas.node()),
                isReachable(replicas),
                replicas.controller().map(this::classifyReplica).orElse(null),
                heartbeat.hasConnectedRobotCount() ? heartbeat.getConnectedRobotCount() : null);
    }

    /** A replica without a leader can lack a split without any restore. */
    private boolean hasLeader() {
        return local.log().leaderName().isPresent();
    }

    /** This replica may be the only one that is cut off from the leader, or it may have halted. */
    private Optional<String> findLeaderName() {
        return local.log()
                .leaderName()
                .or(() -> nodes.stream()
                        .flatMap(node -> node.controller().stream())
                        .map(ReplicaStatus::getLeaderName)
                        .filter(name -> !name.isEmpty())
                        .findFirst());
    }

    /** The node's other roles can answer before its controller does. */
    private boolean isControllerMissing(NodeReplicas replicas) {
        ReplicaStatus.State state =
                replicas.controller().map(ReplicaStatus::getState).orElse(ReplicaStatus.State.STATE_UNREACHABLE);
        return replicas.node().getController()
                && isReachable(replicas)
                && state != ReplicaStatus.State.STATE_ACTIVE
                && state != ReplicaStatus.State.STATE_HALTED;
    }

    private boolean isReachable(NodeReplicas replicas) {
        return replicas.hasAnswered()
                || local.heartbeats().containsKey(replicas.node().getName());
    }

    private ClusterStatus.ReplicaState classifyReplica(ReplicaStatus replica) {
        return switch (replica.getState()) {
            case STATE_ACTIVE ->
                findLeaderName().equals(Optional.of(replica.getNodeName()))
                        ? ClusterStatus.ReplicaState.LEADER
                        : ClusterStatus.ReplicaState.FOLLOWER;
            case STATE_HALTED -> ClusterStatus.ReplicaState.HALTED;
            case STATE_RECOVERING -> ClusterStatus.ReplicaState.RECOVERING;
            default -> ClusterStatus.ReplicaState.LEARNER;
        };
    }

    private ClusterStatus.PartitionStatus describePartition(int partitionId) {
        Inventory inventory = local.state().getInventory();
        FleetTable table = inventory.getTable();
        return new ClusterStatus.PartitionStatus(
                partitionId,
                List.copyOf(topology.getPartitions(partitionId).getNodeNamesList()),
                leaderReports
                        .get(partitionId)
                        .map(PartitionStatus::getLeaderName)
                        .orElse(null),
                (int) table.getSitesList().stream()
                        .filter(site -> site.getPartitionId() == partitionId)
                        .count(),
                IntStream.range(0, table.getCohortsCount())
                        .filter(cohortId -> Cohorts.getSite(table, cohortId).getPartitionId() == partitionId)
                        .map(inventory::getCohortRobotCounts)
                        .sum(),
                local.dataAgesMillis().get(partitionId).orElse(null));
    }

    private void addControllerWarnings(List<String> warnings) {
        List<String> desired = topology.getNodesList().stream()
                .filter(Topology.Node::getController)
                .map(Topology.Node::getName)
                .sorted()
                .toList();
        if (findLeaderName().isEmpty()) {
            warnings.add(
                    "The controllers have no leader, so no decision can be saved and canaries revert when their leases expire."
                            + " Rollbacks and recalls still reach the robots. If a majority is lost for good, run: koru cluster recover");
        } else if (local.log().leaderName().isPresent()
                && !local.log().getVoterNames().equals(desired)) {
            warnings.add(
                    "The voting controllers are changing from %s to %s. Start added nodes, and keep removed ones running until it is done."
                            .formatted(local.log().getVoterNames(), desired));
        }
    }

    /** Only the node itself has its expired segments. The warnings of a listed node cover its archive. */
    private void addArchiveWarnings(List<String> warnings) {
        local.heartbeats().entrySet().stream()
                .filter(entry -> entry.getValue().getHasUnarchivedReplica())
                .map(Map.Entry::getKey)
                .filter(name -> topology.getNodesList().stream()
                        .noneMatch(listed -> listed.getName().equals(name)))
                .forEach(
                        name -> warnings.add(
                                "Removed node " + name
                                        + " has report segments that are not archived yet. Keep it running. If this lasts, check its archive_directory."));
    }

    private void addGenerationWarning(List<String> warnings) {
        long logGeneration = nodes.stream()
                .flatMap(node -> node.controller().stream())
                .mapToLong(ReplicaStatus::getGeneration)
                .max()
                .orElse(0);
        local.heartbeats().entrySet().stream()
                .filter(entry ->
                        logGeneration > 0 && entry.getValue().getViewStamp().getGeneration() > logGeneration)
                .findFirst()
                .ifPresent(entry -> warnings.add(
                        ("Node %s follows generation %d, which no reachable controller has, so it ignores their decisions. Start the restored node."
                                        + " If its data is lost, stop one controller and run on it: koru cluster recover --controller")
                                .formatted(
                                        entry.getKey(),
                                        entry.getValue().getViewStamp().getGeneration())));
    }

    private void addNodeWarnings(NodeReplicas replicas, List<String> warnings) {
        String name = replicas.node().getName();
        if (!isReachable(replicas)) {
            warnings.add(
                    "Node %1$s is unreachable. Start it, or if it is lost for good, run: koru node replace %1$s %1$s-new --host %2$s --base-port %3$d"
                            .formatted(
                                    name,
                                    replicas.node().getHost(),
                                    replicas.node().getBasePort()));
        }
        if (findLeaderName().isEmpty()
                && replicas.controller()
                        .filter(replica -> replica.getGeneration() == 0)
                        .isPresent()) {
            warnings.add("Node " + name
                    + " has an empty disk. If the cluster is new, stop each node and run on it: koru node format");
        }
        if (replicas.isSuperseded(nodes)) {
            warnings.add(
                    ("Node %1$s keeps a log from before a restore or a forced recovery, and counts toward no majority."
                                    + " To discard what only that log has, run: koru node rejoin %1$s --yes")
                            .formatted(name));
        } else if (replicas.hasSupersededReplica()) {
            warnings.add(("Node %s has halted for a restore or a forced recovery, whose result no reachable node has."
                            + " Start the restored node. If its data is lost, stop one node and run on it: koru cluster recover")
                    .formatted(name));
        } else {
            replicas.streamReplicas()
                    .map(ReplicaStatus::getHaltReason)
                    .filter(reason -> !reason.isEmpty())
                    .distinct()
                    .forEach(reason -> warnings.add(
                            "A replica on node %s has halted and keeps its files: %s. Remove the cause, and restart the node."
                                    .formatted(name, reason)));
        }
        List<String> awaitedNames = replicas.streamReplicas()
                .filter(replica -> replica.getState() == ReplicaStatus.State.STATE_RECOVERING)
                .flatMap(replica -> replica.getAwaitedNodeNamesList().stream())
                .distinct()
                .sorted()
                .toList();
        if (!awaitedNames.isEmpty()) {
            warnings.add(
                    ("Node %1$s has restarted and counts toward no majority until it hears from %2$s. If they are lost for good"
                                    + " and no disk is an older copy, run: koru node override-restart-rule --yes")
                            .formatted(name, awaitedNames));
        } else if (isControllerMissing(replicas)) {
            warnings.add(
                    "The controller on node " + name
                            + " does not answer or has not caught up, so it counts toward no majority. Do not stop another node.");
        }
        String diskProblem = replicas.controller()
                .map(ReplicaStatus::getStorageProblem)
                .orElse(local.heartbeats()
                        .getOrDefault(name, NodeHeartbeat.getDefaultInstance())
                        .getDiskProblem());
        if (!diskProblem.isEmpty()) {
            warnings.add("The disk of node %s does not work: %s. Repair it, or restart the node with an empty one."
                    .formatted(name, diskProblem));
        }
        replicas.streamReplicas()
                .map(ReplicaStatus::getLogProblem)
                .filter(problem -> !problem.isEmpty())
                .findFirst()
                .ifPresent(problem -> warnings.add(
                        "On node %s, %s. Do not stop another node. Check the free space and the owner of its files, or restart it with an empty disk."
                                .formatted(name, problem)));
        replicas.partitions().values().stream()
                .map(ReplicaStatus::getStorageProblem)
                .filter(problem -> !problem.isEmpty())
                .findFirst()
                .ifPresent(problem -> warnings.add("Node " + name + " cannot store reports: " + problem));
        replicas.streamReplicas()
                .map(ReplicaStatus::getArchiveProblem)
                .filter(problem -> !problem.isEmpty())
                .findFirst()
                .ifPresent(problem -> warnings.add("Node " + name
                        + " cannot use its archive_directory, and keeps all segments until it can: " + problem));
    }

    private void addPartitionWarnings(int partitionId, List<String> warnings) {
        Optional<PartitionStatus> report = leaderReports.get(partitionId);
        if (report.isEmpty()) {
            warnings.add("Partition " + partitionId
                    + " has no reachable leader. Its robots spool their reports, and no stage advances.");
            addRecoveryWarning(partitionId, warnings);
            return;
        }
        if (!report.get().getFullyReplicated()) {
            warnings.add("Partition " + partitionId
                    + " is not fully replicated. Do not stop or discard another of its nodes.");
        }
        int knownCount = local.state().getTopology().getPartitionsCount();
        if (hasLeader() && report.get().getPartitionCount() > knownCount) {
            warnings.add(
                    "Partition %d was split after the restored backup, and accepts no reports. Run 'koru cluster split --partitions %d'."
                            .formatted(partitionId, 2 * knownCount));
        }
        if (!report.get().getBulkLaneStopReason().isEmpty()) {
            warnings.add("Partition " + partitionId + " accepts no raw reports: "
                    + report.get().getBulkLaneStopReason());
        }
    }

    /** Replicas that never heard from the recovered one do not halt, but no node uses them. */
    private void addRecoveryWarning(int partitionId, List<String> warnings) {
        long recoveredGeneration =
                SitePartitions.getPartition(topology, partitionId).getRecoveredGeneration();
        // On a tie, as among replicas of releases that report no last entry, the first is an assigned one.
        ReplicaStatus survivor = Stream.concat(nodes.stream(), unassignedReplicas.stream())
                .map(node -> node.partitions().getOrDefault(partitionId, ReplicaStatus.getDefaultInstance()))
                .reduce(BinaryOperator.maxBy(Comparator.comparingLong(ReplicaStatus::getGeneration)
                        .thenComparingLong(ReplicaStatus::getLastTerm)
                        .thenComparingLong(ReplicaStatus::getLastIndex)))
                .orElse(ReplicaStatus.getDefaultInstance());
        long logGeneration = survivor.getGeneration();
        long presentCount = nodes.stream()
                .filter(node -> node.partitions().containsKey(partitionId)
                        && node.partitions().get(partitionId).getGeneration() > 0)
                .count();
        long emptyCount = nodes.stream()
                .map(node -> node.partitions().get(partitionId))
                .filter(replica -> replica != null
                        && replica.getGeneration() == 0
                        && !replica.getLoading()
                        && replica.getHaltReason().isEmpty())
                .count();
        if (logGeneration > 0
                && logGeneration >= recoveredGeneration
                && 2 * presentCount <= topology.getPartitions(partitionId).getNodeNamesCount()) {
            warnings.add(
                    ("Most replicas of partition %1$d are down or empty. Start their nodes. If their data is lost for good,"
                                    + " stop the survivor %2$s and run on it: koru cluster recover --partitions %1$d")
                            .formatted(partitionId, survivor.getNodeName()));
        } else if (emptyCount == topology.getPartitions(partitionId).getNodeNamesCount()
                && logGeneration == 0
                && unassignedReplicas.stream()
                        .noneMatch(node -> node.partitions()
                                .getOrDefault(partitionId, ReplicaStatus.getDefaultInstance())
                                .getLoading())) {
            warnings.add(
                    ("All replicas of partition %1$d are empty. If a stopped or removed node still has its data, start that node. If the data is lost"
                                    + " for good, stop one of the partition's nodes and run on it: koru cluster recover --partitions %1$d")
                            .formatted(partitionId));
        } else if (logGeneration > 0 && logGeneration < recoveredGeneration) {
            warnings.add(
                    ("Partition %1$d was recovered into generation %2$d, which no reachable replica has. Start the recovered node."
                                    + " If its data is lost, stop one of the partition's nodes and run on it: koru cluster recover --partitions %1$d")
                            .formatted(partitionId, recoveredGeneration));
        }
    }

    private void addUnlistedRobotWarning(List<String> warnings) {
        local.heartbeats().values().stream()
                .filter(NodeHeartbeat::hasUnlistedRobots)
                .map(NodeHeartbeat::getUnlistedRobots)
                .max(Comparator.comparingInt(NodeHeartbeat.UnlistedRobots::getRobotCount))
                .ifPresent(robots -> warnings.add(
                        ("At least %d robots with a certificate, such as %s, are rejected because the restored inventory lacks them."
                                        + " They send no reports, and can miss rollbacks. To add them again, run: koru fleet import FILE")
                                .formatted(robots.getRobotCount(), robots.getExampleName())));
    }

    private void addBaselineWarning(List<String> warnings) {
        BitSet lacking = Cohorts.subtract(
                Cohorts.findOccupied(local.state().getInventory()), Cohorts.findCacheCohorts(local.state()));
        BitSet unassigned = (BitSet) lacking.clone();
        BitSet cleared = new BitSet();
        // A cohort need not have every component.
        for (ControllerState scoped : ComponentStates.selectEach(local.state())) {
            unassigned.and(Lineages.findCohorts(scoped.getLineages(), lineage -> lineage.getPromotionsCount() == 0));
            cleared.or(Lineages.findCohorts(scoped.getLineages(), lineage -> lineage.getClearedPromotionsCount() > 0));
        }
        lacking.and(Cohorts.unite(unassigned, cleared));
        int cohortCount = lacking.cardinality();
        if (cohortCount > 0) {
            warnings.add(cohortCount + " cohorts have no known-good model"
                    + (local.state().getOtherComponentsCount() == 0 ? "" : " in some component")
                    + ", so their robots keep the models that they have."
                    + " To declare the model that they run, run: koru model baseline MODEL");
        }
    }
}
