package dev.koru.count;

import dev.koru.protocol.wire.RobotGauges;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Sums the gateways' gauges of the robots that send counters. While a partition's counts are delayed, these replace its gauges of
 * working and reporting robots, so that the events from the gateways have their working time. They also add the crashes that wait for it.
 */
final class GatewayGauges {
    /** The events of a gateway that is silent for this long do not arrive either. */
    private static final long SOURCE_TIMEOUT_MILLIS = 2500;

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

    /** Applies the sums to the cohorts that {@code isDelayed} selects by id, and restores the partitions' gauges in the others. */
    void applyGauges(IntPredicate isDelayed) {
        for (Iterator<Entry> iterator = entries.values().iterator(); iterator.hasNext(); ) {
            Entry entry = iterator.next();
            if (fleet.getTimeMillis() - entry.arrivalMillis > SOURCE_TIMEOUT_MILLIS) {
                addGauges(entry.gauges, -1);
                iterator.remove();
            }
        }
        for (int id = cohortIds.nextSetBit(0); id >= 0; id = cohortIds.nextSetBit(id + 1)) {
            CohortCounts cohort = fleet.getCohort(id);
            boolean delayed = isDelayed.test(id);
            cohort.selectGauges(delayed);
            cohortIds.set(id, delayed || !entries.isEmpty());
        }
    }

    void shiftClock(long shiftMillis) {
        entries.values().forEach(entry -> entry.arrivalMillis += shiftMillis);
    }

    private void addGauges(RobotGauges gauges, int sign) {
        for (RobotGauges.Crashes crashes : gauges.getCrashesList()) {
            cohortIds.set(crashes.getCohortId());
            fleet.getCohort(crashes.getCohortId())
                    .reserveModel(crashes.getModelId())
                    .addGatewayCrashes(crashes, sign);
        }
        for (int index = 0; index < gauges.getCohortIdsCount(); index++) {
            cohortIds.set(gauges.getCohortIds(index));
            fleet.getCohort(gauges.getCohortIds(index))
                    .reserveModel(gauges.getModelIds(gauges.getModelIndexes(index)))
                    .addGatewayRobots(sign * gauges.getReportingCounts(index), sign * gauges.getWorkingCounts(index));
        }
    }
}
