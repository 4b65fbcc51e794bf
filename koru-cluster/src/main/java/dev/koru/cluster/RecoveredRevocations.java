package dev.koru.cluster;

import dev.koru.protocol.Stamps;
import dev.koru.protocol.wire.Revocations;
import dev.koru.protocol.wire.Stamp;
import dev.koru.protocol.wire.ViewUpdate;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which revocations of earlier generations the current one has. A restore forks the history, so the stamp of one generation
 * says nothing about another.
 */
public final class RecoveredRevocations {
    private RecoveredRevocations() {}

    /** Returns whether {@code current} has everything that {@code superseded} could return. */
    public static boolean containsView(Revocations current, ViewUpdate superseded) {
        Revocations lost = superseded.getRevocations();
        return containsStamp(current, superseded.getStamp())
                && new HashSet<>(current.getTokenNamesList()).containsAll(lost.getTokenNamesList())
                && current.getSigningKeyNamesList().containsAll(lost.getSigningKeyNamesList());
    }

    /** Returns whether a state of the generation of {@code stamp} was recovered that is at least as recent. */
    public static boolean containsStamp(Revocations current, Stamp stamp) {
        return streamStamps(current)
                .anyMatch(recovered ->
                        recovered.getGeneration() == stamp.getGeneration() && !Stamps.isOlder(recovered, stamp));
    }

    /** Returns whether a state of any generation was recovered that is more recent than {@code stamp}. */
    public static boolean containsLaterStamp(Revocations current, Stamp stamp) {
        return streamStamps(current).anyMatch(recovered -> Stamps.isOlder(stamp, recovered));
    }

    /** Records {@code stamp}, and keeps the stamps of the other generations. */
    public static Revocations addStamp(Revocations current, Stamp stamp) {
        List<Stamp> others = streamStamps(current)
                .filter(recovered ->
                        recovered.getGeneration() != 0 && recovered.getGeneration() != stamp.getGeneration())
                .toList();
        return current.toBuilder()
                .setRecoveredStamp(stamp)
                .clearOtherRecoveredStamps()
                .addAllOtherRecoveredStamps(others)
                .build();
    }

    private static Stream<Stamp> streamStamps(Revocations current) {
        return Stream.concat(Stream.of(current.getRecoveredStamp()), current.getOtherRecoveredStampsList().stream());
    }
}
