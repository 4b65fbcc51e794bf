package dev.koru.gate.state;

import dev.koru.count.RobotGauge;
import dev.koru.gate.experiment.Draw;
import dev.koru.gate.experiment.Observations;
import dev.koru.gate.experiment.Observations.Field;
import dev.koru.gate.experiment.Origin;
import dev.koru.gate.experiment.Period;
import dev.koru.gate.proto.PeriodRecord;
import dev.koru.gate.proto.TotalsRecord;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of one period: its draw, and the origins from which it counts. Counting starts once the robots have
 * been seen to switch and a washout has passed, so it follows the fleet's real switch times.
 */
public final class Experiment {
    private static final double DENSE_SWITCHED_SHARE = 0.98;

    /** Sums are published this much later at most, and those from before a switch must not follow the origin. */
    private static final long SUM_DELAY_MILLIS = 2000;

    /** After this long, some robots may never switch, and half of them suffice. */
    private static final long STRAGGLER_TIMEOUT_MILLIS = 120_000;

    /** After this long, a period that must end counts whether or not its robots have switched. */
    private static final long SWITCH_TIMEOUT_MILLIS = 600_000;

    /** The test whether the robots have switched scans the draw, so it runs at most once per interval for each 10,000 cohorts. */
    private static final long SCAN_INTERVAL_MILLIS = 20;

    private static final long DENSE_SCAN_INTERVAL_MILLIS = 100;

    private static final int COHORTS_PER_SCAN_INTERVAL = 10_000;

    /** One origin, and the wait for it. */
    private final class Start {
        final String key;
        final long scanIntervalMillis;
        final Field[] fields;

        @Nullable
        Origin origin;

        long switchedMillis = Long.MAX_VALUE;
        long nextScanMillis = Long.MIN_VALUE;

        Start(String key, long scanIntervalMillis, Field... fields) {
            this.scanIntervalMillis = scanIntervalMillis;
            this.key = key + Records.ORIGIN_KEY_SUFFIX;
            this.fields = fields;
        }

        void observeSwitches(BooleanSupplier switched) {
            if (period != null
                    && origin == null
                    && switchedMillis == Long.MAX_VALUE
                    && observations.getTimeMillis() >= nextScanMillis) {
                nextScanMillis = observations.getTimeMillis()
                        + scanIntervalMillis * (period.getDraw().getDrawnCount() / COHORTS_PER_SCAN_INTERVAL);
                switchedMillis = switched.getAsBoolean() ? observations.getTimeMillis() : Long.MAX_VALUE;
            }
        }

        void awaitOrigin(BooleanSupplier switched, long washoutMillis) {
            observeSwitches(switched);
            if (period != null && origin == null && observations.getTimeMillis() - washoutMillis >= switchedMillis) {
                origin = new Origin(observations, getPeriod().getDraw().getCohorts(), fields);
                records.writeRecord(key, origin.toRecord());
            }
        }

        void readOrigin() {
            peakUnswitchedCount = 0;
            switchedMillis = Long.MAX_VALUE;
            origin = records.readRecord(key, TotalsRecord.parser())
                    .filter(record -> period != null && record.getTimeMillis() >= period.getDrawMillis())
                    .map(record ->
                            new Origin(observations, getPeriod().getDraw().getCohorts(), record))
                    .orElse(null);
        }
    }

    private final String periodKey;
    private final Observations observations;
    private final Records records;
    private final Start incidentStart;
    private final Start denseStart;
    private @Nullable Period period;
    private int peakUnswitchedCount;

    public Experiment(String key, Observations observations, Records records) {
        periodKey = key + "/period";
        this.observations = observations;
        this.records = records;
        incidentStart = new Start(
                key + "/incidents",
                SCAN_INTERVAL_MILLIS,
                Field.COUNTED,
                Field.CANDIDATE_COUNTED,
                Field.DEBOUNCED,
                Field.RECOUNTED,
                Field.DENOMINATOR);
        denseStart = new Start(key + "/sums", DENSE_SCAN_INTERVAL_MILLIS, Field.NUMERATOR, Field.DENOMINATOR);
    }

    public boolean isDrawn() {
        return period != null;
    }

    public Period getPeriod() {
        return Objects.requireNonNull(period, "No period is drawn");
    }

    public @Nullable Origin findOrigin() {
        return incidentStart.origin;
    }

    public @Nullable Origin findDenseOrigin() {
        return denseStart.origin;
    }

    public void startPeriod(Period newPeriod) {
        endPeriod();
        period = newPeriod;
        records.writeRecord(periodKey, newPeriod.toRecord());
    }

    public void endPeriod() {
        period = null;
        records.removeRecord(periodKey);
        for (Start start : List.of(incidentStart, denseStart)) {
            records.removeRecord(start.key);
            start.readOrigin();
        }
    }

    /** Returns whether counting cannot start, because posted incidents of the previous arms are still to be released. */
    public boolean awaitsEarlierIncidents() {
        return findOrigin() == null
                && observations.getOldestQueuedMillis() < getPeriod().getDrawMillis();
    }

    /**
     * Starts to count incidents {@code washoutMillis} after {@code switchedShare} of each arm's robots run its model.
     *
     * @param mustEnd whether to start after a timeout even if they never do
     */
    public void awaitOrigin(double switchedShare, long washoutMillis, boolean mustEnd) {
        incidentStart.awaitOrigin(
                () -> switchedShare == 0
                        || (hasSwitched(switchedShare, mustEnd)
                                && (mustEnd
                                        || getPeriod()
                                                .getDraw()
                                                .streamCanaryCohorts()
                                                .anyMatch(cohort -> observations.getWorkingCount(cohort) > 0))),
                washoutMillis);
    }

    /** Notes the time from which {@link #awaitOrigin} counts the washout of a period that must end, and saves nothing. */
    public void observeSwitches(double switchedShare) {
        incidentStart.observeSwitches(() -> hasSwitched(switchedShare, true));
    }

    /** Does what {@link #awaitOrigin} does, for sums. A switch interrupts work, so nearly every robot must have finished it, {@code pauseMillis} ago. */
    public void awaitDenseOrigin(boolean mustEnd, long pauseMillis) {
        denseStart.awaitOrigin(
                () -> hasSwitched(DENSE_SWITCHED_SHARE, mustEnd),
                SUM_DELAY_MILLIS
                        + Math.max(
                                pauseMillis, observations.getLayout().getSpec().getWarmUpMillis()));
    }

    /** Reads those of its records whose key passes {@code changed}. */
    public void readRecords(Predicate<String> changed) {
        boolean redrawn = changed.test(periodKey);
        if (redrawn) {
            period = records.readRecord(periodKey, PeriodRecord.parser())
                    .map(record -> new Period(observations.getLayout(), record))
                    .orElse(null);
        }
        Stream.of(incidentStart, denseStart)
                .filter(start -> redrawn || changed.test(start.key))
                .forEach(Start::readOrigin);
    }

    private boolean hasSwitched(double share, boolean mustEnd) {
        Draw draw = getPeriod().getDraw();
        long elapsedMillis = observations.getTimeMillis() - getPeriod().getDrawMillis();
        if (mustEnd && elapsedMillis >= SWITCH_TIMEOUT_MILLIS) {
            return true;
        }
        int[] robotCounts = new int[2];
        int[] candidateCounts = new int[2];
        for (int row = 0; row < draw.getDrawnCount(); row++) {
            int arm = draw.isCanary(row) ? 1 : 0;
            robotCounts[arm] += observations.getCohort(draw.getCohorts()[row]).getRobotCount(RobotGauge.REPORTING);
            candidateCounts[arm] +=
                    observations.getCandidate(draw.getCohorts()[row]).getRobotCount(RobotGauge.REPORTING);
        }
        int unswitchedCount = robotCounts[1] - candidateCounts[1] + candidateCounts[0];
        peakUnswitchedCount = Math.max(peakUnswitchedCount, unswitchedCount);
        boolean switched = candidateCounts[1] >= share * robotCounts[1]
                && robotCounts[0] - candidateCounts[0] >= share * robotCounts[0];
        return (mustEnd || candidateCounts[1] > 0)
                && (switched
                        || (elapsedMillis >= STRAGGLER_TIMEOUT_MILLIS
                                && 2 * unswitchedCount <= (mustEnd ? peakUnswitchedCount : robotCounts[1])));
    }
}
