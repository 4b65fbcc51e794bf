package dev.koru.gate.state;

import dev.koru.gate.design.Baselines;
import dev.koru.gate.design.Layout;
import dev.koru.gate.proto.OffsetRecord;
import java.util.Arrays;
import java.util.Set;

/** The rises that probes have shown to be no fault of the candidate. Detectors accept them until they expire. */
public final class Offsets {
    public static final String KEY_PREFIX = "offset/";

    private final Layout layout;
    private final Baselines baselines;
    private final Records records;
    private final OffsetRecord[] offsets;
    private final boolean[] active;
    private long expiryCheckMillis;
    private int version;

    Offsets(Layout layout, Baselines baselines, Records records) {
        this.layout = layout;
        this.baselines = baselines;
        this.records = records;
        offsets = new OffsetRecord[layout.getScopeCount()];
        active = new boolean[offsets.length];
        Arrays.fill(offsets, OffsetRecord.getDefaultInstance());
    }

    /** Returns the baseline times the offsets of all scopes that contain {@code cohort}. */
    public double getRate(int metric, int cohort) {
        double rate = baselines.getRate(metric, cohort);
        for (int scope : layout.getAllScopes(cohort)) {
            rate *= getFactor(scope, metric);
        }
        return rate;
    }

    public double getFactor(int scope, int metric) {
        return active[scope] ? offsets[scope].getFactors(metric) : 1;
    }

    /** Returns a number that changes whenever a factor does. */
    public int getVersion() {
        return version;
    }

    public boolean isActive(int scope) {
        return active[scope];
    }

    public boolean acceptsFlood(int scope, int metric) {
        return active[scope]
                && offsets[scope].getFlooded()
                && (!offsets[scope].hasFloodedMetric() || offsets[scope].getFloodedMetric() == metric);
    }

    public OffsetRecord getOffset(int scope) {
        return offsets[scope];
    }

    public void setOffset(int scope, OffsetRecord offset) {
        records.writeRecord(KEY_PREFIX + scope, offset);
        loadOffset(scope, offset);
    }

    public void expireOffsets(long nowMillis) {
        expiryCheckMillis = nowMillis;
        for (int scope = 0; scope < offsets.length; scope++) {
            if (active[scope] && nowMillis >= offsets[scope].getExpiryMillis()) {
                active[scope] = false;
                version++;
            }
        }
    }

    public void restore(Set<String> changedKeys) {
        Records.streamKeyNumbers(changedKeys, KEY_PREFIX)
                .forEach(scope -> loadOffset(
                        scope,
                        records.readRecord(KEY_PREFIX + scope, OffsetRecord.parser())
                                .orElseGet(OffsetRecord::getDefaultInstance)));
    }

    private void loadOffset(int scope, OffsetRecord offset) {
        version += active[scope] || offset.getFactorsCount() > 0 ? 1 : 0;
        offsets[scope] = offset;
        active[scope] = offset.getFactorsCount() > 0 && expiryCheckMillis < offset.getExpiryMillis();
    }
}
