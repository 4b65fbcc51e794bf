package dev.koru.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.consensus.simulation.SimulatedGroup;
import dev.koru.consensus.simulation.SimulatedNode;
import dev.koru.testkit.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Elections with long round trips and collection pauses. All durations are virtual. */
class WideAreaTest {
    private static final int SEED_COUNT = 40;
    private static final int ROUND_TRIP_MILLIS = 300;

    /** A failover needs the notice, a pre-vote, a vote and two commits: four and a half round trips. */
    @ParameterizedTest
    @CsvSource({"3, 145", "3, 300", "5, 300"})
    void killedLeaderIsReplacedInAFewRoundTrips(int voterCount, int roundTripMillis) {
        LongSummaryStatistics millis = measureFailoverMillis(voterCount, roundTripMillis, SimulatedMachine::kill);

        assertThat(millis.getMax()).isLessThan(100 + 6L * roundTripMillis);
    }

    @ParameterizedTest
    @CsvSource({"3, 145", "3, 300", "5, 300"})
    void silentLeaderIsReplacedInAFewRoundTrips(int voterCount, int roundTripMillis) {
        LongSummaryStatistics millis = measureFailoverMillis(voterCount, roundTripMillis, SimulatedMachine::pause);

        assertThat(millis.getMax()).isLessThan(600 + 6L * roundTripMillis);
    }

    /** A heap's pauses grow with its load, so a long one follows shorter ones. */
    @ParameterizedTest
    @ValueSource(ints = {1, 145, ROUND_TRIP_MILLIS})
    void collectionPausesCauseNoElection(int roundTripMillis) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            SimulatedGroup group = createGroup(seed, 3, roundTripMillis);
            SimulatedNode leader = group.awaitConvergence();
            long expectedTerm = leader.getStatus().term();

            for (int pauseMillis : new int[] {80, 150, 60, 220, 100, 370, 40, 600}) {
                pauseNodes(group, List.of(leader), pauseMillis);
                pauseNodes(group, group.listNodesExcept(leader), pauseMillis);
            }

            assertThat(group.awaitConvergence().getStatus().term())
                    .as("seed %d", seed)
                    .isEqualTo(expectedTerm);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 145})
    void tolerantGroupSurvivesItsFirstLongPauseAndStillReplacesASilentLeader(int roundTripMillis) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            SimulatedGroup group = createGroup(seed, 3, roundTripMillis);
            SimulatedNode leader = group.awaitConvergence();
            long expectedTerm = leader.getStatus().term();
            group.listNodesExcept(leader).forEach(node -> node.getLog().setPauseTolerance(true));
            group.runForSeconds(1);

            pauseNodes(group, List.of(leader), 750);
            assertThat(group.awaitConvergence().getStatus().term())
                    .as("seed %d", seed)
                    .isEqualTo(expectedTerm);

            leader.getMachine().pause();
            group.runForSeconds(2);
            assertThat(group.findLeader(group.listNodesExcept(leader)))
                    .as("seed %d", seed)
                    .isPresent();
        }
    }

    @Test
    void timeoutReturnsToItsMinimumAfterPausesEnd() {
        SimulatedGroup group = createGroup(1, 3, 1);
        SimulatedNode leader = group.awaitConvergence();
        pauseNodes(group, List.of(leader), 200);
        group.runForSeconds(300);

        leader.getMachine().pause();
        group.getSimulation().runFor(Duration.ofMillis(650));

        assertThat(group.findLeader(group.listNodesExcept(leader))).isPresent();
    }

    @Test
    void transferUnderLoadReachesItsTargetInOneTerm() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            SimulatedGroup group = createGroup(seed, 3, ROUND_TRIP_MILLIS);
            SimulatedNode leader = group.awaitConvergence();
            SimulatedNode target = group.listNodesExcept(leader).get(0);
            long expectedTerm = leader.getStatus().term() + 1;

            leader.proposeCommand(8);
            assertThat(leader.getLog().transferLeadership(target.getName())).isTrue();
            for (int step = 0; step < 100; step++) {
                group.getSimulation().runFor(Duration.ofMillis(20));
                leader.proposeCommand(8);
            }

            assertThat(group.awaitConvergence()).as("seed %d", seed).isSameAs(target);
            assertThat(target.getStatus().term()).as("seed %d", seed).isEqualTo(expectedTerm);
        }
    }

    private static void pauseNodes(SimulatedGroup group, List<SimulatedNode> nodes, int pauseMillis) {
        nodes.forEach(node -> node.getMachine().pause());
        group.getSimulation().runFor(Duration.ofMillis(pauseMillis));
        nodes.forEach(node -> node.getMachine().resume());
        group.getSimulation().runFor(Duration.ofMillis(1510));
    }

    private static LongSummaryStatistics measureFailoverMillis(
            int voterCount, int roundTripMillis, Consumer<SimulatedMachine> fault) {
        return LongStream.range(0, SEED_COUNT)
                .map(seed -> {
                    SimulatedGroup group = createGroup(seed, voterCount, roundTripMillis);
                    SimulatedNode failed = group.awaitConvergence();
                    group.runForSeconds(5);
                    long startNanos = group.getSimulation().getNanoTime();
                    fault.accept(failed.getMachine());
                    List<SimulatedNode> survivors = group.listNodesExcept(failed);
                    group.commitCommands(group.awaitLeader(survivors), 1);
                    return (group.getSimulation().getNanoTime() - startNanos) / 1_000_000;
                })
                .summaryStatistics();
    }

    /** Each round trip is within a third of {@code roundTripMillis}. */
    private static SimulatedGroup createGroup(long seed, int voterCount, int roundTripMillis) {
        SimulatedGroup group = new SimulatedGroup(seed, voterCount);
        group.getNetwork()
                .setLatency(Duration.ofMillis(roundTripMillis).multipliedBy(2).dividedBy(3));
        return group;
    }
}
