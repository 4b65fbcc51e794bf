package dev.koru.controller.gate;

import dev.koru.api.report.EventCounts;
import dev.koru.api.report.HistoryRow;
import dev.koru.api.rollout.StageSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Conversions between the records of the API and those of the gate. */
public final class GateConversions {
    private GateConversions() {}

    /** Fills absent values from the gate's default stages: the first, an intermediate one, or the last. */
    public static List<dev.koru.gate.plan.StageSpec> toGateStages(List<StageSpec> stages) {
        List<dev.koru.gate.plan.StageSpec> defaultStages = dev.koru.gate.plan.StageSpec.DEFAULTS;
        List<dev.koru.gate.plan.StageSpec> converted = new ArrayList<>();
        for (StageSpec stage : stages) {
            var defaults = defaultStages.get(
                    stage.coversAllCohorts()
                            ? defaultStages.size() - 1
                            : Math.min(converted.size(), defaultStages.size() - 2));
            converted.add(new dev.koru.gate.plan.StageSpec(
                    stage.percent() / 100,
                    stage.coversAllCohorts(),
                    Objects.requireNonNullElse(stage.maxFleetRateRatio(), defaults.fleetLimit()),
                    Objects.requireNonNullElse(stage.maxClassRateRatio(), defaults.classLimit()),
                    Duration.ofSeconds(Objects.requireNonNullElse(
                            stage.minSoakSeconds(), defaults.soak().toSeconds()))));
        }
        return converted;
    }

    public static dev.koru.gate.history.HistoryRow toGateRow(HistoryRow row, int cohortId) {
        EventCounts events = row.events();
        return new dev.koru.gate.history.HistoryRow(
                cohortId,
                row.startTime().toEpochMilli(),
                (double) row.workingSeconds(),
                events.takeovers(),
                events.stuckEvents(),
                events.safetyStops(),
                events.pickFailures(),
                events.pickAttempts(),
                0);
    }
}
