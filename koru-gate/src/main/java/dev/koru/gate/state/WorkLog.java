package dev.koru.gate.state;

import dev.koru.gate.experiment.Observations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.function.LongToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Samples of each cohort's cumulative working time, which thin out with age. Each replica keeps its own. */
public final class WorkLog {
    /** A sample is dropped once its neighbors are closer together than their age over this. */
    private static final int MAX_AGE_OVER_SPACING = 3;

    /** The same for a sample at which a series of {@linkplain #markSwitch switches} begins or ends. */
    private static final int MAX_AGE_OVER_SWITCH_SPACING = 12;

    /** The time between two samples, or since the last one. */
    public record Span(long startMillis, long endMillis, boolean hasSwitch) {}

    /** Two values per cohort, on all models and on the candidate, less {@link #firstSeconds}. */
    private static final class Sample {
        final long timeMillis;
        final float[] seconds;

        /** Whether robots switched between this sample and the next. */
        boolean precedesSwitch;

        Sample(long timeMillis, float[] seconds, boolean precedesSwitch) {
            this.precedesSwitch = precedesSwitch;
            this.timeMillis = timeMillis;
            this.seconds = seconds;
        }
    }

    /** The working time from a past time, which is interpolated between two samples, until now. */
    public final class Interval {
        private final Sample before;
        private final @Nullable Sample after;
        private final long startMillis;
        private final long afterMillis;
        private final double weight;

        private Interval(long startMillis, Sample before, @Nullable Sample after) {
            this.before = before;
            this.after = after;
            this.startMillis = Math.max(startMillis, before.timeMillis);
            afterMillis = after == null ? observations.getTimeMillis() : after.timeMillis;
            weight = (double) Math.max(0, startMillis - before.timeMillis)
                    / (double) Math.max(1, afterMillis - before.timeMillis);
        }

        public double getWorkingSeconds(int cohort) {
            return getIncrease(2 * cohort, weight);
        }

        /** Returns the working time on the candidate, or on all other models. */
        public double getModelSeconds(int cohort, boolean candidate) {
            double candidateSeconds = getIncrease(2 * cohort + 1, computeCandidateWeight(cohort));
            return candidate ? candidateSeconds : Math.max(0, getWorkingSeconds(cohort) - candidateSeconds);
        }

        /** A linear weight would move time between the models if the cohort switched between the two samples. */
        private double computeCandidateWeight(int cohort) {
            long sinceBeforeMillis = assignments.sumCandidateMillis(cohort, before.timeMillis);
            long betweenMillis = sinceBeforeMillis - assignments.sumCandidateMillis(cohort, afterMillis);
            return betweenMillis > 0
                    ? (double) (sinceBeforeMillis - assignments.sumCandidateMillis(cohort, startMillis))
                            / (double) betweenMillis
                    : weight;
        }

        private double getIncrease(int index, double afterWeight) {
            float current = readSeconds(index);
            double next = after == null ? current : after.seconds[index];
            return Math.max(0, current - before.seconds[index] - afterWeight * (next - before.seconds[index]));
        }
    }

    private final Observations observations;
    private final Assignments assignments;
    private final List<Sample> samples = new ArrayList<>();
    private final double[] firstSeconds;

    WorkLog(Observations observations, Assignments assignments) {
        this.assignments = assignments;
        this.observations = observations;
        firstSeconds = new double[2 * observations.getLayout().getCohortCount()];
        Arrays.fill(firstSeconds, Double.NaN);
        samples.add(readSample());
    }

    /** Continues {@code previous}, whose cohorts are the first of this log. The others have no earlier working time. */
    void inheritSamples(WorkLog previous) {
        System.arraycopy(previous.firstSeconds, 0, firstSeconds, 0, previous.firstSeconds.length);
        samples.clear();
        previous.samples.forEach(sample -> samples.add(new Sample(
                sample.timeMillis, Arrays.copyOf(sample.seconds, firstSeconds.length), sample.precedesSwitch)));
        recordSample(1);
    }

    /** Starts a cohort's log when it is first published, which after a restart is later than the first sample. */
    public void startCohort(int cohort) {
        if (Double.isNaN(firstSeconds[2 * cohort + 1])) {
            readSeconds(2 * cohort);
            readSeconds(2 * cohort + 1);
        }
    }

    /** Adds a sample unless the last one is younger than {@code intervalMillis}. */
    public void recordSample(long intervalMillis) {
        long nowMillis = observations.getTimeMillis();
        if (nowMillis - samples.get(samples.size() - 1).timeMillis < intervalMillis) {
            return;
        }
        samples.add(readSample());
        for (int index = samples.size() - 2; index > 0; index--) {
            long nextMillis = samples.get(index + 1).timeMillis;
            Sample previous = samples.get(index - 1);
            int ageOverSpacing = previous.precedesSwitch == samples.get(index).precedesSwitch
                    ? MAX_AGE_OVER_SPACING
                    : MAX_AGE_OVER_SWITCH_SPACING;
            if ((nextMillis - previous.timeMillis) * ageOverSpacing < nowMillis - nextMillis) {
                previous.precedesSwitch |= samples.remove(index).precedesSwitch;
            }
        }
    }

    /** Records that robots have switched since the last sample. */
    void markSwitch() {
        samples.get(samples.size() - 1).precedesSwitch = true;
    }

    /**
     * Moves a cohort's working time on the candidate, or on the other models, from before the last sample to after it, unless
     * robots switched then too. The counts that show a switch already include the first work on the new model.
     */
    void deferWork(int cohort, boolean candidate) {
        if (samples.size() < 2 || samples.get(samples.size() - 2).precedesSwitch) {
            return;
        }
        float[] before = samples.get(samples.size() - 2).seconds;
        float[] last = samples.get(samples.size() - 1).seconds;
        int index = 2 * cohort;
        if (candidate) {
            last[index] -= last[index + 1] - before[index + 1];
            last[index + 1] = before[index + 1];
        } else {
            last[index] = last[index + 1] + (before[index] - before[index + 1]);
        }
    }

    boolean hasOpenSwitch() {
        return samples.get(samples.size() - 1).precedesSwitch;
    }

    /** Omits spans of no duration. */
    public List<Span> listSpans() {
        return IntStream.range(0, samples.size())
                .mapToObj(index -> new Span(
                        samples.get(index).timeMillis,
                        index + 1 < samples.size() ? samples.get(index + 1).timeMillis : observations.getTimeMillis(),
                        samples.get(index).precedesSwitch))
                .filter(span -> span.startMillis() < span.endMillis())
                .toList();
    }

    public Interval getInterval(long startMillis) {
        int index = samples.size() - 1;
        while (index > 0 && samples.get(index).timeMillis > startMillis) {
            index--;
        }
        return new Interval(
                startMillis, samples.get(index), index + 1 < samples.size() ? samples.get(index + 1) : null);
    }

    /**
     * Returns a function from a past time to the sum, over {@code cohorts}, of their weights times their working time since
     * then, on the candidate or on all other models.
     */
    public LongToDoubleFunction sumWeighted(int[] cohorts, IntToDoubleFunction weightOfCohort, boolean candidate) {
        double[] weights = Arrays.stream(cohorts).mapToDouble(weightOfCohort).toArray();
        long[] times = LongStream.concat(
                        samples.stream().mapToLong(sample -> sample.timeMillis),
                        LongStream.of(observations.getTimeMillis()))
                .toArray();
        double[] sums = new double[times.length];
        for (int point = 0; point < sums.length; point++) {
            float[] seconds = point < samples.size() ? samples.get(point).seconds : null;
            for (int i = 0; i < cohorts.length; i++) {
                int index = 2 * cohorts[i];
                double candidateSeconds = seconds == null ? readSeconds(index + 1) : seconds[index + 1];
                sums[point] += weights[i]
                        * (candidate
                                ? candidateSeconds
                                : (seconds == null ? readSeconds(index) : seconds[index]) - candidateSeconds);
            }
        }
        return sinceMillis -> {
            int point = times.length - 2;
            while (point > 0 && times[point] > sinceMillis) {
                point--;
            }
            double weight = (double) Math.max(0, sinceMillis - times[point])
                    / (double) Math.max(1, times[point + 1] - times[point]);
            return Math.max(0, sums[sums.length - 1] - sums[point] - weight * (sums[point + 1] - sums[point]));
        };
    }

    private Sample readSample() {
        float[] seconds = new float[firstSeconds.length];
        for (int index = 0; index < seconds.length; index++) {
            seconds[index] = readSeconds(index);
        }
        return new Sample(observations.getTimeMillis(), seconds, false);
    }

    private float readSeconds(int index) {
        double seconds = observations.getWorkingSeconds(index / 2, index % 2 == 1);
        if (Double.isNaN(seconds)) {
            return 0;
        }
        if (Double.isNaN(firstSeconds[index])) {
            firstSeconds[index] = seconds;
        }
        return (float) (seconds - firstSeconds[index]);
    }
}
