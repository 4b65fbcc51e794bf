package dev.koru.agent.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class SocketBacklogTest {
    @Test
    void backlogOutlastsTheWriteThatAFullBufferBlocked(@TempDir Path directory) throws Exception {
        UnixDomainSocketAddress address = UnixDomainSocketAddress.of(directory.resolve("socket"));
        try (ServerSocketChannel server =
                        ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(address);
                SocketChannel peer = SocketChannel.open(address)) {
            SocketClient client = new SocketClient(server.accept());
            assertThat(client.hasBacklog()).isFalse();
            client.send(new ControlResponse.Refusal("x".repeat(8 << 20)));
            client.finishWriting();
            new Thread(client::writeResponses).start();
            while (!client.hasBacklog()) {
                Thread.sleep(20);
            }

            Channels.newInputStream(peer).readAllBytes();

            assertThat(client.hasBacklog()).isTrue();
        }
    }
}
