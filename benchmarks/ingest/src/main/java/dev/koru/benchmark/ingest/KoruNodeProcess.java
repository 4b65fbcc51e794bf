package dev.koru.benchmark.ingest;

import dev.koru.ingest.IngestNode;
import dev.koru.ingest.IngestOptions;
import dev.koru.cluster.NodeContext;
import dev.koru.cluster.NodeDirectory;
import dev.koru.runtime.Environment;
import dev.koru.runtime.NodeAddress;
import dev.koru.security.Credentials;
import dev.koru.netty.SystemEnvironment;
import dev.koru.protocol.wire.Topology;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Runs the production ingest role alone. The argument is a node directory that {@link KoruSystem} prepared. */
final class KoruNodeProcess {
    static final String TOPOLOGY_FILE_NAME = "topology";

    private KoruNodeProcess() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path directory = Path.of(arguments[0]);
        Topology topology = Topology.parseFrom(Files.readAllBytes(directory.resolveSibling(TOPOLOGY_FILE_NAME)));
        Credentials credentials = Credentials.load(directory);
        NodeContext context = createContext(createEnvironment(directory, credentials, topology), credentials, topology);
        IngestNode.format(context.environment().getDisk(), context.nodeName(), topology);
        IngestNode.start(context, new SimpleMeterRegistry(), IngestOptions.DEFAULT);
        Thread.currentThread().join();
    }

    static SystemEnvironment createEnvironment(Path directory, Credentials credentials, Topology topology)
            throws IOException {
        NodeAddress address = new NodeDirectory(topology)
                .findAddress(credentials.identity().getName())
                .orElseThrow();
        return new SystemEnvironment(directory, credentials, address.host(), address.basePort());
    }

    static NodeContext createContext(Environment environment, Credentials credentials, Topology topology) {
        return new NodeContext(
                environment,
                "benchmark",
                credentials.identity().getName(),
                new NodeDirectory(topology),
                credentials);
    }
}
