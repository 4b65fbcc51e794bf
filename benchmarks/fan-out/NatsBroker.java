import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.koru.security.ClusterAuthority;
import dev.koru.security.Identity;
import dev.koru.security.Pem;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A nats-server with one subject for orders. Its clients' frames have no subscriber. */
final class NatsBroker implements Broker {
    private final Process process;
    private final int port;
    private final byte[] frame = createPublication("reports", KoruBroker.createMessage(1).length);
    private final byte[] order;

    NatsBroker(ClusterAuthority authority, Path directory, String cpus, int port) throws IOException {
        this.port = port;
        order = createPublication("orders", KoruBroker.createOrder(authority, 1).getSerializedSize());
        Identity identity = authority.issueNodeCredentials("nats", "127.0.0.1").identity();
        Files.writeString(directory.resolve("server.pem"), Pem.formatCertificate(identity.certificate()));
        Files.writeString(directory.resolve("server.key"), Pem.formatPrivateKey(identity.privateKey()));
        Files.writeString(
                directory.resolve("robots.pem"),
                Pem.formatCertificate(authority.getTrustRoots().robot()));
        Files.writeString(directory.resolve("nats.conf"), """
                listen: "127.0.0.1:%d"
                ping_interval: "1h"
                tls {cert_file: "server.pem", key_file: "server.key", ca_file: "robots.pem", verify: true, timeout: 30}
                """.formatted(port));
        process = new ProcessBuilder("taskset", "-c", cpus, "nats-server", "-c", "nats.conf")
                .directory(directory.toFile())
                .redirectError(directory.resolve("nats.log").toFile())
                .start();
    }

    @Override
    public Process getProcess() {
        return process;
    }

    @Override
    public int getPort() {
        return port;
    }

    @Override
    public boolean sendsGreeting() {
        return true;
    }

    @Override
    public byte[] createSubscription() {
        return "CONNECT {\"verbose\":false}\r\nSUB orders 1\r\nPING\r\n".getBytes(US_ASCII);
    }

    @Override
    public byte[] createFrame(long sequence) {
        return frame;
    }

    @Override
    public void prepareOrder() {}

    @Override
    public void sendOrder(Channel publisher) {
        publisher.writeAndFlush(Unpooled.wrappedBuffer(order));
    }

    private static byte[] createPublication(String subject, int sizeBytes) {
        return "PUB %s %d\r\n%s\r\n"
                .formatted(subject, sizeBytes, "x".repeat(sizeBytes))
                .getBytes(US_ASCII);
    }
}
