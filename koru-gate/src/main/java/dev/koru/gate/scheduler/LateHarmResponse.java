package dev.koru.gate.scheduler;

import dev.koru.gate.design.Layout;
import dev.koru.gate.detector.late.LateHarm;
import dev.koru.gate.detector.late.LateHarmDetector;
import dev.koru.gate.proto.LateHarmRecord;
import dev.koru.gate.proto.LateHarmRecord.Entry;
import dev.koru.gate.state.Records;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.step.Decision;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateHold;
import dev.koru.protocol.wire.GateStep;
import dev.koru.protocol.wire.Scope;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Pages and starts a probe for each {@link LateHarm}, and keeps the stage from passing until that probe has ended. */
public final class LateHarmResponse {
    /** The key ends with the site's id. */
    private static final String KEY_PREFIX = "late/";

    /** The cohorts of a site replay one outage within this time, and share its page. */
    private static final long PAGE_INTERVAL_MILLIS = Duration.ofHours(1).toMillis();

    private static final long RESOLVED_RETENTION_MILLIS = Duration.ofDays(1).toMillis();
    private static final long RESOLUTION_CHECK_INTERVAL_MILLIS = 1000;
    private static final int MAX_LISTED_COUNT = 20;

    /** An entry with the indexes of its site and scope. */
    private record SavedHarm(int site, int scope, Entry entry) {}

    private final RolloutContext context;
    private final Layout layout;
    private final LateHarmDetector detector;
    private final ExperimentScheduler scheduler;
    private final Map<Integer, Integer> sitesById = new HashMap<>();
    private final Map<Integer, LateHarmRecord> recordsBySite = new TreeMap<>();
    private long nextResolutionCheckMillis;

    public LateHarmResponse(RolloutContext context, LateHarmDetector detector, ExperimentScheduler scheduler) {
        this.context = context;
        this.detector = detector;
        this.scheduler = scheduler;
        layout = context.layout;
        IntStream.range(layout.getCohortCount(), layout.getFirstPooledScope())
                .forEach(site -> sitesById.put(layout.describeScope(site).getId(), site));
    }

    public void restore(Set<String> changedKeys) {
        Records.streamKeyNumbers(changedKeys, KEY_PREFIX)
                .filter(sitesById::containsKey)
                .forEach(siteId -> {
                    int site = sitesById.getOrDefault(siteId, -1);
                    recordsBySite.remove(site);
                    context.records
                            .readRecord(KEY_PREFIX + siteId, LateHarmRecord.parser())
                            .ifPresent(record -> recordsBySite.put(site, record));
                    detector.markChanged(layout.getMembers(site)[0]);
                });
    }

    /** Only the leader calls it, before it tests the stage. */
    public void runDueChecks(Decision decision) {
        for (int site : detector.takeDueSites()) {
            for (boolean critical : new boolean[] {true, false}) {
                detector.findHarm(site, critical, cohort -> getAnsweredMillis(site, cohort, critical))
                        .ifPresent(harm -> actOnHarm(site, harm, decision));
            }
        }
        if (!recordsBySite.isEmpty() && context.getTimeMillis() >= nextResolutionCheckMillis) {
            nextResolutionCheckMillis = context.getTimeMillis() + RESOLUTION_CHECK_INTERVAL_MILLIS;
            List.copyOf(recordsBySite.keySet()).forEach(this::resolveEntries);
        }
    }

    /** Returns a hold for the findings that a probe tests, and one for the others. They also apply in the watch. */
    public List<GateHold> listHolds() {
        return Stream.of(true, false)
                .map(probed -> GateHold.newBuilder()
                        .setKind(probed ? GateHold.Kind.KIND_PROBE : GateHold.Kind.KIND_WARNING)
                        .setMessage(
                                probed
                                        ? "Reports that arrived late show harm, and a probe is testing whether the candidate caused it"
                                        : "An operator must decide, because reports that arrived late show harm and no probe could test it")
                        .addAllCohortIds(layout.listCohortIds(streamSavedHarms()
                                .filter(harm -> harm.entry().getProbed() == probed && !isResolved(harm))
                                .flatMapToInt(harm -> context.streamEligible(harm.scope()))
                                .distinct()
                                .limit(MAX_LISTED_COUNT)))
                        .build())
                .filter(hold -> hold.getCohortIdsCount() > 0)
                .toList();
    }

    /** Returns the evidence of the newest findings. It includes the part of their backlogs that has arrived since. */
    public List<Evidence> listEvidence() {
        return streamSavedHarms()
                .sorted(Comparator.comparingLong(harm -> -harm.entry().getFoundMillis()))
                .limit(MAX_LISTED_COUNT)
                .map(harm -> isResolved(harm)
                        ? refreshEvidence(harm).toBuilder()
                                .setHarmProgress(0)
                                .addNotes("A probe or an operator has since decided; see the rollout's history.")
                                .build()
                        : refreshEvidence(harm))
                .toList();
    }

    private Evidence refreshEvidence(SavedHarm harm) {
        Entry entry = harm.entry();
        return detector.findHarm(
                        harm.site(),
                        entry.getCritical(),
                        cohort -> layout.isMember(cohort, harm.scope()) ? entry.getSinceMillis() : Long.MAX_VALUE)
                .map(LateHarm::evidence)
                .filter(latest -> latest.getMetricId() == entry.getEvidence().getMetricId()
                        && latest.getCanary().getRawEventCount()
                                > entry.getEvidence().getCanary().getRawEventCount())
                .map(latest -> latest.toBuilder()
                        .setScope(entry.getEvidence().getScope())
                        .build())
                .orElse(entry.getEvidence());
    }

    private void actOnHarm(int site, LateHarm harm, Decision decision) {
        if (decision.isFinal()) {
            return;
        }
        int[] cohorts = context.streamEligible(harm.scope()).toArray();
        if (context.canSwitchBack()) {
            harm.anomaly().ifPresent(anomaly -> scheduler.startProbes(List.of(anomaly), decision));
        }
        boolean probed = Arrays.stream(cohorts).anyMatch(context.assignments::isProbed);
        LateHarmRecord.Builder record = getRecord(site).toBuilder();
        boolean pages =
                !record.hasPageMillis() || context.getTimeMillis() - record.getPageMillis() >= PAGE_INTERVAL_MILLIS;
        decision.getStep()
                .addNotices(GateStep.Notice.newBuilder()
                        .setKind(GateStep.Notice.Kind.KIND_ALARM)
                        .setPage(pages)
                        .addAllCohortIds(layout.listCohortIds(Arrays.stream(cohorts)))
                        .setEvidence(harm.evidence())
                        .setMessage("Reports that arrived late show "
                                + (harm.critical() ? "critical events" : "clear harm")
                                + " on the candidate. "
                                + (probed
                                        ? "A probe tests whether it was the cause."
                                        : "No probe can test it, so review it and roll back if it was the cause.")));
        if (pages) {
            record.setPageMillis(context.getTimeMillis());
        }
        record.clearEntries();
        getRecord(site).getEntriesList().stream()
                .filter(entry -> entry.getCritical() != harm.critical() || findScope(site, entry) != harm.scope())
                .forEach(record::addEntries);
        record.addEntriesBuilder()
                .setEvidence(harm.evidence())
                .setCritical(harm.critical())
                .setSinceMillis(Arrays.stream(cohorts)
                        .mapToLong(cohort -> getAnsweredMillis(site, cohort, harm.critical()))
                        .min()
                        .orElse(0))
                .setFoundMillis(context.getTimeMillis())
                .setStageIndex(context.stage.getIndex())
                .setProbed(probed);
        saveRecord(site, record.build());
    }

    /** Saves each resolution, because a later probe of the same cohorts must not reopen the finding. */
    private void resolveEntries(int site) {
        LateHarmRecord.Builder record = getRecord(site).toBuilder().clearEntries();
        for (Entry entry : getRecord(site).getEntriesList()) {
            boolean resolved = isResolved(new SavedHarm(site, findScope(site, entry), entry));
            if (!resolved || context.getTimeMillis() - entry.getFoundMillis() < RESOLVED_RETENTION_MILLIS) {
                record.addEntries(entry.toBuilder().setResolved(resolved));
            }
        }
        saveRecord(site, record.getEntriesCount() == 0 ? LateHarmRecord.getDefaultInstance() : record.build());
    }

    private boolean isResolved(SavedHarm harm) {
        Entry entry = harm.entry();
        if (entry.getResolved()) {
            return true;
        }
        return entry.getProbed()
                ? context.streamEligible(harm.scope()).noneMatch(context.assignments::isProbed)
                : entry.getStageIndex() != context.stage.getIndex()
                        || context.stage.getRecord().getPromotionMillis() > entry.getFoundMillis()
                        || context.streamEligible(harm.scope()).findAny().isEmpty();
    }

    /** Returns the time until which a finding has answered the data of {@code cohort}. */
    private long getAnsweredMillis(int site, int cohort, boolean critical) {
        return getRecord(site).getEntriesList().stream()
                .filter(entry -> entry.getCritical() == critical && layout.isMember(cohort, findScope(site, entry)))
                .mapToLong(Entry::getFoundMillis)
                .max()
                .orElse(0);
    }

    private Stream<SavedHarm> streamSavedHarms() {
        return recordsBySite.entrySet().stream()
                .flatMap(record -> record.getValue().getEntriesList().stream()
                        .map(entry -> new SavedHarm(record.getKey(), findScope(record.getKey(), entry), entry)));
    }

    private int findScope(int site, Entry entry) {
        Scope scope = entry.getEvidence().getScope();
        return Arrays.stream(layout.getMembers(site))
                .filter(cohort -> layout.describeScope(cohort).equals(scope))
                .findAny()
                .orElse(site);
    }

    private LateHarmRecord getRecord(int site) {
        return recordsBySite.getOrDefault(site, LateHarmRecord.getDefaultInstance());
    }

    private void saveRecord(int site, LateHarmRecord record) {
        context.records.writeRecord(KEY_PREFIX + layout.describeScope(site).getId(), record);
        recordsBySite.compute(site, (key, previous) -> record.getEntriesCount() == 0 ? null : record);
    }
}
