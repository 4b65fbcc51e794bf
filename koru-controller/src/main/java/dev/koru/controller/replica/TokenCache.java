package dev.koru.controller.replica;

import dev.koru.controller.proto.ControllerState;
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
 * The API tokens that this replica last applied, kept across restarts. A restarted replica applies only its snapshot until
 * it hears from a leader, so without this file it would accept revoked tokens and miss new ones while there is no majority.
 */
public final class TokenCache {
    private static final Logger LOG = LoggerFactory.getLogger(TokenCache.class);
    private static final String FILE_NAME = "controller-tokens";

    private final Disk disk;
    private final Executor worker;
    private final Replica replica;
    private volatile Optional<List<TokenRecord>> tokens;
    private volatile boolean writeFailed;

    /** Reads the file, and therefore blocks. */
    public TokenCache(Environment environment, Replica replica) {
        this.replica = replica;
        disk = environment.getDisk();
        worker = environment.createWorker("controller-tokens");
        tokens = readTokens(disk);
    }

    /** Thread-safe. */
    public List<TokenRecord> getTokens() {
        return tokens.orElseGet(() -> replica.getState().getTokensList());
    }

    /** Call it on the replica's event loop. The file is written in the background, and again after a failure. */
    public void onState(ControllerState state) {
        Optional<List<TokenRecord>> applied = Optional.of(state.getTokensList());
        if (writeFailed || !tokens.equals(applied)) {
            tokens = applied;
            writeFailed = false;
            worker.execute(() -> writeTokens(state.getTokensList()));
        }
    }

    private void writeTokens(List<TokenRecord> records) {
        try {
            disk.replaceFile(
                    FILE_NAME,
                    StateCodec.encodeState(
                            ControllerState.newBuilder().addAllTokens(records).build()));
        } catch (IOException e) {
            LOG.warn("Cannot write {}: {}", FILE_NAME, e.getMessage());
            writeFailed = true;
        }
    }

    private static Optional<List<TokenRecord>> readTokens(Disk disk) {
        try {
            Optional<byte[]> content = disk.readFile(FILE_NAME);
            return content.isEmpty()
                    ? Optional.empty()
                    : Optional.of(StateCodec.readState(new ByteArrayInputStream(content.get()))
                            .getTokensList());
        } catch (IOException e) {
            LOG.warn(
                    "Accepting no token until this replica has caught up, because {} is unreadable: {}",
                    FILE_NAME,
                    e.getMessage());
            return Optional.of(List.of());
        }
    }
}
