package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.controller.migration.ControllerFeature;
import dev.koru.controller.proto.AuditPage;
import dev.koru.controller.proto.AuditRecord;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.CommandOrBuilder;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Operation;
import dev.koru.controller.proto.Origin;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The record of every audited command. It is part of the state, so it survives log compaction. */
public final class AuditLog {
    /** The records of these two actions expire, because their number grows with the fleet. */
    public static final String ENROLL_ACTION = "robot.enroll";

    public static final String POST_INCIDENTS_ACTION = "incidents.post";

    static final int PAGE_SIZE = 1000;
    /** Idempotency keys and the records that expire are retained in this many full pages, and in the current one. */
    static final int RECENT_PAGE_COUNT = 100;

    private AuditLog() {}

    /**
     * Returns whether a command with the same actor and idempotency key was applied.
     *
     * @throws ApiException if the key belongs to a different operation
     */
    public static boolean containsRequest(ControllerState state, CommandOrBuilder command) {
        Origin origin = command.getOrigin();
        Optional<Operation> saved = findOperation(state, origin.getActor(), origin.getIdempotencyKey());
        if (saved.isPresent()
                && !normalizeOperation(state, command, saved.get())
                        .equals(normalizeOperation(state, command, command.getOperation()))) {
            throw ApiException.conflict("idempotency key " + Validation.quote(origin.getIdempotencyKey())
                    + " was already used for a different request ("
                    + saved.get().getAction() + ")");
        }
        return saved.isPresent();
    }

    /** Returns the operation that was applied with {@code idempotencyKey}. An empty key matches none. */
    public static Optional<Operation> findOperation(ControllerState state, String actor, String idempotencyKey) {
        if (idempotencyKey.isEmpty()) {
            return Optional.empty();
        }
        return Lists.takeLast(state.getAuditPagesList(), RECENT_PAGE_COUNT + 1).stream()
                .flatMap(page -> page.getRecordsList().stream())
                .filter(record -> record.getOrigin().getIdempotencyKey().equals(idempotencyKey)
                        && record.getOrigin().getActor().equals(actor))
                .map(AuditRecord::getOperation)
                .findFirst();
    }

    public static Stream<AuditRecord> streamRecords(ControllerState state) {
        return state.getAuditPagesList().stream().flatMap(page -> page.getRecordsList().stream());
    }

    /** Returns the latest time in the current page and in the first record of each recent page. */
    public static Instant getLatestTime(ControllerState state) {
        List<AuditPage> pages = state.getAuditPagesList();
        return Instant.ofEpochMilli(Stream.concat(
                        Lists.takeLast(pages, RECENT_PAGE_COUNT).stream()
                                .flatMap(page -> page.getRecordsList().stream().limit(1)),
                        Lists.takeLast(pages, 1).stream().flatMap(page -> page.getRecordsList().stream()))
                .mapToLong(record -> record.getOrigin().getEpochMillis())
                .max()
                .orElse(0));
    }

    /** Returns whether {@code state} has the last record of {@code other}, and so every audited change of it. */
    static boolean containsLastRecord(ControllerState state, ControllerState other) {
        return streamRecords(other)
                .reduce((earlier, later) -> later)
                .filter(last -> streamRecords(state).anyMatch(last::equals))
                .isPresent();
    }

    static void appendRecord(ControllerState.Builder state, Command command) {
        if (!command.hasOperation()) {
            return;
        }
        int pageIndex = state.getAuditPagesCount() - 1;
        if (pageIndex < 0 || state.getAuditPages(pageIndex).getRecordsCount() == PAGE_SIZE) {
            state.addAuditPages(AuditPage.getDefaultInstance());
            removeExpiringRecords(state, pageIndex - RECENT_PAGE_COUNT);
            pageIndex++;
        }
        AuditPage page = state.getAuditPages(pageIndex);
        AuditRecord.Builder record = AuditRecord.newBuilder()
                .setSequence((long) pageIndex * PAGE_SIZE + page.getRecordsCount() + 1)
                .setStamp(state.getStamp())
                .setOrigin(command.getOrigin())
                .setOperation(command.getOperation());
        state.setAuditPages(pageIndex, page.toBuilder().addRecords(record));
    }

    /** A revert that was saved from a robot's copy of its order has only the start of its reason. */
    private static Operation normalizeOperation(ControllerState state, CommandOrBuilder command, Operation operation) {
        return OrderControl.isRevert(command) && ControllerFeature.ABBREVIATED_REVERT_REASONS.isSupportedBy(state)
                ? operation.toBuilder()
                        .setDetail(OrderBuilder.abbreviateReason(operation.getDetail()))
                        .build()
                : operation;
    }

    private static void removeExpiringRecords(ControllerState.Builder state, int pageIndex) {
        if (pageIndex >= 0) {
            Set<String> expiringActions = ControllerFeature.EXPIRING_INCIDENT_RECORDS.isSupportedBy(state)
                    ? Set.of(ENROLL_ACTION, POST_INCIDENTS_ACTION)
                    : Set.of(ENROLL_ACTION);
            List<AuditRecord> retained = state.getAuditPages(pageIndex).getRecordsList().stream()
                    .filter(record ->
                            !expiringActions.contains(record.getOperation().getAction()))
                    .toList();
            state.setAuditPages(pageIndex, AuditPage.newBuilder().addAllRecords(retained));
        }
    }
}
