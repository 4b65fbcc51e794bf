package dev.koru.simulator.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.Components;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.simulator.wire.RobotHistory;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompatibleModelsTest {
    private static final long OLD_PERCEPTION_ID = 1;
    private static final long NEW_PERCEPTION_ID = 2;
    private static final long DEPENDENT_ID = 3;
    private static final long INDEPENDENT_ID = 4;
    private static final Map<Long, ModelManifest> MODELS = Map.of(
            NEW_PERCEPTION_ID,
            ModelManifest.newBuilder().setVersion(2).build(),
            DEPENDENT_ID,
            ModelManifest.newBuilder().putRequiredVersions("perception", 2).build());

    /** The dependent's switch away lasts from 1,000 to 1,100 ms. */
    @ParameterizedTest
    @CsvSource({"1050, 1", "1100, 0"})
    void requiredModelMayBeReplacedOnlyAfterTheDependentHasLeft(long replacementMillis, int expectedCount) {
        RobotHistory.Builder robot = addSwitch(RobotHistory.newBuilder(), DEPENDENT_ID, 0);
        addSwitch(robot, INDEPENDENT_ID, 1000);
        RobotHistory.Builder perception = addSwitch(RobotHistory.newBuilder(), NEW_PERCEPTION_ID, 0);
        addSwitch(perception, OLD_PERCEPTION_ID, replacementMillis);

        assertThat(CompatibleModels.findViolations(
                        robot.putComponentHistories("perception", perception.build())
                                .build(),
                        MODELS))
                .hasSize(expectedCount);
    }

    /** Both components stop at 1,000 ms. Perception then runs {@code nextPerceptionId}, which it has been assigned. */
    @ParameterizedTest
    @CsvSource({"3, 1, true", "3, 2, false", "4, 1, false"})
    void onlyABrokenRequirementForcesAStop(long mainModelId, long nextPerceptionId, boolean expectedForced) {
        RobotHistory.Builder main = addSwitch(addSwitch(RobotHistory.newBuilder(), mainModelId, 0), 0, 1000);
        RobotHistory.Builder perception = addSwitch(RobotHistory.newBuilder(), NEW_PERCEPTION_ID, 0);
        perception.addEventsBuilder().setTimeMillis(1000).getDirectiveBuilder().setKnownGoodModelId(nextPerceptionId);
        addSwitch(addSwitch(perception, 0, 1000), nextPerceptionId, 1100);
        RobotHistory robot =
                main.putComponentHistories("perception", perception.build()).build();

        assertThat(List.of(Components.MAIN, "perception"))
                .allMatch(component ->
                        CompatibleModels.isForcedSwitch(robot, component, 0, 1000, MODELS) == expectedForced);
    }

    @ParameterizedTest
    @CsvSource({"3, true", "5, false"})
    void orderForcesAStopOnlyIfEveryFallbackIsIncompatible(long secondFallbackId, boolean expectedForced) {
        RobotHistory.Builder main = addSwitch(RobotHistory.newBuilder(), INDEPENDENT_ID, 0);
        main.addEventsBuilder()
                .setTimeMillis(500)
                .getDirectiveBuilder()
                .setKnownGoodModelId(INDEPENDENT_ID)
                .addAllFallbackModelIds(List.of(DEPENDENT_ID, secondFallbackId));
        main.addEventsBuilder().setTimeMillis(1000).getOrderBuilder().setModelId(INDEPENDENT_ID);
        RobotHistory robot = addSwitch(main, 0, 1000)
                .putComponentHistories(
                        "perception",
                        addSwitch(RobotHistory.newBuilder(), OLD_PERCEPTION_ID, 0)
                                .build())
                .build();

        assertThat(CompatibleModels.isForcedSwitch(robot, Components.MAIN, 0, 1000, MODELS))
                .isEqualTo(expectedForced);
    }

    private static RobotHistory.Builder addSwitch(RobotHistory.Builder history, long modelId, long startMillis) {
        history.addEventsBuilder().setTimeMillis(startMillis).setSwitchStartedModelId(modelId);
        history.addEventsBuilder().setTimeMillis(startMillis + 100).setSwitchCompletedModelId(modelId);
        return history;
    }
}
