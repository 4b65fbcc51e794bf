package dev.koru.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.wire.Topology;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class PartitionPlacementTest {
    @Property(tries = 200, seed = "1")
    void addingNodeBalancesLoadAndMovesAtMostOneReplicaPerPartition(
            @ForAll @IntRange(min = 1, max = 20) int nodeCount,
            @ForAll @IntRange(min = 1, max = 40) int partitionCount) {
        Topology before = createTopology(nodeCount, partitionCount);

        Topology after = PartitionPlacement.rebalancePartitions(
                before.toBuilder().addNodes(StateFixture.createNode("added")).build());

        assertBalanced(after);
        for (int id = 0; id < partitionCount; id++) {
            assertThat(Lists.removeMatches(after.getPartitions(id).getNodeNamesList(), "added"::equals))
                    .isSubsetOf(before.getPartitions(id).getNodeNamesList());
        }
    }

    @Property(tries = 200, seed = "1")
    void removingNodeRestoresReplication(
            @ForAll @IntRange(min = 2, max = 20) int nodeCount,
            @ForAll @IntRange(min = 1, max = 40) int partitionCount) {
        Topology after = PartitionPlacement.rebalancePartitions(createTopology(nodeCount, partitionCount).toBuilder()
                .removeNodes(0)
                .build());

        assertBalanced(after);
        assertThat(after.getPartitionsList())
                .noneMatch(partition -> partition.getNodeNamesList().contains("n0"));
    }

    @Property(seed = "1")
    void oneLeaderPerNodeWithAsManyPartitionsAsNodes(@ForAll @IntRange(min = 1, max = 40) int count) {
        assertThat(createTopology(count, count).getPartitionsList())
                .extracting(partition -> partition.getNodeNames(0))
                .doesNotHaveDuplicates();
    }

    @Property(tries = 300, seed = "1")
    void replicasUseAsManyRegionsAsPossibleAndEachRegionIsBalanced(
            @ForAll @Size(min = 1, max = 20) List<@IntRange(min = 0, max = 4) Integer> regionIndexes,
            @ForAll @IntRange(min = 1, max = 40) int partitionCount,
            @ForAll boolean isNewCluster) {
        Topology before = createTopology(regionIndexes.size(), partitionCount);
        Topology.Builder labelled = before.toBuilder();
        IntStream.range(0, regionIndexes.size())
                .forEach(index -> labelled.getNodesBuilder(index).setRegion("r" + regionIndexes.get(index)));

        Topology after = isNewCluster
                ? PartitionPlacement.createTopology(labelled.getNodesList(), partitionCount)
                : PartitionPlacement.rebalancePartitions(labelled.build());

        long regionCount = regionIndexes.stream().distinct().count();
        for (Topology.Partition partition : after.getPartitionsList()) {
            assertThat(partition.getNodeNamesList()).doesNotHaveDuplicates().hasSize(Math.min(3, regionIndexes.size()));
            assertThat(partition.getNodeNamesList().stream()
                            .map(name -> regionIndexes.get(Integer.parseInt(name.substring(1))))
                            .distinct())
                    .hasSize((int) Math.min(3, regionCount));
        }
        after.getNodesList().stream()
                .collect(Collectors.groupingBy(Topology.Node::getRegion))
                .values()
                .forEach(nodes -> assertEvenLoads(after, nodes));
        assertThat(PartitionPlacement.rebalancePartitions(after)).isEqualTo(after);
    }

    @Test
    void evacuatedNodeGetsNoReplicaWhenAnotherIsRemoved() {
        Topology.Builder topology = createTopology(4, 1).toBuilder()
                .addNodes(StateFixture.createNode("n4"))
                .addEvacuatedNodeNames("n3")
                .removeNodes(0);

        assertThat(PartitionPlacement.rebalancePartitions(topology.build())
                        .getPartitions(0)
                        .getNodeNamesList())
                .containsExactly("n1", "n2", "n4");
    }

    private static Topology createTopology(int nodeCount, int partitionCount) {
        return PartitionPlacement.createTopology(
                IntStream.range(0, nodeCount)
                        .mapToObj(index -> StateFixture.createNode("n" + index))
                        .toList(),
                partitionCount);
    }

    private static void assertBalanced(Topology topology) {
        assertThat(topology.getPartitionsList())
                .allSatisfy(partition -> assertThat(partition.getNodeNamesList())
                        .doesNotHaveDuplicates()
                        .hasSize(Math.min(3, topology.getNodesCount())));
        assertEvenLoads(topology, topology.getNodesList());
    }

    private static void assertEvenLoads(Topology topology, List<Topology.Node> nodes) {
        IntSummaryStatistics loads = nodes.stream()
                .mapToInt(node -> (int) topology.getPartitionsList().stream()
                        .filter(partition -> partition.getNodeNamesList().contains(node.getName()))
                        .count())
                .summaryStatistics();
        assertThat(loads.getMax() - loads.getMin()).isLessThanOrEqualTo(1);
    }
}
