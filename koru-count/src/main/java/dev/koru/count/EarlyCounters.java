package dev.koru.count;

import dev.koru.protocol.wire.RobotCounters;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.ObjLongConsumer;

/**
 * Delays the gateways' copies of counters that have overtaken the gauges of a switch. Those come from the partition, so the first
 * events on a model would otherwise meet a cohort in which no robot works on it, and look like a rise. The partition's copy brings
 * both. The delayed one matters only if that does not arrive.
 */
final class EarlyCounters {
    /** By this age, either the partition has published a summary, or the gateways' gauges have replaced its own. */
    static final long DELAY_MILLIS = 2250;

    /** Further copies are not delayed: no lag of a gauge explains so many events. */
    private static final int MAX_COPY_COUNT = 1 << 16;

    private static final class Copy {
        final RobotCounters counters;
        long endMillis;

        Copy(RobotCounters counters, long endMillis) {
            this.counters = counters;
            this.endMillis = endMillis;
        }
    }

    private final FleetCounts fleet;
    private final Queue<Copy> copies = new ArrayDeque<>();

    EarlyCounters(FleetCounts fleet) {
        this.fleet = fleet;
    }

    /** Keeps {@code counters}, whose reports ended {@code ageMillis} ago, and returns true, if the gauges may lack its switch. */
    boolean tryDelay(RobotCounters counters, long ageMillis) {
        if (counters.getCounts().getWorkingMillis() + ageMillis >= DELAY_MILLIS || copies.size() == MAX_COPY_COUNT) {
            return false;
        }
        CohortCounts cohort = fleet.getCohort(counters.getCohortId());
        return cohort.getModel(counters.getModelId()).getRobotCount(RobotGauge.REPORTING)
                        < cohort.getRobotCount(RobotGauge.REPORTING)
                && copies.add(new Copy(counters, fleet.getTimeMillis() - ageMillis));
    }

    /** Passes each copy whose delay has ended to {@code receiver}, with its age. */
    void releaseDueCopies(ObjLongConsumer<RobotCounters> receiver) {
        while (!copies.isEmpty() && fleet.getTimeMillis() - copies.element().endMillis >= DELAY_MILLIS) {
            Copy copy = copies.remove();
            receiver.accept(copy.counters, fleet.getTimeMillis() - copy.endMillis);
        }
    }

    void removeCopies(PartitionStream partition) {
        copies.removeIf(copy -> partition.hasCohort(copy.counters.getCohortId()));
    }

    void shiftClock(long shiftMillis) {
        copies.forEach(copy -> copy.endMillis += shiftMillis);
    }
}
