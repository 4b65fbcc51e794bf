package dev.koru.ingest.state;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.koru.ingest.proto.PartitionConfiguration;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.RepeatedRollout;
import java.io.IOException;
import java.util.Arrays;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Each robot's raw event counts by metric, under the last {@link #MODEL_COUNT} models on which it had an event. */
final class RobotIncidents {
    static final int MODEL_COUNT = 3;

    /** A robot has {@link #MODEL_COUNT} adjacent elements in each array, the most recent model first. */
    private long[] modelIds = {};

    private final SortedMap<Integer, int[]> countsByMetric = new TreeMap<>();

    static RobotIncidents readFrom(CodedInputStream input) throws IOException {
        RobotIncidents incidents = new RobotIncidents();
        long[] distinctIds = new long[input.readUInt32()];
        for (int index = 0; index < distinctIds.length; index++) {
            distinctIds[index] = input.readInt64();
        }
        incidents.modelIds = Arrays.stream(readIntegers(input))
                .mapToLong(index -> distinctIds[index])
                .toArray();
        for (int metricId : readIntegers(input)) {
            incidents.countsByMetric.put(metricId, readIntegers(input));
        }
        return incidents;
    }

    void writeTo(CodedOutputStream output) throws IOException {
        long[] distinctIds = Arrays.stream(modelIds).distinct().sorted().toArray();
        output.writeUInt32NoTag(distinctIds.length);
        for (long modelId : distinctIds) {
            output.writeInt64NoTag(modelId);
        }
        writeIntegers(
                Arrays.stream(modelIds)
                        .mapToInt(id -> Arrays.binarySearch(distinctIds, id))
                        .toArray(),
                output);
        writeIntegers(
                countsByMetric.keySet().stream().mapToInt(Integer::intValue).toArray(), output);
        for (int[] counts : countsByMetric.values()) {
            writeIntegers(counts, output);
        }
    }

    RobotIncidents createCopy() {
        RobotIncidents copy = new RobotIncidents();
        copy.modelIds = modelIds.clone();
        countsByMetric.forEach((metricId, counts) -> copy.countsByMetric.put(metricId, counts.clone()));
        return copy;
    }

    void addEvents(int slot, long modelId, int metricId, int count) {

        int firstIndex = slot * MODEL_COUNT;
        if (firstIndex >= modelIds.length) {
            modelIds = Arrays.copyOf(modelIds, (slot + 1 + slot / 4) * MODEL_COUNT);
            countsByMetric.replaceAll((id, counts) -> Arrays.copyOf(counts, modelIds.length));
        }
        if (modelIds[firstIndex] != modelId) {
            moveToFront(firstIndex, modelId);
        }
        int[] counts = countsByMetric.computeIfAbsent(metricId, absent -> new int[modelIds.length]);
        counts[firstIndex] = (int) Math.min(Integer.MAX_VALUE, (long) counts[firstIndex] + count);
    }

    /** Sets aside the events that precede each repeated rollout that {@code previous} lacks. */
    void separateRollouts(PartitionConfiguration previous, PartitionConfiguration current, RobotTable robots) {
        for (RepeatedRollout rollout : current.getRepeatedRolloutsList()) {
            if (previous.getRepeatedRolloutsList().stream()
                    .noneMatch(known -> known.getRolloutId() == rollout.getRolloutId())) {
                Set<Integer> cohortIds = Set.copyOf(rollout.getCohortIdsList());
                robots.getRobotsWithSlots().stream()
                        .filter(robot ->
                                cohortIds.contains(robot.cohortId) && robot.slot * MODEL_COUNT < modelIds.length)
                        .mapToInt(robot -> findIndexOrLast(robot.slot * MODEL_COUNT, rollout.getModelId()))
                        .filter(index -> modelIds[index] == rollout.getModelId())
                        .forEach(index -> modelIds[index] =
                                ModelDigests.toEarlierEventsId(rollout.getModelId(), rollout.getRolloutId()));
            }
        }
    }

    void clearRobot(int slot) {
        if (slot * MODEL_COUNT < modelIds.length) {
            countsByMetric
                    .values()
                    .forEach(counts -> Arrays.fill(counts, slot * MODEL_COUNT, (slot + 1) * MODEL_COUNT, 0));
        }
    }

    int getEventCount(int slot, long modelId, int metricId) {
        int[] counts = countsByMetric.get(metricId);
        if (counts == null || slot * MODEL_COUNT >= modelIds.length) {
            return 0;
        }
        int index = findIndexOrLast(slot * MODEL_COUNT, modelId);
        return modelIds[index] == modelId ? counts[index] : 0;
    }

    private int findIndexOrLast(int firstIndex, long modelId) {
        int index = firstIndex;
        while (modelIds[index] != modelId && index < firstIndex + MODEL_COUNT - 1) {
            index++;
        }
        return index;
    }

    private void moveToFront(int firstIndex, long modelId) {
        int index = findIndexOrLast(firstIndex, modelId);
        for (int[] counts : countsByMetric.values()) {
            int count = modelIds[index] == modelId ? counts[index] : 0;
            System.arraycopy(counts, firstIndex, counts, firstIndex + 1, index - firstIndex);
            counts[firstIndex] = count;
        }
        System.arraycopy(modelIds, firstIndex, modelIds, firstIndex + 1, index - firstIndex);
        modelIds[firstIndex] = modelId;
    }

    private static int[] readIntegers(CodedInputStream input) throws IOException {
        int[] values = new int[input.readUInt32()];
        for (int index = 0; index < values.length; index++) {
            values[index] = input.readUInt32();
        }
        return values;
    }

    private static void writeIntegers(int[] values, CodedOutputStream output) throws IOException {
        output.writeUInt32NoTag(values.length);
        for (int value : values) {
            output.writeUInt32NoTag(value);
        }
    }
}
