package dev.koru.count.history;

import com.google.protobuf.ByteString;
import dev.koru.count.StoredFormat;
import dev.koru.count.proto.CohortDay;
import dev.koru.count.proto.CohortHistory;
import dev.koru.count.proto.History;
import dev.koru.protocol.BuiltInMetrics;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Daily event counts and exposure per cohort, for the last week. Immutable. */
public final class FleetHistory {
    public static final FleetHistory EMPTY = new FleetHistory(Map.of());
    public static final long DAY_MILLIS = 86_400_000;
    /** The age of the oldest day that is kept. The newest day, which may be incomplete, has age 0. */
    public static final int MAX_AGE_DAYS = 7;

    static final int FORMAT_VERSION = 2;

    private final SortedMap<Integer, List<CohortDay>> daysByCohort = new TreeMap<>();

    /** Creates a history from each cohort's days, newest first. */
    public FleetHistory(Map<Integer, List<CohortDay>> daysByCohort) {
        daysByCohort.forEach((cohortId, days) -> {
            if (!days.isEmpty()) {
                this.daysByCohort.put(cohortId, List.copyOf(days));
            }
        });
    }

    /** Sums {@code rows} by cohort and day. Days are counted back from the newest row; older rows are ignored. */
    public static FleetHistory fromRows(List<HistoryRow> rows) {
        long newestMillis =
                rows.stream().mapToLong(HistoryRow::startMillis).max().orElse(0);
        Map<Integer, Map<Integer, List<HistoryRow>>> groups = new TreeMap<>();
        for (HistoryRow row : rows) {
            long ageDays = Long.divideUnsigned(newestMillis - row.startMillis(), DAY_MILLIS);
            if (ageDays <= MAX_AGE_DAYS && row.workingSeconds() > 0) {
                groups.computeIfAbsent(row.cohortId(), id -> new TreeMap<>())
                        .computeIfAbsent((int) ageDays, age -> new ArrayList<>())
                        .add(row);
            }
        }
        Map<Integer, List<CohortDay>> daysByCohort = new TreeMap<>();
        groups.forEach((cohortId, days) -> daysByCohort.put(
                cohortId,
                days.entrySet().stream()
                        .map(day -> sumRows(day.getKey(), day.getValue()))
                        .toList()));
        return new FleetHistory(daysByCohort);
    }

    /** Combines histories. For a cohort that is in several, the last one wins. */
    public static FleetHistory merge(List<FleetHistory> histories) {
        Map<Integer, List<CohortDay>> daysByCohort = new TreeMap<>();
        histories.forEach(history -> daysByCohort.putAll(history.daysByCohort));
        return new FleetHistory(daysByCohort);
    }

    /**
     * Parses the result of {@link #toBytes}.
     *
     * @throws IllegalArgumentException if {@code bytes} are malformed
     */
    public static FleetHistory fromBytes(byte[] bytes) {
        History message = StoredFormat.parseMessage("history", History.parser(), ByteString.copyFrom(bytes));
        StoredFormat.checkVersion("history", message.getFormatVersion(), FORMAT_VERSION);
        Map<Integer, List<CohortDay>> daysByCohort = new TreeMap<>();
        for (CohortHistory cohort : message.getCohortsList()) {
            int previousAge = -1;
            for (CohortDay day : cohort.getDaysList()) {
                if (day.getAgeDays() <= previousAge || !isValid(day)) {
                    throw new IllegalArgumentException("Malformed history: invalid day of age " + day.getAgeDays()
                            + " in cohort " + cohort.getCohortId());
                }
                previousAge = day.getAgeDays();
            }
            daysByCohort.put(cohort.getCohortId(), cohort.getDaysList());
        }
        return new FleetHistory(daysByCohort);
    }

    public byte[] toBytes() {
        History.Builder message = History.newBuilder().setFormatVersion(FORMAT_VERSION);
        daysByCohort.forEach((cohortId, days) -> message.addCohorts(
                CohortHistory.newBuilder().setCohortId(cohortId).addAllDays(days)));
        return message.build().toByteArray();
    }

    /** Returns the history without the days of age 0. */
    public FleetHistory omitCurrentDay() {
        Map<Integer, List<CohortDay>> closedDays = new TreeMap<>(daysByCohort);
        closedDays.replaceAll((cohortId, days) ->
                days.stream().filter(day -> day.getAgeDays() > 0).toList());
        return new FleetHistory(closedDays);
    }

    public int getCohortCount() {
        return daysByCohort.size();
    }

    /** Returns the days of a cohort, newest first; empty if it has no history. */
    public List<CohortDay> getDays(int cohortId) {
        return daysByCohort.getOrDefault(cohortId, List.of());
    }

    private static CohortDay sumRows(int ageDays, List<HistoryRow> rows) {
        float workingSeconds =
                (float) rows.stream().mapToDouble(HistoryRow::workingSeconds).sum();
        CohortDay.Builder day = CohortDay.newBuilder()
                .setAgeDays(ageDays)
                .setWorkingSeconds(workingSeconds)
                .setPickAttemptCount(
                        rows.stream().mapToLong(HistoryRow::pickAttemptCount).sum());
        int maxMetricId = rows.stream()
                .flatMap(row -> row.customCounts().keySet().stream())
                .reduce(BuiltInMetrics.CRASH, Math::max);
        for (int id = 0; id <= maxMetricId; id++) {
            int metricId = id;
            day.addEventCounts(
                    rows.stream().mapToLong(row -> row.getEventCount(metricId)).sum());
            day.addExposureSeconds(workingSeconds);
        }
        return day.build();
    }

    private static boolean isValid(CohortDay day) {
        return day.getAgeDays() <= MAX_AGE_DAYS
                && day.getEventCountsCount() > BuiltInMetrics.CRASH
                && day.getExposureSecondsCount() == day.getEventCountsCount()
                && day.getDistinctCountsList().stream().allMatch(count -> count >= 0)
                && day.getPickAttemptCount() >= 0
                && isFiniteAndNonnegative(day.getWorkingSeconds())
                && day.getEventCountsList().stream().allMatch(count -> count >= 0)
                && day.getMeanValuesMap().values().stream().allMatch(FleetHistory::isFiniteAndNonnegative)
                && day.getExposureSecondsList().stream().allMatch(FleetHistory::isFiniteAndNonnegative);
    }

    private static boolean isFiniteAndNonnegative(float value) {
        return value >= 0 && Float.isFinite(value);
    }
}
