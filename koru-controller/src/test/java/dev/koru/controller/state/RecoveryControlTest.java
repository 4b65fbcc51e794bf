package dev.koru.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.koru.controller.proto.ChangeAccess;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.TokenRecord;
import dev.koru.protocol.wire.Revocations;
import dev.koru.protocol.wire.SigningKey;
import dev.koru.protocol.wire.ViewUpdate;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryControlTest {
    private final StateFixture fixture = new StateFixture();

    @Test
    void recoversEveryKindOfRevocationFromAGatewaysView() {
        for (String name : List.of("kept", "revoked")) {
            fixture.applyCommand(command -> command.setCreateToken(
                    TokenRecord.newBuilder().setName(name).setSecretSha256(name)));
            fixture.applyCommand(command -> command.setChangeAccess(ChangeAccess.newBuilder()
                    .setCreateSigningKey(
                            SigningKey.newBuilder().setName(name).setPublicKey(ByteString.copyFromUtf8(name)))));
        }
        ControllerState restored = Generations.createRecoveredState(fixture.getState(), Instant.EPOCH);
        fixture.applyCommand(command -> command.setRevokeToken("revoked"));
        fixture.applyCommand(
                command -> command.setChangeAccess(ChangeAccess.newBuilder().setRevokeSigningKey("revoked")));
        fixture.applyCommand(command -> command.setRevokeRobot("apick"));
        fixture.recallModel("v3");
        ViewUpdate view = ViewUpdate.newBuilder()
                .setStamp(fixture.getState().getStamp().toBuilder().setIndex(2))
                .setRevocations(RecoveryControl.describeRevocations(fixture.getState()))
                .build();

        ControllerState recovered = Commands.applyCommand(
                restored, RecoveryControl.createCommand(restored, view).orElseThrow());

        assertThat(RecoveryControl.describeRevocations(recovered))
                .isEqualTo(Revocations.newBuilder()
                        .addTokenNames("revoked")
                        .addSigningKeyNames("revoked")
                        .addRobotNames("apick")
                        .addRecalledDigests("v3")
                        .setRecoveredStamp(view.getStamp())
                        .build());
    }

    @Test
    void recoversACohortsRollbackByItsNames() {
        fixture.promoteModel("release", "v2");
        ControllerState backup = fixture.getState();
        fixture.addSite("c", "pick", "tote");
        fixture.rollBack("release", 8);
        ViewUpdate view = ViewUpdate.newBuilder()
                .setStamp(backup.getStamp().toBuilder().setIndex(2))
                .setFleet(fixture.getState().getInventory().getTable())
                .setAssignments(DesiredStates.buildAssignments(fixture.getState()))
                .build();
        fixture.setState(Generations.createRecoveredState(backup, Instant.EPOCH));
        fixture.addSite("c", "tote");

        fixture.applyCommand(command -> command.setRecoverRevocations(view));

        assertThat(fixture.getDesiredState(8).getRevokedDigestsList()).isEmpty();
        assertThat(Cohorts.formatName(fixture.getState().getInventory().getTable(), 9))
                .isEqualTo("c/r1/pick");
        assertThat(fixture.getDesiredState(9).getRevokedDigestsList()).containsExactly("v2");
    }
}
