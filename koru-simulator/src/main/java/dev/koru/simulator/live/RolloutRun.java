package dev.koru.simulator.live;

import com.google.protobuf.ByteString;
import dev.koru.api.fleet.Cohort;
import dev.koru.api.fleet.Selector;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.protocol.ModelDigests;
import dev.koru.simulator.cluster.RunClock;
import dev.koru.simulator.fleet.Sampling;
import dev.koru.simulator.history.DecisionLog;
import dev.koru.simulator.measurement.RolloutRecord;
import dev.koru.simulator.scenario.Action;
import dev.koru.simulator.scenario.LiveRun;
import dev.koru.simulator.scenario.Scenario;
import dev.koru.simulator.wire.CoordinatorMessage;
import dev.koru.simulator.wire.StageStart;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Drives one rollout from the registration of its model until its robots have settled. */
final class RolloutRun {
    private static final double ACTIVE_FRACTION = 0.98;
    private static final Duration ACTIVATION_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration ACTIVATION_PLATEAU = Duration.ofSeconds(10);
    /** Long enough for the history to show a robot that misses the 30 s limit. */
    private static final Duration REVERT_TIMEOUT = Duration.ofSeconds(32);

    private final RunContext context;
    private final LoadFigures figures;
    private final LiveRun settings;
    private final RunClock clock;
    private final LiveRun.Release release;
    private final int number;
    private final String name;
    private final String modelName;
    private final long modelId;
    /** Completes when no further action may start. */
    private final CompletableFuture<Void> ended = new CompletableFuture<>();

    RolloutRun(RunContext context, LoadFigures figures, LiveRun.Release release, int number) {
        this.context = context;
        this.figures = figures;
        this.release = release;
        this.number = number;
        settings = context.getSettings();
        clock = context.clock();
        name = "release-" + number;
        modelName = "model-" + number;
        modelId = ModelDigests.toModelId(Operator.computeDigest(modelName));
    }

    RolloutRecord runRollout() throws IOException, InterruptedException {
        StagePlan plan = startRollout();
        for (int stage = 1; stage <= plan.getStageCount(); stage++) {
            int stageNumber = stage;
            getStageTime(Action.Trigger.STAGE_START, stage)
                    .thenRun(() -> context.tasks().start(() -> runStage(plan, stageNumber)));
        }
        ActionScript script = new ActionScript(context, new FleetActions(context, figures, name, plan), name, ended);
        CompletableFuture<Void> actions =
                script.startActions(release == LiveRun.Release.SCRIPTED ? settings.actions() : List.of());
        clock.waitUntil(
                () -> getOutcome() != LiveRun.Outcome.HELD
                        || (settings.until() == LiveRun.Until.ACTIONS && script.hasLastActionEnded()),
                settings.timeout());
        LiveRun.Outcome outcome = getOutcome();
        waitUntilSettled(outcome);
        ended.complete(null);
        clock.waitUntil(actions::isDone, Duration.ofDays(1));
        if (getOutcome() != outcome) {
            waitUntilSettled(getOutcome());
        }
        return new RolloutRecord(
                name,
                modelId,
                release,
                getOutcome(),
                context.events().getTime(name, Action.Trigger.HARM_ONSET).getNow(null),
                context.events().getTime(name, Action.Trigger.EVIDENCE).getNow(null),
                script.getSuspendMillis(),
                script.listRecords());
    }

    private StagePlan startRollout() throws IOException {
        Scenario.Rollout rollout = context.model().getScenario().rollout();
        Operator operator = context.operator();
        operator.registerModel(modelName, false, context.workDirectory());
        List<Cohort> cohorts = operator.getClient().fleet().listCohorts();
        RolloutSpec spec = new RolloutSpec(
                name,
                modelName,
                Selector.ALL,
                rollout.stages(),
                List.of(),
                Sampling.deriveSeed(context.model().getRunSeed(), "canaries", number),
                false,
                rollout.allowUnwatched(),
                List.of());
        operator.startRollout(spec);
        return new StagePlan(
                context.model().getLayout(),
                cohorts,
                operator.getClient().rollouts().getPlan(name));
    }

    private void runStage(StagePlan plan, int stage) throws InterruptedException {
        announceStage(plan, stage, settings.onsetAfterActivation());
        waitUntilActive(plan.getRobots(stage).cardinality());
        if (getOutcome() == LiveRun.Outcome.HELD) {
            if (settings.onsetAfterActivation()) {
                announceStage(plan, stage, false);
            }
            getStageTime(Action.Trigger.STAGE_ACTIVE, stage).complete(clock.getMillis());
            if (stage < settings.startStage()
                    && !getStageTime(Action.Trigger.STAGE_START, stage + 1).isDone()) {
                context.operator().advanceRollout(name);
            }
        }
    }

    private void announceStage(StagePlan plan, int stage, boolean scriptDeferred) {
        boolean scripted = release == LiveRun.Release.SCRIPTED;
        long startMillis = clock.getMillis();
        context.workers()
                .broadcast(CoordinatorMessage.newBuilder()
                        .setStageStart(StageStart.newBuilder()
                                .setStageNumber(stage)
                                .setCanaryCohorts(ByteString.copyFrom(
                                        plan.getCohorts(stage).toByteArray()))
                                .setCandidateModelId(modelId)
                                .setScripted(scripted)
                                .setScriptDeferred(scriptDeferred)));
        if (scripted && !scriptDeferred) {
            context.model()
                    .createStageScript(stage, plan.getCohorts(stage))
                    .getHarmOnset()
                    .ifPresent(onset -> context.events()
                            .getTime(name, Action.Trigger.HARM_ONSET)
                            .complete(startMillis + onset.toMillis()));
        }
    }

    /** Robots that are offline never activate, so a count that has stopped rising also ends the wait. */
    private void waitUntilActive(int canaryCount) throws InterruptedException {
        Thread.sleep(FleetActions.STATUS_DELAY.toMillis());
        if (!clock.waitUntil(
                () -> countCandidateRobots() > 0 || getOutcome() != LiveRun.Outcome.HELD || ended.isDone(),
                ACTIVATION_TIMEOUT)) {
            throw new IllegalStateException(
                    "no robot activated " + modelName + " within " + ACTIVATION_TIMEOUT.toSeconds() + " s");
        }
        for (long count = countCandidateRobots();
                count < ACTIVE_FRACTION * canaryCount;
                count = countCandidateRobots()) {
            long previousCount = count;
            if (!clock.waitUntil(() -> countCandidateRobots() > previousCount, ACTIVATION_PLATEAU)) {
                return;
            }
        }
    }

    private void waitUntilSettled(LiveRun.Outcome outcome) throws InterruptedException {
        if (outcome == LiveRun.Outcome.ROLLED_BACK) {
            context.events().getTime(name, Action.Trigger.ROLLBACK).complete(clock.getMillis());
            clock.waitUntil(() -> countCandidateRobots() == 0, REVERT_TIMEOUT);
            clock.printProgress("%s: %d robots still run %s".formatted(name, countCandidateRobots(), modelName));
            context.operator().listDecisions(name).stream()
                    .filter(DecisionLog::isFullRollback)
                    .findFirst()
                    .ifPresent(context.operator()::readProgress);
        }
    }

    private LiveRun.Outcome getOutcome() {
        List<Decision> decisions = context.operator().listDecisions(name);
        if (decisions.stream().anyMatch(DecisionLog::isRollback)) {
            return LiveRun.Outcome.ROLLED_BACK;
        }
        return decisions.stream().anyMatch(decision -> decision.kind() == DecisionKind.PROMOTE)
                ? LiveRun.Outcome.PROMOTED
                : LiveRun.Outcome.HELD;
    }

    private long countCandidateRobots() {
        return context.workers().sumCounters().getCandidateRobotCount();
    }

    private CompletableFuture<Long> getStageTime(Action.Trigger trigger, int stage) {
        return context.events().getTime(name, trigger, stage);
    }
}
