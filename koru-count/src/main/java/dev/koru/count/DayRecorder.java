package dev.koru.count;

import com.google.protobuf.ByteString;
import dev.koru.count.history.FleetHistory;
import dev.koru.count.proto.CohortDay;
import dev.koru.count.proto.CohortHistory;
import dev.koru.count.proto.CounterSnapshot;
import dev.koru.count.proto.CounterSnapshot.ReplacedHistory;
import dev.koru.count.proto.ReleasedSnapshot;
import dev.koru.protocol.BuiltInMetrics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides a cohort's counts on its known-good model into days. A day without such work is skipped, so time on a candidate
 * never ages the history out. If the previous known-good model returns, so does its history, without the events of the model
 * that was rolled back.
 */
final class DayRecorder {
    // Totals are the working seconds and the pick attempts, then for each metric id its debounced events, its
    // counted events, its numerator and its denominator.
    private static final int SECONDS = 0;
    private static final int PICK_ATTEMPTS = 1;
    private static final int FIRST_METRIC = 2;
    private static final int METRIC_FIELD_COUNT = 4;

    /** Twice the default watch. An older history would predict less than that of another model. */
    private static final int MAX_REPLACED_AGE_DAYS = 14;

    /** The reports of a candidate that has been withdrawn count in the tests for this long. */
    private static final long RESUME_DELAY_MILLIS = EventCounter.MAX_CURRENT_AGE_MILLIS;

    private final CohortCounts counts;
    private long modelId = CountedCohort.ANY_MODEL;
    private double[] openDay = new double[0];

    /** The totals up to which {@link #openDay} has been recorded. */
    private double[] recordedTotals = new double[0];

    /** A serialized {@link CohortHistory}, which takes a quarter of the memory of the parsed days. */
    private ByteString closedDays = ByteString.EMPTY;

    private @Nullable ReplacedHistory replaced;

    /** Positive while nothing is recorded. */
    private long resumeMillis;

    DayRecorder(CohortCounts counts) {
        this.counts = counts;
    }

    static List<CohortDay> parseDays(ByteString encoded) {
        return StoredFormat.parseMessage("history", CohortHistory.parser(), encoded)
                .getDaysList();
    }

    void setModelId(long newModelId) {
        if (newModelId == modelId) {
            return;
        }
        ReplacedHistory previous = replaced;
        openDay = computeOpenDay();
        replaced = modelId == CountedCohort.ANY_MODEL
                ? null
                : ReplacedHistory.newBuilder()
                        .setModelId(modelId)
                        .setClosedDays(closedDays)
                        .addAllOpenDay(Arrays.stream(openDay).boxed().toList())
                        .build();
        if (previous != null && previous.getModelId() == newModelId) {
            closedDays = previous.getClosedDays();
            openDay = toArray(previous.getOpenDayList());
        }
        modelId = newModelId;
        recordedTotals = readTotals();
    }

    /** The counts are by the model of one component, so they cannot omit the robots on another component's candidate. */
    void setPaused(boolean paused, long nowMillis) {
        if (paused) {
            openDay = computeOpenDay();
            resumeMillis = Long.MAX_VALUE;
        } else if (resumeMillis == Long.MAX_VALUE) {
            resumeMillis = nowMillis + RESUME_DELAY_MILLIS;
        }
    }

    void resumeIfDue(long nowMillis) {
        if (resumeMillis > 0 && nowMillis >= resumeMillis) {
            resumeMillis = 0;
            recordedTotals = readTotals();
        }
    }

    /** The result lists all days up to now, newest first, on any thread. */
    Supplier<List<CohortDay>> captureDays() {
        double[] totals = computeOpenDay();
        ByteString capturedDays = closedDays;
        return () -> Stream.concat(
                        totals[SECONDS] > 0 ? Stream.of(createDay(totals)) : Stream.empty(),
                        parseDays(capturedDays).stream())
                .toList();
    }

    void closeDay() {
        // A few robots that lag behind their cohort must not displace full days. Their work joins the next day.
        double newestSeconds = parseDays(closedDays).stream()
                .findFirst()
                .map(CohortDay::getWorkingSeconds)
                .orElse(0f);
        if (computeOpenDay()[SECONDS] > newestSeconds / 10) {
            replaceDays(captureDays().get());
            replaced = replaced == null || replaced.getAgeDays() >= MAX_REPLACED_AGE_DAYS
                    ? null
                    : replaced.toBuilder().setAgeDays(replaced.getAgeDays() + 1).build();
        }
    }

    /** Replaces the history of every model by {@code days}. */
    void importDays(List<CohortDay> days) {
        replaceDays(days);
        replaced = null;
    }

    /** Replaces all days by {@code days}, one day older, and opens an empty day. */
    private void replaceDays(List<CohortDay> days) {
        CohortHistory.Builder history = CohortHistory.newBuilder();
        days.stream()
                .filter(day -> day.getAgeDays() < FleetHistory.MAX_AGE_DAYS)
                .forEach(day -> history.addDays(day.toBuilder().setAgeDays(day.getAgeDays() + 1)));
        closedDays = history.build().toByteString();
        openDay = new double[0];
        recordedTotals = readTotals();
    }

    void saveState(CounterSnapshot.Cohort.Builder state) {
        state.setKnownGoodModelId(modelId).setClosedDays(closedDays).setHistoryResumeMillis(resumeMillis);
        Arrays.stream(openDay).forEach(state::addOpenDay);
        Arrays.stream(recordedTotals).forEach(state::addRecordedTotals);
        if (replaced != null) {
            state.setReplacedHistory(replaced);
        }
    }

    void restoreState(CounterSnapshot.Cohort state) {
        modelId = state.getKnownGoodModelId();
        closedDays = state.getClosedDays();
        resumeMillis = state.getHistoryResumeMillis();
        openDay = toArray(state.getOpenDayList());
        recordedTotals = toArray(state.getRecordedTotalsList());
        replaced = state.hasReplacedHistory() ? state.getReplacedHistory() : null;
    }

    private static double[] toArray(List<Double> values) {
        return values.stream().mapToDouble(Double::doubleValue).toArray();
    }

    /** Returns the open day of a snapshot of 1197fe1 in this class's layout. Its counted events are an estimate. */
    static List<Double> convertOpenDay(ReleasedSnapshot.Cohort cohort) {
        List<Double> totals = new ArrayList<>();
        totals.add(sumOpenDay(cohort, released -> (double) released.getActiveMillis()) / 1000);
        totals.add(sumOpenDay(cohort, released -> (double) released.getPickAttemptCount()));
        IntStream.range(0, cohort.getOpenDay().getEventCountsCount()).forEach(metricId -> {
            double count = sumOpenDay(cohort, released -> (double) released.getEventCounts(metricId));
            totals.addAll(List.of(count, count * DistinctFilter.getPassingShare(cohort.getRobotsCount()), 0.0, 0.0));
        });
        return totals;
    }

    private static double sumOpenDay(ReleasedSnapshot.Cohort cohort, ToDoubleFunction<ReleasedSnapshot.Totals> field) {
        return field.applyAsDouble(cohort.getOpenDay())
                + (cohort.hasRecordingStart()
                        ? field.applyAsDouble(cohort.getTotals()) - field.applyAsDouble(cohort.getRecordingStart())
                        : 0);
    }

    private static CohortDay createDay(double[] totals) {
        CohortDay.Builder day = CohortDay.newBuilder()
                .setWorkingSeconds((float) totals[SECONDS])
                .setPickAttemptCount(Math.round(totals[PICK_ATTEMPTS]));
        int eventEnd = totals.length;
        while (eventEnd > getIndex(BuiltInMetrics.CRASH + 1) && totals[eventEnd - METRIC_FIELD_COUNT] == 0) {
            eventEnd -= METRIC_FIELD_COUNT;
        }
        for (int metricId = 0; getIndex(metricId) < totals.length; metricId++) {
            int index = getIndex(metricId);
            if (index < eventEnd) {
                day.addEventCounts(Math.round(totals[index]))
                        .addDistinctCounts(Math.round(totals[index + 1]))
                        .addExposureSeconds((float) totals[SECONDS]);
            }
            if (totals[index + 2] > 0 && totals[index + 3] > 0) {
                day.putMeanValues(metricId, (float) (totals[index + 2] / totals[index + 3]));
            }
        }
        return day.build();
    }

    private static int getIndex(int metricId) {
        return FIRST_METRIC + METRIC_FIELD_COUNT * metricId;
    }

    private double[] computeOpenDay() {
        double[] totals = readTotals();
        double[] recorded = Arrays.copyOf(recordedTotals, totals.length);
        double[] day = Arrays.copyOf(openDay, totals.length);
        if (resumeMillis == 0) {
            Arrays.setAll(day, index -> day[index] + Math.max(0, totals[index] - recorded[index]));
        }
        return day;
    }

    private double[] readTotals() {
        boolean anyModel = modelId == CountedCohort.ANY_MODEL;
        ModelCounts model = counts.getModel(modelId);
        int metricIdLimit = Math.max(
                BuiltInMetrics.CRASH + 1,
                Math.max(counts.getMetricIdLimit(), counts.getSums().getMetricIdLimit()));
        double[] totals = new double[getIndex(metricIdLimit)];
        totals[SECONDS] = anyModel ? counts.getWorkingSeconds() : model.getWorkingSeconds();
        totals[PICK_ATTEMPTS] = counts.getSums().getDenominator(BuiltInMetrics.PICK_FAILURE);
        for (int metricId = 0; metricId < metricIdLimit; metricId++) {
            int index = getIndex(metricId);
            totals[index] =
                    (double) (anyModel ? counts.getDebouncedCount(metricId) : model.getDebouncedCount(metricId));
            totals[index + 1] = (double) (anyModel ? counts.getEventCount(metricId) : model.getEventCount(metricId));
            totals[index + 2] = counts.getSums().getNumerator(metricId);
            totals[index + 3] = counts.getSums().getDenominator(metricId);
        }
        return totals;
    }
}
