package dev.koru.controller.state;

import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ReleaseHolds;
import dev.koru.controller.proto.SiteHolds;
import dev.koru.protocol.wire.FleetTable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** Ends holds. Forgetting a hold or a release is always safe: the robot stays off the model, and reports its hold again. */
final class HoldControl {
    /** Tests the hold at {@code index} of {@code group}. */
    private interface HoldFilter {
        boolean test(SiteHolds.Group group, int index);
    }

    private HoldControl() {}

    static void releaseHolds(ControllerState.Builder state, ReleaseHolds release) {
        FleetTable table = state.getInventory().getTable();
        BitSet cohortIds = Cohorts.toSet(release.getCohortIdsList());
        Set<Integer> robotIds = Set.copyOf(release.getRobotIdsList());
        HoldFilter released = (group, index) -> group.getSequences(index) <= release.getLastSequence()
                && isInCohorts(table, group.getRobotIds(index), cohortIds)
                && (robotIds.isEmpty() || robotIds.contains(group.getRobotIds(index)));
        for (int index = 0; index < state.getSiteHoldsCount(); index++) {
            SiteHolds site = state.getSiteHolds(index);
            if (release.getDigest().isEmpty() || release.getDigest().equals(site.getDigest())) {
                List<ReportedHolds.Key> keys =
                        ReportedHolds.streamReleasedKeys(site).collect(Collectors.toList());
                SiteHolds.Builder remainder = removeHolds(site, released, keys);
                if (keys.size() > site.getReleasedRobotIdsCount()) {
                    state.setSiteHolds(index, setReleases(remainder, keys));
                }
            }
        }
    }

    /**
     * Also ends the probes of the cohorts that have no hold left. A site without any may page again. After the gate's releases it may
     * not, because a probe expects further holds.
     */
    static void releaseForOperator(Transaction transaction, ReleaseHolds release) {
        ControllerState.Builder state = transaction.getState();
        FleetTable table = state.getInventory().getTable();
        BitSet cohortIds = Cohorts.toSet(release.getCohortIdsList());
        releaseHolds(state, release);
        for (int index = 0; index < state.getSiteHoldsCount(); index++) {
            SiteHolds site = state.getSiteHolds(index);
            if (!release.getDigest().isEmpty() && !release.getDigest().equals(site.getDigest())) {
                continue;
            }
            BitSet dismissedIds = Cohorts.toSet(site.getReleasedRobotIdsList().stream()
                    .filter(robotId -> release.getRobotIdsCount() == 0
                            || release.getRobotIdsList().contains(robotId))
                    .filter(robotId -> isInCohorts(table, robotId, cohortIds))
                    .mapToInt(table::getRobotCohortIds));
            site.getGroupsList().stream()
                    .flatMap(group -> group.getRobotIdsList().stream())
                    .forEach(robotId -> dismissedIds.clear(table.getRobotCohortIds(robotId)));
            if (!dismissedIds.isEmpty()) {
                SiteHolds.Builder changed = site.toBuilder();
                setDismissedCohorts(
                        changed, Cohorts.unite(dismissedIds, Cohorts.toSet(site.getDismissedCohortIdsList())));
                state.setSiteHolds(index, site.getGroupsCount() == 0 ? changed.clearPageEpochMillis() : changed);
            }
        }
    }

    static void setDismissedCohorts(SiteHolds.Builder site, BitSet cohortIds) {
        site.clearDismissedCohortIds().addAllDismissedCohortIds(Cohorts.toList(cohortIds));
    }

    /** Forgets the holds and releases of robots that have left their site, or that no decision assigns the model any more. */
    static ControllerState removeObsoleteHolds(ControllerState before, ControllerState state) {
        if (state.getSiteHoldsCount() == 0 || hasSameAssignments(before, state)) {
            return state;
        }
        FleetTable table = state.getInventory().getTable();
        Map<String, BitSet> cohortsByDigest = new HashMap<>();
        ControllerState.Builder next = state.toBuilder().clearSiteHolds();
        for (SiteHolds site : state.getSiteHoldsList()) {
            BitSet cohortIds = cohortsByDigest.computeIfAbsent(
                    site.getDigest(), key -> ReportedHolds.findAssignedCohorts(state, key));
            IntPredicate obsolete = robotId -> !isInCohorts(table, robotId, cohortIds)
                    || table.getCohorts(table.getRobotCohortIds(robotId)).getSiteId() != site.getSiteId();
            if (site.getReleasedRobotIdsList().stream().noneMatch(obsolete::test)
                    && site.getGroupsList().stream()
                            .flatMap(group -> group.getRobotIdsList().stream())
                            .noneMatch(obsolete::test)) {
                next.addSiteHolds(site);
                continue;
            }
            SiteHolds.Builder remainder = setReleases(
                    removeHolds(site, (group, index) -> obsolete.test(group.getRobotIds(index)), new ArrayList<>()),
                    ReportedHolds.streamReleasedKeys(site)
                            .filter(key -> !obsolete.test(key.robotId()))
                            .toList());
            if (remainder.getGroupsCount() + remainder.getReleasedRobotIdsCount() > 0) {
                next.addSiteHolds(remainder);
            }
        }
        return next.build();
    }

    static boolean isInCohorts(FleetTable table, int robotId, BitSet cohortIds) {
        int cohortId = robotId >= 0 && robotId < table.getRobotCohortIdsCount()
                ? table.getRobotCohortIds(robotId)
                : Cohorts.RETIRED;
        return cohortId != Cohorts.RETIRED && cohortIds.get(cohortId);
    }

    /** Every change of a rollout's members saves a decision, which most steps of the gate do not. */
    static boolean hasSameAssignments(ControllerState before, ControllerState state) {
        return before.getDecisionsCount() == state.getDecisionsCount()
                && before.getLineages().equals(state.getLineages())
                && before.getOtherComponentsMap().equals(state.getOtherComponentsMap())
                && before.getInventory().equals(state.getInventory());
    }

    private static SiteHolds.Builder removeHolds(
            SiteHolds site, HoldFilter filter, List<ReportedHolds.Key> removedKeys) {
        SiteHolds.Builder remainder = site.toBuilder().clearGroups();
        for (SiteHolds.Group group : site.getGroupsList()) {
            SiteHolds.Group.Builder kept =
                    group.toBuilder().clearRobotIds().clearHoldIds().clearSequences();
            for (int index = 0; index < group.getRobotIdsCount(); index++) {
                if (filter.test(group, index)) {
                    removedKeys.add(new ReportedHolds.Key(group.getRobotIds(index), group.getHoldIds(index)));
                } else {
                    kept.addRobotIds(group.getRobotIds(index))
                            .addHoldIds(group.getHoldIds(index))
                            .addSequences(group.getSequences(index));
                }
            }
            if (kept.getRobotIdsCount() > 0) {
                remainder.addGroups(kept);
            }
        }
        return remainder;
    }

    /** Keeps the latest releases of each robot. */
    private static SiteHolds.Builder setReleases(SiteHolds.Builder site, List<ReportedHolds.Key> keys) {
        Map<Integer, Integer> countsByRobotId = new HashMap<>();
        List<ReportedHolds.Key> latest = new ArrayList<>();
        for (int index = keys.size() - 1; index >= 0; index--) {
            if (countsByRobotId.merge(keys.get(index).robotId(), 1, Integer::sum) <= HoldRecorder.MAX_HOLDS_PER_ROBOT) {
                latest.add(keys.get(index));
            }
        }
        Collections.reverse(latest);
        site.clearReleasedRobotIds().clearReleasedHoldIds();
        latest.forEach(key -> site.addReleasedRobotIds(key.robotId()).addReleasedHoldIds(key.holdId()));
        return site;
    }
}
