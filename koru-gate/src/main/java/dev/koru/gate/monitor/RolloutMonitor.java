package dev.koru.gate.monitor;

import dev.koru.gate.Metric;
import dev.koru.gate.monitor.RolloutMember.Role;
import dev.koru.gate.monitor.TotalsAccumulator.Arm;
import dev.koru.gate.plan.GatePlan;
import dev.koru.gate.proto.CohortScore;
import dev.koru.gate.proto.PlannedCohort;
import dev.koru.gate.proto.RolloutSnapshot;
import dev.koru.gate.proto.Scores;
import dev.koru.gate.proto.Totals;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** One rollout's scores on one partition. Pooled scores and totals restart with each stage. */
final class RolloutMonitor {
    /** Further cohorts are listed once the first ones have been rolled back or have recovered. */
    private static final int MAX_LISTED_COHORTS = 32;

    final SitePool pool = new SitePool(this);

    private final Map<Integer, SiteScorer> scorersBySite = new TreeMap<>();
    /** A superset of the sites that have a cohort to list in the scores. */
    private final Set<Integer> flaggedSiteIds = new TreeSet<>();

    private final ClassLevels classLevels;
    private MonitoredRollout spec;
    private Map<Integer, RolloutMember> members = new TreeMap<>();
    private List<PooledScorer> pooledScorers = List.of();
    private long stageStartMillis;
    private Totals totals = Totals.getDefaultInstance();

    RolloutMonitor(MonitoredRollout spec) {
        this.spec = spec;
        classLevels = new ClassLevels(spec.plan().getPooledScopes().size());
    }

    static MonitoredRollout parseSpec(RolloutSnapshot state) {
        return new MonitoredRollout(
                state.getId(),
                GatePlan.fromBytes(state.getPlan().toByteArray()),
                state.getCandidateModelId(),
                state.getStage(),
                new TreeSet<>(state.getRolledBackCohortIdsList()));
    }

    /** Assigns the cohorts' roles. {@link #attachScorers} must follow. */
    void configure(MonitoredRollout newSpec, Collection<CohortState> cohorts, long nowMillis) {
        boolean stageChanged = pooledScorers.isEmpty() || newSpec.stage() != spec.stage();
        spec = newSpec;
        if (stageChanged) {
            stageStartMillis = nowMillis;
            classLevels.setTrackedClasses(spec.plan().getDesign(spec.stage()).getTrackedClasses());
            pooledScorers = spec.plan().getDesign(spec.stage()).getPooledDesigns().stream()
                    .map(PooledScorer::new)
                    .toList();
        }
        Map<Integer, RolloutMember> previousMembers = members;
        members = new TreeMap<>();
        for (CohortState cohort : cohorts) {
            PlannedCohort baseline = spec.plan().findCohort(cohort.id);
            if (baseline != null && baseline.getSiteId() == cohort.site.id) {
                RolloutMember member = previousMembers.computeIfAbsent(
                        cohort.id, id -> new RolloutMember(cohort, baseline, classLevels));
                member.configure(spec, stageChanged, nowMillis);
                members.put(cohort.id, member);
            }
        }
    }

    /** Adds a scorer to each of {@code sites} that the rollout targets. */
    void attachScorers(Collection<SiteState> sites) {
        scorersBySite.clear();
        flaggedSiteIds.clear();
        List<SiteState> targetedSites = new ArrayList<>();
        int[] siteCountsByScope = new int[spec.plan().getPooledScopes().size()];
        for (SiteState site : sites) {
            List<RolloutMember> siteMembers = site.cohorts.stream()
                    .map(cohort -> members.get(cohort.id))
                    .filter(Objects::nonNull)
                    .toList();
            BitSet scopes = new BitSet();
            siteMembers.forEach(member -> member.baseline.getScopesList().forEach(scopes::set));
            scopes.stream().forEach(scope -> siteCountsByScope[scope]++);
            if (scopes.isEmpty()) {
                continue;
            }
            targetedSites.add(site);
            // Later stages have enough events without the pool and its assumptions.
            SiteScorer scorer = new SiteScorer(this, spec.stage() == 0, siteMembers);
            site.scorers.add(scorer);
            if (!scorer.tested.isEmpty()) {
                scorersBySite.put(site.id, scorer);
                flagSite(site.id);
            }
        }
        pool.setSites(targetedSites, siteCountsByScope, scorersBySite.values());
    }

    boolean isOnCandidate(CohortState cohort) {
        RolloutMember member = members.get(cohort.id);
        return member != null && member.baseline.getTargeted() && cohort.getDesiredModelId() == spec.candidateModelId();
    }

    /** Returns whether a refresh of the totals can have changed the verdict to a rollback. */
    boolean areTotalsEvidence() {
        return spec.plan().getStages().get(spec.stage()).releasesHoldback() || !flaggedSiteIds.isEmpty();
    }

    PooledScorer getPooledScorer(int scope, Metric metric) {
        return pooledScorers.get(scope * Metric.COUNT + metric.ordinal());
    }

    void flagSite(int siteId) {
        flaggedSiteIds.add(siteId);
    }

    void refreshTotals(long nowMillis) {
        List<TotalsAccumulator> accumulators = spec.plan().getPooledScopes().stream()
                .map(scope -> new TotalsAccumulator())
                .toList();
        Totals.Builder builder = Totals.newBuilder();
        for (SiteScorer site : scorersBySite.values()) {
            Arm controls = Arm.sumMembers(site.controls, nowMillis);
            Map<Integer, Arm> canariesByScope = new TreeMap<>();
            for (RolloutMember member : site.tested) {
                if (member.getRole() == Role.CANARY) {
                    checkFailures(member, controls, builder, nowMillis);
                    Arm canary = Arm.sumMembers(List.of(member), nowMillis);
                    for (int scope : member.baseline.getScopesList()) {
                        canariesByScope
                                .computeIfAbsent(scope, index -> new Arm())
                                .addArm(canary);
                    }
                }
            }
            canariesByScope.forEach((scope, canaries) -> accumulators.get(scope).addSite(canaries, controls));
        }
        accumulators.forEach(accumulator -> builder.addScopes(accumulator.toTotals()));
        totals = builder.build();
    }

    Scores getScores(long nowMillis) {
        Scores.Builder scores = Scores.newBuilder()
                .setStage(spec.stage())
                .setStageElapsedMillis(nowMillis - stageStartMillis)
                .setTotals(totals);
        pooledScorers.forEach(scorer -> scores.addPooledScores(scorer.getScore()));
        List<CohortScore> flagged = new ArrayList<>();
        List<CohortScore> followUps = new ArrayList<>();
        flaggedSiteIds.removeIf(siteId -> !collectCohortScores(siteId, flagged, followUps, nowMillis));
        flagged.sort(Comparator.comparingDouble(CohortScore::getProgress).reversed());
        return scores.addAllFlaggedCohorts(flagged.subList(0, Math.min(MAX_LISTED_COHORTS, flagged.size())))
                .addAllFollowUps(followUps.subList(0, Math.min(MAX_LISTED_COHORTS, followUps.size())))
                .build();
    }

    RolloutSnapshot saveState() {
        RolloutSnapshot.Builder state = RolloutSnapshot.newBuilder()
                .setId(spec.id())
                .setPlan(spec.plan().toByteString())
                .setCandidateModelId(spec.candidateModelId())
                .setStage(spec.stage())
                .addAllRolledBackCohortIds(new TreeSet<>(spec.rolledBackCohortIds()))
                .setStageStartMillis(stageStartMillis)
                .setTotals(totals);
        pool.saveState(state);
        classLevels.saveState(state);
        pooledScorers.forEach(scorer -> state.addPooled(scorer.saveState()));
        members.values().forEach(member -> state.addMembers(member.saveState()));
        return state.build();
    }

    /** Restores a monitor that has just been configured with {@link #parseSpec}. {@link #attachScorers} must follow. */
    void restoreState(RolloutSnapshot state) {
        stageStartMillis = state.getStageStartMillis();
        totals = state.getTotals();
        pool.restoreState(state);
        classLevels.restoreState(state);
        for (int test = 0; test < pooledScorers.size(); test++) {
            pooledScorers.get(test).restoreState(state.getPooled(test));
        }
        for (RolloutSnapshot.Member member : state.getMembersList()) {
            Objects.requireNonNull(members.get(member.getCohortId()))
                    .restoreState(member, spec.plan().getDesign(spec.stage()));
        }
    }

    private void checkFailures(RolloutMember member, Arm controls, Totals.Builder builder, long nowMillis) {
        member.updateLoss(controls.isMostlyReachable(), nowMillis);
        member.checkCrashes();
        if (member.isLost() || member.getDetector(Metric.CRASH).hasAlarm()) {
            flagSite(member.cohort.site.id);
        }
        if (member.isLost() && builder.getLostCohortIdsCount() < MAX_LISTED_COHORTS) {
            builder.addLostCohortIds(member.cohort.id);
        }
    }

    /** Appends the scores to list for a site, and returns whether there were any. */
    private boolean collectCohortScores(
            int siteId, List<CohortScore> flagged, List<CohortScore> followUps, long nowMillis) {
        SiteScorer site = Objects.requireNonNull(scorersBySite.get(siteId));
        int previousCount = flagged.size() + followUps.size();
        for (RolloutMember member : site.tested) {
            if (member.getRole() == Role.ROLLED_BACK) {
                followUps.add(createCohortScore(site, member, member.getAlarmMetric(), nowMillis));
                continue;
            }
            for (Metric metric : Metric.ALL) {
                if (member.getDetector(metric).hasAlarm() || member.hasWarning(metric, nowMillis)) {
                    flagged.add(createCohortScore(site, member, metric, nowMillis));
                }
            }
        }
        return flagged.size() + followUps.size() > previousCount;
    }

    private static CohortScore createCohortScore(SiteScorer site, RolloutMember member, Metric metric, long nowMillis) {
        TotalsAccumulator accumulator = new TotalsAccumulator();
        accumulator.addSite(Arm.sumMembers(List.of(member), nowMillis), Arm.sumMembers(site.controls, nowMillis));
        return member.createScore(metric).setTotals(accumulator.toTotals()).build();
    }
}
