package dev.koru.simulator.live;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.koru.api.ApiException;
import dev.koru.api.json.Json;
import dev.koru.cluster.RolloutSuspender;
import dev.koru.runtime.NodeAddress;
import dev.koru.simulator.cluster.RunClock;
import dev.koru.simulator.fault.RandomFaults;
import dev.koru.simulator.fault.Undo;
import dev.koru.simulator.fleet.Sampling;
import dev.koru.simulator.measurement.ActionRecord;
import dev.koru.simulator.scenario.Action;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Runs each action of one rollout on its own thread, timed from its trigger. */
final class ActionScript {
    private final RunContext context;
    private final LoadFigures figures;
    private final FleetActions fleetActions;
    private final String rollout;
    private final CompletableFuture<Void> ended;
    private final RunClock clock;
    private final CompletableFuture<Void> lastActionEnded = new CompletableFuture<>();
    private final List<ActionRecord> records = new CopyOnWriteArrayList<>();
    private volatile @Nullable Long suspendMillis;

    /** {@code ended} cancels the actions that no event has triggered, and undoes those without a duration. */
    ActionScript(RunContext context, LoadFigures figures, String rollout, CompletableFuture<Void> ended) {
        this.context = context;
        this.figures = figures;
        fleetActions = new FleetActions(context, figures);
        this.rollout = rollout;
        this.ended = ended;
        clock = context.clock();
    }

    /** Returns a future that completes when each action has been undone or cancelled. */
    CompletableFuture<Void> startActions(List<Action> actions) {
        List<CompletableFuture<Void>> completions = new ArrayList<>();
        Progress previous =
                new Progress(CompletableFuture.completedFuture(getNow()), CompletableFuture.completedFuture(getNow()));
        for (Action action : actions) {
            CompletableFuture<OptionalLong> trigger = findTrigger(action, previous);
            Progress progress = new Progress(new CompletableFuture<>(), new CompletableFuture<>());
            SplittableRandom random = new SplittableRandom(
                    Sampling.deriveSeed(context.model().getRunSeed(), rollout, completions.size()));
            completions.add(context.tasks().start(() -> runAction(action, trigger.join(), progress, random)));
            previous = progress;
        }
        previous.undone().thenRun(() -> lastActionEnded.complete(null));
        return CompletableFuture.allOf(completions.toArray(CompletableFuture<?>[]::new));
    }

    List<ActionRecord> listRecords() {
        return List.copyOf(records);
    }

    boolean hasLastActionEnded() {
        return lastActionEnded.isDone();
    }

    @Nullable
    Long getSuspendMillis() {
        return suspendMillis;
    }

    private CompletableFuture<OptionalLong> findTrigger(Action action, Progress previous) {
        return switch (action.at()) {
            case PREVIOUS_START -> previous.started();
            case PREVIOUS_END -> previous.undone();
            default -> {
                CompletableFuture<Long> event = context.events()
                        .getTime(
                                rollout,
                                action.at(),
                                requireNonNullElse(
                                        action.stage(), context.getSettings().startStage()));
                yield CompletableFuture.anyOf(event, ended)
                        .thenApply(first -> event.isDone() ? OptionalLong.of(event.join()) : OptionalLong.empty());
            }
        };
    }

    private void runAction(Action action, OptionalLong triggerMillis, Progress progress, RandomGenerator random)
            throws IOException, InterruptedException {
        if (triggerMillis.isEmpty()) {
            records.add(new ActionRecord(action, null));
            progress.started().complete(triggerMillis);
            progress.undone().complete(triggerMillis);
            return;
        }
        clock.sleepUntil(triggerMillis.getAsLong() + action.delay().toMillis());
        records.add(new ActionRecord(action, clock.getMillis()));
        context.errors().tryTask(rollout + ": action " + Json.formatEnum(action.kind()), () -> {
            Undo undo = applyAction(action, random);
            progress.started().complete(getNow());
            if (action.duration() != null) {
                Thread.sleep(action.duration().toMillis());
            } else if (action.kind().isLasting()) {
                ended.join();
            }
            undo.run();
        });
        progress.started().complete(OptionalLong.empty());
        progress.undone().complete(getNow());
    }

    private Undo applyAction(Action action, RandomGenerator random) throws IOException, InterruptedException {
        return switch (action.kind()) {
            case ADVANCE -> callOperator("advance", context.operator()::advanceRollout);
            case ROLLBACK -> callOperator("rollback", context.operator()::rollBack);
            case API_LOAD -> new ApiLoad(context, rollout).startLoad();
            case SPLIT -> callOperator("split", name -> context.operator().splitPartitions());
            case WAIT -> Undo.NOTHING;
            case SUSPEND -> suspendRollout();
            case RANDOM_FAULTS -> runRandomFaults(action, random);
            default ->
                action.kind().isNodeFault() ? applyNodeFault(action, random) : fleetActions.applyAction(action, random);
        };
    }

    /** A fault that follows another waits for the recovery, because the two together might destroy a majority. */
    private Undo applyNodeFault(Action action, RandomGenerator random) throws IOException, InterruptedException {
        if (action.at() == Action.Trigger.PREVIOUS_END) {
            context.probe().waitUntilHealthy();
        }
        Undo undo = context.faults().applyFault(action, random);
        return () -> {
            long startMillis = clock.getMillis();
            undo.run();
            if (action.target() == Action.Target.ALL) {
                context.waitUntilFresh();
                figures.recoveryMillis.add(clock.getMillis() - startMillis);
            }
        };
    }

    private Undo runRandomFaults(Action template, RandomGenerator random) throws IOException, InterruptedException {
        for (int index = 0; index < requireNonNull(template.count()) && !ended.isDone(); index++) {
            Action fault = RandomFaults.drawFault(template, random);
            Undo undo = context.faults().applyFault(fault, new SplittableRandom(random.nextLong()));
            Thread.sleep(requireNonNull(fault.duration()).toMillis());
            undo.run();
            context.probe().waitUntilHealthy();
        }
        return Undo.NOTHING;
    }

    private Undo callOperator(String commandName, Consumer<String> command) {
        try {
            command.accept(rollout);
        } catch (ApiException e) {
            clock.printProgress("%s: %s %s: %s"
                    .formatted(
                            rollout,
                            commandName,
                            e.code().isRefusal() ? "refused" : "has an unknown outcome",
                            e.getMessage()));
        }
        return Undo.NOTHING;
    }

    private Undo suspendRollout() throws IOException {
        suspendMillis = clock.getMillis();
        List<NodeAddress> gateways =
                context.clusterDirectory().readDescription().cluster().listGatewayAddresses();
        RolloutSuspender.Result result = context.suspender()
                .suspend(gateways, rollout, "scripted emergency stop")
                .join();
        clock.printProgress(rollout + ": suspended through " + String.join(", ", result.acceptingGateways()));
        return Undo.NOTHING;
    }

    private OptionalLong getNow() {
        return OptionalLong.of(clock.getMillis());
    }

    /** When an action took effect and when it was undone. The times are empty if it was cancelled. */
    private record Progress(CompletableFuture<OptionalLong> started, CompletableFuture<OptionalLong> undone) {}
}
