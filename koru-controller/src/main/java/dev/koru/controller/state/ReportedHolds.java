package dev.koru.controller.state;

import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.Lineage;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.SiteHolds;
import dev.koru.protocol.wire.Hold;
import dev.koru.protocol.wire.RobotOverrides;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Queries on the holds that robots have reported. */
public final class ReportedHolds {
    /** One robot's hold. A site node gives all of its robots the same id. */
    public record Key(int robotId, long holdId) {}

    private ReportedHolds() {}

    public static Stream<SiteHolds.Group> streamGroups(ControllerStateOrBuilder state, String digest) {
        return state.getSiteHoldsList().stream()
                .filter(site -> site.getDigest().equals(digest))
                .flatMap(site -> site.getGroupsList().stream());
    }

    /** Returns the cohorts in which an operator has released every hold of the model, and no robot has held since. */
    public static List<Integer> listDismissedCohorts(ControllerState state, String digest) {
        return state.getSiteHoldsList().stream()
                .filter(site -> site.getDigest().equals(digest))
                .flatMap(site -> site.getDismissedCohortIdsList().stream())
                .toList();
    }

    /** Returns the robots of {@code site} whose holds the gate has released for a return, and whose probe continues. */
    public static IntStream streamProbedRobots(ControllerState state, SiteHolds site) {
        BitSet cohortIds = new BitSet();
        Rollouts.listMonitored(state).stream()
                .filter(rollout -> Rollouts.hasModel(rollout, site.getDigest()))
                .forEach(rollout -> cohortIds.or(Rollouts.getCohortsWithArms(rollout)));
        site.getDismissedCohortIdsList().forEach(cohortIds::clear);
        return site.getReleasedRobotIdsList().stream()
                .mapToInt(Integer::intValue)
                .filter(robotId -> HoldControl.isInCohorts(state.getInventory().getTable(), robotId, cohortIds));
    }

    /** Returns the releases as a view has them. */
    public static RobotOverrides.Builder listReleases(ControllerState state) {
        List<Key> keys = new ArrayList<>();
        state.getSiteHoldsList().forEach(site -> streamReleasedKeys(site).forEach(keys::add));
        keys.sort(Comparator.comparingInt(Key::robotId));
        RobotOverrides.Builder overrides = RobotOverrides.newBuilder();
        keys.forEach(key -> overrides.addReleasedRobotIds(key.robotId).addReleasedHoldIds(key.holdId));
        return overrides;
    }

    /** Returns whether {@link #listReleases} is certain to give equal results. It takes no time for an unchanged site. */
    public static boolean hasSameReleases(ControllerState first, ControllerState second) {
        return first.getSiteHoldsList().equals(second.getSiteHoldsList())
                || selectReleases(first).equals(selectReleases(second));
    }

    /** Returns who has placed a hold, for a message. */
    public static String describeSource(Hold hold) {
        return switch (hold.getSource()) {
            case SOURCE_ROBOT_COMMAND -> "a command on the robot";
            case SOURCE_SITE_COMMAND -> "a command on the site node";
            case SOURCE_SITE_DETECTOR -> "the site node's detector";
            case SOURCE_LOCAL_GUARD, UNRECOGNIZED -> "a local guard";
        };
    }

    static Stream<Key> streamKeys(SiteHolds.Group group) {
        return IntStream.range(0, group.getRobotIdsCount())
                .mapToObj(index -> new Key(group.getRobotIds(index), group.getHoldIds(index)));
    }

    static Stream<Key> streamReleasedKeys(SiteHolds site) {
        return IntStream.range(0, site.getReleasedRobotIdsCount())
                .mapToObj(index -> new Key(site.getReleasedRobotIds(index), site.getReleasedHoldIds(index)));
    }

    /** Returns the cohorts that have the model as their known-good one, or to which an active rollout, a probe or a pin may give it. */
    static BitSet findAssignedCohorts(ControllerState state, String digest) {
        if (Models.findIndex(state, digest).isEmpty()) {
            return new BitSet();
        }
        Set<Long> monitoredIds =
                Rollouts.listMonitored(state).stream().map(RolloutRecord::getId).collect(Collectors.toSet());
        BitSet cohortIds = Lineages.findCohorts(
                ComponentStates.selectByModel(state, digest).getLineages(),
                lineage -> Lineages.isKnownGood(lineage, digest) || isOldArm(lineage, digest, monitoredIds));
        state.getPinsList().stream()
                .filter(pin -> pin.getDigest().equals(digest))
                .forEach(pin -> cohortIds.set(pin.getCohortId()));
        Rollouts.listActive(state).stream()
                .filter(rollout -> Rollouts.hasModel(rollout, digest))
                .forEach(rollout -> cohortIds.or(Rollouts.getMemberCohorts(rollout)));
        return cohortIds;
    }

    /** Returns whether a probe of a watched rollout can give the model to the cohorts of {@code lineage}. */
    private static boolean isOldArm(Lineage lineage, String digest, Set<Long> monitoredIds) {
        return Lineages.listFallbacks(lineage).indexOf(digest) == 0
                && Lineages.findKnownGood(lineage)
                        .filter(promotion -> monitoredIds.contains(promotion.getRolloutId()))
                        .isPresent();
    }

    private static List<List<?>> selectReleases(ControllerState state) {
        return state.getSiteHoldsList().stream()
                .filter(site -> site.getReleasedRobotIdsCount() > 0)
                .<List<?>>flatMap(site -> Stream.of(site.getReleasedRobotIdsList(), site.getReleasedHoldIdsList()))
                .toList();
    }
}
