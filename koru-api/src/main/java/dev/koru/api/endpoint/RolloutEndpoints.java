package dev.koru.api.endpoint;

import static dev.koru.api.access.Role.OPERATOR;
import static dev.koru.api.access.Role.VIEWER;
import static dev.koru.api.endpoint.Endpoint.Kind.ACTION;
import static dev.koru.api.endpoint.Endpoint.Kind.READ;
import static dev.koru.api.endpoint.Endpoint.Kind.SLOW_ACTION;

import dev.koru.api.PageQuery;
import dev.koru.api.rollout.AdvanceRequest;
import dev.koru.api.rollout.ApprovalRequest;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionQuery;
import dev.koru.api.rollout.DequeueRequest;
import dev.koru.api.rollout.Explanation;
import dev.koru.api.rollout.PauseRequest;
import dev.koru.api.rollout.QueuedRollout;
import dev.koru.api.rollout.RetryRequest;
import dev.koru.api.rollout.RollbackRequest;
import dev.koru.api.rollout.RolloutPlan;
import dev.koru.api.rollout.RolloutProgress;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutStatus;

/** The endpoints of rollouts and their decisions. */
public final class RolloutEndpoints {
    public static final Endpoint<RolloutSpec, RolloutPlan> PLAN_ROLLOUT = Endpoint.of(
            SLOW_ACTION, "/plans", VIEWER, RolloutSpec.class, RolloutPlan.class, "Plan a rollout without starting it");
    public static final Endpoint<RolloutSpec, RolloutStatus> START_ROLLOUT =
            Endpoint.of(SLOW_ACTION, "/rollouts", OPERATOR, RolloutSpec.class, RolloutStatus.class, "Start a rollout");
    public static final Endpoint<NoParameters, ItemList<QueuedRollout>> LIST_QUEUE = Endpoint.ofList(
            READ, "/queue", VIEWER, NoParameters.class, QueuedRollout.class, "List the queued rollouts");
    public static final Endpoint<RolloutSpec, ItemList<QueuedRollout>> ENQUEUE_ROLLOUT = Endpoint.ofList(
            SLOW_ACTION,
            "/queue",
            OPERATOR,
            RolloutSpec.class,
            QueuedRollout.class,
            "Queue a rollout, and list the queue");
    public static final Endpoint<DequeueRequest, ItemList<QueuedRollout>> DEQUEUE_ROLLOUT = Endpoint.ofList(
            ACTION,
            "/queue/remove",
            OPERATOR,
            DequeueRequest.class,
            QueuedRollout.class,
            "Remove a queued rollout, and list the others");
    public static final Endpoint<PageQuery, ItemList<RolloutStatus>> LIST_ROLLOUTS =
            Endpoint.ofList(READ, "/rollouts", VIEWER, PageQuery.class, RolloutStatus.class, "List rollouts");
    public static final Endpoint<NoParameters, RolloutSpec> GET_SPEC =
            defineRolloutRead("/spec", RolloutSpec.class, "Get the specification of a started rollout");
    public static final Endpoint<NoParameters, RolloutStatus> GET_ROLLOUT =
            defineRolloutRead("", RolloutStatus.class, "Get the status of a rollout");
    public static final Endpoint<NoParameters, RolloutPlan> GET_PLAN =
            defineRolloutRead("/plan", RolloutPlan.class, "Get the plan of a started rollout");
    public static final Endpoint<NoParameters, RolloutProgress> GET_PROGRESS =
            defineRolloutRead("/progress", RolloutProgress.class, "Compare desired with observed models");
    public static final Endpoint<NoParameters, Explanation> EXPLAIN_ROLLOUT =
            defineRolloutRead("/explanation", Explanation.class, "Explain the gate's verdict");
    public static final Endpoint<PauseRequest, RolloutStatus> PAUSE_ROLLOUT =
            defineRolloutAction(ACTION, "/pause", PauseRequest.class, "Pause advances");
    public static final Endpoint<PauseRequest, RolloutStatus> RESUME_ROLLOUT =
            defineRolloutAction(ACTION, "/resume", PauseRequest.class, "Resume advances");
    public static final Endpoint<AdvanceRequest, RolloutStatus> ADVANCE_ROLLOUT =
            defineRolloutAction(ACTION, "/advance", AdvanceRequest.class, "Advance to the next stage");
    public static final Endpoint<ApprovalRequest, RolloutStatus> APPROVE_STAGE =
            defineRolloutAction(ACTION, "/approve", ApprovalRequest.class, "Approve the current stage");
    public static final Endpoint<ApprovalRequest, RolloutStatus> ACKNOWLEDGE_ROLLBACKS =
            defineRolloutAction(ACTION, "/acknowledge", ApprovalRequest.class, "Continue after cohort rollbacks");
    public static final Endpoint<RollbackRequest, RolloutStatus> ROLL_BACK = defineRolloutAction(
            Endpoint.Kind.REVERT, "/rollback", RollbackRequest.class, "Roll back a rollout or some cohorts");
    public static final Endpoint<RetryRequest, RolloutStatus> RETRY_ROLLOUT =
            defineRolloutAction(SLOW_ACTION, "/retry", RetryRequest.class, "Retry a rollout under a new name");
    public static final Endpoint<DecisionQuery, ItemList<Decision>> LIST_DECISIONS =
            Endpoint.ofList(READ, "/decisions", VIEWER, DecisionQuery.class, Decision.class, "List saved decisions");

    private RolloutEndpoints() {}

    private static <R> Endpoint<NoParameters, R> defineRolloutRead(
            String pathSuffix, Class<R> responseType, String summary) {
        return Endpoint.of(READ, "/rollouts/{name}" + pathSuffix, VIEWER, NoParameters.class, responseType, summary);
    }

    private static <Q> Endpoint<Q, RolloutStatus> defineRolloutAction(
            Endpoint.Kind kind, String pathSuffix, Class<Q> requestType, String summary) {
        return Endpoint.of(kind, "/rollouts/{name}" + pathSuffix, OPERATOR, requestType, RolloutStatus.class, summary);
    }
}
