package dev.koru.controller.replica;

import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.StoredIdentityProvider;
import dev.koru.controller.proto.TokenRecord;
import dev.koru.controller.state.StateCodec;
import dev.koru.runtime.Disk;
import dev.koru.runtime.Environment;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The API tokens and identity providers that this replica last applied, kept across restarts. A restarted replica applies only its snapshot until
 * it hears from a leader, so without this file it would accept revoked tokens and miss new ones while there is no majority.
 */
public final class TokenCache {
    private static final Logger LOG = LoggerFactory.getLogger(TokenCache.class);
    private static final String FILE_NAME = "controller-tokens";

    private final Disk disk;
    private final Executor worker;
    private final Replica replica;
    private volatile Optional<ControllerState> cachedState;
    private volatile boolean writeFailed;

    /** Reads the file, and therefore blocks. */
    public TokenCache(Environment environment, Replica replica) {
        this.replica = replica;
        disk = environment.getDisk();
        worker = environment.createWorker("controller-tokens");
        cachedState = readState(disk);
    }

    /** Thread-safe. */
    public List<TokenRecord> getTokens() {
        return cachedState.orElseGet(replica::getState).getTokensList();
    }

    /** Thread-safe. */
    public List<StoredIdentityProvider> getProviders() {
        return cachedState.orElseGet(replica::getState).getAccess().getIdentityProvidersList();
    }

    /** Call it on the replica's event loop. The file is written in the background, and again after a failure. */
    public void onState(ControllerState state) {
        List<StoredIdentityProvider> providers = state.getAccess().getIdentityProvidersList();
        if (writeFailed
                || cachedState.isEmpty()
                || !getTokens().equals(state.getTokensList())
                || !getProviders().equals(providers)) {
            ControllerState.Builder builder = ControllerState.newBuilder().addAllTokens(state.getTokensList());
            providers.forEach(provider -> builder.getAccessBuilder().addIdentityProviders(provider));
            ControllerState applied = builder.build();
            cachedState = Optional.of(applied);
            writeFailed = false;
            worker.execute(() -> writeState(applied));
        }
    }

    private void writeState(ControllerState applied) {
        try {
            disk.replaceFile(FILE_NAME, StateCodec.encodeState(applied));
        } catch (IOException e) {
            LOG.warn("Cannot write {}: {}", FILE_NAME, e.getMessage());
            writeFailed = true;
        }
    }

    private static Optional<ControllerState> readState(Disk disk) {
        try {
            Optional<byte[]> content = disk.readFile(FILE_NAME);
            return content.isEmpty()
                    ? Optional.empty()
                    : Optional.of(StateCodec.readState(new ByteArrayInputStream(content.get())));
        } catch (IOException e) {
            LOG.warn(
                    "Accepting no token until this replica has caught up, because {} is unreadable: {}",
                    FILE_NAME,
                    e.getMessage());
            return Optional.of(ControllerState.getDefaultInstance());
        }
    }
}
