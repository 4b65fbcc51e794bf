package dev.koru.controller.service;

import dev.koru.cluster.NodeContext;
import dev.koru.controller.replica.Replica;
import dev.koru.controller.state.Commands;
import dev.koru.controller.state.TrustControl;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.wire.ClusterSettings;
import dev.koru.security.NodeKeyring;
import dev.koru.security.RootChain;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** Saves the leader's own trust chain again after a restore has brought back an earlier one. Runs on the replica's event loop. */
public final class TrustChainRestorer {
    private static final Duration CHECK_PERIOD = Duration.ofSeconds(1);

    private final NodeContext context;
    private final Replica replica;
    private final AtomicBoolean scheduled = new AtomicBoolean();
    private CompletableFuture<?> attempt = CompletableFuture.allOf();

    private TrustChainRestorer(NodeContext context, Replica replica) {
        this.context = context;
        this.replica = replica;
    }

    /** The checks begin once the node has a chain. Thread-safe. */
    public static void start(NodeContext context, Replica replica) {
        TrustChainRestorer restorer = new TrustChainRestorer(context, replica);
        context.trust().addListener(restorer::scheduleChecks);
        restorer.scheduleChecks(context.trust().getKeyring());
    }

    private void scheduleChecks(NodeKeyring keyring) {
        if (!keyring.trustRoots().chain().isEmpty() && !scheduled.getAndSet(true)) {
            replica.getEventLoop().scheduleRepeating(CHECK_PERIOD, this::restoreChain);
        }
    }

    private void restoreChain() {
        ClusterSettings settings = replica.getState().getSettings();
        RootChain chain = context.trustRoots().chain();
        if (replica.canAppend()
                && attempt.isDone()
                && FeatureLevels.supportsKeyRotation(settings)
                && settings.getTrustChain().getDocumentsCount()
                        < chain.getMessage().getDocumentsCount()
                && RootChain.startsWith(chain.getMessage(), settings.getTrustChain())) {
            attempt = replica.propose(Commands.createCommand(Commands.SYSTEM_ACTOR)
                    .setOperation(Commands.createOperation("trust.recover", "trust", "version " + chain.getVersion()))
                    .setChangeAccess(TrustControl.createChange(chain))
                    .build());
        }
    }
}
