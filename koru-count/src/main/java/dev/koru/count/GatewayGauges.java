package dev.koru.count;

import dev.koru.protocol.wire.RobotGauges;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Sums the gateways' gauges of the robots that send counters. While a partition's counts are delayed, these replace its gauges of
 * working and reporting robots, so that the events from the gateways have their working time. They also add the crashes that wait for it.
 *
 * <p>A large fleet sends nearly a row per robot and second, and few differ from the previous ones. So the rows are summed in one array,
 * and only the net changes reach the cohorts.
 */
final class GatewayGauges {
    /** The events of a gateway that is silent for this long do not arrive either. */
    private static final long SOURCE_TIMEOUT_MILLIS = 2500;

    /** Each selected cohort is visited this often, which renews the limited extrapolation of its working time. */
    private static final long REFRESH_PERIOD_MILLIS = 2000;

    /** A cohort has two slots in {@link #changes}, each with a model id and its change. */
    private static final int COHORT_FIELD_COUNT = 4;

    private record Source(String gatewayName, int shardIndex) {}

    private static final class Entry {
        final RobotGauges gauges;
        long arrivalMillis;

        Entry(RobotGauges gauges, long arrivalMillis) {
            this.gauges = gauges;
            this.arrivalMillis = arrivalMillis;
        }
    }

    private final FleetCounts fleet;
    private final Map<Source, Entry> entries = new HashMap<>();

    /** The cohorts that an entry has listed, since their partition's gauges last applied. */
    private final BitSet cohortIds = new BitSet();

    private final BitSet changedCohortIds = new BitSet();
    private BitSet selectedCohortIds = new BitSet();

    /** The net changes since {@link #applyGauges}: the reporting robots times 2^32, plus the working ones. A slot with 0 is free. */
    private long[] changes = {};

    private int nextRefreshId;
    private long refreshMillis;

    GatewayGauges(FleetCounts fleet) {
        this.fleet = fleet;
    }

    void setGauges(String gatewayName, RobotGauges gauges) {
        Entry previous =
                entries.put(new Source(gatewayName, gauges.getShardIndex()), new Entry(gauges, fleet.getTimeMillis()));
        if (previous != null) {
            addGauges(previous.gauges, -1);
        }
        addGauges(gauges, 1);
    }

    /** Makes the next {@link #applyGauges} visit the cohort. */
    void markChanged(int cohortId) {
        changedCohortIds.set(cohortId);
    }

    /**
     * Applies the sums to the selected cohorts, and restores the partitions' gauges in the others.
     *
     * @param selector gets the ids of the cohorts with gauges, and clears those that are not selected
     */
    void applyGauges(Consumer<BitSet> selector) {
        for (Iterator<Entry> iterator = entries.values().iterator(); iterator.hasNext(); ) {
            Entry entry = iterator.next();
            if (fleet.getTimeMillis() - entry.arrivalMillis > SOURCE_TIMEOUT_MILLIS) {
                addGauges(entry.gauges, -1);
                iterator.remove();
            }
        }
        if (cohortIds.isEmpty()) {
            return;
        }
        applyChanges();
        BitSet selectedIds = (BitSet) cohortIds.clone();
        selector.accept(selectedIds);
        markRefreshedCohorts();
        changedCohortIds.and(selectedIds);
        selectedCohortIds.xor(selectedIds);
        changedCohortIds.or(selectedCohortIds);
        selectedCohortIds = selectedIds;
        for (int id = changedCohortIds.nextSetBit(0); id >= 0; id = changedCohortIds.nextSetBit(id + 1)) {
            fleet.getCohort(id).selectGauges(selectedIds.get(id));
        }
        changedCohortIds.clear();
        if (entries.isEmpty()) {
            cohortIds.and(selectedIds);
        }
    }

    void shiftClock(long shiftMillis) {
        entries.values().forEach(entry -> entry.arrivalMillis += shiftMillis);
        refreshMillis += shiftMillis;
    }

    private void addGauges(RobotGauges gauges, int sign) {
        for (RobotGauges.Crashes crashes : gauges.getCrashesList()) {
            cohortIds.set(crashes.getCohortId());
            markChanged(crashes.getCohortId());
            fleet.getCohort(crashes.getCohortId())
                    .reserveModel(crashes.getModelId())
                    .addGatewayCrashes(crashes, sign);
        }
        for (int index = 0; index < gauges.getCohortIdsCount(); index++) {
            addChange(
                    gauges.getCohortIds(index),
                    gauges.getModelIds(gauges.getModelIndexes(index)),
                    sign
                            * (((long) gauges.getReportingCounts(index) << Integer.SIZE)
                                    + gauges.getWorkingCounts(index)));
        }
    }

    private void addChange(int cohortId, long modelId, long change) {
        int first = cohortId * COHORT_FIELD_COUNT;
        if (first >= changes.length) {
            changes = Arrays.copyOf(changes, (cohortId + 1 + cohortId / 4) * COHORT_FIELD_COUNT);
        }
        int second = first + 2;
        int slot =
                changes[first] != modelId && (changes[second] == modelId || changes[first + 1] != 0) ? second : first;
        if (changes[slot] != modelId) {
            applyChange(slot);
            changes[slot] = modelId;
        }
        changes[slot + 1] += change;
        cohortIds.set(cohortId);
    }

    private void applyChanges() {
        for (int slot = 0; slot < changes.length; slot += 2) {
            applyChange(slot);
        }
    }

    private void applyChange(int slot) {
        long change = changes[slot + 1];
        if (change != 0) {
            int cohortId = slot / COHORT_FIELD_COUNT;
            int workingChange = (int) change;
            fleet.getCohort(cohortId)
                    .reserveModel(changes[slot])
                    .addGatewayRobots((int) ((change - workingChange) >> Integer.SIZE), workingChange);
            changes[slot + 1] = 0;
            markChanged(cohortId);
        }
    }

    /** The cohorts take turns, so that no call visits the whole fleet. */
    private void markRefreshedCohorts() {
        int idLimit = cohortIds.length();
        long elapsedMillis = Math.min(REFRESH_PERIOD_MILLIS, fleet.getTimeMillis() - refreshMillis);
        refreshMillis = fleet.getTimeMillis();
        int firstId = nextRefreshId % idLimit;
        nextRefreshId = firstId + (int) ((idLimit * elapsedMillis + REFRESH_PERIOD_MILLIS - 1) / REFRESH_PERIOD_MILLIS);
        changedCohortIds.set(firstId, nextRefreshId);
        changedCohortIds.set(0, Math.max(0, nextRefreshId - idLimit));
    }
}
