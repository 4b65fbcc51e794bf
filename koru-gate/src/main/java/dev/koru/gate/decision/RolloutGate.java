package dev.koru.gate.decision;

import dev.koru.gate.Metric;
import dev.koru.gate.StoredFormat;
import dev.koru.gate.plan.GatePlan;
import dev.koru.gate.plan.StageDesign.PooledDesign;
import dev.koru.gate.proto.CohortScore;
import dev.koru.gate.proto.GateCheckpoint;
import dev.koru.gate.proto.GateCheckpoint.Partition;
import dev.koru.gate.proto.PooledScore;
import dev.koru.gate.proto.ScopeTotals;
import dev.koru.gate.proto.Scores;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The controller side of one rollout's gate. It merges the partitions' cumulative scores, so they may be lost, repeated
 * or reordered. It takes all time from the scores. Not thread-safe.
 */
public final class RolloutGate {
    /** Independent sites rarely lose a cohort at the same time. */
    private static final int MIN_LOST_SITE_COUNT = 3;

    private final GatePlan plan;
    private final List<PooledTest> tests;
    private final PartitionScores partitions = new PartitionScores();
    private int stage;
    private Set<Integer> rolledBackCohortIds = Set.of();

    /** Creates a gate in stage 0. */
    public RolloutGate(GatePlan plan) {
        this.plan = plan;
        tests = plan.getDesign(0).getPooledDesigns().stream()
                .map(PooledTest::new)
                .toList();
    }

    /**
     * Parses the result of {@link #createCheckpoint}. The next scores bring it up to date.
     *
     * @throws IllegalArgumentException if {@code checkpoint} is malformed
     */
    public static RolloutGate fromCheckpoint(GatePlan plan, byte[] checkpoint) {
        GateCheckpoint state = StoredFormat.parseMessage(
                "gate checkpoint", GateCheckpoint.parser(), GateCheckpoint::getFormatVersion, checkpoint);
        RolloutGate gate = new RolloutGate(plan);
        gate.configure(state.getStage(), new TreeSet<>(state.getRolledBackCohortIdsList()));
        state.getPartitionsList().forEach(gate.partitions::putPartition);
        for (int test = 0; test < gate.tests.size(); test++) {
            gate.tests.get(test).restoreState(state.getTests(test));
        }
        return gate;
    }

    /** Sets the saved state of the rollout. Idempotent. */
    public void configure(int newStage, Set<Integer> newRolledBackCohortIds) {
        if (newStage != stage) {
            List<PooledDesign> designs = plan.getDesign(newStage).getPooledDesigns();
            stage = newStage;
            partitions.clear();
            for (int test = 0; test < tests.size(); test++) {
                tests.get(test).startStage(designs.get(test));
            }
        }
        rolledBackCohortIds = new TreeSet<>(newRolledBackCohortIds);
    }

    /**
     * Applies a partition's scores as of {@code logIndex}.
     *
     * @return false if the scores were ignored, because they are not newer than the last ones or are for another stage
     * @throws IllegalArgumentException if the scores belong to another plan
     */
    public boolean acceptScores(int partitionId, long logIndex, Scores scores) {
        Partition previous = partitions.findPartition(partitionId);
        if (scores.getStage() != stage || (previous != null && logIndex <= previous.getLogIndex())) {
            return false;
        }
        if (scores.getPooledScoresCount() != tests.size()
                || scores.getTotals().getScopesCount() != plan.getPooledScopes().size()) {
            throw new IllegalArgumentException("Partition " + partitionId + " sent " + scores.getPooledScoresCount()
                    + " pooled scores, which do not match the plan's " + tests.size() + " tests");
        }
        partitions.putPartition(Partition.newBuilder()
                .setId(partitionId)
                .setLogIndex(logIndex)
                .setScores(scores)
                .build());
        long elapsedMillis = partitions.getElapsedMillis();
        for (int test = 0; test < tests.size(); test++) {
            PooledScore previousScore = previous == null
                    ? PooledScore.getDefaultInstance()
                    : previous.getScores().getPooledScores(test);
            tests.get(test).addScores(previousScore, scores.getPooledScores(test), elapsedMillis);
        }
        if (plan.getStages().get(stage).releasesHoldback()) {
            tests.forEach(test -> compareWithHistory(test, previous, scores, elapsedMillis));
        }
        if (scores.getTotals().getLostCohortIdsCount() > 0) {
            tests.forEach(this::checkLostSites);
        }
        return true;
    }

    /** Returns whether {@link #evaluate} would roll anything back. Much cheaper than that method. */
    public boolean hasAlarm() {
        return findPooledAlarm().isPresent() || findCohortAlarm().isPresent();
    }

    /** Returns the verdict. Stale or partial data can roll back, but never advance. */
    public Verdict evaluate(DataFreshness freshness) {
        Optional<PooledTest> pooledAlarm = findPooledAlarm();
        if (pooledAlarm.isPresent()) {
            return new Verdict.RollBack(EvidenceFactory.describePooledTest(pooledAlarm.get(), partitions));
        }
        Optional<CohortScore> cohortAlarm = findCohortAlarm();
        if (cohortAlarm.isPresent()) {
            int cohortId = cohortAlarm.get().getCohortId();
            Evidence evidence = EvidenceFactory.describeCohort(cohortAlarm.get(), plan, stage);
            boolean lastCanary = plan.getCanaryCohortIds(stage).stream()
                    .allMatch(id -> id == cohortId || rolledBackCohortIds.contains(id));
            return lastCanary ? new Verdict.RollBack(evidence) : new Verdict.RollBackCohort(cohortId, evidence);
        }
        List<HoldReason> reasons = new AdvanceConditions(plan.getDesign(stage), tests, partitions)
                .listHoldReasons(rolledBackCohortIds, freshness);
        return reasons.isEmpty()
                ? new Verdict.Advance(describeTests(tests.subList(0, Metric.COUNT)))
                : new Verdict.Hold(reasons);
    }

    public Explanation explain(DataFreshness freshness) {
        List<Evidence> evidence = new ArrayList<>(describeTests(tests));
        partitions
                .listFlaggedCohorts()
                .forEach(score -> evidence.add(EvidenceFactory.describeCohort(score, plan, stage)));
        List<FollowUp> followUps = partitions.listFollowUps().stream()
                .map(score -> EvidenceFactory.describeFollowUp(score, plan, stage))
                .toList();
        return new Explanation(stage, partitions.getElapsedMillis(), evaluate(freshness), evidence, followUps);
    }

    /** Serializes the wealth of every test, its released error budget, and the scores that they include. */
    public byte[] createCheckpoint() {
        GateCheckpoint.Builder state = GateCheckpoint.newBuilder()
                .setFormatVersion(StoredFormat.VERSION)
                .setStage(stage)
                .addAllRolledBackCohortIds(rolledBackCohortIds)
                .addAllPartitions(partitions.getPartitions());
        tests.forEach(test -> state.addTests(test.saveState()));
        return state.build().toByteArray();
    }

    private static void compareWithHistory(
            PooledTest test, @Nullable Partition previous, Scores scores, long elapsedMillis) {
        PooledDesign design = test.getDesign();
        if (!design.metric().isBehavioral()) {
            return;
        }
        int metric = design.metric().ordinal();
        ScopeTotals totals = scores.getTotals().getScopes(design.scopeIndex());
        long eventCount = totals.getEventCounts(metric);
        double expectedCount = totals.getExpectedEventCounts(metric);
        if (previous != null) {
            ScopeTotals previousTotals = previous.getScores().getTotals().getScopes(design.scopeIndex());
            if (totals.getCanaryCohortCount() < previousTotals.getCanaryCohortCount()) {
                // A cohort has left the totals, so their difference is not an interval of time.
                return;
            }
            eventCount -= previousTotals.getEventCounts(metric);
            expectedCount -= previousTotals.getExpectedEventCounts(metric);
        }
        if (eventCount >= 0 && expectedCount > 0) {
            test.compareWithHistory(eventCount, expectedCount, elapsedMillis);
        }
    }

    private void checkLostSites(PooledTest test) {
        if (test.getDesign().metric() == Metric.SILENCE) {
            int scope = test.getDesign().scopeIndex();
            double lostCount = partitions.sumTotals(scope, ScopeTotals::getLostSiteCount);
            if (lostCount >= MIN_LOST_SITE_COUNT
                    && 2 * lostCount > partitions.sumTotals(scope, ScopeTotals::getSiteCount)) {
                test.raiseAlarm();
            }
        }
    }

    private Optional<PooledTest> findPooledAlarm() {
        return tests.stream().filter(PooledTest::hasAlarm).findFirst();
    }

    private Optional<CohortScore> findCohortAlarm() {
        return partitions.listFlaggedCohorts().stream()
                .filter(score -> score.getAlarm() && !rolledBackCohortIds.contains(score.getCohortId()))
                .findFirst();
    }

    private List<Evidence> describeTests(List<PooledTest> selected) {
        return selected.stream()
                .map(test -> EvidenceFactory.describePooledTest(test, partitions))
                .toList();
    }
}
