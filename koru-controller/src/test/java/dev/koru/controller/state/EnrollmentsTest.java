package dev.koru.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Inventory;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.wire.FleetTable;
import java.util.List;
import org.junit.jupiter.api.Test;

class EnrollmentsTest {
    @Test
    void upgradeRestoresTheKeysThatTheFirstReleaseOnlyAudited() {
        String keyDigest = "ab".repeat(32);
        ControllerState firstLevel = ControllerState.newBuilder()
                .setInventory(Inventory.newBuilder()
                        .setTable(FleetTable.newBuilder().addAllRobotNames(List.of("spare", "picker"))))
                .build();
        ControllerState enrolled = Commands.applyCommand(
                firstLevel,
                Commands.createCommand("factory")
                        .setFeatureLevel(FeatureLevels.FIRST)
                        .setOperation(
                                Commands.createOperation("robot.enroll", "picker", "public key SHA-256 " + keyDigest))
                        .build());

        ControllerState upgraded = Commands.applyCommand(enrolled, Commands.createUpgrade(FeatureLevels.MIN_WRITTEN));

        assertThat(Enrollments.isEnrolled(upgraded, 0)).isFalse();
        assertThat(Enrollments.isEnrolled(upgraded, 1)).isTrue();
        assertThat(Enrollments.isRenewable(upgraded, 1, Enrollments.toFingerprint(keyDigest)))
                .isTrue();
    }
}
