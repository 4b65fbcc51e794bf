package dev.koru.controller.state;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.koru.api.ErrorCode;
import dev.koru.controller.proto.ChangeAccess;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.RegisterModel;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.SigningKey;
import java.util.List;
import org.junit.jupiter.api.Test;

class ModelControlTest {
    private final StateFixture fixture = new StateFixture();

    @Test
    void recallSkipsModelsThatWereRecalledEarlier() {
        fixture.promoteModel("second", "v2");
        fixture.promoteModel("third", "v3");

        fixture.recallModel("v2");
        assertThat(fixture.formatDesiredModels()).startsWith("v3");
        fixture.recallModel("v3");

        assertThat(fixture.formatDesiredModels()).isEqualTo("v1 v1 v1 v1 v1 v1 v1 v1");
        assertThat(fixture.getDesiredState(7).getRevokedDigestsList()).containsExactly("v2", "v3");
        assertFails(ErrorCode.CONFLICT, "was recalled", () -> fixture.startRollout("again", "v2", true));
    }

    @Test
    void recallEndsActiveRolloutOfTheModel() {
        fixture.startRollout("release", "v2", false);

        fixture.recallModel("v2");

        assertThat(fixture.formatDesiredModels()).doesNotContain("v2");
        assertThat(fixture.getState().getDecisions(1).getKind()).isEqualTo(DecisionRecord.Kind.RECALL);
    }

    @Test
    void baselineNeverReplacesKnownGoodModel() {
        fixture.registerModel("v3", true);
        fixture.addSite("c", "weld");

        assertThat(fixture.formatDesiredModels()).isEqualTo("v1 v1 v1 v1 v1 v1 v1 v1 -");
    }

    @Test
    void rolledBackModelIsNoBaseline() {
        fixture.registerModel("v2", true);
        fixture.startRollout("release", "v2", false);
        fixture.rollBack("release");
        fixture.addSite("c", "weld");

        assertThat(fixture.formatDesiredModels()).doesNotContain("v2");
        assertFails(ErrorCode.CONFLICT, "cannot be a baseline", () -> fixture.registerModel("v2", true));
    }

    @Test
    void nameCannotMoveToOtherContent() {
        assertFails(
                ErrorCode.CONFLICT,
                "already registered",
                () -> fixture.applyCommand(command -> command.setRegisterModel(RegisterModel.newBuilder()
                        .setManifest(ModelManifest.newBuilder().setName("v1").setDigest("other")))));
    }

    @Test
    void secondOfTwoSimultaneousRegistrationsOfTheSameFilesIsRefused() {
        registerRelease("first", "a.onnx", "b.onnx");

        assertFails(ErrorCode.CONFLICT, "in another order", () -> registerRelease("second", "b.onnx", "a.onnx"));
        registerRelease("first", "a.onnx", "b.onnx");
    }

    private void registerRelease(String name, String... paths) {
        ModelManifest.Builder release = ModelManifest.newBuilder().setName(name).setDigest(name);
        List.of(paths).forEach(path -> release.addFilesBuilder().setPath(path).setDigest(path));
        fixture.applyCommand(
                command -> command.setRegisterModel(RegisterModel.newBuilder().setManifest(release)));
    }

    @Test
    void recallCoversCohortsOfALaterTask() {
        fixture.recallModel("v1");
        fixture.addSite("c", "weld");

        assertThat(fixture.getDesiredState(8).getRevokedDigestsList()).containsExactly("v1");
    }

    @Test
    void repeatedRegistrationReplacesOnlyARevokedSignature() {
        for (String keyName : List.of("old", "new")) {
            fixture.applyCommand(command ->
                    command.setChangeAccess(ChangeAccess.newBuilder().setCreateSigningKey(createKey(keyName))));
            registerSignedModel(keyName);
        }
        assertThat(Models.getModel(fixture.getState(), "v4").getManifest().getSigningKey())
                .isEqualTo(createKey("old"));
        fixture.applyCommand(
                command -> command.setChangeAccess(ChangeAccess.newBuilder().setRevokeSigningKey("old")));

        registerSignedModel("new");

        assertThat(Models.getModel(fixture.getState(), "v4").getManifest().getSigningKey())
                .isEqualTo(createKey("new"));
    }

    private void registerSignedModel(String keyName) {
        fixture.applyCommand(command -> command.setRegisterModel(RegisterModel.newBuilder()
                .setManifest(
                        ModelManifest.newBuilder().setName("v4").setDigest("v4").setSigningKey(createKey(keyName)))));
    }

    private static SigningKey createKey(String name) {
        return SigningKey.newBuilder()
                .setName(name)
                .setPublicKey(ByteString.copyFromUtf8(name))
                .build();
    }
}
