package dev.koru.controller.state;

import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.SiteHolds;
import dev.koru.protocol.HoldLimits;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.Hold;
import dev.koru.protocol.wire.HoldReports;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Saves the holds that gateways report, and pages for them. A repeated or released hold changes nothing. */
public final class HoldRecorder {
    /** A probe returns robots to the model that they held, so their further holds are expected. */
    private static final Duration MIN_PAGE_INTERVAL = Duration.ofDays(1);

    /** Twice what an agent keeps, because a robot with a new disk has lost its earlier holds. */
    static final int MAX_HOLDS_PER_ROBOT = 2 * HoldLimits.MAX_HOLDS_PER_MODEL;

    private static final int MAX_AUDITED_GROUP_COUNT = 20;

    private record SiteKey(String digest, int siteId) {}

    /** What the state has of one model at one site. */
    private static final class KnownHolds {
        private final Set<ReportedHolds.Key> keys = new HashSet<>();
        private final Map<Integer, Integer> countsByRobotId = new HashMap<>();

        KnownHolds(SiteHolds site) {
            site.getGroupsList().stream().flatMap(ReportedHolds::streamKeys).forEach(this::tryAdd);
            ReportedHolds.streamReleasedKeys(site).forEach(keys::add);
        }

        boolean tryAdd(ReportedHolds.Key key) {
            return keys.add(key) && countsByRobotId.merge(key.robotId(), 1, Integer::sum) <= MAX_HOLDS_PER_ROBOT;
        }
    }

    private HoldRecorder() {}

    /** Returns the command that saves {@code reports}, unless none of them is new. Those of commands are audited. */
    public static Optional<Command> createCommand(ControllerState state, HoldReports reports) {
        HoldReports added = selectNewHolds(state, reports);
        if (added.getGroupsCount() == 0) {
            return Optional.empty();
        }
        Command.Builder command = Commands.createCommand(Commands.SYSTEM_ACTOR).setRecordHolds(added);
        List<HoldReports.Group> commanded = added.getGroupsList().stream()
                .filter(group -> group.getHold().getSource() == Hold.Source.SOURCE_ROBOT_COMMAND
                        || group.getHold().getSource() == Hold.Source.SOURCE_SITE_COMMAND)
                .limit(MAX_AUDITED_GROUP_COUNT)
                .toList();
        if (!commanded.isEmpty()) {
            command.setOperation(Commands.createOperation(
                    "robot.hold",
                    state.getInventory()
                            .getTable()
                            .getRobotNames(commanded.get(0).getRobotIds(0)),
                    commanded.stream()
                            .map(group -> describeGroup(state, group.getHold(), group.getRobotIdsList()))
                            .collect(Collectors.joining(" "))));
        }
        return Optional.of(command.build());
    }

    static void recordHolds(Transaction transaction, HoldReports reports) {
        HoldReports added = selectNewHolds(transaction.getPreviousState(), reports);
        ControllerState.Builder state = transaction.getState();
        state.setHoldSequence(state.getHoldSequence() + 1);
        Map<SiteKey, SiteHolds> sites = indexSites(transaction.getPreviousState());
        FleetTable table = state.getInventory().getTable();
        long nowMillis = transaction.getOrigin().getEpochMillis();
        Map<SiteKey, SiteHolds.Builder> changedSites = new LinkedHashMap<>();
        for (HoldReports.Group group : added.getGroupsList()) {
            Hold hold = group.getHold();
            Map<Integer, SiteHolds.Group.Builder> groupsBySiteId = new HashMap<>();
            for (int index = 0; index < group.getRobotIdsCount(); index++) {
                groupsBySiteId
                        .computeIfAbsent(getSiteId(table, group.getRobotIds(index)), siteId -> {
                            SiteKey key = new SiteKey(hold.getDigest(), siteId);
                            SiteHolds.Builder site = changedSites.computeIfAbsent(
                                    key, absent -> sites.getOrDefault(key, createSite(state, key)).toBuilder());
                            return site.getGroupsBuilderList().stream()
                                    .filter(existing -> existing.getHold().equals(hold))
                                    .findFirst()
                                    .orElseGet(() -> site.addGroupsBuilder()
                                            .setHold(hold)
                                            .setEpochMillis(nowMillis));
                        })
                        .addRobotIds(group.getRobotIds(index))
                        .addHoldIds(group.getHoldIds(index))
                        .addSequences(state.getHoldSequence());
            }
        }
        changedSites.forEach((key, site) -> {
            BitSet dismissedIds = Cohorts.toSet(site.getDismissedCohortIdsList());
            site.getGroupsList().stream()
                    .flatMap(group -> group.getRobotIdsList().stream())
                    .forEach(robotId -> dismissedIds.clear(table.getRobotCohortIds(robotId)));
            HoldControl.setDismissedCohorts(site, dismissedIds);
            if (!site.hasPageEpochMillis()
                    || Math.abs(nowMillis - site.getPageEpochMillis()) >= MIN_PAGE_INTERVAL.toMillis()) {
                savePage(transaction, site.setPageEpochMillis(nowMillis).build());
            }
            sites.put(key, site.build());
        });
        state.clearSiteHolds().addAllSiteHolds(sites.values());
    }

    /** Omits the holds that the state has or has released, and those of models that are not assigned to their robots. */
    private static HoldReports selectNewHolds(ControllerState state, HoldReports reports) {
        HoldReports.Builder added = HoldReports.newBuilder().setGeneration(reports.getGeneration());
        if (reports.getGeneration() != state.getStamp().getGeneration()) {
            return added.build();
        }
        FleetTable table = state.getInventory().getTable();
        Map<SiteKey, SiteHolds> sites = indexSites(state);
        Map<SiteKey, KnownHolds> knownBySite = new HashMap<>();
        Map<String, BitSet> cohortsByDigest = new HashMap<>();
        for (HoldReports.Group group : reports.getGroupsList()) {
            String digest = group.getHold().getDigest();
            BitSet cohortIds =
                    cohortsByDigest.computeIfAbsent(digest, key -> ReportedHolds.findAssignedCohorts(state, key));
            HoldReports.Group.Builder remainder = HoldReports.Group.newBuilder().setHold(group.getHold());
            for (int index = 0; index < group.getRobotIdsCount(); index++) {
                int robotId = group.getRobotIds(index);
                if (HoldControl.isInCohorts(table, robotId, cohortIds)
                        && knownBySite
                                .computeIfAbsent(
                                        new SiteKey(digest, getSiteId(table, robotId)),
                                        key -> new KnownHolds(sites.getOrDefault(key, SiteHolds.getDefaultInstance())))
                                .tryAdd(new ReportedHolds.Key(robotId, group.getHoldIds(index)))) {
                    remainder.addRobotIds(robotId).addHoldIds(group.getHoldIds(index));
                }
            }
            if (remainder.getRobotIdsCount() > 0) {
                added.addGroups(remainder);
            }
        }
        return added.build();
    }

    private static void savePage(Transaction transaction, SiteHolds site) {
        ControllerState.Builder state = transaction.getState();
        FleetTable table = state.getInventory().getTable();
        SiteHolds.Group newest = site.getGroups(site.getGroupsCount() - 1);
        BitSet cohortIds = Cohorts.toSet(site.getGroupsList().stream()
                .flatMap(group -> group.getRobotIdsList().stream())
                .mapToInt(table::getRobotCohortIds));
        String siteName = table.getSites(site.getSiteId()).getName();
        Transaction explained = transaction.withReason("Hold at site %s. %s See: koru robot holds --site %1$s"
                .formatted(
                        siteName,
                        describeGroup(transaction.getPreviousState(), newest.getHold(), newest.getRobotIdsList())));
        for (int index = state.getRolloutsCount() - 1; index >= 0; index--) {
            RolloutRecord rollout = state.getRollouts(index);
            if (Rollouts.isMonitored(rollout)
                    && Rollouts.hasModel(rollout, site.getDigest())
                    && Rollouts.getMemberCohorts(rollout).intersects(cohortIds)) {
                explained.saveDecision(index, rollout.toBuilder(), DecisionRecord.Kind.PAGE, cohortIds);
                return;
            }
        }
        explained.saveModelDecision(DecisionRecord.Kind.PAGE, site.getDigest(), cohortIds);
    }

    private static String describeGroup(ControllerState state, Hold hold, List<Integer> robotIds) {
        return "Model '%s' is held on robot %s%s, by %s: \"%s\"."
                .formatted(
                        Models.getModel(state, hold.getDigest()).getManifest().getName(),
                        state.getInventory().getTable().getRobotNames(robotIds.get(0)),
                        robotIds.size() > 1 ? " and " + (robotIds.size() - 1) + " more" : "",
                        ReportedHolds.describeSource(hold),
                        hold.getReason());
    }

    private static SiteHolds createSite(ControllerState.Builder state, SiteKey key) {
        return SiteHolds.newBuilder()
                .setComponent(Models.getModel(state, key.digest).getManifest().getComponent())
                .setDigest(key.digest)
                .setSiteId(key.siteId)
                .build();
    }

    private static Map<SiteKey, SiteHolds> indexSites(ControllerState state) {
        Map<SiteKey, SiteHolds> sites = new LinkedHashMap<>();
        state.getSiteHoldsList().forEach(site -> sites.put(new SiteKey(site.getDigest(), site.getSiteId()), site));
        return sites;
    }

    private static int getSiteId(FleetTable table, int robotId) {
        return table.getCohorts(table.getRobotCohortIds(robotId)).getSiteId();
    }
}
