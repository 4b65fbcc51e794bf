package dev.koru.controller.state;

import dev.koru.api.Validation;
import dev.koru.api.fleet.Selector;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RollBack;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.StoredSelector;
import dev.koru.controller.proto.TokenRecord;
import dev.koru.protocol.StableIds;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.RevertOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Evaluates the cohort ids, names and selector of a rollback in one state. */
public final class RollbackScope {
    private RollbackScope() {}

    public static boolean isWholeRollout(RollBack request) {
        return request.getCohortIdsCount() == 0 && request.getCohortNamesCount() == 0 && !request.hasSelector();
    }

    /**
     * Returns {@code request} with ids in place of its names and its selector.
     *
     * @throws ApiException if a name is unknown, or if the selector matches no cohort of the rollout
     */
    public static RollBack resolveCohorts(ControllerState state, RollBack request) {
        RollBack.Builder resolved = request.toBuilder().clearCohortNames().clearSelector();
        if (request.getCohortNamesCount() > 0) {
            resolved.addAllCohortIds(resolveNames(state.getInventory().getTable(), request.getCohortNamesList()));
        }
        if (request.hasSelector()) {
            RolloutRecord rollout = Rollouts.getRollout(state, request.getRollout());
            BitSet selected = Cohorts.intersect(
                    Cohorts.selectCohorts(state.getInventory(), readSelector(request.getSelector())),
                    RollbackControl.findSelectableCohorts(ComponentStates.selectComponent(state, rollout), rollout));
            Validation.require(
                    !selected.isEmpty(), "the selector matches no cohort of rollout '" + rollout.getName() + "'");
            resolved.addAllCohortIds(Cohorts.toList(selected));
        }
        return resolved.build();
    }

    /** Returns the cohorts with robots that keep the model in {@code state}, which has saved {@code request}. */
    public static BitSet findOmittedCohorts(ControllerState clusterState, RollBack request) {
        RolloutRecord rollout = Rollouts.getRollout(clusterState, request.getRollout());
        ControllerState state = ComponentStates.selectComponent(clusterState, rollout);
        BitSet dependents = Fallbacks.findDependentCohorts(state, rollout.getId());
        if (isWholeRollout(request)) {
            return dependents;
        }
        BitSet assigned = Cohorts.intersect(
                DesiredStates.findAssignedCohorts(state, rollout.getModel().getDigest()),
                Cohorts.findOccupied(state.getInventory()));
        return Cohorts.intersect(Cohorts.unite(dependents, assigned), matchCohorts(state, request));
    }

    /** Returns the target of the audit record, by which a repetition of {@code request} is recognized in any state. */
    public static String formatTarget(RollBack request) {
        List<Object> cohorts = new ArrayList<>(request.getCohortIdsList());
        cohorts.addAll(request.getCohortNamesList());
        return request.getRollout()
                + (cohorts.isEmpty() ? "" : " cohorts " + cohorts)
                + (request.hasSelector()
                        ? " selector " + StoredDocuments.formatAuditDetail(readSelector(request.getSelector()))
                        : "");
    }

    /**
     * Returns the rollback that saves an order with a request, or empty if it covers no cohort. The issuer may have lacked
     * imports, so the request is evaluated again. That only adds cohorts, and none beyond the selector of the token.
     */
    static Optional<RollBack> resolveOrderedRequest(ControllerState state, RollBack request, RevertOrder order) {
        RolloutRecord rollout = Rollouts.getRollout(state, request.getRollout());
        BitSet listed =
                Cohorts.toSet(StableIds.findCohortIds(state.getInventory().getTable(), order.getStableCohortIdsList()));
        BitSet selected;
        BitSet authorized = listed;
        if (isWholeRollout(request)) {
            selected = RollbackControl.findSelectableCohorts(state, rollout);
            authorized = WatchCopies.findOriginalTargets(state, rollout);
        } else {
            // The listed cohorts have reverted, and may have lost a label since. A restore can reassign cohort ids.
            selected = Cohorts.unite(
                    listed,
                    matchCohorts(
                            state,
                            OrderControl.predatesRestore(state, order)
                                    ? request.toBuilder().clearCohortIds().build()
                                    : request));
        }
        BitSet forbidden = Cohorts.subtract(findCohortsOutsideToken(state, order.getActor(), selected), authorized);
        if (isWholeRollout(request) && forbidden.isEmpty()) {
            return Optional.of(request);
        }
        return replaceCohorts(request, Cohorts.toList(Cohorts.subtract(selected, forbidden)));
    }

    /** Returns empty if {@code cohortIds} is empty, which would mean the whole rollout. */
    static Optional<RollBack> replaceCohorts(RollBack request, List<Integer> cohortIds) {
        return cohortIds.isEmpty()
                ? Optional.empty()
                : Optional.of(request.toBuilder()
                        .clearCohortNames()
                        .clearSelector()
                        .clearCohortIds()
                        .addAllCohortIds(cohortIds)
                        .build());
    }

    /** Ignores unknown values, and includes cohorts that the rollout lacks. */
    private static BitSet matchCohorts(ControllerState state, RollBack request) {
        FleetTable table = state.getInventory().getTable();
        Set<Integer> cohortIds = new HashSet<>(request.getCohortIdsList());
        Set<String> names = new HashSet<>(request.getCohortNamesList());
        BitSet matches = Cohorts.toSet(IntStream.range(0, table.getCohortsCount())
                .filter(cohortId -> cohortIds.contains(cohortId)
                        || (!names.isEmpty() && names.contains(Cohorts.formatName(table, cohortId)))));
        if (request.hasSelector()) {
            matches.or(Cohorts.matchCohorts(state.getInventory(), readSelector(request.getSelector())));
        }
        return matches;
    }

    private static BitSet findCohortsOutsideToken(ControllerState state, String actor, BitSet cohortIds) {
        return AccessControl.findToken(state, actor)
                .filter(TokenRecord::hasSelector)
                .map(token -> Cohorts.subtract(
                        cohortIds, Cohorts.matchCohorts(state.getInventory(), readSelector(token.getSelector()))))
                .orElseGet(BitSet::new);
    }

    static Selector readSelector(StoredSelector selector) {
        return StoredDocuments.readDocument(selector, Selector.class);
    }

    private static List<Integer> resolveNames(FleetTable table, List<String> cohortNames) {
        Map<String, List<Integer>> idsByName = IntStream.range(0, table.getCohortsCount())
                .boxed()
                .collect(Collectors.groupingBy(cohortId -> Cohorts.formatName(table, cohortId)));
        List<Integer> cohortIds = new ArrayList<>();
        for (String name : cohortNames) {
            List<Integer> matches = idsByName.getOrDefault(name, List.of());
            Validation.require(
                    matches.size() == 1,
                    matches.size() + " cohorts are named " + Validation.quote(name)
                            + ", expected 1; 'koru fleet cohorts' lists them");
            cohortIds.addAll(matches);
        }
        return cohortIds;
    }
}
