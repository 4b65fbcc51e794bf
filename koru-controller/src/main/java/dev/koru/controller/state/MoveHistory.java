package dev.koru.controller.state;

import dev.koru.controller.proto.AuditPage;
import dev.koru.controller.proto.AuditRecord;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Departures;
import dev.koru.protocol.Stamps;
import dev.koru.protocol.wire.RecentMoves;
import dev.koru.protocol.wire.Stamp;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/** Derives the view's recent moves from the departures, and their times from the audit log. */
public final class MoveHistory {
    static final int MAX_IMPORT_COUNT = 64;

    /** Keeps the section near 100 KB. */
    static final int MAX_MOVE_COUNT = 20_000;

    private MoveHistory() {}

    public static RecentMoves listRecentMoves(ControllerState state) {
        Deque<RecentMoves.Import> imports = new ArrayDeque<>();
        int moveCount = 0;
        List<Departures> history = state.getInventory().getDeparturesList();
        for (int index = history.size() - 1; index >= 0; index--) {
            Departures departures = history.get(index);
            Optional<AuditRecord> record = findRecord(state, departures.getStamp());
            if (record.isEmpty()) {
                break;
            }
            RecentMoves.Import.Builder earlier = RecentMoves.Import.newBuilder()
                    .setStamp(departures.getStamp())
                    .setEpochMillis(record.get().getOrigin().getEpochMillis());
            moveCount += departures.getRobotIdsCount();
            if (moveCount > MAX_MOVE_COUNT || imports.size() + 1 == MAX_IMPORT_COUNT) {
                imports.addFirst(earlier.build());
                break;
            }
            imports.addFirst(earlier.addAllRobotIds(departures.getRobotIdsList())
                    .addAllFormerCohortIds(departures.getCohortIdsList())
                    .build());
        }
        return RecentMoves.newBuilder().addAllImports(imports).build();
    }

    private static Optional<AuditRecord> findRecord(ControllerState state, Stamp stamp) {
        return state.getAuditPagesList().stream()
                .filter(page -> page.getRecordsCount() > 0
                        && !Stamps.isOlder(stamp, page.getRecords(0).getStamp()))
                .reduce((earlier, later) -> later)
                .map(AuditPage::getRecordsList)
                .flatMap(records -> records.stream()
                        .filter(record -> record.getStamp().equals(stamp))
                        .findFirst());
    }
}
