package dev.koru.ingest.state;

import dev.koru.ingest.encoding.RangeSet;
import dev.koru.ingest.proto.RobotSnapshot;
import dev.koru.protocol.wire.RobotStatus;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What a partition remembers of one start of a robot's agent. {@link RobotRows} can have newer values. */
final class BootState {
    final long id;
    final RangeSet storedSequences;

    /** The reports that the gate has counted, through a summary or by themselves. */
    final RangeSet scoredSequences;

    long summarySequence;
    long firstSeenMillis;
    long lastSeenMillis;

    /** The reports after this one were made after {@link #lastSeenMillis}. Empty until a later boot sends some. */
    OptionalLong lastContactSequence;

    @Nullable
    RobotStatus status;

    BootState(RobotSnapshot.Boot snapshot) {
        id = snapshot.getId();
        storedSequences = RangeSet.fromBounds(snapshot.getRangeBoundsList());
        scoredSequences = RangeSet.fromBounds(snapshot.getScoredRangeBoundsList());
        summarySequence = snapshot.getSummarySequence();
        firstSeenMillis = snapshot.hasFirstSeenMillis() ? snapshot.getFirstSeenMillis() : Long.MAX_VALUE;
        lastSeenMillis = snapshot.getLastSeenMillis();
        lastContactSequence = snapshot.hasLastContactSequence()
                ? OptionalLong.of(snapshot.getLastContactSequence())
                : OptionalLong.empty();
        status = snapshot.hasStatus() ? snapshot.getStatus() : null;
    }

    BootState(BootState original) {
        id = original.id;
        storedSequences = original.storedSequences.createCopy();
        scoredSequences = original.scoredSequences.createCopy();
        summarySequence = original.summarySequence;
        firstSeenMillis = original.firstSeenMillis;
        lastSeenMillis = original.lastSeenMillis;
        lastContactSequence = original.lastContactSequence;
        status = original.status;
    }

    RobotSnapshot.Boot toSnapshot() {
        RobotSnapshot.Boot.Builder snapshot = RobotSnapshot.Boot.newBuilder()
                .setId(id)
                .addAllRangeBounds(storedSequences.toBounds())
                .addAllScoredRangeBounds(scoredSequences.toBounds())
                .setLastSeenMillis(lastSeenMillis)
                .setSummarySequence(summarySequence);
        if (firstSeenMillis != Long.MAX_VALUE) {
            snapshot.setFirstSeenMillis(firstSeenMillis);
        }
        lastContactSequence.ifPresent(snapshot::setLastContactSequence);
        if (status != null) {
            snapshot.setStatus(status);
        }
        return snapshot.build();
    }
}
