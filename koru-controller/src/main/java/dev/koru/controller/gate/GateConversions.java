package dev.koru.controller.gate;

import dev.koru.api.Validation;
import dev.koru.api.report.EventCounts;
import dev.koru.api.report.HistoryRow;
import dev.koru.api.rollout.StageSpec;
import dev.koru.controller.state.StageShares;
import dev.koru.gate.design.GateCohort;
import dev.koru.gate.proto.GateSpec;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Conversions between the records of the API and those of the gate. */
public final class GateConversions {
    private GateConversions() {}

    /** The gate fills in absent values. {@code siteNames} is indexed by site id, and must contain every pilot site. */
    public static List<GateSpec.Stage> toGateStages(
            List<StageSpec> stages, List<String> siteNames, List<GateCohort> cohorts) {
        Map<Integer, List<String>> labelsByCohortId =
                cohorts.stream().collect(Collectors.toMap(GateCohort::id, GateCohort::labels));
        List<StageShares.Share> shares = StageShares.computeShares(
                stages,
                cohorts.stream().mapToInt(GateCohort::id).toArray(),
                cohortId -> labelsByCohortId.getOrDefault(cohortId, List.of()));
        return IntStream.range(0, stages.size())
                .mapToObj(index -> toGateStage(stages.get(index), shares.get(index), siteNames))
                .toList();
    }

    private static GateSpec.Stage toGateStage(StageSpec stage, StageShares.Share share, List<String> siteNames) {
        GateSpec.Stage.Builder converted = GateSpec.Stage.newBuilder()
                .setFraction(share.percent() / 100)
                .setHoldback(stage.holdback())
                .addAllPoolCohortIds(share.poolCohortIds())
                .setPoolCanaryCount(share.poolCanaryCount());
        Optional.ofNullable(stage.minSoakSeconds()).ifPresent(seconds -> converted.setSoakMillis(seconds * 1_000));
        Optional.ofNullable(stage.maxFleetRateRatio()).ifPresent(converted::setFleetLimit);
        Optional.ofNullable(stage.maxClassRateRatio()).ifPresent(converted::setClassLimit);
        for (String site : stage.pilotSites()) {
            Validation.require(siteNames.contains(site), "pilot_sites: there is no site " + Validation.quote(site));
            converted.addPilotSiteIds(siteNames.indexOf(site));
        }
        return converted.build();
    }

    public static dev.koru.count.history.HistoryRow toGateRow(HistoryRow row, int cohortId) {
        EventCounts events = row.events();
        return new dev.koru.count.history.HistoryRow(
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
