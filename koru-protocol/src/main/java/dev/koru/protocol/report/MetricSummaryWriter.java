package dev.koru.protocol.report;

import com.google.protobuf.ByteString;
import dev.koru.protocol.wire.Summary;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Folds the readings of consecutive reports into {@code Summary.metrics}. A counter is its {@link MetricTag} and its sum.
 * Measured values are the tag, their number, their maximum and, if there are others, one of those at random. For any
 * function f, f(maximum) + (count - 1) f(sample) then estimates the sum of f without bias. Not thread-safe.
 */
public final class MetricSummaryWriter {
    private static final int MAX_ENTRY_BYTES = 8;

    private final RandomGenerator random;
    private final List<Accumulator> accumulators = new ArrayList<>(0);
    private MetricNames names = MetricNames.EMPTY;

    public MetricSummaryWriter(RandomGenerator random) {
        this.random = random;
    }

    /** Returns true if {@link #addReadings} would keep every reading of {@code report} and since the last drain. */
    public boolean canKeepReadings(HealthReport report) {
        return names.hasNamesOf(report) || fitsOneList(streamNames(report));
    }

    /** Like {@link #canKeepReadings}, for the counters above zero. */
    public boolean canKeepEvents(HealthReport report) {
        return fitsOneList(streamEventNames(report));
    }

    /** If the names since the last drain exceed {@link MetricNames#MAX_COUNT}, counters above zero have priority. */
    public void addReadings(HealthReport report) {
        if (!names.hasNamesOf(report)) {
            List<String> union =
                    Stream.concat(streamNames(report), names.names().stream()).toList();
            names = MetricNames.selectNames(
                    fitsOneList(union.stream())
                            ? union.stream()
                            : Stream.concat(streamEventNames(report), streamNames(report)));
            accumulators.removeIf(accumulator -> names.findIndex(accumulator.name) < 0);
        }
        for (MetricReading reading : report.readings()) {
            if (names.findIndex(reading.name()) >= 0 && !tryMergeReading(reading)) {
                Accumulator added = new Accumulator(reading.name(), reading.isCounter());
                added.addReading(reading.value());
                accumulators.add(added);
            }
        }
    }

    /** Adds {@code reading} if there has been one of its name and kind since the last drain. Returns whether it did. */
    public boolean tryMergeReading(MetricReading reading) {
        Accumulator accumulator = findAccumulator(reading);
        if (accumulator != null) {
            accumulator.addReading(reading.value());
        }
        return accumulator != null;
    }

    /** Moves the readings since the last call into {@code summary}. */
    public void drainInto(Summary.Builder summary) {
        if (accumulators.isEmpty()) {
            return;
        }
        ByteBuffer output = ByteBuffer.allocate(MAX_ENTRY_BYTES * accumulators.size());
        accumulators.forEach(accumulator -> accumulator.writeTo(output));
        accumulators.clear();
        summary.setMetricNames(names.encoded()).setMetrics(ByteString.copyFrom(output.flip()));
    }

    private static boolean fitsOneList(Stream<String> names) {
        return names.distinct().count() <= MetricNames.MAX_COUNT;
    }

    private Stream<String> streamNames(HealthReport report) {
        return Stream.concat(
                accumulators.stream().map(accumulator -> accumulator.name),
                report.readings().stream().map(MetricReading::name));
    }

    private Stream<String> streamEventNames(HealthReport report) {
        return Stream.concat(
                accumulators.stream()
                        .filter(accumulator -> accumulator.isCounter && accumulator.count > 0)
                        .map(accumulator -> accumulator.name),
                report.readings().stream()
                        .filter(reading -> reading.isCounter() && reading.value() > 0)
                        .map(MetricReading::name));
    }

    private @Nullable Accumulator findAccumulator(MetricReading reading) {
        for (Accumulator accumulator : accumulators) {
            if (accumulator.isCounter == reading.isCounter() && accumulator.name.equals(reading.name())) {
                return accumulator;
            }
        }
        return null;
    }

    private final class Accumulator {
        private final String name;
        private final boolean isCounter;
        private int count;
        private double maximum = Double.NEGATIVE_INFINITY;
        private double sample;

        Accumulator(String name, boolean isCounter) {
            this.name = name;
            this.isCounter = isCounter;
        }

        void addReading(double value) {
            if (!isCounter && count > 0 && random.nextInt(count) == 0) {
                sample = Math.min(maximum, value);
            }
            maximum = Math.max(maximum, value);
            count = Math.min(RobotLimits.MAX_EVENT_COUNT, count + (isCounter ? (int) value : 1));
        }

        void writeTo(ByteBuffer output) {
            output.put((byte) MetricTag.createTag(names, name, isCounter));
            FieldWriter.writeVarint(count, output);
            if (!isCounter) {
                FieldWriter.writeValue(maximum, output);
            }
            if (!isCounter && count > 1) {
                FieldWriter.writeValue(sample, output);
            }
        }
    }
}
