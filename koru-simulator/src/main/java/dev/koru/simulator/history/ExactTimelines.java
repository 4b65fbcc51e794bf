package dev.koru.simulator.history;

import dev.koru.api.robot.RobotTimeline.ModelStart;
import dev.koru.protocol.ModelDigests;
import dev.koru.simulator.wire.RobotEvent;
import dev.koru.simulator.wire.RobotHistory;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/** Compares the timeline that the API returns for a robot with the models that its control process ran. */
public final class ExactTimelines {
    /** Reports and statuses date a switch to within a few seconds, and a crash can lose the last reports before it. */
    private static final long MARGIN_MILLIS = 8000;

    private ExactTimelines() {}

    /** Describes each period of one model, without its margins, in which {@code changes} has another one. A period whose first compared time precedes {@code window} is compared from its first status in that. */
    public static List<String> findMismatches(
            RobotHistory robot, List<ModelStart> changes, Instant startTime, Interval window) {
        List<String> mismatches = new ArrayList<>();
        long modelId = 0;
        long sinceMillis = 0;
        for (RobotEvent event : robot.getEventsList()) {
            if (event.hasSwitchCompletedModelId() || event.hasSwitchStartedModelId() || event.hasAgentRunning()) {
                if (modelId != 0) {
                    checkPeriod(
                                    robot,
                                    modelId,
                                    new Interval(sinceMillis, event.getTimeMillis()),
                                    changes,
                                    startTime,
                                    window)
                            .ifPresent(mismatches::add);
                }
                modelId = event.getSwitchCompletedModelId();
                sinceMillis = event.getTimeMillis();
            }
        }
        if (modelId != 0) {
            checkPeriod(robot, modelId, new Interval(sinceMillis, window.endMillis()), changes, startTime, window)
                    .ifPresent(mismatches::add);
        }
        return mismatches;
    }

    private static Optional<String> checkPeriod(
            RobotHistory robot,
            long modelId,
            Interval period,
            List<ModelStart> changes,
            Instant startTime,
            Interval window) {
        long startMillis = period.startMillis() + MARGIN_MILLIS >= window.startMillis()
                ? period.startMillis()
                : robot.getStatusMillisList().stream()
                        .filter(millis -> millis >= window.startMillis())
                        .findFirst()
                        .orElse(period.endMillis());
        return LongStream.iterate(
                        startMillis + MARGIN_MILLIS,
                        millis -> millis < period.endMillis() - MARGIN_MILLIS,
                        millis -> millis + 1000)
                .filter(millis -> findModelId(changes, startTime.plusMillis(millis)) != modelId)
                .mapToObj(millis -> "%s ran model %016x in %s, but its timeline differs at %d ms: %s"
                        .formatted(robot.getRobotName(), modelId, period, millis, changes))
                .findFirst();
    }

    private static long findModelId(List<ModelStart> changes, Instant time) {
        return changes.stream()
                .filter(change -> !change.time().isAfter(time))
                .reduce((earlier, later) -> later)
                .map(ModelStart::digest)
                .map(ModelDigests::toModelId)
                .orElse(0L);
    }
}
