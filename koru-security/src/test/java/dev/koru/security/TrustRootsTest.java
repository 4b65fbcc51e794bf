package dev.koru.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.NodeKeys;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.SignedTrustDocument;
import dev.koru.protocol.wire.TrustChain;
import dev.koru.protocol.wire.TrustDocument;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TrustRootsTest {
    private static final String DIGEST = "a".repeat(64);
    private static final ClusterAuthority FIRST = ClusterAuthority.create();
    private static final ClusterAuthority ROTATED = FIRST.rotateRoots(RootRole.values());
    private static final ClusterAuthority RETIRED = ROTATED.retireRoots(
            EnumSet.allOf(RootRole.class), List.of(Signatures.computeEndorsedDigest(signModel(DIGEST))), List.of());

    @Test
    void followsEveryVersionThatItHasMissed(@TempDir Path directory) throws IOException {
        ClusterAuthority latest = RETIRED.rotateRoots(RootRole.NODE);

        FIRST.reissueRoots().getTrustRoots().acceptChain(latest.chain()).save(directory);

        assertThat(TrustRoots.load(directory)).isEqualTo(latest.getTrustRoots());
    }

    @Test
    void earlierChainChangesNothing() {
        assertThat(RETIRED.getTrustRoots().acceptChain(ROTATED.chain()).acceptChain(RootChain.EMPTY))
                .isEqualTo(RETIRED.getTrustRoots());
    }

    @Test
    void refusesALongerForkFromTheReplacedKeys() {
        RootChain fork =
                FIRST.rotateRoots(RootRole.OPERATOR).rotateRoots(RootRole.NODE).chain();

        assertThatThrownBy(() -> ROTATED.getTrustRoots().acceptChain(fork)).hasMessageContaining("does not continue");
    }

    @Test
    void refusesTheChainOfAnotherCluster() {
        RootChain foreign =
                ClusterAuthority.create().rotateRoots(RootRole.ROBOT).chain();

        assertThatThrownBy(() -> FIRST.getTrustRoots().acceptChain(foreign)).hasMessageContaining("does not continue");
    }

    @ParameterizedTest
    @EnumSource(names = {"OPERATOR", "NODE"})
    void replacedKeyCannotSignTheNextVersion(RootRole role) {
        ClusterAuthority second = FIRST.rotateRoots(role);
        ClusterAuthority retired = second.retireRoots(Set.of(role), List.of(), List.of());
        ClusterAuthority leaked =
                new ClusterAuthority(FIRST.nodes(), FIRST.robots(), FIRST.operator(), retired.chain());

        assertThatThrownBy(() -> leaked.rotateRoots(role))
                .hasMessageContaining("lacks the signature of the preceding " + role.getName());
    }

    @Test
    void newKeyMustSignItsVersion() {
        Identity withoutKey = new Identity(
                FIRST.operator().privateKey(), ROTATED.robots().root().certificate());

        assertThatThrownBy(() -> FIRST.rotateRoots(Map.of(RootRole.ROBOT, withoutKey)))
                .hasMessageContaining("lacks the signature of its robot-ca");
    }

    @Test
    void retiredKeyCannotReturn() {
        assertThatThrownBy(() -> RETIRED.rotateRoots(Map.of(RootRole.OPERATOR, FIRST.operator())))
                .hasMessageContaining("reinstates");
    }

    @Test
    void refusesAChangedOrShortenedHistory() throws IOException {
        TrustChain chain = RETIRED.chain().getMessage();
        ByteString changed = TrustDocument.parseFrom(chain.getDocuments(0).getDocument()).toBuilder()
                .addEndorsedModelDigests(ByteString.fromHex("b".repeat(64)))
                .build()
                .toByteString();

        for (TrustChain.Builder forged : List.of(
                chain.toBuilder()
                        .setDocuments(0, SignedTrustDocument.newBuilder().setDocument(changed)),
                chain.toBuilder().removeDocuments(1),
                chain.toBuilder().removeDocuments(2).removeDocuments(1))) {
            assertThatThrownBy(() -> RootChain.verifyChain(forged.build()))
                    .isInstanceOf(IllegalArgumentException.class);
        }
    }

    @Test
    void robotThatEnrolledWithoutAChainFindsItsVersion() {
        ClusterAuthority partial = ROTATED.retireRoots(Set.of(RootRole.NODE), List.of(), List.of());
        TrustRoots roots = partial.getTrustRoots();
        TrustRoots enrolled = new TrustRoots(
                roots.getOldestTrusted(RootRole.NODE),
                roots.getOldestTrusted(RootRole.ROBOT),
                roots.getOldestTrusted(RootRole.OPERATOR));

        assertThat(enrolled.acceptChain(partial.chain())).isEqualTo(roots);
    }

    @Test
    void retirementKeepsOnlyTheEndorsedModelsAuthentic() {
        ModelManifest later = signModel("b".repeat(64));

        assertThat(Signatures.isAuthentic(later, ROTATED.getTrustRoots())).isTrue();
        assertThat(Signatures.isAuthentic(later, RETIRED.getTrustRoots())).isFalse();
        assertThat(Signatures.isAuthentic(signModel(DIGEST), RETIRED.getTrustRoots()))
                .isTrue();
    }

    @Test
    void ordersOfTheReplacedKeysAreAuthenticUntilTheRetirement() {
        for (RevertOrder order : List.of(
                OrderSignatures.signAsOperator(RevertOrder.newBuilder(), FIRST.operator()),
                OrderSignatures.signAsNode(
                        RevertOrder.newBuilder(),
                        FIRST.issueNodeCredentials("node", "host").identity()))) {
            assertThat(OrderSignatures.isAuthentic(order, ROTATED.getTrustRoots()))
                    .isTrue();
            assertThat(OrderSignatures.isAuthentic(order, RETIRED.getTrustRoots()))
                    .isFalse();
            assertThat(OrderSignatures.hasRetiredSigner(order, RETIRED.getTrustRoots()))
                    .isTrue();
        }
    }

    @Test
    void nodeInstallsOnlyItsOwnKeysUnderTheCurrentRoots() {
        NodeKeyring keyring = NodeKeyring.fromCredentials(
                        FIRST.issueNodeCredentials("node", "host"),
                        List.of(FIRST.robots().root()))
                .acceptChain(ROTATED.chain().getMessage());

        for (NodeKeys keys : List.of(issueKeys(FIRST, "node"), issueKeys(ROTATED, "other"))) {
            assertThatThrownBy(() -> keyring.installKeys(keys)).hasMessageContaining("not those of node node");
        }
        NodeKeyring installed = keyring.installKeys(issueKeys(ROTATED, "node"));
        assertThat(keyring.hasCurrentKeys()).isFalse();
        assertThat(installed.hasCurrentKeys()).isTrue();
        assertThat(installed.selectCredentials().getCompatibleIdentity())
                .isEqualTo(keyring.identities().get(0));
        assertThat(installed
                        .acceptChain(RETIRED.chain().getMessage())
                        .selectCredentials()
                        .getCompatibleIdentity())
                .isEqualTo(installed.identities().get(1));
    }

    private static NodeKeys issueKeys(ClusterAuthority authority, String nodeName) {
        return authority.getIssuer().issueNodeKeys(nodeName, List.of("host"), true);
    }

    private static ModelManifest signModel(String digest) {
        return ModelManifest.newBuilder()
                .setDigest(digest)
                .setSignature(Signatures.signModel(digest, FIRST.operator()))
                .build();
    }
}
