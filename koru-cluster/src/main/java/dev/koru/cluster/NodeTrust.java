package dev.koru.cluster;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.koru.protocol.wire.ClusterSettings;
import dev.koru.protocol.wire.ControllerResponse;
import dev.koru.protocol.wire.NodeKeys;
import dev.koru.protocol.wire.NodeTrustState;
import dev.koru.protocol.wire.TrustChain;
import dev.koru.runtime.Disk;
import dev.koru.runtime.Environment;
import dev.koru.security.Credentials;
import dev.koru.security.NodeKeyring;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The roots that a node trusts, and its keys under them. It keeps both on the node's disk, outside every log, and never returns
 * to an earlier version, so a restore cannot reinstate a retired key. Thread-safe; changes run on one worker.
 */
public final class NodeTrust {
    private static final Logger LOG = LoggerFactory.getLogger(NodeTrust.class);

    /** A directory is private to its owner, even on a volume that is not. */
    private static final String DIRECTORY_NAME = "trust";

    private record State(NodeKeyring keyring, Credentials credentials, NodeTrustState description) {
        State(NodeKeyring keyring) {
            this(
                    keyring,
                    keyring.selectCredentials(),
                    NodeTrustState.newBuilder()
                            .setTrustVersion(keyring.trustRoots().getVersion())
                            .setHasCurrentKeys(keyring.trustRoots().chain().isEmpty() || keyring.hasCurrentKeys())
                            .build());
        }
    }

    private final Environment environment;
    private final List<Consumer<NodeKeyring>> listeners = new CopyOnWriteArrayList<>();
    private volatile State state;
    private volatile TrustChain lastOfferedChain = TrustChain.getDefaultInstance();
    private @Nullable Executor worker;

    /** Starts from {@code keyring} alone. */
    public NodeTrust(Environment environment, NodeKeyring keyring) {
        this.environment = environment;
        state = new State(keyring);
    }

    /** Adds what the node's disk has to {@code keyring}. It blocks. */
    public static NodeTrust open(Environment environment, NodeKeyring keyring) throws IOException {
        Disk disk = environment.getDisk();
        Optional<byte[]> stored = disk.exists(DIRECTORY_NAME)
                ? disk.openDirectory(DIRECTORY_NAME).readFile(NodeKeyring.FILE_NAME)
                : Optional.empty();
        try {
            return new NodeTrust(
                    environment, stored.isEmpty() ? keyring : keyring.addStoredKeys(NodeKeys.parseFrom(stored.get())));
        } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
            LOG.error(
                    "Using only the credentials directory, because {} in the data directory is damaged: {}",
                    NodeKeyring.FILE_NAME,
                    e.toString());
            return new NodeTrust(environment, keyring);
        }
    }

    public NodeKeyring getKeyring() {
        return state.keyring;
    }

    public Credentials getCredentials() {
        return state.credentials;
    }

    /** {@code listener} gets each changed keyring on the worker, before {@link #getKeyring} returns that. It may block. */
    public void addListener(Consumer<NodeKeyring> listener) {
        listeners.add(listener);
    }

    /** Adopts the chain of {@code settings} in the background, if that continues the node's own. */
    public void acceptSettings(ClusterSettings settings) {
        TrustChain offered = settings.getTrustChain();
        if (offered.getDocumentsCount() <= state.description.getTrustVersion() || offered.equals(lastOfferedChain)) {
            return;
        }
        lastOfferedChain = offered;
        getWorker().execute(() -> {
            NodeKeyring next;
            try {
                next = state.keyring.acceptChain(offered);
            } catch (IllegalArgumentException e) {
                LOG.error("Ignoring the trust chain of the decision log: {}", e.getMessage());
                return;
            }
            // A full disk must not keep a retired key in force.
            tryStoreKeyring(next);
            publishKeyring(next);
        });
    }

    /** Installs {@code keys} if they are valid and can be stored, and then describes the node. No keys only do the latter. */
    public CompletableFuture<ControllerResponse> installKeys(NodeKeys keys) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        NodeKeyring next = state.keyring.installKeys(keys);
                        if (!state.description.getHasCurrentKeys()
                                && !next.equals(state.keyring)
                                && tryStoreKeyring(next)) {
                            publishKeyring(next);
                        }
                    } catch (IllegalArgumentException e) {
                        LOG.warn("Refusing to install keys: {}", e.getMessage());
                    }
                    return ControllerResponse.newBuilder()
                            .setTrustState(state.description)
                            .build();
                },
                getWorker());
    }

    private boolean tryStoreKeyring(NodeKeyring keyring) {
        try {
            environment
                    .getDisk()
                    .openDirectory(DIRECTORY_NAME)
                    .replaceFile(NodeKeyring.FILE_NAME, keyring.encodeKeys().toByteArray());
            return true;
        } catch (IOException e) {
            LOG.error("Cannot write {}: {}", NodeKeyring.FILE_NAME, e.toString());
            return false;
        }
    }

    private void publishKeyring(NodeKeyring keyring) {
        listeners.forEach(listener -> listener.accept(keyring));
        state = new State(keyring);
        LOG.info(
                "Using trust version {}, {} keys under its current roots",
                state.description.getTrustVersion(),
                state.description.getHasCurrentKeys() ? "with" : "still without");
    }

    /** Most processes never see a rotation, and need no thread for it. */
    private synchronized Executor getWorker() {
        if (worker == null) {
            worker = environment.createWorker("trust");
        }
        return worker;
    }
}
