package dev.koru.controller.gate;

import dev.koru.api.rollout.StageSpec;
import dev.koru.gate.proto.GateSpec;
import java.util.List;
import java.util.Optional;

/** Converts the stages of a rollout spec for the gate, which fills in the absent values. */
public final class StageConversions {
    private StageConversions() {}

    public static List<GateSpec.Stage> toGateStages(List<StageSpec> stages) {
        return stages.stream().map(StageConversions::toGateStage).toList();
    }

    private static GateSpec.Stage toGateStage(StageSpec stage) {
        GateSpec.Stage.Builder converted =
                GateSpec.Stage.newBuilder().setFraction(stage.percent() / 100).setHoldback(stage.holdback());
        Optional.ofNullable(stage.minSoakSeconds()).ifPresent(seconds -> converted.setSoakMillis(seconds * 1_000));
        Optional.ofNullable(stage.maxFleetRateRatio()).ifPresent(converted::setFleetLimit);
        Optional.ofNullable(stage.maxClassRateRatio()).ifPresent(converted::setClassLimit);
        return converted.build();
    }
}
