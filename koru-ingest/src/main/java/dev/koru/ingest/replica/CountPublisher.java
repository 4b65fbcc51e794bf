package dev.koru.ingest.replica;

import dev.koru.count.proto.CountUpdate;
import dev.koru.ingest.state.PartitionQueries;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.PartitionUpdate;
import dev.koru.runtime.Connection;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Streams the leader's counts to every controller replica: when they change, and on each tick. A connection first gets
 * all counts and then the changes, so one that is congested skips updates and loses nothing.
 */
final class CountPublisher {
    private static final long MIN_INTERVAL_MILLIS = 10;
    private static final long MAX_INTERVAL_MILLIS = 200;

    /** After an update, the next one waits this many times its duration, so that an event storm leaves the thread to the log. */
    private static final long PAUSE_FACTOR = 10;

    private static final long OBSERVED_MODELS_PERIOD_MILLIS = 1000;

    /** A controller ignores updates for a while if a forced recovery has set the log clock back. */
    private static final long COMPLETE_UPDATE_PERIOD_MILLIS = 30_000;

    private final ReplicaContext context;
    private final PartitionLog log;
    private final Map<Connection<ControllerRequest>, Long> sentVersions = new WeakHashMap<>();
    private final long clockId;
    private long publishedVersion;
    private long nextPublicationMillis = Long.MIN_VALUE;
    private long nextObservedModelsMillis = Long.MIN_VALUE;
    private long nextCompleteUpdateMillis = Long.MIN_VALUE;
    private boolean scheduled;

    CountPublisher(ReplicaContext context, PartitionLog log) {
        this.context = context;
        this.log = log;
        clockId = ((long) context.getNodeName().hashCode() << Integer.SIZE)
                ^ context.services().context().environment().getWallTime().toEpochMilli();
    }

    /** Starts every stream anew, because another leader has published since this one last did. */
    void restartStreams() {
        sentVersions.clear();
        publishCounts();
    }

    /** Publishes after the current task, so that one update covers all entries of a replication round. */
    void scheduleChanges() {
        if (scheduled || !log.isLeader() || log.getState().getCountVersion() == publishedVersion) {
            return;
        }
        scheduled = true;
        long nowMillis = context.eventLoop().getTimeMillis();
        context.eventLoop().schedule(Duration.ofMillis(Math.max(nowMillis, nextPublicationMillis) - nowMillis), () -> {
            scheduled = false;
            publishCounts();
        });
    }

    void publishCounts() {
        if (!log.isLeader() || log.getPosition().generation() == 0) {
            return;
        }
        PartitionQueries state = log.getState();
        long nowMillis = context.eventLoop().getTimeMillis();
        boolean complete = nowMillis >= nextCompleteUpdateMillis;
        if (complete) {
            nextCompleteUpdateMillis = nowMillis + COMPLETE_UPDATE_PERIOD_MILLIS;
        }
        publishedVersion = state.getCountVersion();
        PartitionUpdate header = createHeader(state, nowMillis);
        CountUpdate.ReferenceClock referenceClock = CountUpdate.ReferenceClock.newBuilder()
                .setId(clockId)
                .setTimeMillis(nowMillis)
                .build();
        Map<Long, ControllerRequest> requestsByVersion = new HashMap<>();
        ControllerLink controllers = context.services().controllers();
        for (Connection<ControllerRequest> connection : controllers.listWritableConnections()) {
            controllers.sendRequest(
                    connection,
                    requestsByVersion.computeIfAbsent(
                            sentVersions.getOrDefault(connection, 0L),
                            version -> ControllerRequest.newBuilder()
                                    .setPartitionUpdate(header.toBuilder()
                                            .setCounts((complete
                                                            ? state.createCompleteCountUpdate(version)
                                                            : state.createCountUpdate(version))
                                                    .toBuilder()
                                                            .setReferenceClock(referenceClock)
                                                            .build()
                                                            .toByteString()))
                                    .build()));
            sentVersions.put(connection, publishedVersion);
        }
        long durationMillis = context.eventLoop().getTimeMillis() - nowMillis;
        nextPublicationMillis =
                nowMillis + Math.max(MIN_INTERVAL_MILLIS, Math.min(MAX_INTERVAL_MILLIS, PAUSE_FACTOR * durationMillis));
    }

    private PartitionUpdate createHeader(PartitionQueries state, long nowMillis) {
        long dataAgeMillis = Math.max(0, log.getClockMillis() - state.getWatermarkMillis());
        PartitionUpdate.Builder header = PartitionUpdate.newBuilder()
                .setPartitionId(context.partitionId())
                .setGeneration(log.getPosition().generation())
                .setDataAgeMillis((int) Math.min(dataAgeMillis, Integer.MAX_VALUE));
        if (nowMillis >= nextObservedModelsMillis) {
            nextObservedModelsMillis = nowMillis + OBSERVED_MODELS_PERIOD_MILLIS;
            header.setObservedModels(state.getRobots().countObservedModels());
        }
        return header.build();
    }
}
