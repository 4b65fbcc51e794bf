package dev.koru.ingest.state;

import dev.koru.ingest.encoding.RangeSet;
import dev.koru.ingest.migration.PartitionFeature;
import dev.koru.ingest.proto.CohortPeriod;
import dev.koru.ingest.proto.RobotSnapshot;
import dev.koru.ingest.proto.SiteTotals;
import dev.koru.ingest.state.RobotRows.Field;
import dev.koru.protocol.Components;
import dev.koru.protocol.wire.CohortDeparture;
import dev.koru.protocol.wire.PartitionTotals;
import dev.koru.protocol.wire.RobotStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The part of a robot's state that rarely changes: its boots, their ranges and statuses. {@link RobotRows} has the rest. */
final class RobotState {
    static final int NO_COHORT = -1;

    /** The id of a robot that a restore from backup has removed from the inventory. */
    static final int NO_ID = -1;
    /** A boot is never forgotten, so the frames of further boots are refused. */
    static final int MAX_BOOT_COUNT = 65_536;

    /** Excludes the ranges of archived boots. */
    static final int MAX_RANGE_COUNT = 16_384;

    /** The scored ranges of a boot are merged across stored reports at each multiple of this. */
    private static final int MAX_SCORED_RANGE_COUNT = 256;

    /** The archive has no statuses, and frames of consecutive boots can overtake each other. */
    private static final int UNARCHIVED_BOOT_COUNT = 2;

    /** Frames of a boot that has ended often arrive this long after the first one of its successor. */
    private static final long MAX_OVERTAKING_MILLIS = 500;

    /** After a network fault they arrive until their connection times out, so a shorter overlap proves no second agent. */
    private static final long MAX_DELIVERY_MILLIS = 15_000;

    /** Longer than the default lease, after which an agent without contact has left its candidate. */
    private static final long CONCURRENT_BOOT_TIMEOUT_MILLIS = 300_000;

    private static final int MIN_KEPT_DEPARTURE_COUNT = 16;

    /** The scored range of a boot whose summaries have carried no evidence so far. No report has this sequence number. */
    static final RangeSet.Range SIGNAL_RANGE = new RangeSet.Range(0, 0);

    /** The last frame of one boot, on the log clock. */
    record Contact(long clockMillis, long summarySequence) {}

    final String name;
    int slot = RobotRows.NO_SLOT;
    int id = NO_ID;
    int cohortId = NO_COHORT;
    boolean hasOtherSites;

    /** The last silence after which the robot had left its candidate. Only queries read it, until the spool arrives, so no snapshot has it. */
    @Nullable
    CanarySilence endedSilence;

    /** The cohorts of this partition that the robot has left, the oldest first. Immutable. */
    List<CohortDeparture> departures = List.of();

    // RobotSnapshot describes these. The lists are immutable.
    @Nullable
    String countedSiteName;

    List<SiteTotals> earlierSiteTotals = List.of();
    List<CohortPeriod> formerPeriods = List.of();
    List<Long> adoptedBootIds = List.of();

    private final RobotRows rows;
    private final Predicate<PartitionFeature> features;
    private final List<BootState> boots = new ArrayList<>(0);
    private BootArchive archive = BootArchive.EMPTY;

    /** Excludes the {@link OpenReportPeriod}. */
    private ModelTimeline timeline = ModelTimeline.EMPTY;

    /** By component, without "main". Sorted, unless it is empty. */
    private Map<String, ModelTimeline> componentTimelines = Map.of();

    private @Nullable BootState currentBoot;
    private int rangeCount;

    RobotState(String name, RobotRows rows, Predicate<PartitionFeature> features) {
        this.name = name;
        this.features = features;
        this.rows = rows;
    }

    /** Restores a new robot whose row is already restored. */
    void restoreSnapshot(RobotSnapshot snapshot) {
        archive = new BootArchive(snapshot.getArchivedBoots());
        timeline = new ModelTimeline(snapshot.getModelChanges());
        snapshot.getComponentTimelinesList()
                .forEach(saved ->
                        setComponentTimeline(saved.getComponent(), new ModelTimeline(saved.getModelChanges())));
        hasOtherSites = snapshot.getHasOtherSites();
        departures = snapshot.getDeparturesList();
        countedSiteName = snapshot.hasCountedSiteName() ? snapshot.getCountedSiteName() : null;
        earlierSiteTotals = snapshot.getEarlierSiteTotalsList();
        formerPeriods = snapshot.getFormerPeriodsList();
        adoptedBootIds = snapshot.getAdoptedBootIdsList();
        for (RobotSnapshot.Boot bootSnapshot : snapshot.getBootsList()) {
            BootState boot = new BootState(bootSnapshot);
            boots.add(boot);
            rangeCount += boot.storedSequences.getRangeCount();
            if (rows.isCurrentBoot(slot, boot.id)) {
                currentBoot = boot;
            }
        }
    }

    /** Returns the state of {@code bootId} for a change, creating it if necessary, or null at {@link #MAX_BOOT_COUNT}. */
    @Nullable
    BootState useBoot(long bootId) {
        BootState boot = findOrAddBoot(bootId);
        if (boot != null) {
            mergeTail(boot.id, boot.storedSequences);
        }
        return boot;
    }

    /** Changes nothing, so a query may call it. */
    ModelTimeline getTimeline() {
        return OpenReportPeriod.isOpen(rows, slot) ? timeline.withRuns(this::addOpenPeriod) : timeline;
    }

    ModelTimeline getTimeline(String component) {
        return component.equals(Components.MAIN)
                ? getTimeline()
                : componentTimelines.getOrDefault(component, ModelTimeline.EMPTY);
    }

    /** Returns a copy of {@link #getTimeline(String)} that can be edited. Call it before the status changes. */
    ModelRuns decodeTimeline(String component) {
        if (!component.equals(Components.MAIN)) {
            return getTimeline(component).decodeRuns();
        }
        ModelRuns runs = timeline.decodeRuns();
        addOpenPeriod(runs);
        return runs;
    }

    void setTimeline(String component, ModelTimeline newTimeline) {
        if (component.equals(Components.MAIN)) {
            setTimeline(newTimeline);
        } else {
            setComponentTimeline(component, newTimeline);
        }
    }

    private void setComponentTimeline(String component, ModelTimeline newTimeline) {
        if (componentTimelines.isEmpty()) {
            componentTimelines = new TreeMap<>();
        }
        componentTimelines.put(component, newTimeline);
    }

    /** Replaces the result of {@link #getTimeline()}. */
    void setTimeline(ModelTimeline newTimeline) {
        timeline = newTimeline;
        OpenReportPeriod.clearPeriod(rows, slot);
    }

    /** Call it before the status changes. */
    void editTimeline(Consumer<ModelRuns> edit) {
        ModelRuns runs = decodeTimeline(Components.MAIN);
        edit.accept(runs);
        setTimeline(ModelTimeline.fromRuns(runs));
    }

    private void addOpenPeriod(ModelRuns runs) {
        if (!OpenReportPeriod.isOpen(rows, slot)) {
            return;
        }
        OpenReportPeriod period = OpenReportPeriod.readFrom(rows, slot);
        runs.addReports(
                period.firstSeconds(),
                period.lastSeconds(),
                period.modelId(),
                findCohortIdAt(period.firstSeconds() * 1000),
                true);
        if (isRunning(period.bootId(), period.modelId())) {
            runs.restoreRunningModel(
                    period.lastSeconds(), period.modelId(), findCohortIdAt(period.lastSeconds() * 1000));
        }
    }

    /** Returns true if {@code bootId} is the current boot, and its status has {@code modelId}. */
    boolean isRunning(long bootId, long modelId) {
        RobotStatus status = getStatus();
        return status != null && status.getRunningModelId() == modelId && rows.isCurrentBoot(slot, bootId);
    }

    /** Records that the robot leaves its current cohort. Drops surplus departures that are older than {@code maxAgeMillis}. */
    void recordDeparture(CohortDeparture time, long maxAgeMillis) {
        CohortDeparture departure = time.toBuilder().setCohortId(cohortId).build();
        long expiredCount = departures.stream()
                .limit(Math.max(0, departures.size() + 1 - MIN_KEPT_DEPARTURE_COUNT))
                .takeWhile(earlier -> departure.getEpochMillis() - earlier.getEpochMillis() > maxAgeMillis)
                .count();
        departures = Stream.concat(departures.stream(), Stream.of(departure))
                .skip(expiredCount)
                .toList();
        hasOtherSites = true;
    }

    Optional<CohortDeparture> findDepartureAfter(long epochMillis) {
        return findDepartureAfter(epochMillis, Long.MIN_VALUE);
    }

    /** Both clocks must agree, because a wall clock can be wrong, and an age that spans an outage is too long for the log clock. */
    Optional<CohortDeparture> findDepartureAfter(long epochMillis, long clockMillis) {
        return departures.stream()
                .filter(departure -> departure.getEpochMillis() > epochMillis
                        && (!departure.hasClockMillis() || departure.getClockMillis() > clockMillis))
                .findFirst();
    }

    int findCohortIdAt(long epochMillis) {
        return findDepartureAfter(epochMillis).map(CohortDeparture::getCohortId).orElse(cohortId);
    }

    /** Moves the stored and the scored ranges of a boot from {@code source}, whose current boot is another one. */
    void takeBoot(RobotState source, long bootId) {
        BootState taken = source.useBoot(bootId);
        BootState boot = useBoot(bootId);
        if (taken == null || boot == null) {
            return;
        }
        taken.storedSequences.getRanges().forEach(range -> addRange(boot, range.first(), range.last()));
        taken.scoredSequences.getRanges().forEach(range -> markScored(bootId, range));
        source.boots.remove(taken);
        source.rangeCount -= taken.storedSequences.getRangeCount();
        if (rows.isTailBoot(source.slot, bootId)) {
            rows.set(source.slot, Field.TAIL_NEXT_SEQUENCE, 0);
        }
    }

    boolean hasBoot(long bootId) {
        return boots.stream().anyMatch(boot -> boot.id == bootId) || archive.findBoot(bootId) >= 0;
    }

    boolean canStoreRange(BootState boot, long first, long last) {
        return rangeCount < MAX_RANGE_COUNT || boot.storedSequences.overlapsRange(first - 1, last + 1);
    }

    /** Adds a range to a result of {@link #useBoot}, and makes that boot's last range the tail. */
    void addRange(BootState boot, long first, long last) {
        boots.forEach(other -> mergeTail(other.id, other.storedSequences));
        rangeCount -= boot.storedSequences.getRangeCount();
        boot.storedSequences.addRange(first, last);
        rangeCount += boot.storedSequences.getRangeCount();
        rows.set(slot, Field.TAIL_BOOT_ID, boot.id);
        rows.set(slot, Field.TAIL_NEXT_SEQUENCE, boot.storedSequences.getLastOrZero() + 1);
    }

    /** Records that the gate counts {@code range}, and returns the parts that it has not counted before. */
    List<RangeSet.Range> markScored(long bootId, RangeSet.Range range) {
        BootState boot = useBoot(bootId);
        if (boot == null) {
            return List.of();
        }
        mergeScoredTail();
        RangeSet scored = boot.scoredSequences;
        List<RangeSet.Range> newRanges = scored.findMissingRanges(range.first(), range.last());
        scored.addRange(range.first(), range.last());
        if (features.test(PartitionFeature.MERGED_SCORED_RANGES)) {
            mergeScoredRanges(boot);
        } else if (scored.getRangeCount() > MAX_SCORED_RANGE_COUNT) {
            scored.addRange(1, scored.getRanges().get(1).last());
        }
        if (boot.equals(currentBoot)) {
            rows.set(
                    slot,
                    Field.SCORED_FIRST_SEQUENCE,
                    scored.getRanges().get(scored.getRangeCount() - 1).first());
            rows.set(slot, Field.SCORED_NEXT_SEQUENCE, scored.getLastOrZero() + 1);
        }
        return newRanges;
    }

    /**
     * Does the same if the gate has counted no part of {@code range}, and returns whether it did. A further range beyond
     * {@link #MAX_RANGE_COUNT} is left to the raw reports.
     */
    boolean markScoredIfNew(long bootId, RangeSet.Range range) {
        BootState boot = useBoot(bootId);
        mergeScoredTail();
        if (boot == null) {
            return false;
        }
        RangeSet scored = boot.scoredSequences;
        if (scored.getRangeCount() >= MAX_RANGE_COUNT) {
            mergeScoredRanges(boot);
        }
        return !scored.overlapsRange(range.first(), range.last())
                && (scored.getRangeCount() < MAX_RANGE_COUNT
                        || scored.overlapsRange(range.first() - 1, range.last() + 1))
                && !markScored(bootId, range).isEmpty();
    }

    /** A report is scored on arrival or never, so a gap between two scored ranges is closed once all of it is stored. */
    private static void mergeScoredRanges(BootState boot) {
        RangeSet scored = boot.scoredSequences;
        if (scored.getRangeCount() % MAX_SCORED_RANGE_COUNT != 0 && scored.getRangeCount() < MAX_RANGE_COUNT) {
            return;
        }
        for (RangeSet.Range gap : scored.findMissingRanges(1, scored.getLastOrZero())) {
            if (boot.storedSequences.findMissingRanges(gap.first(), gap.last()).isEmpty()) {
                scored.addRange(gap.first(), gap.last());
            }
        }
    }

    /** Returns true if the boot's summaries do not name their reports. */
    boolean hasUnmatchedSummaries(long bootId) {
        return !rows.isCurrentBoot(slot, bootId)
                && boots.stream()
                        .anyMatch(boot -> boot.id == bootId
                                && boot.summarySequence > 0
                                && boot.scoredSequences.getRangeCount() == 0);
    }

    /** Returns the time of a boot's last frame on the log clock, unless a report from {@code sequence} on has been scored. */
    Optional<Long> findLastContactBefore(long bootId, long sequence) {
        saveCurrentBoot();
        return boots.stream()
                .filter(boot -> boot.id == bootId
                        && boot.firstSeenMillis != Long.MAX_VALUE
                        && boot.scoredSequences.getLastOrZero() < sequence)
                .map(boot -> boot.lastSeenMillis)
                .findFirst();
    }

    /** Like {@link #findLastContactBefore}, for an ended boot whose spool arrives in any order. It ignores what that spool scores. */
    Optional<Long> findLastContactBeforeSpool(long bootId, long sequence) {
        saveCurrentBoot();
        for (BootState boot : boots) {
            if (boot.id == bootId && boot.firstSeenMillis != Long.MAX_VALUE) {
                long contactSequence = boot.lastContactSequence.orElse(boot.scoredSequences.getLastOrZero());
                boot.lastContactSequence = OptionalLong.of(contactSequence);
                return contactSequence < sequence ? Optional.of(boot.lastSeenMillis) : Optional.empty();
            }
        }
        return Optional.empty();
    }

    /** Returns empty if the boot has sent no frame to this partition, or has been archived. */
    Optional<Contact> findLastContact(long bootId) {
        saveCurrentBoot();
        return boots.stream()
                .filter(boot -> boot.id == bootId && boot.firstSeenMillis != Long.MAX_VALUE)
                .map(boot -> new Contact(boot.lastSeenMillis, boot.summarySequence))
                .findFirst();
    }

    boolean hasOnlySignals(long bootId) {
        return boots.stream()
                        .anyMatch(boot -> boot.id == bootId
                                && boot.scoredSequences.getRangeCount() > 0
                                && boot.scoredSequences.getLastOrZero() == 0)
                && !(rows.isCurrentBoot(slot, bootId) && rows.get(slot, Field.SCORED_NEXT_SEQUENCE) > 1);
    }

    void clearScoredRanges(long bootId) {
        boots.stream().filter(boot -> boot.id == bootId).forEach(boot -> boot.scoredSequences.clear());
        if (rows.isCurrentBoot(slot, bootId)) {
            rows.set(slot, Field.SCORED_NEXT_SEQUENCE, 0);
        }
    }

    /** Drops the status and the model changes, which another partition now keeps. Deduplication state remains. */
    void forgetPresence() {
        saveCurrentBoot();
        currentBoot = null;
        timeline = ModelTimeline.EMPTY;
        componentTimelines = Map.of();
        OpenReportPeriod.clearPeriod(rows, slot);
        boots.forEach(boot -> boot.status = null);
        rows.set(slot, Field.CONNECTION, RobotRows.NEVER_CONNECTED);
    }

    /** {@code clockMillis} is the time of the entry. A frame's own time is too early if the log's clock missed an outage. */
    void setCurrentBoot(BootState boot, long clockMillis) {
        saveCurrentBoot();
        if (!boot.equals(currentBoot)) {
            rows.set(slot, Field.SCORED_NEXT_SEQUENCE, 0);
        }
        if (currentBoot != null && isResuming(boot, clockMillis)) {
            // A stalled gateway link can deliver an ended boot's frames at any time, so only the overlap from now
            // counts.
            currentBoot.firstSeenMillis = clockMillis;
        }
        boot.firstSeenMillis = Math.min(boot.firstSeenMillis, clockMillis);
        currentBoot = boot;
        rows.set(slot, Field.CONNECTION, RobotRows.CONNECTED);
        rows.set(slot, Field.CURRENT_BOOT_ID, boot.id);
        rows.set(slot, Field.SUMMARY_SEQUENCE, boot.summarySequence);
    }

    boolean isConnected(GatewayWatermarks gateways) {
        return rows.get(slot, Field.CONNECTION) == RobotRows.CONNECTED
                && gateways.isLive(rows.get(slot, Field.GATEWAY_BOOT_ID));
    }

    @Nullable
    RobotStatus getStatus() {
        return currentBoot == null ? null : currentBoot.status;
    }

    /** Returns the part of the status that concerns {@code component}. */
    @Nullable
    RobotStatus getStatus(String component) {
        RobotStatus status = getStatus();
        return status == null ? null : selectComponent(status, component);
    }

    /** Returns false if the robot's agent is known to run only "main". */
    boolean supportsComponent(String component) {
        RobotStatus status = getStatus();
        return component.equals(Components.MAIN) || status == null || status.getSupportsComponents();
    }

    /** A status that predates {@code component} has confirmed nothing for it. */
    static RobotStatus selectComponent(RobotStatus status, String component) {
        return Components.findStatus(status, component).orElse(RobotStatus.getDefaultInstance());
    }

    /** Returns the statuses of other agents that report under this robot's name. */
    List<RobotStatus> listConcurrentStatuses() {
        BootState current = currentBoot;
        if (current == null || boots.size() == 1) {
            return List.of();
        }
        return boots.stream()
                .filter(boot -> boot.id != current.id && isConcurrent(boot, current))
                .flatMap(boot -> Stream.ofNullable(boot.status))
                .toList();
    }

    /** Returns whether a superseded boot reports again after a long silence, while no second agent is known. */
    private boolean isResuming(BootState boot, long clockMillis) {
        return !boot.equals(currentBoot)
                && (boot.summarySequence > 0 || boot.firstSeenMillis != Long.MAX_VALUE)
                && clockMillis - boot.lastSeenMillis > MAX_DELIVERY_MILLIS
                && listConcurrentStatuses().isEmpty();
    }

    private boolean isConcurrent(BootState boot, BootState current) {
        long overlapMillis = boot.lastSeenMillis - current.firstSeenMillis;
        long silenceMillis = rows.get(slot, Field.LAST_SEEN_MILLIS) - boot.lastSeenMillis;
        return overlapMillis > MAX_OVERTAKING_MILLIS
                && silenceMillis
                        < (overlapMillis > MAX_DELIVERY_MILLIS ? CONCURRENT_BOOT_TIMEOUT_MILLIS : MAX_DELIVERY_MILLIS);
    }

    OptionalLong getLastSeenMillis() {
        return currentBoot == null ? OptionalLong.empty() : OptionalLong.of(rows.get(slot, Field.LAST_SEEN_MILLIS));
    }

    /** Omits the counts, which {@link SiteCounter} has. */
    PartitionTotals.Robot.Builder describeTotals() {
        PartitionTotals.Robot.Builder totals =
                PartitionTotals.Robot.newBuilder().setRobotId(id).setRobotName(name);
        IntStream.range(0, archive.getBootCount()).forEach(index -> describeRanges(archive.getBoot(index), totals));
        boots.forEach(boot -> describeRanges(boot.toSnapshot(), totals));
        return totals;
    }

    /** Returns a copy of what {@link #createSnapshot} reads. Any thread may call that method of it, and no other. */
    RobotState copyStoredState() {
        RobotState copy = new RobotState(name, rows, features);
        copy.archive = archive;
        copy.timeline = timeline;
        copy.componentTimelines = componentTimelines.isEmpty() ? Map.of() : new TreeMap<>(componentTimelines);
        copy.hasOtherSites = hasOtherSites;
        copy.departures = departures;
        copy.earlierSiteTotals = earlierSiteTotals;
        copy.formerPeriods = formerPeriods;
        copy.adoptedBootIds = adoptedBootIds;
        copy.countedSiteName = countedSiteName;
        for (BootState boot : boots) {
            copy.boots.add(new BootState(boot));
        }
        return copy;
    }

    RobotSnapshot createSnapshot() {
        RobotSnapshot.Builder snapshot = RobotSnapshot.newBuilder()
                .setName(name)
                .setArchivedBoots(archive.records())
                .setModelChanges(timeline.encoded())
                .setHasOtherSites(hasOtherSites)
                .addAllDepartures(departures)
                .addAllEarlierSiteTotals(earlierSiteTotals)
                .addAllFormerPeriods(formerPeriods)
                .addAllAdoptedBootIds(adoptedBootIds);
        if (countedSiteName != null) {
            snapshot.setCountedSiteName(countedSiteName);
        }
        componentTimelines.forEach((component, changes) ->
                snapshot.addComponentTimelinesBuilder().setComponent(component).setModelChanges(changes.encoded()));
        boots.forEach(boot -> snapshot.addBoots(boot.toSnapshot()));
        return snapshot.build();
    }

    private void describeRanges(RobotSnapshot.Boot boot, PartitionTotals.Robot.Builder totals) {
        RangeSet sequences = RangeSet.fromBounds(boot.getRangeBoundsList());
        mergeTail(boot.getId(), sequences);
        for (RangeSet.Range range : sequences.getRanges()) {
            totals.addRangesBuilder()
                    .setBootId(boot.getId())
                    .setFirstSequence(range.first())
                    .setLastSequence(range.last());
        }
    }

    /** Adds the blocks that only the row records to the {@code sequences} of a boot. */
    private void mergeTail(long bootId, RangeSet sequences) {
        if (rows.isTailBoot(slot, bootId)) {
            sequences.addRange(sequences.getLastOrZero(), rows.get(slot, Field.TAIL_NEXT_SEQUENCE) - 1);
        }
    }

    /** Copies the values that only the row has into the current boot. */
    private void saveCurrentBoot() {
        mergeScoredTail();
        if (currentBoot != null) {
            currentBoot.lastSeenMillis = rows.get(slot, Field.LAST_SEEN_MILLIS);
            currentBoot.summarySequence = rows.get(slot, Field.SUMMARY_SEQUENCE);
        }
    }

    private void mergeScoredTail() {
        if (currentBoot != null && rows.get(slot, Field.SCORED_NEXT_SEQUENCE) != 0) {
            currentBoot.scoredSequences.addRange(
                    rows.get(slot, Field.SCORED_FIRST_SEQUENCE), rows.get(slot, Field.SCORED_NEXT_SEQUENCE) - 1);
        }
    }

    private @Nullable BootState findOrAddBoot(long bootId) {
        for (int index = boots.size() - 1; index >= 0; index--) {
            if (boots.get(index).id == bootId) {
                return boots.get(index);
            }
        }
        int archiveIndex = archive.findBoot(bootId);
        BootState boot;
        if (archiveIndex >= 0) {
            boot = new BootState(archive.getBoot(archiveIndex));
            archive = archive.withoutBoot(archiveIndex);
        } else if (boots.size() + archive.getBootCount() < MAX_BOOT_COUNT) {
            boot = new BootState(RobotSnapshot.Boot.newBuilder().setId(bootId).build());
        } else {
            return null;
        }
        boots.add(boot);
        rangeCount += boot.storedSequences.getRangeCount();
        archiveBoots();
        return boot;
    }

    private void archiveBoots() {
        for (int index = boots.size() - UNARCHIVED_BOOT_COUNT - 1; index >= 0; index--) {
            BootState boot = boots.get(index);
            if (!boot.equals(currentBoot) && !rows.isTailBoot(slot, boot.id) && BootArchive.canArchive(boot)) {
                archive = archive.withBoot(boot);
                rangeCount -= boot.storedSequences.getRangeCount();
                boots.remove(index);
            }
        }
    }
}
