package dev.koru.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.api.MutationContext;
import dev.koru.api.client.KoruClient;
import dev.koru.api.rollout.RollbackRequest;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A rollback reaches the controller, whatever other clients leave open. */
class RollbackIsolationTest {
    private final StubNode node = new StubNode();
    private final List<Socket> sockets = new ArrayList<>();

    @AfterEach
    void closeConnections() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        node.close();
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            /v1/robots/renew,        none,     1,     false
            /v1/robots/renew,        none,     20000, false
            /v1/plans,               viewer,   20000, false
            /v1/rollouts/a/rollback, viewer,   20000, false
            /v1/rollouts/a/rollback, operator, 1,     false
            /v1/rollouts/a/rollback, operator, 20000, false
            /v1/rollouts/a/rollback, operator, 20000, true
            /v1/models/a/recall,     operator, 99999, false
            """)
    void stalledRequestsDoNotBlockARollback(String path, String token, int sentBodyBytes, boolean chunked)
            throws IOException {
        String framing = chunked ? "Transfer-Encoding: chunked\r\n\r\nfffff" : "Content-Length: 100000\r\n";
        String request = "POST %s HTTP/1.1\r\nHost: koru\r\nAuthorization: Bearer %s\r\n%s\r\n%s"
                .formatted(path, token, framing, " ".repeat(sentBodyBytes));
        for (int index = 0; index < 150; index++) {
            openConnection().getOutputStream().write(request.getBytes(UTF_8));
        }

        assertRollbackArrives();
    }

    @Test
    void stalledLargeRollbacksAreEvicted() throws IOException {
        for (int index = 0; index < 2 * ConnectionEvictor.MAX_LARGE_BODY_COUNT; index++) {
            openConnection()
                    .getOutputStream()
                    .write("POST /v1/rollouts/a/rollback HTTP/1.1\r\nHost: koru\r\nContent-Length: 100000\r\n\r\n{"
                            .getBytes(UTF_8));
        }

        assertOldestConnectionEnds();
    }

    @Test
    void idleConnectionsAreEvictedForARollback() throws IOException {
        for (int index = 0; index < ConnectionEvictor.MAX_IDLE_CONNECTION_COUNT + 200; index++) {
            sockets.add(new Socket(node.getUrl().getHost(), node.getUrl().getPort()));
        }

        assertRollbackArrives();
        assertOldestConnectionEnds();
    }

    private Socket openConnection() throws IOException {
        Socket socket = StubNode.TLS
                .getSocketFactory()
                .createSocket(node.getUrl().getHost(), node.getUrl().getPort());
        sockets.add(socket);
        socket.setTcpNoDelay(true);
        return socket;
    }

    private void assertOldestConnectionEnds() throws IOException {
        sockets.get(0).setSoTimeout(10_000);
        assertThatCode(sockets.get(0).getInputStream()::readAllBytes)
                .as("end of the oldest connection")
                .doesNotThrowAnyException();
    }

    /** The second rollback has a body of about 500 KiB. */
    private void assertRollbackArrives() {
        KoruClient client = StubNode.connect("admin", node.getUrl()).withExtraDelay(Duration.ZERO);
        for (int cohortCount : List.of(0, 100_000)) {
            RollbackRequest request = new RollbackRequest(Collections.nCopies(cohortCount, 1234), null);
            assertThatThrownBy(() -> client.rollouts().rollBack("picker", request))
                    .hasMessage("no answer is scripted");
        }
        assertThat(node.getMutations()).extracting(MutationContext::actor).containsExactly("admin", "admin");
    }
}
