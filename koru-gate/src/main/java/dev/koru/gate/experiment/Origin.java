package dev.koru.gate.experiment;

import dev.koru.count.CohortCounts;
import dev.koru.gate.design.NumberTables;
import dev.koru.gate.experiment.Observations.Field;
import dev.koru.gate.proto.TotalsRecord;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The cumulative counts of some cohorts at one time. Its getters return what has been added since, for the cohort in a
 * row. Because it is stored and the partitions' counts are durable, any replica can compute the same differences.
 */
public final class Origin {
    private static final int FIELD_COUNT = Field.values().length;
    private static final int WORKING_MILLIS = 0;
    private static final int CANDIDATE_MILLIS = 1;
    private static final int FIRST_METRIC_COLUMN = 2;

    /** The working time of a cohort that had not been published. Nothing is ever added to such a row. */
    private static final double UNKNOWN = -1;

    private final Observations observations;
    private final int[] cohorts;
    private final long timeMillis;
    private final double[][] columns;

    /** Reads {@code fields} of every metric now. The getters must not be asked for other fields. */
    public Origin(Observations observations, int[] cohorts, Field... fields) {
        this.observations = observations;
        this.cohorts = cohorts;
        timeMillis = observations.getTimeMillis();
        columns = new double
                [FIRST_METRIC_COLUMN + FIELD_COUNT * observations.getLayout().getMetricCount()][0];
        int metricCount = observations.getLayout().getMetricCount();
        columns[WORKING_MILLIS] = new double[cohorts.length];
        columns[CANDIDATE_MILLIS] = new double[cohorts.length];
        IntStream.range(0, metricCount)
                .forEach(metric -> Arrays.stream(fields)
                        .forEach(field -> columns[getColumn(field, metric)] = new double[cohorts.length]));
        // Row by row, because loading a cohort's counts into the CPU cache is the main cost.
        for (int row = 0; row < cohorts.length; row++) {
            CohortCounts cohort = observations.getCohort(cohorts[row]);
            columns[WORKING_MILLIS][row] =
                    cohort.isPublished() ? Math.rint(1000 * cohort.getWorkingSeconds()) : UNKNOWN;
            columns[CANDIDATE_MILLIS][row] =
                    Math.rint(1000 * observations.getCandidate(cohorts[row]).getWorkingSeconds());
            for (int metric = 0; metric < metricCount; metric++) {
                for (Field field : fields) {
                    columns[getColumn(field, metric)][row] = observations.readField(field, metric, cohorts[row]);
                }
            }
        }
    }

    public Origin(Observations observations, int[] cohorts, TotalsRecord record) {
        this.observations = observations;
        this.cohorts = cohorts;
        timeMillis = record.getTimeMillis();
        columns = NumberTables.decodeColumns(record.getTotals());
    }

    public TotalsRecord toRecord() {
        return TotalsRecord.newBuilder()
                .setTimeMillis(timeMillis)
                .setTotals(NumberTables.encodeColumns(columns, cohorts.length))
                .build();
    }

    public long getTimeMillis() {
        return timeMillis;
    }

    /** Returns whether a cohort that was unknown at this origin has been published since. */
    public boolean isIncomplete() {
        return IntStream.range(0, cohorts.length)
                .anyMatch(row -> columns[WORKING_MILLIS][row] == UNKNOWN
                        && observations.getCohort(cohorts[row]).isPublished());
    }

    public double getWorkingSeconds(int row) {
        return subtractOrigin(
                        Math.rint(1000 * observations.getWorkingSeconds(cohorts[row], false)), WORKING_MILLIS, row)
                / 1000;
    }

    public double getCandidateSeconds(int row) {
        return subtractOrigin(
                        Math.rint(1000 * observations.getWorkingSeconds(cohorts[row], true)), CANDIDATE_MILLIS, row)
                / 1000;
    }

    public double getIncrease(Field field, int metric, int row) {
        return subtractOrigin(observations.readField(field, metric, cohorts[row]), getColumn(field, metric), row);
    }

    private static int getColumn(Field field, int metric) {
        return FIRST_METRIC_COLUMN + metric * FIELD_COUNT + field.ordinal();
    }

    private double subtractOrigin(double total, int column, int row) {
        return columns[WORKING_MILLIS][row] == UNKNOWN
                        || !observations.getCohort(cohorts[row]).isPublished()
                ? 0
                : Math.max(0, total - columns[column][row]);
    }
}
