package dev.koru.agent.local;

import dev.koru.agent.control.ModelAssignment;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Delivers assignments to one attached client. It names a model only if the client has it in memory or its file has just
 * passed a check, and states deadlines on the client's clock. Confined to the agent's event loop.
 */
final class Attachment {
    /** After this time, a withdrawal no longer waits for the check of the fallback. */
    private static final long MAX_HOLD_MILLIS = 200;

    private static final long RECHECK_MILLIS = 2000;

    private enum FileState {
        CHECKING,
        DAMAGED,
        INTACT
    }

    private final SocketClient client;
    private final int version;
    private final SocketControlProcess.Options options;
    private final ModelChecker checker;
    private final Consumer<String> onDamage;
    private final Runnable onSent;
    private final DeadlineTimer holdTimer;
    private final DeadlineTimer recheckTimer;
    private final Map<String, FileState> fileStates = new HashMap<>();
    private final Set<String> loadedDigests = new HashSet<>();

    /** The models that were found damaged after they had been assigned, so that the client's copy in memory is damaged too. */
    private final Set<String> taintedDigests = new HashSet<>();

    private ModelAssignment assignment = ModelAssignment.NONE;
    private ControlResponse.@Nullable Assignment sentAssignment;
    private long revertSequence;
    private @Nullable String unretainableDigest;
    private OptionalLong clockOffsetMillis = OptionalLong.empty();

    Attachment(
            EventLoop eventLoop,
            SocketClient client,
            int version,
            SocketControlProcess.Options options,
            ModelChecker checker,
            Consumer<String> onDamage,
            Runnable onSent) {
        this.client = client;
        this.version = version;
        this.options = options;
        this.checker = checker;
        this.onDamage = onDamage;
        this.onSent = onSent;
        holdTimer = new DeadlineTimer(eventLoop, this::sendAssignment);
        recheckTimer = new DeadlineTimer(
                eventLoop,
                () -> listAssignedDigests().stream().filter(this::isDamaged).forEach(this::checkFile));
    }

    SocketClient getClient() {
        return client;
    }

    boolean announcesLoads() {
        return version > 1;
    }

    boolean isLoaded(@Nullable String digest) {
        return loadedDigests.contains(digest);
    }

    boolean isDamaged(@Nullable String digest) {
        return fileStates.get(digest) == FileState.DAMAGED;
    }

    /** Returns true unless the client has been told that {@code digest} is its fallback. */
    boolean isWithheld(String digest) {
        return sentAssignment == null || !digest.equals(sentAssignment.fallbackDigest());
    }

    void applyAssignment(ModelAssignment next, long nextRevertSequence) {
        if (nextRevertSequence != revertSequence && !isLoaded(next.fallbackDigest())) {
            fileStates.remove(next.fallbackDigest(), FileState.INTACT);
        }
        assignment = next;
        revertSequence = nextRevertSequence;
        List<String> digests = listAssignedDigests();
        fileStates.keySet().retainAll(digests);
        loadedDigests.retainAll(digests);
        taintedDigests.retainAll(digests);
        for (String digest : digests) {
            // The built-in model has no file.
            if (!digest.isEmpty() && fileStates.putIfAbsent(digest, FileState.CHECKING) == null) {
                checkFile(digest);
            }
        }
        sendOrHoldAssignment();
    }

    void recordLoadedModel(@Nullable String digest) {
        if (!announcesLoads()) {
            loadedDigests.clear();
        }
        if (digest != null
                && listAssignedDigests().contains(digest)
                && !taintedDigests.contains(digest)
                && loadedDigests.add(digest)) {
            sendOrHoldAssignment();
        }
    }

    /** A client of the previous agent must not keep a withdrawn model while the fallback is being checked. */
    void recordRunningModel(@Nullable String digest) {
        recordLoadedModel(digest);
        if (sentAssignment == null && !assignment.allowsModel(digest) && !holdTimer.isPending()) {
            holdTimer.setDelay(MAX_HOLD_MILLIS);
        }
    }

    void recordFailedModel(String digest) {
        loadedDigests.remove(digest);
        fileStates.remove(digest, FileState.INTACT);
        applyAssignment(assignment, revertSequence);
    }

    void setUnretainableDigest(@Nullable String digest) {
        unretainableDigest = digest;
    }

    void stopRetaining(String digest) {
        unretainableDigest = digest;
        recordFailedModel(digest);
    }

    /** A message's time in transit lowers its offset, so the highest one is the best, and never delays a deadline. */
    void recordClockOffset(long offsetMillis) {
        clockOffsetMillis = OptionalLong.of(Math.max(offsetMillis, clockOffsetMillis.orElse(offsetMillis)));
    }

    void close() {
        assignment = ModelAssignment.NONE;
        fileStates.clear();
        holdTimer.cancel();
        recheckTimer.cancel();
        options.leaseWatchdog().accept(OptionalLong.empty());
    }

    private List<String> listAssignedDigests() {
        ModelAssignment.Permit permit = assignment.permit();
        return Stream.of(
                        assignment.fallbackDigest(),
                        assignment.preloadDigest(),
                        findRetainedDigest(),
                        permit == null ? null : permit.digest())
                .filter(Objects::nonNull)
                .toList();
    }

    private @Nullable String findRetainedDigest() {
        String digest = assignment.retainedDigest();
        return announcesLoads() && options.keepPreviousModelLoaded() && !Objects.equals(digest, unretainableDigest)
                ? digest
                : null;
    }

    private void checkFile(String digest) {
        checker.checkModel(digest, intact -> {
            FileState previous = fileStates.replace(digest, intact ? FileState.INTACT : FileState.DAMAGED);
            if (previous == null) {
                return;
            }
            if (intact) {
                taintedDigests.remove(digest);
            } else if (previous == FileState.INTACT) {
                taintedDigests.add(digest);
                loadedDigests.remove(digest);
            }
            sendOrHoldAssignment();
            if (!intact) {
                recheckTimer.setDelay(RECHECK_MILLIS);
            }
            if (!intact && previous != FileState.DAMAGED) {
                onDamage.accept(digest);
            }
        });
    }

    private @Nullable String keepIfUsable(@Nullable String digest) {
        return isLoaded(digest) || fileStates.getOrDefault(digest, FileState.INTACT) == FileState.INTACT
                ? digest
                : null;
    }

    private void sendOrHoldAssignment() {
        if (fileStates.get(assignment.fallbackDigest()) != FileState.CHECKING
                || isLoaded(assignment.fallbackDigest())) {
            sendAssignment();
        } else if (sentAssignment != null && !holdTimer.isPending()) {
            holdTimer.setDelay(MAX_HOLD_MILLIS);
        }
    }

    private void sendAssignment() {
        holdTimer.cancel();
        String fallbackDigest = assignment.fallbackDigest();
        boolean unchanged = sentAssignment != null && Objects.equals(fallbackDigest, sentAssignment.fallbackDigest());
        ModelAssignment.Permit permit = assignment.permit();
        ControlResponse.Assignment next = new ControlResponse.Assignment(
                options.modelDirectory().toString(),
                unchanged && !isDamaged(fallbackDigest) ? fallbackDigest : keepIfUsable(fallbackDigest),
                keepIfUsable(assignment.preloadDigest()),
                permit == null ? null : permit.shiftDeadlines(clockOffsetMillis.orElse(0)),
                revertSequence,
                keepIfUsable(findRetainedDigest()));
        if (!next.equals(sentAssignment)) {
            sentAssignment = next;
            // The agent can freeze between the two calls, so the watchdog starts before a permit and stops after its
            // withdrawal.
            if (permit != null && clockOffsetMillis.isEmpty()) {
                options.leaseWatchdog().accept(OptionalLong.of(permit.leaseDeadlineMillis()));
                client.send(next);
            } else {
                client.send(next);
                options.leaseWatchdog().accept(OptionalLong.empty());
            }
            onSent.run();
        }
    }
}
