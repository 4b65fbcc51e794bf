package dev.koru.gate.monitor;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.koru.gate.Metric;
import dev.koru.gate.history.FleetHistory;
import dev.koru.gate.history.HistoryTotals;
import dev.koru.gate.proto.CohortDay;
import dev.koru.gate.proto.CohortHistory;
import dev.koru.gate.proto.CohortSnapshot;
import dev.koru.gate.proto.Counters;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Divides one cohort's counters and A/A excursions into days. It pauses while the cohort runs a candidate. */
final class HistoryRecorder {
    /** With less history, the excursions would measure the error of the baseline. */
    private static final double MIN_BASELINE_SECONDS_PER_ROBOT = 4 * 3600;

    final ExcursionTracker excursions = new ExcursionTracker();

    private final double[] baselineRates = new double[Metric.COUNT];
    private double baselineSeconds;
    private double pickAttemptRate;
    /** A serialized {@link CohortHistory}, which takes a quarter of the memory of the parsed days. */
    private ByteString closedDays = ByteString.EMPTY;

    private Counters openDay = CohortCounters.ZERO;
    private @Nullable Counters recordingStart = CohortCounters.ZERO;

    HistoryRecorder() {
        setClosedDays(List.of());
    }

    boolean isRecording() {
        return recordingStart != null;
    }

    void setRecording(boolean recording, Counters current) {
        openDay = computeOpenDay(current);
        recordingStart = recording ? current : null;
    }

    /** Returns the rate of the days before the current one, per at-risk robot-second. */
    double getBaselineRate(Metric metric) {
        return baselineRates[metric.ordinal()];
    }

    double getPickAttemptRate() {
        return pickAttemptRate;
    }

    /** Returns whether the cohort takes part in its site's A/A tests. */
    boolean isTestable(int robotCount) {
        return isRecording() && baselineSeconds >= MIN_BASELINE_SECONDS_PER_ROBOT * robotCount;
    }

    /** The result lists all days up to now, newest first, on any thread. */
    Supplier<List<CohortDay>> captureDays(Counters current) {
        List<CohortDay> days = new ArrayList<>();
        Counters counters = computeOpenDay(current);
        if (counters.getActiveMillis() > 0) {
            CohortDay.Builder day = CohortDay.newBuilder()
                    .addAllEventCounts(counters.getEventCountsList())
                    .setWorkingSeconds(counters.getActiveMillis() / 1000f)
                    .setPickAttemptCount(counters.getPickAttemptCount());
            excursions.recordResults(day);
            counters.getExposureMillisList().forEach(millis -> day.addExposureSeconds(millis / 1000f));
            days.add(day.build());
        }
        ByteString capturedDays = closedDays;
        return () ->
                Stream.concat(days.stream(), parseDays(capturedDays).stream()).toList();
    }

    /** Replaces all days by {@code days}, aged by {@code elapsedDays}, and opens an empty day. */
    void startDay(List<CohortDay> days, long elapsedDays, Counters current) {
        setClosedDays(days.stream()
                .filter(day -> day.getAgeDays() + elapsedDays <= FleetHistory.MAX_AGE_DAYS)
                .map(day -> day.toBuilder()
                        .setAgeDays((int) (day.getAgeDays() + elapsedDays))
                        .build())
                .toList());
        openDay = CohortCounters.ZERO;
        recordingStart = isRecording() ? current : null;

        excursions.startDay();
    }

    void saveState(CohortSnapshot.Builder state) {
        state.setClosedDays(closedDays).setOpenDay(openDay);
        excursions.saveState(state);
        if (recordingStart != null) {
            state.setRecordingStart(recordingStart);
        }
    }

    void restoreState(CohortSnapshot state) {
        setClosedDays(parseDays(state.getClosedDays()));
        openDay = state.getOpenDay();
        recordingStart = state.hasRecordingStart() ? state.getRecordingStart() : null;

        excursions.restoreState(state);
    }

    private Counters computeOpenDay(Counters current) {
        return recordingStart == null ? openDay : CohortCounters.addInterval(openDay, recordingStart, current);
    }

    private static List<CohortDay> parseDays(ByteString encoded) {
        try {
            return CohortHistory.parseFrom(encoded).getDaysList();
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("The serialized history is malformed", e);
        }
    }

    private void setClosedDays(List<CohortDay> days) {
        closedDays = CohortHistory.newBuilder().addAllDays(days).build().toByteString();
        baselineSeconds = HistoryTotals.sumWorkingSeconds(days);
        pickAttemptRate = HistoryTotals.computePickAttemptRate(days);
        for (Metric metric : Metric.ALL) {
            baselineRates[metric.ordinal()] =
                    HistoryTotals.sumDays(days, metric).estimateRate(HistoryTotals.DEFAULT_RATE);
        }
    }
}
