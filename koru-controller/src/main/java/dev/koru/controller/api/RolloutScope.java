package dev.koru.controller.api;

import dev.koru.api.Validation;
import dev.koru.api.report.ReportQuery;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.ComponentStates;
import dev.koru.controller.state.Rollouts;
import dev.koru.protocol.Components;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.FleetTable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns reports to the rollouts of a query's component, and selects those of the query's rollout. Not thread-safe.
 *
 * <p>A report belongs to the latest rollout that targeted its cohort, and was running or watched when the report ended. A
 * robot that still runs the model of a rolled-back rollout stays in that one's candidate arm.
 */
final class RolloutScope {
    private static final Set<DecisionRecord.Kind> PROMOTION_ENDS =
            EnumSet.of(DecisionRecord.Kind.PROMOTE, DecisionRecord.Kind.WATCH_END);
    private static final Set<DecisionRecord.Kind> WITHDRAWALS = EnumSet.of(
            DecisionRecord.Kind.ROLLBACK,
            DecisionRecord.Kind.COHORT_ROLLBACK,
            DecisionRecord.Kind.SUSPEND,
            DecisionRecord.Kind.RECALL,
            DecisionRecord.Kind.EXCLUDE);

    record Assignment(RolloutRecord rollout, String arm) {}

    /** {@code endEpochMillis} is {@link Long#MAX_VALUE} while the rollout is running or watched. */
    private record Span(RolloutRecord rollout, long modelId, BitSet cohortIds, long endEpochMillis) {
        boolean isPromoted() {
            return rollout.getState() == RolloutRecord.State.PROMOTED;
        }
    }

    private final ControllerState state;
    private final String component;
    private final @Nullable RolloutRecord selected;
    private final Map<List<String>, List<Span>> spansByCohort = new HashMap<>();
    private @Nullable List<Span> spans;
    private @Nullable Map<List<String>, Integer> cohortIds;

    /** Throws {@link dev.koru.api.ApiException} if the query's component or rollout does not exist, or if they disagree. */
    RolloutScope(ControllerState state, ReportQuery query) {
        this.state = state;
        String requested =
                ComponentStates.selectByName(state, query.component()).getSelectedComponent();
        selected = query.rollout() == null ? null : Rollouts.getRollout(state, query.rollout());
        component = selected == null ? requested : selected.getModel().getComponent();
        Validation.require(
                query.component() == null || component.equals(requested),
                "rollout '%s' belongs to component '%s', not to '%s'"
                        .formatted(query.rollout(), Components.toDisplayName(component), query.component()));
    }

    /** Returns the wire name. */
    String getComponent() {
        return component;
    }

    /** Lets the partitions skip what cannot belong to the selected rollout, and divide their sums wherever that can change. */
    dev.koru.protocol.wire.ReportQuery.Builder narrowQuery(dev.koru.protocol.wire.ReportQuery.Builder query) {
        query.setComponent(component);
        if (selected == null) {
            return query;
        }
        long selectedId = selected.getId();
        Span span = getSpans().stream()
                .filter(candidate -> candidate.rollout().getId() == selectedId)
                .findFirst()
                .orElseThrow();
        // No report arrives before its end.
        query.setFromEpochMillis(
                Math.max(query.getFromEpochMillis(), span.rollout().getStartEpochMillis()));
        query.getCutoffBuilder().setEndEpochMillis(span.endEpochMillis());
        if (!span.isPromoted()) {
            query.getCutoffBuilder().setExemptModelId(span.modelId());
        }
        FleetTable table = state.getInventory().getTable();
        if (query.getSiteNamesCount() == 0) {
            query.addAllSiteNames(span.cohortIds().stream()
                    .mapToObj(cohortId -> Cohorts.getSite(table, cohortId).getName())
                    .distinct()
                    .toList());
        }
        return query.addAllBoundaryEpochMillis(getSpans().subList(0, getSpans().indexOf(span) + 1).stream()
                .filter(other -> other.cohortIds().intersects(span.cohortIds()))
                .flatMap(other -> Stream.of(other.rollout().getStartEpochMillis(), other.endEpochMillis()))
                .toList());
    }

    /** {@code cohortNames} are the site, the hardware revision and the task. */
    Optional<Assignment> findAssignment(List<String> cohortNames, long modelId, long endEpochMillis) {
        for (Span span : spansByCohort.computeIfAbsent(cohortNames, this::listCohortSpans)) {
            if (span.rollout().getStartEpochMillis() <= endEpochMillis) {
                boolean isInSpan = endEpochMillis < span.endEpochMillis();
                if (span.modelId() == modelId) {
                    return isInSpan || !span.isPromoted()
                            ? Optional.of(new Assignment(span.rollout(), "candidate"))
                            : Optional.empty();
                }
                if (isInSpan) {
                    return Optional.of(new Assignment(span.rollout(), "control"));
                }
            }
        }
        return Optional.empty();
    }

    boolean isSelected(Optional<Assignment> assignment) {
        return selected == null
                || (assignment.isPresent() && assignment.get().rollout().getId() == selected.getId());
    }

    private List<Span> listCohortSpans(List<String> cohortNames) {
        if (cohortIds == null) {
            cohortIds = Cohorts.indexCohorts(state.getInventory().getTable());
        }
        Integer cohortId = cohortIds.get(cohortNames);
        return getSpans().stream()
                .filter(span -> cohortId != null && span.cohortIds().get(cohortId))
                .toList();
    }

    /** Returns the component's rollouts, the latest first. */
    private List<Span> getSpans() {
        if (spans == null) {
            Map<Integer, Long> endsByIndex = findEndTimes();
            spans = new ArrayList<>();
            for (int index = state.getRolloutsCount() - 1; index >= 0; index--) {
                RolloutRecord rollout = state.getRollouts(index);
                if (rollout.getModel().getComponent().equals(component)) {
                    spans.add(new Span(
                            rollout,
                            ModelDigests.toModelId(rollout.getModel().getDigest()),
                            Rollouts.getTargetCohorts(rollout),
                            Rollouts.isMonitored(rollout)
                                    ? Long.MAX_VALUE
                                    : endsByIndex.getOrDefault(index, rollout.getStartEpochMillis())));
                }
            }
        }
        return spans;
    }

    /** Returns, by rollout index, the time of the last decision of a kind that leads to the rollout's present state. */
    private Map<Integer, Long> findEndTimes() {
        Map<Integer, Long> endsByIndex = new HashMap<>();
        for (DecisionRecord decision : state.getDecisionsList()) {
            if (Rollouts.hasRollout(decision)) {
                boolean isPromoted =
                        state.getRollouts(decision.getRolloutIndex()).getState() == RolloutRecord.State.PROMOTED;
                if ((isPromoted ? PROMOTION_ENDS : WITHDRAWALS).contains(decision.getKind())) {
                    endsByIndex.put(
                            decision.getRolloutIndex(), decision.getOrigin().getEpochMillis());
                }
            }
        }
        return endsByIndex;
    }
}
