package dev.koru.controller.api;

import dev.koru.api.access.AuditEntry;
import dev.koru.api.access.AuditQuery;
import dev.koru.controller.proto.AuditRecord;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.Operation;
import dev.koru.controller.state.AuditLog;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.Rollouts;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.Stamp;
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

    private static final Pattern SELECTIVE_ROLLBACK_TARGET = Pattern.compile("(\\S+) (?:cohorts |(?=selector ))(.*)");

    private final ControllerState state;
    private final Map<Stamp, DecisionRecord> rollbacksByStamp = new HashMap<>();
    private final Map<String, String> namesByIdOrDigest = new HashMap<>();

    AuditReader(ControllerState state) {
        this.state = state;
        state.getDecisionsList().stream()
                .filter(decision -> decision.getKind() == DecisionRecord.Kind.ROLLBACK
                        || decision.getKind() == DecisionRecord.Kind.COHORT_ROLLBACK)
                .forEach(decision -> rollbacksByStamp.put(decision.getStamp(), decision));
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
                formatTarget(operation, record.getStamp()));
    }

    private String formatTarget(Operation operation, Stamp stamp) {
        String target = operation.getTarget();
        if (operation.getAction().equals("rollout.rollback")) {
            Matcher parts = COHORT_ROLLBACK_TARGET.matcher(target);
            if (parts.matches()) {
                return getName(parts.group(1)) + " cohorts "
                        + formatCohorts(Stream.of(parts.group(2).split(", ")).map(Integer::valueOf));
            }
            // The record has the names and the selector as they were sent, and the decision has the cohorts that they
            // matched.
            parts = SELECTIVE_ROLLBACK_TARGET.matcher(target);
            if (parts.matches()) {
                DecisionRecord decision = rollbacksByStamp.get(stamp);
                return getName(parts.group(1)) + " cohorts "
                        + (decision == null ? parts.group(2) : formatCohorts(decision.getCohortIdsList().stream()));
            }
        }
        return getName(target);
    }

    private String getName(String identifier) {
        return namesByIdOrDigest.getOrDefault(identifier, identifier);
    }

    private String formatCohorts(Stream<Integer> cohortIds) {
        FleetTable table = state.getInventory().getTable();
        return cohortIds
                .map(cohortId ->
                        cohortId < table.getCohortsCount() ? Cohorts.formatName(table, cohortId) : "#" + cohortId)
                .collect(Collectors.joining(", "));
    }
}
