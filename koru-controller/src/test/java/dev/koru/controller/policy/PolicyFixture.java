package dev.koru.controller.policy;

import dev.koru.api.MutationContext;
import dev.koru.api.access.Role;
import dev.koru.api.access.TokenRequest;
import dev.koru.api.fleet.Cohort;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.api.fleet.Selector;
import dev.koru.api.model.BaselineRequest;
import dev.koru.api.model.RecallRequest;
import dev.koru.api.rollout.AdvanceRequest;
import dev.koru.api.rollout.RollbackRequest;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.api.rollout.StageSpec;
import dev.koru.controller.testing.ControllerCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends requests under several tokens to a cluster of 10 sites with 4 cohorts of 10 robots each. */
final class PolicyFixture {
    static final String ADMIN = "admin";
    static final String PIPELINE = "pipeline";
    /** An operator token that is limited to the site of the same name. */
    static final String LOCAL = "site-0";

    final ControllerCluster cluster = ControllerCluster.createWithFleet();

    PolicyFixture() {
        createToken(PIPELINE, null);
        createToken(LOCAL, selectSite(LOCAL));
    }

    static Selector selectSite(String site) {
        return new Selector(List.of(site), List.of(), List.of());
    }

    static List<InventoryRow> createRows(int firstRobot, int robotCount, String site, String revision, String task) {
        return IntStream.range(firstRobot, firstRobot + robotCount)
                .mapToObj(index -> new InventoryRow("robot-" + index, site, revision, task))
                .toList();
    }

    MutationContext createContext(String actor) {
        return new MutationContext(actor, cluster.createContext().idempotencyKey());
    }

    void importRows(String actor, List<InventoryRow> rows) {
        cluster.call(api -> api.fleet().importInventory(createContext(actor), new InventoryImport(rows, false, true)));
    }

    static RolloutSpec createSpec(String name, String model, Selector selector, double percent) {
        List<StageSpec> stages = List.of(StageSpec.of(percent, false, 86_400L), ControllerCluster.LAST_STAGE);
        return new RolloutSpec(name, model, selector, stages, List.of(), 1L, false, true, List.of());
    }

    RolloutStatus startRollout(String actor, String name, String model, Selector selector, double percent) {
        RolloutSpec spec = createSpec(name, model, selector, percent);
        return cluster.call(api -> api.rollouts().startRollout(createContext(actor), spec));
    }

    RolloutStatus getStatus(String name) {
        return cluster.call(api -> api.rollouts().getStatus(name));
    }

    void advanceRollout(String name) {
        AdvanceRequest request = new AdvanceRequest(getStatus(name).revision(), true, "test");
        cluster.mutate((api, context) -> api.rollouts().advanceRollout(context, name, request));
    }

    void promoteRollout(String name) {
        while (getStatus(name).state().isActive()) {
            advanceRollout(name);
        }
    }

    void rollBack(String actor, String name, @Nullable Selector selector) {
        RollbackRequest request = new RollbackRequest(List.of(), null, List.of(), selector);
        cluster.call(api -> api.rollouts().rollBack(createContext(actor), name, request));
    }

    void recallModel(String actor, String model) {
        cluster.call(api -> api.models().recallModel(createContext(actor), model, new RecallRequest(null, true)));
    }

    void setBaseline(String actor, String model, Selector selector) {
        cluster.call(api -> api.models().setBaseline(createContext(actor), model, BaselineRequest.of(selector, true)));
    }

    List<Cohort> listCohorts() {
        return cluster.call(api -> api.fleet().listCohorts());
    }

    List<Cohort> listCohorts(String model) {
        return listCohorts().stream()
                .filter(cohort -> ControllerCluster.getDigest(model).equals(cohort.desiredModel()))
                .toList();
    }

    int countRobots(String model) {
        return listCohorts(model).stream().mapToInt(Cohort::robotCount).sum();
    }

    private void createToken(String name, @Nullable Selector selector) {
        TokenRequest request = new TokenRequest(name, Role.OPERATOR, ControllerCluster.getDigest(name), null, selector);
        cluster.mutate((api, context) -> api.access().createToken(context, request));
    }
}
