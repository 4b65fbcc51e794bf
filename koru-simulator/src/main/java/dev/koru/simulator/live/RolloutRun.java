package dev.koru.simulator.live;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.simulator.cluster.RunClock;
import dev.koru.simulator.cluster.WaitTimeoutException;
import dev.koru.simulator.fleet.StageScript;
import dev.koru.simulator.history.DecisionLog;
import dev.koru.simulator.measurement.RolloutRecord;
import dev.koru.simulator.scenario.Action;
import dev.koru.simulator.scenario.LiveRun;
import dev.koru.simulator.wire.CoordinatorMessage;
import dev.koru.simulator.wire.FleetCounters;
import dev.koru.simulator.wire.StageStart;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Drives one rollout from the registration of its model until its robots have settled. */
final class RolloutRun {
    private static final double ACTIVE_FRACTION = 0.98;
    private static final Duration ACTIVATION_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration ACTIVATION_PLATEAU = Duration.ofSeconds(10);
    /** Long enough for the history to show a robot that misses the 30 s limit. */
    private static final Duration REVERT_TIMEOUT = Duration.ofSeconds(32);

    private static final Map<DecisionKind, Action.Trigger> DECISION_TRIGGERS = Map.of(
            DecisionKind.PROMOTE, Action.Trigger.PROMOTION, DecisionKind.PROBE_START, Action.Trigger.PROBE_START);

    private final RunContext context;
    private final LoadFigures figures;
    private final LiveRun settings;
    private final RunClock clock;
    private final LiveRun.Release release;
    private final int number;
    private final String name;
    private final String modelName;
    private final BitSet harmedRobots = new BitSet();
    private long modelId;
    private volatile boolean stageFailed;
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
    }

    String getName() {
        return name;
    }

    /** Returns whether the rollout has started, and still has its canaries. */
    boolean isActive() throws InterruptedException {
        return !context.operator().listDecisions(name).isEmpty()
                && context.errors()
                        .retryRead(
                                () -> context.operator().getClient().rollouts().getRolloutStatus(name))
                        .state()
                        .isActive();
    }

    RolloutRecord runRollout() throws IOException, InterruptedException {
        modelId = context.startRollout(
                name,
                modelName,
                context.model().getScenario().getMeasuredComponent().name(),
                number);
        for (int stage = 1;
                stage <= context.model().getScenario().rollout().stages().size();
                stage++) {
            int stageNumber = stage;
            getStageTime(Action.Trigger.STAGE_START, stage)
                    .thenRun(() -> context.tasks().start(() -> {
                        if (!context.errors().tryTask(name + ": stage " + stageNumber, () -> runStage(stageNumber))) {
                            stageFailed = true;
                        }
                    }));
        }
        ActionScript script = new ActionScript(context, figures, name, ended);
        CompletableFuture<Void> actions =
                script.startActions(release != LiveRun.Release.HARMLESS ? settings.actions() : List.of());
        clock.waitUntil(
                () -> {
                    announceDecisions();
                    return hasEnded(script);
                },
                settings.timeout());
        LiveRun.Outcome outcome = getOutcome();
        waitUntilSettled(outcome);
        ended.complete(null);
        clock.waitUntil(actions::isDone, Duration.ofDays(1));
        if (getOutcome() != outcome) {
            waitUntilSettled(getOutcome());
        }
        context.observer().waitForReferenceGate();
        return new RolloutRecord(
                name,
                modelId,
                release,
                getOutcome(),
                context.events().getTime(name, Action.Trigger.HARM_ONSET).getNow(null),
                copyHarmedRobots(),
                context.events().getTime(name, Action.Trigger.EVIDENCE).getNow(null),
                context.observer().getWithdrawalMillis(name),
                script.getSuspendMillis(),
                script.listRecords());
    }

    private BitSet copyHarmedRobots() {
        synchronized (harmedRobots) {
            return (BitSet) harmedRobots.clone();
        }
    }

    private boolean hasEnded(ActionScript script) {
        if (stageFailed || getOutcome() == LiveRun.Outcome.ROLLED_BACK) {
            return true;
        }
        return Expectations.listMissingDecisions(
                                settings, release, context.operator().listDecisions(name))
                        .isEmpty()
                && (getOutcome() == LiveRun.Outcome.PROMOTED
                        || (settings.until() == LiveRun.Until.ACTIONS && script.hasLastActionEnded()));
    }

    private void announceDecisions() {
        DECISION_TRIGGERS.forEach((kind, trigger) -> {
            if (hasDecision(kind)) {
                context.events().getTime(name, trigger).complete(clock.getMillis());
            }
        });
    }

    private boolean hasDecision(DecisionKind kind) {
        return context.operator().listDecisions(name).stream().anyMatch(decision -> decision.kind() == kind);
    }

    private void runStage(int stage) throws InterruptedException {
        if (isImmediate(stage)) {
            announceStage(stage, false);
            getStageTime(Action.Trigger.STAGE_ACTIVE, stage).complete(clock.getMillis());
            return;
        }
        announceStage(stage, settings.onsetAfterActivation());
        waitUntilActive(stage, context.canaries().getLatestRobots().cardinality());
        if (getOutcome() == LiveRun.Outcome.HELD) {
            if (settings.onsetAfterActivation()) {
                announceStage(stage, false);
            }
            getStageTime(Action.Trigger.STAGE_ACTIVE, stage).complete(clock.getMillis());
            if (stage < settings.startStage()
                    && !getStageTime(Action.Trigger.STAGE_START, stage + 1).isDone()) {
                context.operator().advanceRollout(name);
            }
        }
    }

    private boolean isImmediate(int stage) {
        return release == LiveRun.Release.IMMEDIATE && stage == settings.startStage();
    }

    private void announceStage(int stage, boolean scriptDeferred) {
        BitSet cohorts = context.canaries().getCohorts(name, stage);
        boolean scripted = release != LiveRun.Release.HARMLESS;
        long startMillis = clock.getMillis();
        context.workers()
                .broadcast(CoordinatorMessage.newBuilder()
                        .setStageStart(StageStart.newBuilder()
                                .setStageNumber(stage)
                                .setCanaryCohorts(ByteString.copyFrom(cohorts.toByteArray()))
                                .setCandidateModelId(modelId)
                                .setScripted(scripted)
                                .setImmediate(isImmediate(stage))
                                .setScriptDeferred(scriptDeferred)));
        if (scripted && !scriptDeferred) {
            StageScript script = context.model().createStageScript(stage, cohorts);
            synchronized (harmedRobots) {
                harmedRobots.or(script.getHarmedRobots());
            }
            script.getHarmOnset()
                    .ifPresent(onset -> context.events()
                            .getTime(name, Action.Trigger.HARM_ONSET)
                            .complete(startMillis + (isImmediate(stage) ? 0 : onset.toMillis())));
        }
    }

    /** Robots that are offline never activate, so a count that has stopped rising also ends the wait. */
    private void waitUntilActive(int stage, int canaryCount) throws InterruptedException {
        Duration transferTime = computeTransferTime();
        Duration timeout = ACTIVATION_TIMEOUT.plus(transferTime);
        Thread.sleep(FleetActions.STATUS_DELAY.toMillis());
        if (!clock.waitUntil(
                () -> countCandidateRobots() > 0 || getOutcome() != LiveRun.Outcome.HELD || ended.isDone(), timeout)) {
            throw new WaitTimeoutException("no robot activated " + modelName + " within " + timeout.toSeconds() + " s");
        }
        for (long count = countCandidateRobots();
                count < ACTIVE_FRACTION * canaryCount;
                count = countCandidateRobots()) {
            long previousCount = count;
            if (!clock.waitUntil(() -> countCandidateRobots() > previousCount, ACTIVATION_PLATEAU.plus(transferTime))) {
                return;
            }
        }
        if (transferTime.toSeconds() > 0) {
            long elapsedMillis = clock.getMillis()
                    - getStageTime(Action.Trigger.STAGE_START, stage).join();
            clock.printProgress("%s: %d canaries run %s %.1f s after the start of stage %d; their bytes need %.1f s"
                    .formatted(
                            name, canaryCount, modelName, elapsedMillis / 1e3, stage, transferTime.toMillis() / 1e3));
        }
    }

    /** Returns the time that the slowest link needs for the copies of the latest stage's canaries. */
    private Duration computeTransferTime() {
        long maxSiteRobotCount = context.canaries().getLatestRobots().stream()
                .boxed()
                .collect(Collectors.groupingBy(
                        robotIndex -> context.model()
                                .getLayout()
                                .getCohortOfRobot(robotIndex)
                                .siteIndex(),
                        Collectors.counting()))
                .values()
                .stream()
                .reduce(0L, Math::max);
        double secondsPerMegabit = Math.max(
                maxSiteRobotCount
                        / requireNonNullElse(settings.robots().siteMegabitsPerSecond(), Double.POSITIVE_INFINITY),
                1 / requireNonNullElse(settings.robots().robotMegabitsPerSecond(), Double.POSITIVE_INFINITY));
        return Duration.ofMillis(Math.round(secondsPerMegabit * settings.modelSizeBytes() * Byte.SIZE / 1e3));
    }

    private void waitUntilSettled(LiveRun.Outcome outcome) throws InterruptedException {
        if (outcome == LiveRun.Outcome.ROLLED_BACK) {
            context.events().getTime(name, Action.Trigger.ROLLBACK).complete(clock.getMillis());
            clock.waitUntil(this::haveRobotsReverted, REVERT_TIMEOUT);
            clock.printProgress("%s: %d robots still run %s".formatted(name, countCandidateRobots(), modelName));
            context.operator().listDecisions(name).stream()
                    .filter(DecisionLog::isFullRollback)
                    .findFirst()
                    .ifPresent(context.operator()::readProgress);
        }
    }

    /** Only the last rollout waits for offline robots. Those of an earlier one return, and are checked, during the later ones. */
    private boolean haveRobotsReverted() {
        FleetCounters counters = context.workers().sumCounters();
        boolean last = number == settings.repeat() * settings.releases().size();
        return counters.getCandidateRobotCount() <= (last ? 0 : counters.getOfflineCandidateRobotCount());
    }

    private LiveRun.Outcome getOutcome() {
        List<Decision> decisions = context.operator().listDecisions(name);
        if (decisions.stream().anyMatch(DecisionLog::isRollback)) {
            return LiveRun.Outcome.ROLLED_BACK;
        }
        return hasDecision(DecisionKind.PROMOTE) ? LiveRun.Outcome.PROMOTED : LiveRun.Outcome.HELD;
    }

    private long countCandidateRobots() {
        return context.workers().sumCounters().getCandidateRobotCount();
    }

    private CompletableFuture<Long> getStageTime(Action.Trigger trigger, int stage) {
        return context.events().getTime(name, trigger, stage);
    }
}
