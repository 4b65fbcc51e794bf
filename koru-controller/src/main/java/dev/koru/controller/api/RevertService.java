package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.api.MutationContext;
import dev.koru.api.Validation;
import dev.koru.api.fleet.Selector;
import dev.koru.api.rollout.RollbackRequest;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RollBack;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.Lineages;
import dev.koru.controller.state.Rollouts;
import dev.koru.protocol.wire.FleetTable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The rollout operations that take a model off robots. */
final class RevertService {
    private final RequestExecutor requests;
    private final RolloutQueries queries;

    RevertService(RequestExecutor requests, RolloutQueries queries) {
        this.requests = requests;
        this.queries = queries;
    }

    CompletableFuture<RolloutStatus> rollBack(MutationContext context, String rollout, RollbackRequest request) {
        return queries.describeResult(rollout, resolveCohorts(rollout, request).thenCompose(cohortIds -> {
            String target = cohortIds.isEmpty() ? rollout : rollout + " cohorts " + cohortIds;
            return requests.revertAndSave(requests.createDecision(context, "rollout.rollback", target, request.reason())
                    .setRollBack(RollBack.newBuilder().setRollout(rollout).addAllCohortIds(cohortIds)));
        }));
    }

    /** Only a name that this replica does not know needs the leader. */
    private CompletableFuture<List<Integer>> resolveCohorts(String rollout, RollbackRequest request) {
        try {
            return CompletableFuture.completedFuture(
                    listCohortIds(requests.getReplica().getState(), rollout, request));
        } catch (ApiException unknownName) {
            return requests.readState().thenApply(state -> listCohortIds(state, rollout, request));
        }
    }

    private static List<Integer> listCohortIds(ControllerState state, String rollout, RollbackRequest request) {
        List<Integer> cohortIds = new ArrayList<>(request.cohortIds());
        if (!request.cohortNames().isEmpty()) {
            cohortIds.addAll(resolveNames(state, request.cohortNames()));
        }
        if (request.selector() != null) {
            cohortIds.addAll(selectCohorts(state, Rollouts.getRollout(state, rollout), request.selector()));
        }
        return cohortIds;
    }

    /** Never returns an empty list, which would mean the whole rollout. */
    private static List<Integer> selectCohorts(ControllerState state, RolloutRecord rollout, Selector selector) {
        BitSet selected = Cohorts.intersect(
                Cohorts.selectCohorts(state.getInventory(), selector),
                Cohorts.unite(
                        Rollouts.getTargetCohorts(rollout),
                        Lineages.findPromotedCohorts(state.getLineages(), rollout.getId())));
        Validation.require(
                !selected.isEmpty(), "the selector matches no cohort of rollout '" + rollout.getName() + "'");
        return Cohorts.toList(selected);
    }

    private static List<Integer> resolveNames(ControllerState state, List<String> cohortNames) {
        FleetTable table = state.getInventory().getTable();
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
