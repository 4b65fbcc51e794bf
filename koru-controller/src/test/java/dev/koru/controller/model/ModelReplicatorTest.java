package dev.koru.controller.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.cluster.NodeContext;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ModelRecord;
import dev.koru.controller.replica.Replica;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.Stamp;
import dev.koru.runtime.Environment;
import dev.koru.transfer.ModelStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class ModelReplicatorTest {
    private final ControllerCluster cluster = new ControllerCluster();
    private final Queue<Runnable> delayedTasks = new ArrayDeque<>();

    @Test
    void delayedDeletionSparesAModelThatWasRegisteredAgain() throws IOException {
        NodeContext node = cluster.startProcess("standalone");
        String digest = ControllerCluster.getDigest("v1");
        byte[] content = ControllerCluster.createContent("v1");
        ModelStore store = ModelStore.open(node.environment().getDisk());
        store.importModel(digest, new ByteArrayInputStream(content));
        ModelReplicator replicator = new ModelReplicator(
                new NodeContext(
                        delayWorkers(node.environment()),
                        node.clusterId(),
                        node.nodeName(),
                        node.directory(),
                        node.credentials()),
                store,
                node.environment().createEventLoop("replicator"),
                new UploadTracker(new Replica(node, node.environment().createEventLoop("replica"))));
        ModelRecord.Builder model = ModelRecord.newBuilder()
                .setManifest(ModelManifest.newBuilder()
                        .setName("v1")
                        .setDigest(digest)
                        .setSizeBytes(content.length));

        for (boolean deleted : List.of(false, true, false)) {
            replicator.onState(ControllerState.newBuilder()
                    .setStamp(Stamp.newBuilder().setGeneration(1))
                    .addModels(model.setDeleted(deleted))
                    .build());
            cluster.runSeconds(1);
        }
        while (!delayedTasks.isEmpty()) {
            delayedTasks.remove().run();
            cluster.runSeconds(1);
        }

        assertThat(store.contains(digest)).isTrue();
    }

    /** Returns {@code environment} with workers that only add their tasks to {@link #delayedTasks}. */
    private Environment delayWorkers(Environment environment) {
        Executor worker = delayedTasks::add;
        return (Environment) Proxy.newProxyInstance(
                Environment.class.getClassLoader(),
                new Class<?>[] {Environment.class},
                (proxy, method, arguments) ->
                        method.getName().equals("createWorker") ? worker : method.invoke(environment, arguments));
    }
}
