package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.api.access.IdentityProvider;
import dev.koru.controller.proto.ChangeQueue;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.QueueEntry;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.StartRollout;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The rollouts that wait for others of their component, oldest first. */
public final class RolloutQueue {
    private static final int MAX_ENTRY_COUNT = 100;

    private RolloutQueue() {}

    public static Optional<QueueEntry> findEntry(ControllerStateOrBuilder state, String name) {
        return state.getQueueList().stream()
                .filter(entry -> entry.getSpec().getName().equals(name))
                .findFirst();
    }

    /** Returns the name of an active or earlier queued rollout that has some of the targets of {@code entry}. */
    public static Optional<String> findPredecessor(ControllerState state, QueueEntry entry) {
        BitSet targets = Cohorts.toSet(entry.getTargetCohortIdsList());
        return Rollouts.listActive(state).stream()
                .filter(active -> !entry.getSpec().getTakeOver()
                        && active.getModel().getComponent().equals(entry.getComponent())
                        && Rollouts.getMemberCohorts(active).intersects(targets))
                .map(RolloutRecord::getName)
                .findFirst()
                .or(() -> state.getQueueList().stream()
                        .takeWhile(earlier -> earlier.getId() != entry.getId())
                        .filter(earlier -> earlier.getFailure().isEmpty()
                                && earlier.getComponent().equals(entry.getComponent())
                                && earlier.getTargetCohortIdsList().stream().anyMatch(targets::get))
                        .map(earlier -> earlier.getSpec().getName())
                        .findFirst());
    }

    /** Returns the entries that {@code command} adds, changes or removes. A start or a new entry replaces the entry of its name. */
    public static List<QueueEntry> listAffectedEntries(ControllerState state, Command command) {
        ChangeQueue change = command.getChangeQueue();
        if (change.hasAdded()) {
            return Stream.concat(
                            Stream.of(change.getAdded()),
                            findEntry(state, change.getAdded().getSpec().getName()).stream())
                    .toList();
        }
        if (change.hasEntry()) {
            return List.of(state.getQueue(getIndex(state, change.getEntry().getId())));
        }
        // The selector of a queued rollout can match other cohorts at its own start.
        return command.hasStartRollout() && command.getStartRollout().getQueueEntryId() == 0
                ? findEntry(state, command.getStartRollout().getRollout().getName()).stream()
                        .toList()
                : List.of();
    }

    static void changeQueue(Transaction transaction, ChangeQueue change) {
        ControllerState.Builder state = transaction.getState();
        if (change.hasAdded()) {
            addEntry(transaction, change.getAdded());
            return;
        }
        int index = getIndex(state, change.getEntry().getId());
        QueueEntry entry = state.getQueue(index);
        if (change.getEntry().getFailure().isEmpty()) {
            state.removeQueue(index);
            return;
        }
        state.setQueue(index, entry.toBuilder().setFailure(change.getEntry().getFailure()));
        if (Models.findIndex(state, entry.getDigest()).isPresent()) {
            transaction
                    .withReason("Queued rollout '%s' cannot start: %s"
                            .formatted(
                                    entry.getSpec().getName(), change.getEntry().getFailure()))
                    .saveModelDecision(DecisionRecord.Kind.PAGE, entry.getDigest(), new BitSet());
        }
    }

    /** Removes the entry with the name of the started rollout. A start from the queue is refused if an operator has removed its entry. */
    static void recordStart(ControllerState.Builder state, StartRollout start) {
        if (start.getQueueEntryId() != 0) {
            state.removeQueue(getIndex(state, start.getQueueEntryId()));
        }
        findEntry(state, start.getRollout().getName())
                .ifPresent(entry -> state.removeQueue(getIndex(state, entry.getId())));
    }

    /** A repeated request keeps its position. One that has failed is replaced. */
    private static void addEntry(Transaction transaction, QueueEntry added) {
        ControllerState.Builder state = transaction.getState();
        String name = added.getSpec().getName();
        QueueEntry existing = findEntry(state, name).orElse(null);
        if (existing != null && existing.getFailure().isEmpty()) {
            if (!existing.getSpec().equals(added.getSpec())) {
                throw ApiException.conflict(
                        "rollout '%s' is queued with another spec; remove it with: koru rollout dequeue %1$s"
                                .formatted(name));
            }
            return;
        }
        if (existing != null) {
            state.removeQueue(getIndex(state, existing.getId()));
        }
        if (state.getQueueCount() >= MAX_ENTRY_COUNT) {
            throw ApiException.conflict(
                    "the queue has its maximum of " + MAX_ENTRY_COUNT + " rollouts; see 'koru rollout queue'");
        }
        String actor = transaction.getOrigin().getActor();
        QueueEntry.Builder entry = added.toBuilder()
                .setActor(actor)
                .setActorHasToken(AccessControl.findToken(state, actor).isPresent())
                .setEpochMillis(transaction.getOrigin().getEpochMillis());
        if (IdentityProvider.isExternalActor(actor)) {
            entry.setExternalToken(transaction.findActorToken().orElseThrow());
            state.getAccess().getIdentityProvidersList().stream()
                    .filter(provider -> IdentityProvider.isActorOf(actor, provider.getName()))
                    .forEach(entry::setIdentityProvider);
        }
        state.addQueue(entry);
    }

    private static int getIndex(ControllerStateOrBuilder state, long entryId) {
        for (int index = 0; index < state.getQueueCount(); index++) {
            if (state.getQueue(index).getId() == entryId) {
                return index;
            }
        }
        throw ApiException.conflict("the rollout is no longer queued");
    }
}
