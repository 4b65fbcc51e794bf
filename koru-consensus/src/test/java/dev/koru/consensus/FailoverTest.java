package dev.koru.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.consensus.simulation.SimulatedGroup;
import dev.koru.consensus.simulation.SimulatedNode;
import dev.koru.testkit.SimulatedMachine;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** All durations are virtual, so they test the protocol's timeouts and not the speed of the machine. */
class FailoverTest {
    private final SimulatedGroup group = new SimulatedGroup(4, 3);
    private final SimulatedNode leader = group.awaitConvergence();
    private final List<SimulatedNode> followers = group.listNodesExcept(leader);

    @Test
    void closedConnectionStartsElectionBeforeTimeout() {
        assertThat(measureMedianFailoverMillis(SimulatedMachine::kill)).isLessThan(150);
    }

    @Test
    void silentLeaderIsReplacedAfterElectionTimeout() {
        assertThat(measureMedianFailoverMillis(SimulatedMachine::pause)).isBetween(250L, 600L);
    }

    @Test
    void delegationReachesFollowersAndEndsWithTheTerm() {
        leader.getLog().setDelegating(true);
        group.runForSeconds(1);
        assertThat(leader.getLog().isLeaderDelegating()).isFalse();
        assertThat(followers).allMatch(follower -> follower.getLog().isLeaderDelegating());

        leader.getMachine().kill();
        group.runForSeconds(2);

        assertThat(followers).noneMatch(follower -> follower.getLog().isLeaderDelegating());
    }

    @Test
    void busyLeaderIsKeptButCountsAsSilent() {
        leader.getMachine().stallThread("group", Duration.ofMillis(1200));
        group.runForSeconds(1);
        assertThat(followers.get(0).getLog().getLeaderSilence()).isGreaterThan(Duration.ofMillis(900));

        group.commitCommands(leader, 1);

        assertThat(group.getHistory().getLeaderCount()).isEqualTo(1);
    }

    @Test
    void leaderThatStaysBusyIsReplaced() {
        leader.getMachine().stallThread("group", Duration.ofMinutes(1));

        group.getSimulation().runFor(Duration.ofMillis(2500));

        assertThat(group.findLeader(followers)).isPresent();
    }

    @Test
    void repeatedStallsStopCausingElections() {
        for (int stall = 0; stall < 10; stall++) {
            SimulatedMachine machine = group.awaitConvergence().getMachine();
            machine.pause();
            group.runForSeconds(1);
            machine.resume();
            group.runForSeconds(3);
        }

        assertThat(group.getHistory().getLeaderCount()).isBetween(3, 4);
    }

    @Test
    void leadershipTransfersDoNotDelayTheNextElection() {
        for (int transfer = 0; transfer < 3; transfer++) {
            SimulatedNode current = group.awaitConvergence();
            assertThat(current.getLog()
                            .transferLeadership(
                                    group.listNodesExcept(current).get(0).getName()))
                    .isTrue();
            group.runForSeconds(1);
        }
        SimulatedNode frozen = group.awaitConvergence();

        frozen.getMachine().pause();
        group.runForSeconds(1);

        assertThat(group.findLeader(group.listNodesExcept(frozen))).isPresent();
    }

    @Test
    void resumedDeposedLeaderConfirmsNothing() {
        group.awaitResult(leader.confirmLeadership());
        leader.confirmLeadership();
        group.getSimulation().runFor(Duration.ofNanos(300_000));
        leader.getMachine().pause();
        group.commitCommands(group.awaitLeader(followers), 1);

        CompletableFuture<LogPosition> confirmation = leader.confirmLeadership();
        leader.getMachine().resume();
        group.runForSeconds(2);

        assertThat(confirmation).isCompletedExceptionally();
    }

    @Test
    void followerThatCannotHearLeaderDoesNotDeposeIt() {
        long expectedTerm = leader.getStatus().term();
        group.getNetwork().block(leader.getName(), followers.get(0).getName());
        group.runForSeconds(20);

        group.getNetwork().heal();

        assertThat(group.awaitConvergence().getStatus().term()).isEqualTo(expectedTerm);
    }

    @Test
    void leaderThatCannotHearFollowersIsReplaced() {
        followers.forEach(follower -> group.getNetwork().block(follower.getName(), leader.getName()));

        group.runForSeconds(2);

        assertThat(group.findLeader(followers)).isPresent();
    }

    @Test
    void electsStableLeaderWhenSyncExceedsElectionTimeout() {
        group.getNodes().forEach(node -> node.getMachine().setWorkerDelay(Duration.ofMillis(1_500)));
        leader.getMachine().kill();

        SimulatedNode successor = group.awaitLeader(followers);
        group.commitCommands(successor, 10);

        assertThat(group.getHistory().getLeaderCount()).isEqualTo(2);
    }

    @Test
    void leaderWithFullDiskCommitsThroughFollowersAndTransfersLeadership() {
        leader.getDisk().setFreeBytes(0);

        group.awaitResult(leader.proposeCommand(3_000));
        group.runForSeconds(3);

        assertThat(group.findLeader(followers)).isPresent();
    }

    @Test
    void transferCompletesPendingProposals() {
        CompletableFuture<Long> proposal = leader.proposeCommand(8);

        assertThat(leader.getLog().transferLeadership("unknown")).isFalse();
        assertThat(leader.getLog().transferLeadership(followers.get(1).getName()))
                .isTrue();

        assertThat(group.awaitLeader(followers)).isSameAs(followers.get(1));
        assertThat(proposal).isCompleted();
    }

    @Test
    void acceptsProposalsAgainAfterFailedTransfer() {
        assertThat(leader.getLog().transferLeadership(followers.get(0).getName()))
                .isTrue();
        followers.get(0).getMachine().losePower();

        group.runForSeconds(1);

        assertThat(group.awaitResult(leader.proposeCommand(8))).isPositive();
    }

    private static long measureMedianFailoverMillis(Consumer<SimulatedMachine> fault) {
        long[] durations = new long[51];
        Arrays.setAll(durations, seed -> {
            SimulatedGroup trial = new SimulatedGroup(seed, 3);
            SimulatedNode failed = trial.awaitConvergence();
            long startNanos = trial.getSimulation().getNanoTime();
            fault.accept(failed.getMachine());
            trial.commitCommands(trial.awaitLeader(trial.listNodesExcept(failed)), 1);
            return (trial.getSimulation().getNanoTime() - startNanos) / 1_000_000;
        });
        Arrays.sort(durations);
        return durations[durations.length / 2];
    }
}
