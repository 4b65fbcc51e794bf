package dev.koru.ingest.replica;

import dev.koru.runtime.Cancellable;
import dev.koru.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Releases proposals in groups, in submission order. A replication round costs the same system calls and fsyncs for one
 * batch as for the batches of all gateways. So a round starts {@link #LINGER_MILLIS} after its first proposal and at most
 * once per {@link #INTERVAL_MILLIS}, or as soon as {@link #MAX_HELD_BYTES} or an urgent proposal are waiting. The
 * gateways limit the rate of urgent ones. The measurements are in journal/ingest-cpu.md.
 */
final class ProposalWindow {
    static final long INTERVAL_MILLIS = 40;
    static final long LARGE_FLEET_INTERVAL_MILLIS = 80;
    static final long LINGER_MILLIS = 10;
    static final int MAX_HELD_BYTES = BulkWindow.MIN_BYTES / 2;

    private final EventLoop eventLoop;
    private final Deque<Runnable> heldProposals = new ArrayDeque<>();
    private @Nullable Cancellable timer;
    private long heldBytes;
    private long nextReleaseMillis;
    private boolean largeFleet;

    ProposalWindow(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
        nextReleaseMillis = eventLoop.getTimeMillis();
    }

    /** Selects {@link #LARGE_FLEET_INTERVAL_MILLIS}. The batches of many gateways arrive evenly, and would use every round. */
    void setLargeFleet(boolean largeFleet) {
        this.largeFleet = largeFleet;
    }

    /** Runs {@code proposal} in a later task of the event loop. */
    void submitProposal(int sizeBytes, boolean urgent, Runnable proposal) {
        heldProposals.add(proposal);
        boolean releasesNow = urgent || (heldBytes < MAX_HELD_BYTES && heldBytes + sizeBytes >= MAX_HELD_BYTES);
        heldBytes += sizeBytes;
        if (timer != null && releasesNow) {
            timer.cancel();
        }
        if (timer == null || releasesNow) {
            long delayMillis = releasesNow ? 0 : Math.max(LINGER_MILLIS, nextReleaseMillis - eventLoop.getTimeMillis());
            timer = eventLoop.schedule(Duration.ofMillis(delayMillis), this::releaseProposals);
        }
    }

    private void releaseProposals() {
        nextReleaseMillis = eventLoop.getTimeMillis() + (largeFleet ? LARGE_FLEET_INTERVAL_MILLIS : INTERVAL_MILLIS);
        while (!heldProposals.isEmpty()) {
            heldProposals.removeFirst().run();
        }
        timer = null;
        heldBytes = 0;
    }
}
