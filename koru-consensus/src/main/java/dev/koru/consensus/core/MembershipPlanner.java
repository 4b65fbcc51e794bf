package dev.koru.consensus.core;

import dev.koru.consensus.wire.Configuration;
import dev.koru.consensus.wire.MemberId;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Chooses the single-member changes that lead to the desired nodes.
 *
 * <p>A member enters and leaves as a learner, so the poll of the {@link RestartRule} covers every possible candidate
 * even if the latest configuration is uncommitted. A node has at most one voter: its lost disk is demoted before its new
 * disk is promoted, so that one node's failures never cost two votes.
 */
final class MembershipPlanner {
    private final MemberId self;
    private final RaftLog log;

    /** Empty means the nodes of the current members. */
    private List<String> desiredNodes = List.of();

    MembershipPlanner(MemberId self, RaftLog log) {
        this.self = self;
        this.log = log;
    }

    void setDesiredNodes(List<String> nodeNames) {
        desiredNodes = nodeNames;
    }

    boolean isDesired(MemberId member) {
        String nodeName = member.getNodeName();
        return desiredNodes.isEmpty() ? countMembers(nodeName) > 0 : desiredNodes.contains(nodeName);
    }

    List<String> listMissingNodes() {
        return desiredNodes.stream()
                .filter(nodeName -> countMembers(nodeName) == 0)
                .toList();
    }

    /**
     * A leader never demotes itself, so it transfers leadership. It does not wait for its replacement to vote, because the
     * group's clients connect only to the desired nodes.
     */
    boolean shouldReplaceLeader() {
        return !Configurations.isVoter(log.getConfiguration(), self) || !isDesired(self);
    }

    Optional<Configuration> planChange(Map<MemberId, Replicator> replicators) {
        return replicators.entrySet().stream()
                .flatMap(peer -> planMemberChange(peer.getKey(), peer.getValue()).stream())
                .filter(next -> Configurations.hasMajority(next, voter -> {
                    Replicator replicator = replicators.get(voter);
                    return replicator == null || replicator.isHealthy();
                }))
                .findFirst();
    }

    private Optional<Configuration> planMemberChange(MemberId member, Replicator replicator) {
        Configuration current = log.getConfiguration();
        if (Configurations.isVoter(current, member)) {
            return !isDesired(member) && hasAllDesiredVoters()
                    ? Optional.of(Configurations.withLearner(current, member))
                    : Optional.empty();
        }
        if (!isDesired(member) || isAbandoned(member, replicator)) {
            return Optional.of(Configurations.withoutMember(current, member));
        }
        if (!hasCaughtUp(replicator)) {
            return Optional.empty();
        }
        return Optional.of(findVoter(member.getNodeName())
                .map(previousDisk -> Configurations.withLearner(current, previousDisk))
                .orElseGet(() -> Configurations.withVoter(current, member)));
    }

    /** Without desired nodes, a node's last member stays as the only record that the node belongs to the group. */
    private boolean isAbandoned(MemberId learner, Replicator replicator) {
        return (replicator.isDiskReplaced() || replicator.isSilentFor(Ticks.LEARNER_RESPONSE))
                && (!desiredNodes.isEmpty() || countMembers(learner.getNodeName()) > 1);
    }

    private boolean hasCaughtUp(Replicator replicator) {
        return replicator.isHealthy()
                && replicator.isReadyToVote()
                && replicator.getMatchIndex() >= log.getConfigurationIndex()
                && log.countBytes(replicator.getMatchIndex(), log.getCommitIndex()) <= Replicator.WINDOW_BYTES;
    }

    private boolean hasAllDesiredVoters() {
        return desiredNodes.stream().allMatch(nodeName -> findVoter(nodeName).isPresent());
    }

    private Optional<MemberId> findVoter(String nodeName) {
        return log.getConfiguration().getVotersList().stream()
                .filter(voter -> voter.getNodeName().equals(nodeName))
                .findFirst();
    }

    private long countMembers(String nodeName) {
        return Configurations.listMembers(log.getConfiguration()).stream()
                .filter(member -> member.getNodeName().equals(nodeName))
                .count();
    }
}
