package dev.koru.gate.scheduler;

import dev.koru.gate.proto.HeldCohortsRecord;
import dev.koru.gate.proto.HeldCohortsRecord.Entry;
import dev.koru.gate.state.Records;
import dev.koru.gate.state.RolloutContext;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The saved entries of {@link HoldResponse}, by the index of their cohort. */
final class HeldCohorts {
    /** The key ends with the site's id. */
    private static final String KEY_PREFIX = "held/";

    private final RolloutContext context;
    private final Map<Integer, Entry> entriesByCohort = new TreeMap<>();
    private final BitSet changedSites = new BitSet();

    HeldCohorts(RolloutContext context) {
        this.context = context;
    }

    void restore(Set<String> changedKeys) {
        BitSet siteIds = new BitSet();
        Records.streamKeyNumbers(changedKeys, KEY_PREFIX).forEach(siteIds::set);
        if (siteIds.isEmpty()) {
            return;
        }
        entriesByCohort
                .keySet()
                .removeIf(cohort ->
                        siteIds.get(context.layout.getPlan().getCohorts(cohort).getSiteId()));
        siteIds.stream()
                .mapToObj(siteId -> context.records.readRecord(KEY_PREFIX + siteId, HeldCohortsRecord.parser()))
                .flatMap(record -> record.stream().flatMap(found -> found.getEntriesList().stream()))
                .forEach(entry -> context.robotHolds
                        .findCohort(entry.getCohortId())
                        .ifPresent(cohort -> entriesByCohort.put(cohort, entry)));
    }

    boolean isEmpty() {
        return entriesByCohort.isEmpty();
    }

    IntStream streamCohorts() {
        return entriesByCohort.keySet().stream().mapToInt(Integer::intValue);
    }

    Entry getEntry(int cohort) {
        return entriesByCohort.getOrDefault(cohort, Entry.getDefaultInstance());
    }

    void setEntry(int cohort, Entry.Builder builder) {
        Entry entry = builder.setCohortId(context.layout.getCohortId(cohort)).build();
        if (!entry.equals(entriesByCohort.put(cohort, entry))) {
            changedSites.set(context.layout.getSite(cohort));
        }
    }

    void removeEntry(int cohort) {
        if (entriesByCohort.remove(cohort) != null) {
            changedSites.set(context.layout.getSite(cohort));
        }
    }

    void saveChanges() {
        changedSites.stream().forEach(site -> {
            int[] members = context.layout.getMembers(site);
            HeldCohortsRecord.Builder record = HeldCohortsRecord.newBuilder();
            IntStream.of(members)
                    .filter(entriesByCohort::containsKey)
                    .forEach(cohort -> record.addEntries(getEntry(cohort)));
            context.records.writeRecord(
                    KEY_PREFIX + context.layout.getPlan().getCohorts(members[0]).getSiteId(), record.build());
        });
        changedSites.clear();
    }
}
