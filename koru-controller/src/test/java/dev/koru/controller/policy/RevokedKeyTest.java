package dev.koru.controller.policy;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.koru.api.ErrorCode;
import dev.koru.api.fleet.Selector;
import dev.koru.api.model.ModelRegistration;
import dev.koru.api.policy.SigningKeyRequest;
import dev.koru.api.rollout.PauseRequest;
import dev.koru.api.rollout.RolloutState;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.security.Identity;
import dev.koru.security.Pem;
import dev.koru.security.Signatures;
import java.security.KeyPair;
import java.util.Base64;
import org.junit.jupiter.api.Test;

class RevokedKeyTest {
    private final PolicyFixture fixture = new PolicyFixture();
    private final ControllerCluster cluster = fixture.cluster;

    @Test
    void revocationKeepsTheModelOnItsPresentCohorts() {
        registerWithNewKey("built", "build");
        fixture.startRollout(PolicyFixture.PIPELINE, "release", "built", Selector.ALL, 25);
        int robotCount = fixture.countRobots("built");

        cluster.mutate((api, context) -> api.policy().revokeSigningKey(context, "build"));

        assertThat(fixture.getStatus("release").state()).isEqualTo(RolloutState.PAUSED);
        assertFails(
                ErrorCode.FORBIDDEN,
                "revoked key 'build'; register it again with another key",
                () -> cluster.mutate((api, context) ->
                        api.rollouts().resumeRollout(context, "release", new PauseRequest(null, null))));
        assertThat(fixture.countRobots("built")).isPositive().isEqualTo(robotCount);
        fixture.rollBack(PolicyFixture.PIPELINE, "release", null);
        assertThat(fixture.countRobots("built")).isZero();
    }

    private void registerWithNewKey(String model, String keyName) {
        KeyPair keys = Identity.generateKeyPair();
        SigningKeyRequest request = new SigningKeyRequest(
                keyName,
                Pem.formatPublicKey(keys.getPublic()),
                encode(Signatures.endorseKey(keyName, keys.getPublic(), ControllerCluster.AUTHORITY.operator())));
        cluster.mutate((api, context) -> api.policy().createSigningKey(context, request));
        byte[] content = ControllerCluster.createContent(model);
        String digest = ControllerCluster.getDigest(model);
        String signature = encode(Signatures.signModel(digest, keys.getPrivate()));
        cluster.uploadModel(new ModelRegistration(model, digest, content.length, signature, false), content);
    }

    private static String encode(ByteString signature) {
        return Base64.getEncoder().encodeToString(signature.toByteArray());
    }
}
