package dev.koru.controller.api;

import dev.koru.api.access.AuditEntry;
import dev.koru.api.access.AuditQuery;
import dev.koru.controller.proto.AuditRecord;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Operation;
import dev.koru.controller.state.AuditLog;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.Rollouts;
import dev.koru.protocol.wire.FleetTable;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Filters the audit log of one state, and names the targets of its entries. */
final class AuditReader {
    private static final Pattern COHORT_ROLLBACK_TARGET = Pattern.compile("(\\S+) cohorts \\[([0-9, ]+)]");

    private final ControllerState state;
    private final Map<String, String> namesByIdOrDigest = new HashMap<>();

    AuditReader(ControllerState state) {
        this.state = state;
        state.getRolloutsList()
                .forEach(rollout -> namesByIdOrDigest.put(Rollouts.formatId(rollout), rollout.getName()));
        state.getModelsList()
                .forEach(model -> namesByIdOrDigest.put(
                        model.getManifest().getDigest(), model.getManifest().getName()));
    }

    List<AuditEntry> listEntries(AuditQuery query) {
        List<AuditRecord> records =
                new ArrayList<>(AuditLog.streamRecords(state).toList());
        if (query.newestFirst()) {
            Collections.reverse(records);
        }
        return records.stream()
                .map(this::describeRecord)
                .filter(query::matches)
                .limit(Objects.requireNonNullElse(query.limit(), Integer.MAX_VALUE))
                .toList();
    }

    private AuditEntry describeRecord(AuditRecord record) {
        Operation operation = record.getOperation();
        return new AuditEntry(
                record.getSequence(),
                Decisions.toApiStamp(record.getStamp()),
                Instant.ofEpochMilli(record.getOrigin().getEpochMillis()),
                record.getOrigin().getActor(),
                operation.getAction(),
                operation.getTarget(),
                operation.getDetail(),
                formatTarget(operation));
    }

    private String formatTarget(Operation operation) {
        String target = operation.getTarget();
        if (operation.getAction().equals("rollout.rollback")) {
            Matcher parts = COHORT_ROLLBACK_TARGET.matcher(target);
            if (parts.matches()) {
                return getName(parts.group(1)) + " cohorts " + formatCohorts(parts.group(2));
            }
        }
        return getName(target);
    }

    private String getName(String identifier) {
        return namesByIdOrDigest.getOrDefault(identifier, identifier);
    }

    private String formatCohorts(String cohortIds) {
        FleetTable table = state.getInventory().getTable();
        return Stream.of(cohortIds.split(", "))
                .map(Integer::valueOf)
                .map(cohortId ->
                        cohortId < table.getCohortsCount() ? Cohorts.formatName(table, cohortId) : "#" + cohortId)
                .collect(Collectors.joining(", "));
    }
}
