package dev.koru.server;

import com.google.protobuf.ByteString;
import dev.koru.cluster.NodeDirectory;
import dev.koru.controller.api.NodeSpecs;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.Stamp;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.Disk;
import dev.koru.runtime.Environment;
import dev.koru.server.config.NodeConfig;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The last committed topology on disk, so that a node finds its peers after all those in its configuration are replaced. */
final class TopologyCache {
    private static final Logger LOG = LoggerFactory.getLogger(TopologyCache.class);
    private static final String FILE_NAME = "topology.v1";
    private static final int DIGEST_BYTES = 32;

    private TopologyCache() {}

    static NodeDirectory openDirectory(Environment environment, NodeConfig config) throws IOException {
        Disk disk = environment.getDisk();
        Executor worker = environment.createWorker("topology-cache");
        NodeDirectory directory = new NodeDirectory(
                config.knownCluster().toTopology(),
                config.addressOverrides(),
                topology -> worker.execute(() -> writeTopology(disk, topology)));
        directory.addNode(NodeSpecs.toTopologyNode(config.node()));
        readTopology(disk).ifPresent(cached -> directory.update(Stamp.getDefaultInstance(), cached));
        return directory;
    }

    static Optional<Topology> readTopology(Disk disk) throws IOException {
        ByteString content = disk.readFile(FILE_NAME).map(ByteString::copyFrom).orElse(ByteString.EMPTY);
        ByteString body = content.substring(Math.min(DIGEST_BYTES, content.size()));
        return prependDigest(body).equals(content) ? Optional.of(Topology.parseFrom(body)) : Optional.empty();
    }

    static void writeTopology(Disk disk, Topology topology) {
        try {
            disk.replaceFile(FILE_NAME, prependDigest(topology.toByteString()).toByteArray());
        } catch (IOException e) {
            LOG.warn("Cannot write {}: {}", FILE_NAME, e.toString());
        }
    }

    private static ByteString prependDigest(ByteString body) {
        return ByteString.copyFrom(ModelDigests.createHasher().digest(body.toByteArray()))
                .concat(body);
    }
}
