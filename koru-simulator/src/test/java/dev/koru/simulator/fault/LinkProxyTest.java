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
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.List;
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
            proxy.interpose(nodes);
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
                        proxy.createRoute("client", target, basePorts.get(1)).getPort(Port.INGEST));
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
}
