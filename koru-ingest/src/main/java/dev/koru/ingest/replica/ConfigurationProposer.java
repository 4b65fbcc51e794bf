package dev.koru.ingest.replica;

import dev.koru.cluster.ClusterView;
import dev.koru.ingest.encoding.Compression;
import dev.koru.ingest.proto.PartitionConfiguration;
import dev.koru.ingest.proto.PartitionEntry;
import dev.koru.ingest.proto.PartitionInventory;
import dev.koru.ingest.state.RobotQueries;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.Stamps;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.RecentMoves;
import dev.koru.protocol.wire.Stamp;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies changes of the cluster view into the partition's log, one entry at a time.  */
final class ConfigurationProposer {
    private static final Logger LOG = LoggerFactory.getLogger(ConfigurationProposer.class);
    private static final int DEFAULT_RETENTION_DAYS = 30;

    private final ReplicaContext context;
    private final PartitionLog log;
    private final PartitionSplitter splitter;
    /** Robots of the fleet that sent frames without being in the inventory, because they have left the partition. */
    private final BitSet requestedRobotIds = new BitSet();

    private ClusterView appliedView = ClusterView.EMPTY;
    /** When this replica last knew that it had the controllers' current view. */
    private OptionalLong currentViewMillis = OptionalLong.empty();

    /** The {@code move_epoch_millis} of the last view. */
    private long observedMoveEpochMillis;

    /** The last {@link #currentViewMillis} before a view with that move arrived, or at which the partition had applied the view. */
    private OptionalLong earliestMoveMillis = OptionalLong.empty();

    /** For each import of the view's recent moves, the last {@link #currentViewMillis} before it arrived. */
    private final Map<Stamp, OptionalLong> earliestImportTimesMillis = new HashMap<>();

    private RecentMoves observedMoves = RecentMoves.getDefaultInstance();

    private boolean proposing;
    private boolean failed;

    ConfigurationProposer(ReplicaContext context, PartitionLog log, PartitionSplitter splitter) {
        this.splitter = splitter;
        this.context = context;
        this.log = log;
    }

    /** Returns true if the applied configuration reflects the view at {@code stamp}, or a later one. */
    boolean hasApplied(Stamp stamp) {
        return !Stamps.isOlder(appliedView.stamp(), stamp);
    }

    /** Returns true if the last proposal failed, so that new robots or metrics may be uncounted. */
    boolean hasFailed() {
        return failed;
    }

    /** Returns true if a split has created the partition, and its state has not arrived yet. */
    boolean isAwaitingHandoff() {
        return splitter.isAwaitingHandoff();
    }

    void requestRobots(Collection<Integer> robotIds) {
        if (robotIds.isEmpty()) {
            return;
        }
        int robotCount = context.services()
                .controllers()
                .findView()
                .map(view -> view.fleet().getRobotNamesCount())
                .orElse(0);
        RobotQueries robots = log.getState().getRobots();
        robotIds.stream()
                .filter(id -> id >= 0 && id < robotCount && !robots.hasRobot(id))
                .forEach(requestedRobotIds::set);
    }

    /** Followers call it too, because a move can coincide with a change of the leader. */
    void observeView() {
        context.services().controllers().findView().ifPresent(view -> {
            if (view.settings().getMoveEpochMillis() != observedMoveEpochMillis) {
                observedMoveEpochMillis = view.settings().getMoveEpochMillis();
                earliestMoveMillis = currentViewMillis;
            }
            if (!view.recentMoves().equals(observedMoves)) {
                observedMoves = view.recentMoves();
                List<Stamp> stamps = observedMoves.getImportsList().stream()
                        .map(RecentMoves.Import::getStamp)
                        .toList();
                earliestImportTimesMillis.keySet().retainAll(stamps);
                stamps.forEach(stamp -> earliestImportTimesMillis.putIfAbsent(stamp, currentViewMillis));
            }
            if (view.stamp().getGeneration() > 0
                    && context.services().controllers().hasCurrentView()) {
                currentViewMillis = OptionalLong.of(context.eventLoop().getTimeMillis());
            }
        });
    }

    void proposeChanges() {
        observeView();
        ClusterView view = context.services().controllers().findView().orElse(appliedView);
        PartitionConfiguration applied = log.getState().getConfiguration();
        boolean unchanged = view.stamp().equals(appliedView.stamp()) && requestedRobotIds.isEmpty() && !failed;
        if (unchanged) {
            earliestMoveMillis = currentViewMillis;
        }
        if (proposing
                || unchanged
                || !splitter.matchesTopology(view.topology())
                || Stamps.isOlder(view.stamp(), applied.getStamp())) {
            return;
        }
        PartitionConfiguration target = buildConfiguration(view, applied);
        requestedRobotIds.clear();
        boolean datesMoves = view.settings().hasMoveEpochMillis() && hasSameGeneration(view, applied);
        MissedImports missed = new MissedImports(view, context.partitionId(), applied.getStamp());
        List<RecentMoves.Import> imports = datesMoves ? missed.listOwnImports() : List.of();
        if (imports.size() <= 1
                && hasSameGeneration(view, applied)
                && target.toBuilder().setStamp(applied.getStamp()).build().equals(applied)) {
            appliedView = view;
            failed = false;
            return;
        }
        proposing = true;
        PartitionConfiguration next = imports.size() > 1 ? missed.undoLaterImports(target, imports.get(0)) : target;
        PartitionConfiguration.Builder change = omitInventory(next, applied).toBuilder();
        if (!imports.isEmpty()) {
            change.setMoveEpochMillis(limitMoveTime(
                    imports.get(0).getEpochMillis(),
                    earliestImportTimesMillis.getOrDefault(imports.get(0).getStamp(), OptionalLong.empty())));
        } else if (datesMoves) {
            change.setMoveEpochMillis(limitMoveTime(view.settings().getMoveEpochMillis(), earliestMoveMillis));
        }
        log.proposeEntry(PartitionEntry.newBuilder()
                        .setConfiguration(Compression.compress(change.build().toByteString())))
                .whenCompleteAsync((result, failure) -> completeProposal(failure), context.eventLoop());
    }

    /**
     * A controller whose wall clock is behind must not date a move before the partition's previous one, or to a time at which
     * this replica's view was current and lacked it.
     */
    private long limitMoveTime(long moveEpochMillis, OptionalLong earliestMillis) {
        long limitedMillis =
                Math.max(moveEpochMillis, log.getState().getRobots().getLastMoveEpochMillis());
        if (earliestMillis.isEmpty()) {
            return limitedMillis;
        }
        long ageMillis = context.eventLoop().getTimeMillis() - earliestMillis.getAsLong();
        return Math.max(
                limitedMillis,
                context.services().context().environment().getWallTime().toEpochMilli() - ageMillis);
    }

    private void completeProposal(@Nullable Throwable failure) {
        proposing = false;
        if (failure == null) {
            context.eventLoop().execute(this::proposeChanges);
        } else if (!failed && log.getGroup().getStatus().isLeader()) {
            LOG.warn("Partition {} cannot apply the cluster view: {}", context.partitionId(), failure.getMessage());
        }
        failed = failure != null;
    }

    private PartitionConfiguration buildConfiguration(ClusterView view, PartitionConfiguration applied) {
        PartitionInventory inventory = buildInventory(view, applied);

        PartitionConfiguration.Builder configuration = PartitionConfiguration.newBuilder()
                .setStamp(view.stamp())
                .setRetentionDays(selectRetentionDays(view, applied))
                .setInventory(inventory)
                .setIssuedMetricIdCount(countIssuedMetricIds(view, applied))
                .addAllComponents(new TreeSet<>(
                        view.assignments().getComponentAssignmentsMap().keySet()))
                .addAllRepeatedRollouts(view.rollouts().getRepeatedRolloutsList())
                .addAllMetrics(view.settings().getMetricsList());
        for (PartitionInventory.Cohort cohort : inventory.getCohortsList()) {
            configuration.addKnownGoodModelIds(ModelDigests.toModelId(
                    view.getDesiredState(cohort.getId()).getKnownGood().getDigest()));
            if (view.assignments().getComponentAssignmentsMap().values().stream()
                    .anyMatch(own -> own.getStates(own.getCohortStateIndexes(cohort.getId()))
                            .hasCandidate())) {
                configuration.addComponentCanaryCohortIds(cohort.getId());
            }
        }
        view.rollouts()
                .getRolloutsList()
                .forEach(rollout -> configuration.addAllCriticalMetrics(rollout.getCriticalMetricsList()));
        if (hasSameGeneration(view, applied)) {
            configuration.addAllReleasedRobots(log.getState().getRobots().listReleasedRobots(view.fleet()));
        }
        return configuration.build();
    }

    /** A restore can have lost a longer retention, so only an operator of the current generation shortens it. */
    private static int selectRetentionDays(ClusterView view, PartitionConfiguration applied) {
        int settingDays = view.settings().getReportRetentionDays();
        int retentionDays = settingDays > 0 ? settingDays : DEFAULT_RETENTION_DAYS;
        return view.stamp().getGeneration() == Math.max(1, view.settings().getRetentionGeneration())
                ? retentionDays
                : Math.max(retentionDays, applied.getRetentionDays());
    }

    private PartitionInventory buildInventory(ClusterView view, PartitionConfiguration applied) {
        RobotQueries robots = log.getState().getRobots();
        FleetTable fleet = view.fleet();
        if (!hasSameGeneration(view, applied)) {
            return InventoryBuilder.buildInventory(
                    fleet, context.partitionId(), robotId -> robots.hasRobot(fleet.getRobotNames(robotId)));
        }
        if (!Stamps.isOlder(appliedView.stamp(), applied.getStamp())
                && fleet.equals(appliedView.fleet())
                && requestedRobotIds.isEmpty()) {
            return applied.getInventory();
        }
        return InventoryBuilder.buildInventory(
                fleet, context.partitionId(), robotId -> robots.hasRobot(robotId) || requestedRobotIds.get(robotId));
    }

    private static int countIssuedMetricIds(ClusterView view, PartitionConfiguration applied) {
        return view.settings().getMetricsList().stream()
                .mapToInt(metric -> metric.getId() - BuiltInMetrics.FIRST_CUSTOM_ID + 1)
                .reduce(applied.getIssuedMetricIdCount(), Math::max);
    }

    private static boolean hasSameGeneration(ClusterView view, PartitionConfiguration applied) {
        return view.stamp().getGeneration() == applied.getStamp().getGeneration();
    }

    private static PartitionConfiguration omitInventory(PartitionConfiguration target, PartitionConfiguration applied) {
        return applied.hasInventory() && target.getInventory().equals(applied.getInventory())
                ? target.toBuilder().clearInventory().build()
                : target;
    }
}
