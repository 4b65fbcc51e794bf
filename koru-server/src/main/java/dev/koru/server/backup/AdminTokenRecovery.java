package dev.koru.server.backup;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.access.TokenSecrets;
import dev.koru.api.cluster.NodeRole;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.cluster.NodeDirectory;
import dev.koru.controller.peer.NodeCaller;
import dev.koru.netty.SystemEnvironment;
import dev.koru.protocol.Services;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.ControllerResponse;
import dev.koru.security.CertificateIssuer;
import dev.koru.security.Credentials;
import dev.koru.server.ClusterDirectory;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Replaces a lost admin token. The key of the node authority, which only the cluster directory has, authorizes that. */
public record AdminTokenRecovery(ClusterDirectory directory) {
    private static final Duration TIMEOUT = Duration.ofSeconds(15);
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);

    /** The saved token, and the file with its secret. */
    public record Result(String name, String tokenFile) {}

    /** Blocks until a majority has saved a new token, and then writes it to the cluster directory. */
    public Result createToken() throws IOException, InterruptedException {
        ClusterDirectory.Description description = directory.readDescription();
        Credentials credentials = CertificateIssuer.load(directory.root())
                .issueNodeCredentials(Credentials.AUTHORITY_PEER_NAME, SystemEnvironment.LOOPBACK_HOST);
        String secret = TokenSecrets.generateSecret();
        List<ControllerRequest> request = List.of(ControllerRequest.newBuilder()
                .setAdminTokenSha256(TokenSecrets.computeDigest(secret))
                .build());
        try (SystemEnvironment environment = new SystemEnvironment(directory.root(), credentials)) {
            NodeCaller nodes = new NodeCaller(
                    environment.getNetwork(),
                    new NodeDirectory(description.cluster().toTopology()),
                    environment.createEventLoop("token-recovery"));
            for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < TIMEOUT.toNanos(); ) {
                for (NodeSpec node : description.cluster().listNodes(NodeRole.CONTROLLER)) {
                    for (ControllerResponse response : nodes.sendRequests(node.name(), Services.CONTROLLER, request)
                            .join()) {
                        if (!response.getAdminTokenName().isEmpty()) {
                            return new Result(
                                    response.getAdminTokenName(),
                                    directory.writeAdminToken(secret).toString());
                        }
                    }
                }
                Thread.sleep(RETRY_DELAY.toMillis());
            }
        }
        throw new ApiException(
                ErrorCode.NO_MAJORITY,
                "no controller with a majority confirmed the token within " + TIMEOUT.toSeconds() + " s");
    }
}
