package dev.koru.simulator.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.netty.FreePorts;
import dev.koru.netty.SystemEnvironment;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.Port;
import dev.koru.server.config.ClusterSpec;
import dev.koru.server.local.LocalCluster;
import dev.koru.server.local.LocalNode;
import dev.koru.simulator.scenario.Geography;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(30)
class LinkProxyTest {
    /** The nodes and their 72 links need 81 port blocks. */
    @Test
    void proxiesEveryLinkOfNineNodes(@TempDir Path directory) throws Exception {
        List<LocalNode> nodes = LocalCluster.create(directory.resolve("cluster"), ClusterSpec.createLocal(3, 6))
                .listNodes();

        try (LinkProxy proxy = new LinkProxy()) {
            proxy.interpose(nodes, new Geography(List.of(), List.of(), 0));
        }

        assertThat(nodes.get(8).layout().readConfig().addressOverrides()).hasSize(8);
    }

    @Test
    void aOneWayPartitionDelaysOneDirectionAndLosesNothing() throws Exception {
        List<Integer> basePorts = FreePorts.findBasePorts(2);
        InetAddress loopback = InetAddress.getLoopbackAddress();
        NodeAddress target = new NodeAddress("server", SystemEnvironment.LOOPBACK_HOST, basePorts.get(0));
        try (ServerSocket listener = new ServerSocket(target.getPort(Port.INGEST), 1, loopback);
                LinkProxy proxy = new LinkProxy();
                Socket client = new Socket(
                        loopback,
                        proxy.createRoute("client", target, basePorts.get(1), DelayLine.Conditions.IDEAL)
                                .getPort(Port.INGEST));
                Socket server = listener.accept()) {
            Undo heal = proxy.blockFlows(flow -> flow.senderName().equals("client"));
            client.getOutputStream().write(1);
            server.getOutputStream().write(2);
            assertThat(client.getInputStream().read()).isEqualTo(2);
            server.setSoTimeout(200);
            assertThatThrownBy(() -> server.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);

            heal.run();
            server.setSoTimeout(0);
            assertThat(server.getInputStream().read()).isEqualTo(1);
            client.shutdownOutput();
            assertThat(server.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void aLinkBetweenRegionsDelaysBytesAndTheirEndInOrder() throws Exception {
        List<Integer> basePorts = FreePorts.findBasePorts(2);
        InetAddress loopback = InetAddress.getLoopbackAddress();
        NodeAddress target = new NodeAddress("server", SystemEnvironment.LOOPBACK_HOST, basePorts.get(0));
        DelayLine.Conditions conditions = new DelayLine.Conditions(Duration.ofMillis(100), 0.01);
        byte[] content = new byte[100_000];
        new SplittableRandom(1).nextBytes(content);
        try (ServerSocket listener = new ServerSocket(target.getPort(Port.INGEST), 1, loopback);
                LinkProxy proxy = new LinkProxy();
                Socket client = new Socket(
                        loopback,
                        proxy.createRoute("client", target, basePorts.get(1), conditions)
                                .getPort(Port.INGEST));
                Socket server = listener.accept()) {
            long startNanos = System.nanoTime();
            client.getOutputStream().write(1);
            server.getOutputStream().write(server.getInputStream().read());
            assertThat(client.getInputStream().read()).isEqualTo(1);
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(98));

            client.getOutputStream().write(content);
            client.shutdownOutput();
            assertThat(server.getInputStream().readAllBytes()).isEqualTo(content);
        }
    }
}
