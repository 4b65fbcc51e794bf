package dev.koru.benchmark.log;

import com.alipay.remoting.rpc.RpcServer;
import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.RaftGroupService;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.rpc.RaftRpcServerFactory;
import com.alipay.sofa.jraft.rpc.impl.BoltRpcServer;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import dev.koru.netty.SystemEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** SOFAJRaft with its default store and transport, with fsync, and without entry checksums or TLS. */
final class SofaJraftReplica implements BenchmarkReplica {
    private static final String STATE_FILE_NAME = "state";

    private final Node node;

    SofaJraftReplica(Path runDirectory, int port, List<Integer> allPorts, CommandDigest digest) throws IOException {
        Path directory = Files.createDirectory(runDirectory.resolve(Integer.toString(port)));
        NodeOptions options = new NodeOptions();
        options.setLogUri(directory.resolve("log").toString());
        options.setRaftMetaUri(directory.resolve("metadata").toString());
        options.setSnapshotUri(directory.resolve("snapshot").toString());
        options.setElectionTimeoutMs(5_000);
        options.setSnapshotIntervalSecs(10);
        options.getRaftOptions().setSyncMeta(true);
        options.setInitialConf(new Configuration(
                allPorts.stream().map(SofaJraftReplica::createPeerId).toList()));
        options.setFsm(new DigestStateMachine(digest));
        BoltRpcServer server = new BoltRpcServer(new RpcServer(SystemEnvironment.LOOPBACK_HOST, port, true));
        RaftRpcServerFactory.addRaftRequestProcessors(server);
        node = new RaftGroupService("benchmark", createPeerId(port), options, server).start();
    }

    @Override
    public boolean isLeader() {
        return node.isLeader();
    }

    @Override
    public CompletableFuture<?> propose(byte[] command) {
        CompletableFuture<Status> result = new CompletableFuture<>();
        node.apply(new Task(ByteBuffer.wrap(command), status -> {
            if (status.isOk()) {
                result.complete(status);
            } else {
                result.completeExceptionally(new IllegalStateException(status.toString()));
            }
        }));
        return result;
    }

    private static PeerId createPeerId(int port) {
        return new PeerId(SystemEnvironment.LOOPBACK_HOST, port);
    }

    private static final class DigestStateMachine extends StateMachineAdapter {
        private final CommandDigest digest;

        DigestStateMachine(CommandDigest digest) {
            this.digest = digest;
        }

        @Override
        public void onApply(Iterator entries) {
            for (; entries.hasNext(); entries.next()) {
                digest.addCommand(entries.getData().asReadOnlyBuffer());
                if (entries.done() != null) {
                    entries.done().run(Status.OK());
                }
            }
        }

        @Override
        public void onSnapshotSave(SnapshotWriter writer, Closure done) {
            try {
                Files.write(Path.of(writer.getPath(), STATE_FILE_NAME), digest.saveState());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            writer.addFile(STATE_FILE_NAME);
            done.run(Status.OK());
        }

        @Override
        public boolean onSnapshotLoad(SnapshotReader reader) {
            try {
                digest.restoreState(Files.readAllBytes(Path.of(reader.getPath(), STATE_FILE_NAME)));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return true;
        }
    }
}
