package dev.koru.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.PrivateKey;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RootKeyFilesTest {
    /** In the order in which the rotation of the node root writes them. */
    private static final List<String> WRITTEN_FILES = List.of(
            "authority/node-ca-previous.key",
            "authority/node-ca-previous.crt",
            "authority/node-ca.key",
            "authority/node-ca.crt",
            "operator/trust-chain",
            "operator/node-ca.crt");

    private final ClusterAuthority first = ClusterAuthority.create();

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
    void repetitionCompletesAnInterruptedRotationWithoutLosingAKey(int writtenFileCount) throws IOException {
        RootKeyFiles complete = createDirectory("complete");
        RootKeyFiles interrupted = createDirectory("interrupted");
        Identity next = complete.prepareNextKey(RootRole.NODE);
        next.save(interrupted.clusterDirectory().resolve("authority"), "node-ca-next");
        ClusterAuthority rotated = first.rotateRoots(Map.of(RootRole.NODE, next));
        complete.adoptChain(rotated.chain());
        for (String name : WRITTEN_FILES.subList(0, writtenFileCount)) {
            Files.copy(
                    complete.clusterDirectory().resolve(name),
                    interrupted.clusterDirectory().resolve(name),
                    StandardCopyOption.REPLACE_EXISTING);
        }

        interrupted.adoptChain(rotated.chain());

        assertThat(ClusterAuthority.load(interrupted.clusterDirectory())).isEqualTo(rotated);
        assertThat(CertificateIssuer.load(interrupted.clusterDirectory()).previousNodes())
                .isEqualTo(first.nodes());
        assertThat(interrupted.prepareNextKey(RootRole.NODE)).isNotEqualTo(next);
    }

    @Test
    void operatorSignsWithThePreviousKeyUntilTheRetirementDeletesIt() throws IOException {
        RootKeyFiles files = createDirectory("cluster");
        Identity next = files.prepareNextKey(RootRole.OPERATOR);
        assertThat(files.prepareNextKey(RootRole.OPERATOR)).isEqualTo(next);
        ClusterAuthority rotated = first.rotateRoots(Map.of(RootRole.OPERATOR, next));

        files.adoptChain(rotated.chain());
        assertThat(Credentials.loadOperator(files.clusterDirectory()).getCompatibleIdentity())
                .isEqualTo(first.operator());

        files.adoptChain(rotated.retireRoots(Set.of(RootRole.OPERATOR), List.of(), List.of())
                .chain());
        assertThat(Credentials.loadOperator(files.clusterDirectory()).getCompatibleIdentity())
                .isEqualTo(next);
        assertThat(files.clusterDirectory().resolve("operator")).isDirectoryNotContaining("glob:**-{previous,next}.*");
    }

    @Test
    void nodeThatIsAddedDuringARotationServesRobotsOfBothRoots() throws IOException {
        RootKeyFiles files = createDirectory("cluster");
        ClusterAuthority rotated = first.rotateRoots(Map.of(RootRole.NODE, files.prepareNextKey(RootRole.NODE)));
        files.adoptChain(rotated.chain());

        CertificateIssuer.load(files.clusterDirectory())
                .saveNodeCredentials(directory.resolve("node"), "node", List.of("host"), true);

        Credentials node = NodeKeyring.load(directory.resolve("node"), true).selectCredentials();
        assertThat(Certificates.isSignedBy(
                        node.identity().certificate(), rotated.getTrustRoots().node()))
                .isTrue();
        assertThat(Certificates.isSignedBy(
                        node.getCompatibleIdentity().certificate(),
                        first.getTrustRoots().node()))
                .isTrue();
    }

    @Test
    void reissueReplacesANodeKeyThatAReplacedRootHasCertified() throws IOException {
        first.getIssuer().saveNodeCredentials(directory, "node", List.of("host"), false);
        PrivateKey leaked = Credentials.load(directory).identity().privateKey();

        first.rotateRoots(RootRole.NODE).getIssuer().saveNodeCredentials(directory, "node", List.of("host"), false);

        assertThat(Credentials.load(directory).identity().privateKey()).isNotEqualTo(leaked);
    }

    @Test
    void outdatedCopyIsLeftUnchanged() throws IOException {
        RootKeyFiles files = createDirectory("copy");

        assertThatThrownBy(
                        () -> files.adoptChain(first.rotateRoots(RootRole.ROBOT).chain()))
                .hasMessageContaining("lacks the robot-ca key");
        assertThat(ClusterAuthority.load(files.clusterDirectory())).isEqualTo(first);
    }

    private RootKeyFiles createDirectory(String name) throws IOException {
        first.save(directory.resolve(name));
        return new RootKeyFiles(directory.resolve(name));
    }
}
