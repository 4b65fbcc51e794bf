package dev.koru.controller.api;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ErrorCode;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Lineage;
import dev.koru.controller.proto.LineageTable;
import dev.koru.controller.proto.SetBaseline;
import dev.koru.controller.state.Commands;
import dev.koru.controller.state.Lineages;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.ReleaseFile;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The releases have files for the robot's hardware only, and the other row is a site cache. */
class SiteCacheTargetTest {
    private static final RolloutSpec SPEC = RolloutSpec.of("release", "v2", List.of(ControllerCluster.LAST_STAGE), 1L);

    private final ControllerState.Builder state = ControllerState.newBuilder();

    @BeforeEach
    void createFleet() {
        state.getSettingsBuilder()
                .setFeatureLevel(FeatureLevels.MAX_SUPPORTED)
                .addSiteCachesBuilder()
                .setRobotName("cache");
        FleetTable.Builder table = state.getInventoryBuilder().getTableBuilder();
        table.addSitesBuilder().setName("site");
        for (String name : List.of("robot", "cache")) {
            table.addRobotNames(name).addRobotCohortIds(table.getCohortsCount());
            table.addCohortsBuilder().setHardwareRevision(name + "-hardware");
            state.getInventoryBuilder().addCohortRobotCounts(1);
        }
        state.setLineages(LineageTable.newBuilder()
                .addLineages(Lineage.getDefaultInstance())
                .addAllCohortLineageIndexes(List.of(0, 0)));
        for (String name : List.of("v1", "v2")) {
            state.addModelsBuilder()
                    .getManifestBuilder()
                    .setName(name)
                    .setDigest(name)
                    .addFiles(ReleaseFile.newBuilder().setHardwareRevision("robot-hardware"));
        }
    }

    @Test
    void baselineAndRolloutLeaveOutTheCache() {
        ControllerState withBaseline = setBaseline();

        assertThat(
                        Lineages.findCohorts(withBaseline.getLineages(), lineage -> Lineages.isKnownGood(lineage, "v1"))
                                .stream())
                .containsExactly(0);
        assertThat(new RolloutPlanner(withBaseline, SPEC, false, new BitSet())
                        .getTargets()
                        .cardinality())
                .isOne();
    }

    @Test
    void robotWithoutFilesStillBlocksTheRelease() {
        state.getSettingsBuilder().clearSiteCaches();

        assertFails(ErrorCode.CONFLICT, "has no files", this::setBaseline);
    }

    private ControllerState setBaseline() {
        return Commands.applyCommand(
                state.build(),
                Commands.createCommand("admin")
                        .setSetBaseline(SetBaseline.newBuilder().setDigest("v1").addAllCohortIds(List.of(0, 1)))
                        .build());
    }
}
