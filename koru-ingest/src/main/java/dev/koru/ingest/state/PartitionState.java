package dev.koru.ingest.state;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import dev.koru.consensus.SnapshotWriter;
import dev.koru.count.PartitionCounter;
import dev.koru.ingest.migration.PartitionFeature;
import dev.koru.ingest.proto.CohortPeriod;
import dev.koru.ingest.proto.ComponentSnapshot;
import dev.koru.ingest.proto.PartitionConfiguration;
import dev.koru.ingest.proto.PartitionEntry;
import dev.koru.ingest.proto.PartitionInventory;
import dev.koru.ingest.proto.PartitionSnapshot;
import dev.koru.ingest.proto.UnwrittenSegment;
import dev.koru.ingest.segment.BlockingWorker;
import dev.koru.ingest.segment.CohortResolver;
import dev.koru.ingest.segment.OpenSegment;
import dev.koru.ingest.segment.SegmentCatalog;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.wire.Batch;
import dev.koru.protocol.wire.CohortDeparture;
import dev.koru.protocol.wire.MetricDefinition;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The data of a partition and its snapshot format. */
final class PartitionState {
    /** A delay in our own pipeline above this can make robots reconnect, so their silence is not evidence. */
    static final long MAX_DELAY_MILLIS = 2000;

    private static final long SILENCE_MASK_MILLIS = 20_000;
    /** A wall clock that steps back by more was wrong, and waiting for it would misdate every report meanwhile. */
    static final long MAX_CLOCK_SKEW_MILLIS = 300_000;

    /** A posted incident can be this old when its retention starts, and needs the cohort that its robot had then. */
    private static final long MAX_ARRIVAL_DELAY_DAYS = 30;

    final RobotTable robots;
    /** In the order of {@link ReportCounters}. */
    final long[] totals = new long[ReportCounters.FIELD_COUNT];

    final MetricTotals metricTotals;
    final GatewayWatermarks gateways;

    /** That of the component "main". */
    final PartitionCounter counter;

    final IncidentKeys incidentKeys;
    final SplitState splits;
    final DeferredBlocks deferredBlocks;
    EventTally tally = new EventTally();
    ComponentCounters components;

    /** The ids of the defined metrics that count events, by name. */
    Map<String, Integer> incidentMetricIds = Map.of();

    PartitionConfiguration configuration;
    SegmentCatalog catalog;
    OpenSegment openSegment;
    /** The segments in the snapshot that was read, until the state machine has passed them on. */
    List<UnwrittenSegment> unwrittenSegments;

    long clockMillis;
    long term;

    /** The highest level in the log, and at least 2, whose snapshot format this release writes. */
    int featureLevel;

    /** The leader's wall clock in the entry that is being applied. */
    long epochMillis;
    /**
     * The arrival time of the rows that the entry stores. It does not decrease along the log, so a window
     * that has ended gains no rows.
     */
    long arrivalEpochMillis;
    /** Keeps the compiler from removing the loads that prefetch robot state. It has no meaning. */
    long prefetchChecksum;

    private final TimelineClock timelineClock;
    private final BitSet siteIds = new BitSet();
    private final Map<Integer, List<Integer>> cohortIdsBySite = new HashMap<>();

    private PartitionState(
            PartitionSnapshot snapshot, PartitionCounter counter, OpenSegment openSegment, RobotRows rows) {
        incidentKeys = new IncidentKeys(snapshot);
        timelineClock = new TimelineClock(snapshot);
        splits = new SplitState(snapshot);
        deferredBlocks = new DeferredBlocks(snapshot);
        featureLevel = Math.max(FeatureLevels.SECOND, snapshot.getFeatureLevel());
        metricTotals = new MetricTotals(snapshot);
        robots = new RobotTable(rows, this::supports);
        this.counter = counter;
        components = new ComponentCounters(counter, new RobotIncidents());
        this.openSegment = openSegment;
        gateways = new GatewayWatermarks(snapshot);
        configuration = snapshot.getConfiguration();
        catalog = new SegmentCatalog(snapshot.getPeriodsList(), snapshot.getNextSegmentNumber());
        clockMillis = snapshot.getClockMillis();
        term = snapshot.getTerm();
        unwrittenSegments = snapshot.getUnwrittenSegmentsList();
        arrivalEpochMillis = snapshot.getArrivalEpochMillis();
    }

    static PartitionState createEmpty() {
        return new PartitionState(
                PartitionSnapshot.getDefaultInstance(), new PartitionCounter(), new OpenSegment(), new RobotRows(0));
    }

    static PartitionState readSnapshot(InputStream input) throws IOException {
        CodedInputStream messages = CodedInputStream.newInstance(input);
        PartitionSnapshot snapshot = PartitionSnapshot.parseFrom(messages.readByteArray());
        EntryParser.checkFeatureLevel(snapshot.getFeatureLevel());
        PartitionState state = new PartitionState(
                snapshot,
                PartitionCounter.fromSnapshot(snapshot.getCounter().toByteArray()),
                OpenSegment.fromRows(snapshot.getOpenSegment()),
                RobotRows.readFrom(messages, snapshot.getRobotCount(), snapshot.getFeatureLevel()));
        Arrays.setAll(state.totals, snapshot::getTotals);
        for (int index = 0; index < snapshot.getRobotCount(); index++) {
            state.robots.restoreRobot(messages.readByteArray());
        }
        state.indexInventory(
                state.configuration.getInventory(), state.createDepartureTime().build());
        state.indexMetrics();
        if (snapshot.getFeatureLevel() == FeatureLevels.FIRST) {
            state.components.configure(state.configuration, state.configuration, state.clockMillis);
        } else {
            state.components = new ComponentCounters(state.counter, RobotIncidents.readFrom(messages));
            state.components.restoreOthers(snapshot.getComponentsList());
        }
        return state;
    }

    /** {@code pendingWrites} runs when the snapshot is written, and returns the segments that it must contain. */
    SnapshotWriter captureSnapshot(BlockingWorker.Task<List<UnwrittenSegment>> pendingWrites) {
        PartitionSnapshot.Builder builder = PartitionSnapshot.newBuilder()
                .addAllPeriods(catalog.periods())
                .setNextSegmentNumber(catalog.nextSegmentNumber())
                .setOpenSegment(openSegment.captureRows());
        Arrays.stream(totals).forEach(builder::addTotals);
        return completeSnapshot(builder, metricTotals.captureTotals(), pendingWrites);
    }

    /** Captures a snapshot that has no stored reports and no totals. */
    SnapshotWriter captureWithoutReports() {
        return completeSnapshot(
                PartitionSnapshot.newBuilder()
                        .setOpenSegment(new OpenSegment().captureRows())
                        .addAllTotals(Collections.nCopies(totals.length, 0L)),
                header -> {},
                List::of);
    }

    private SnapshotWriter completeSnapshot(
            PartitionSnapshot.Builder builder,
            Consumer<PartitionSnapshot.Builder> totalsWriter,
            BlockingWorker.Task<List<UnwrittenSegment>> pendingWrites) {
        List<CapturedRobot> robotSnapshots = robots.captureRobots();
        RobotRows rows = robots.rows.copyRows(robotSnapshots.size());
        builder.setFeatureLevel(featureLevel)
                .setClockMillis(clockMillis)
                .setTerm(term)
                .setArrivalEpochMillis(arrivalEpochMillis)
                .setConfiguration(configuration)
                .setRobotCount(robotSnapshots.size());
        gateways.writeTo(builder);
        timelineClock.writeTo(builder);
        deferredBlocks.writeTo(builder);
        MessageLite counterSnapshot = counter.createSnapshot();
        Consumer<PartitionSnapshot.Builder> keyWriter = incidentKeys.captureKeys();
        RobotIncidents incidents = components.getMain().robotIncidents().createCopy();
        BlockingWorker.Task<List<ComponentSnapshot>> otherComponents = components.captureOthers();
        BlockingWorker.Task<PartitionSnapshot> splitFields = splits.captureState();
        return output -> {
            PartitionSnapshot.Builder header =
                    builder.clone().mergeFrom(splitFields.call()).setCounter(counterSnapshot.toByteString());
            keyWriter.andThen(totalsWriter).accept(header);
            header.addAllUnwrittenSegments(pendingWrites.call()).addAllComponents(otherComponents.call());
            CodedOutputStream messages = CodedOutputStream.newInstance(output, 64 * 1024);
            messages.writeMessageNoTag(header.build());
            rows.writeTo(messages, header.getFeatureLevel());
            for (CapturedRobot robot : robotSnapshots) {
                messages.writeByteArrayNoTag(robot.getBytes());
            }
            incidents.writeTo(messages);
            messages.flush();
        };
    }

    boolean supports(PartitionFeature feature) {
        return feature.isSupportedAt(featureLevel);
    }

    boolean supportsActivationCounts() {
        return featureLevel >= FeatureLevels.SEVENTH;
    }

    boolean supportsLateCounts() {
        return featureLevel >= FeatureLevels.SEVENTH;
    }

    boolean supportsDoublePeriod() {
        return featureLevel >= FeatureLevels.SEVENTH;
    }

    /** Returns whether blocks extend an {@link OpenReportPeriod}, instead of rewriting their robot's timeline. */
    boolean supportsOpenReportPeriods() {
        return featureLevel >= FeatureLevels.SEVENTH;
    }

    /** Takes the feature level and the wall clock of the entry that is about to be applied. */
    void beginEntry(PartitionEntry entry) {
        long skewMillis = arrivalEpochMillis - entry.getEpochMillis();
        if (!supports(PartitionFeature.MONOTONIC_ARRIVAL_TIMES)
                || skewMillis < 0
                || skewMillis > MAX_CLOCK_SKEW_MILLIS) {
            arrivalEpochMillis = entry.getEpochMillis();
        }
        epochMillis = entry.getEpochMillis();
        boolean hadSiteTotals = supports(PartitionFeature.SITE_TOTALS);
        featureLevel = Math.max(featureLevel, entry.getFeatureLevel());
        if (supports(PartitionFeature.TIMELINE_RUNS)) {
            timelineClock.observeEntry(Math.max(clockMillis, entry.getClockMillis()), epochMillis);
        }
        if (supports(PartitionFeature.LOG_CLOCK_HISTORY)) {
            timelineClock.recordOffset(Math.max(clockMillis, entry.getClockMillis()), epochMillis);
        }
        if (supports(PartitionFeature.SITE_TOTALS) && !hadSiteTotals) {
            clearCohortsOfRemovedRobots();
            robots.getRobotsWithSlots().forEach(this::migrateToSiteTotals);
        }
    }

    private void migrateToSiteTotals(RobotState robot) {
        SiteCounter.assignLastSite(this, robot);
        if (robot.cohortId == RobotState.NO_COHORT && robot.getStatus() == null) {
            // A split has released the robot, and left a copy of its events.
            clearIncidents(robot);
        }
    }

    /** Returns true if the ids in {@code batch} mean the same as in the configuration. */
    boolean hasGeneration(Batch batch) {
        return batch.getGeneration() == configuration.getStamp().getGeneration();
    }

    /** Returns the slot of each row's robot, or {@link RobotRows#NO_SLOT}. */
    int[] useSlots(Batch batch, int rowCount, IntUnaryOperator robotIdOfRow) {
        boolean hasGeneration = hasGeneration(batch);
        int[] slots = new int[rowCount];
        for (int row = 0; row < rowCount; row++) {
            slots[row] = hasGeneration ? robots.useSlot(robotIdOfRow.applyAsInt(row)) : RobotRows.NO_SLOT;
        }
        return slots;
    }

    ApplyResult applyConfiguration(PartitionConfiguration change) {
        PartitionConfiguration previous = configuration;
        PartitionConfiguration.Builder merged =
                change.toBuilder().clearMoveEpochMillis().clearReleasedRobots();
        change.getReleasedRobotsList().forEach(this::recordReleasedRobot);
        boolean restored =
                change.getStamp().getGeneration() != previous.getStamp().getGeneration();
        PartitionInventory inventory = change.hasInventory() ? change.getInventory() : previous.getInventory();
        BitSet unchangedIds = restored ? findUnchangedCohortIds(previous.getInventory(), inventory) : new BitSet();
        if (restored) {
            Set<String> robotNames = new HashSet<>(inventory.getRobotNamesList());
            recordFormerPeriods(
                    (robot, cohort) -> !unchangedIds.get(cohort.getId()) || !robotNames.contains(robot.name));
        }
        if (change.hasInventory()) {
            List<RobotState> absentRobots = robots.getRobotsWithSlots().stream()
                    .filter(robot -> robot.cohortId == RobotState.NO_COHORT)
                    .toList();
            CohortDeparture.Builder departureTime = createDepartureTime();
            if (change.hasMoveEpochMillis()) {
                departureTime.setImportEpochMillis(Math.min(epochMillis, change.getMoveEpochMillis()));
            }
            indexInventory(change.getInventory(), departureTime.build());
            absentRobots.forEach(this::recordReturn);
            clearCohortsOfRemovedRobots();
        } else {
            merged.setInventory(previous.getInventory());
        }
        if (restored) {
            retainDepartures(unchangedIds);
        }
        configuration = merged.build();
        components
                .listAll()
                .forEach(component -> component.robotIncidents().separateRollouts(previous, configuration, robots));
        indexMetrics();
        components.configure(previous, configuration, clockMillis);
        return ApplyResult.APPLIED;
    }

    private void recordReleasedRobot(PartitionConfiguration.ReleasedRobot released) {
        robots.findRobot(released.getName())
                .filter(robot -> SiteCounter.findReleasedSiteId(this, robot).isPresent())
                .ifPresent(robot -> {
                    CohortPeriod period = released.getPeriod();
                    SiteCounter.selectSite(this, robot.slot, period.getSiteName());
                    if (!period.getTask().isEmpty()) {
                        robots.getRobotForChange(robot.slot).formerPeriods = Stream.concat(
                                        robot.formerPeriods.stream(),
                                        Stream.of(period.toBuilder()
                                                .setEndEpochMillis(epochMillis)
                                                .build()))
                                .toList();
                    }
                });
    }

    /** A replica that reads a snapshot knows no cohort of a robot that the inventory lacks, so no replica may keep one. */
    private void clearCohortsOfRemovedRobots() {
        if (supports(PartitionFeature.RELEASED_ROBOT_CLEANUP)) {
            robots.getRobotsWithSlots().stream()
                    .filter(robot -> robot.id == RobotState.NO_ID)
                    .forEach(robot -> robot.cohortId = RobotState.NO_COHORT);
        }
    }

    private void recordReturn(RobotState robot) {
        if (supports(PartitionFeature.TIMELINE_RUNS) && robot.cohortId != RobotState.NO_COHORT) {
            robots.getRobotForChange(robot.slot).editTimeline(runs -> runs.addReturn(toEpochSeconds(clockMillis)));
        }
    }

    /** Keeps, by name, the stays in the cohorts that the inventory is about to lose, because hourly sums group by them. */
    void recordFormerPeriods(BiPredicate<RobotState, PartitionInventory.Cohort> isLost) {
        if (!supports(PartitionFeature.FORMER_COHORT_PERIODS)) {
            return;
        }
        PartitionInventory inventory = configuration.getInventory();
        Map<Integer, PartitionInventory.Cohort> cohorts = inventory.getCohortsList().stream()
                .collect(Collectors.toMap(PartitionInventory.Cohort::getId, cohort -> cohort));
        for (RobotState robot : robots.getIdentifiedRobots()) {
            List<CohortPeriod> periods = CohortResolver.listPeriods(
                    robot.departures,
                    robot.cohortId,
                    epochMillis,
                    cohortId -> Optional.ofNullable(cohorts.get(cohortId))
                            .filter(cohort -> isLost.test(robot, cohort))
                            .map(cohort -> CohortResolver.createPeriod(inventory, cohort)));
            if (robot.slot != RobotRows.NO_SLOT && !periods.isEmpty()) {
                robots.getRobotForChange(robot.slot).formerPeriods = Stream.concat(
                                robot.formerPeriods.stream(), periods.stream())
                        .toList();
            }
        }
    }

    /** Returns the ids that denote the same cohort before and after a restore. */
    private static BitSet findUnchangedCohortIds(PartitionInventory previous, PartitionInventory next) {
        Set<PartitionInventory.Cohort> previousCohorts = Set.copyOf(previous.getCohortsList());
        BitSet unchangedIds = new BitSet();
        for (PartitionInventory.Cohort cohort : next.getCohortsList()) {
            int siteId = cohort.getAttributes().getSiteId();
            unchangedIds.set(
                    cohort.getId(),
                    previousCohorts.contains(cohort)
                            && previous.getSiteNames(siteId).equals(next.getSiteNames(siteId)));
        }
        return unchangedIds;
    }

    private void retainDepartures(BitSet unchangedIds) {
        Map<Integer, List<CohortDeparture>> departuresBySlot = robots.getIdentifiedRobots().stream()
                .filter(robot -> !robot.departures.isEmpty())
                .collect(Collectors.toMap(robot -> robot.slot, robot -> robot.departures));
        robots.clearDepartures();
        departuresBySlot.forEach((slot, departures) -> robots.getRobotForChange(slot).departures = departures.stream()
                .filter(departure -> unchangedIds.get(departure.getCohortId()))
                .toList());
    }

    private void indexMetrics() {
        List<MetricDefinition> metrics = configuration.getMetricsList();
        metricTotals.setDefinedNames(Stream.concat(BuiltInMetrics.ALL.stream(), metrics.stream())
                .flatMap(metric -> PartitionCounter.listReportedNames(metric).stream())
                .collect(Collectors.toSet()));
        incidentMetricIds = metrics.stream()
                .filter(metric ->
                        metric.getId() >= BuiltInMetrics.FIRST_CUSTOM_ID && PartitionCounter.countsEvents(metric))
                .collect(Collectors.toMap(MetricDefinition::getName, MetricDefinition::getId));
    }

    private CohortDeparture.Builder createDepartureTime() {
        CohortDeparture.Builder departureTime = CohortDeparture.newBuilder().setEpochMillis(epochMillis);
        return supports(PartitionFeature.LOG_CLOCK_HISTORY) ? departureTime.setClockMillis(clockMillis) : departureTime;
    }

    private void indexInventory(PartitionInventory inventory, CohortDeparture departureTime) {
        robots.assignIds(
                inventory,
                departureTime,
                TimeUnit.DAYS.toMillis(configuration.getRetentionDays() + MAX_ARRIVAL_DELAY_DAYS));
        cohortIdsBySite.clear();
        for (PartitionInventory.Cohort cohort : inventory.getCohortsList()) {
            cohortIdsBySite
                    .computeIfAbsent(cohort.getAttributes().getSiteId(), absent -> new ArrayList<>())
                    .add(cohort.getId());
        }
        siteIds.clear();
        for (int siteId = 0; siteId < inventory.getSiteNamesCount(); siteId++) {
            siteIds.set(siteId, !inventory.getSiteNames(siteId).isEmpty());
        }
    }

    List<Integer> listCohortIds(int siteId) {
        return cohortIdsBySite.getOrDefault(siteId, List.of());
    }

    /** Converts a time on the log clock with the wall clock of the current entry. */
    long toEpochMillis(long timeMillis) {
        return epochMillis + timeMillis - clockMillis;
    }

    /** Converts a time on the log clock for a timeline. */
    long toEpochSeconds(long timeMillis) {
        return Math.floorDiv(timelineClock.toEpochMillis(timeMillis, toEpochMillis(timeMillis)), 1000);
    }

    /** Like {@link #toEpochSeconds}, for a time at which an earlier entry was applied. Empty before {@link PartitionFeature#LOG_CLOCK_HISTORY}. */
    Optional<Long> findPastEpochSeconds(long timeMillis) {
        return findPastEpochMillis(timeMillis).map(millis -> Math.floorDiv(millis, 1000));
    }

    Optional<Long> findPastEpochMillis(long timeMillis) {
        return timelineClock.findPastEpochMillis(timeMillis);
    }

    /** Returns true if a row names a cohort that a later configuration brings, or that a split has taken. Its robot must send it again. */
    boolean lacksCohort(int cohortNumber) {
        return cohortNumber != 0 && !counter.hasCohort(cohortNumber - 1);
    }

    boolean hasSite(int siteId) {
        return siteId >= 0 && siteIds.get(siteId);
    }

    /** Returns the empty string unless the site belongs to this partition. */
    String getSiteName(int siteId) {
        return hasSite(siteId) ? configuration.getInventory().getSiteNames(siteId) : "";
    }

    void clearIncidents(RobotState robot) {
        components.listAll().forEach(component -> component.robotIncidents().clearRobot(robot.slot));
    }

    void maskSilence() {
        components.forEachCounter(each -> each.maskSilence(clockMillis + SILENCE_MASK_MILLIS));
    }
}
