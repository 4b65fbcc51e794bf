package dev.koru.benchmark.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.koru.consensus.GroupAdmin;
import dev.koru.consensus.LogOptions;
import dev.koru.consensus.LogPosition;
import dev.koru.consensus.RaftHost;
import dev.koru.consensus.ReplicatedLog;
import dev.koru.consensus.SnapshotWriter;
import dev.koru.consensus.StateMachine;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.Port;
import dev.koru.security.ClusterAuthority;
import dev.koru.netty.SystemEnvironment;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Koru's log with the options of an ingest partition: fsync, checksums, snapshots and mutual TLS. */
final class KoruReplica implements BenchmarkReplica {
    private static final String GROUP_NAME = "benchmark";
    private static final String HOST = SystemEnvironment.LOOPBACK_HOST;

    private final EventLoop eventLoop;
    private final ReplicatedLog<Long> log;

    KoruReplica(Path runDirectory, int port, List<Integer> allPorts, CommandDigest digest) throws IOException {
        String nodeName = Integer.toString(port);
        Environment environment = new SystemEnvironment(
                runDirectory.resolve(nodeName),
                ClusterAuthority.load(runDirectory).issueNodeCredentials(nodeName, HOST),
                HOST,
                getAddress(nodeName).basePort());
        GroupAdmin.formatGroup(
                environment.getDisk(),
                GROUP_NAME,
                nodeName,
                allPorts.stream().map(String::valueOf).toList());
        eventLoop = environment.createEventLoop("group");
        log = new RaftHost(
                        environment,
                        Port.INGEST_RAFT,
                        environment.createEventLoop("raft-inbound"),
                        GROUP_NAME,
                        nodeName,
                        name -> Optional.of(getAddress(name)),
                        environment.getDisk())
                .openGroup(GROUP_NAME, eventLoop, new DigestStateMachine(digest), LogOptions.HIGH_THROUGHPUT);
    }

    @Override
    public boolean isLeader() {
        return log.getStatus().isLeader();
    }

    @Override
    public CompletableFuture<?> propose(byte[] command) {
        return CompletableFuture.completedFuture(UnsafeByteOperations.unsafeWrap(command))
                .thenComposeAsync(log::propose, eventLoop);
    }

    private static NodeAddress getAddress(String nodeName) {
        return new NodeAddress(nodeName, HOST, Integer.parseInt(nodeName) - Port.INGEST_RAFT.getOffset());
    }

    private record DigestStateMachine(CommandDigest digest) implements StateMachine<Long> {
        @Override
        public Long apply(LogPosition position, ByteString command) {
            return digest.addCommand(command.asReadOnlyByteBuffer());
        }

        @Override
        public SnapshotWriter captureSnapshot() {
            byte[] state = digest.saveState();
            return output -> output.write(state);
        }

        @Override
        public Runnable readSnapshot(LogPosition position, InputStream input) throws IOException {
            byte[] state = input.readAllBytes();
            return () -> digest.restoreState(state);
        }
    }
}
