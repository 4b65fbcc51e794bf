package dev.koru.simulator.deterministic;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.MutationContext;
import dev.koru.api.access.RobotRevocation;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.api.cluster.Settings;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.Selector;
import dev.koru.api.model.RecallRequest;
import dev.koru.api.report.SplitRequest;
import dev.koru.api.rollout.AdvanceRequest;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.api.rollout.FreezeWindow;
import dev.koru.api.rollout.GuardSpec;
import dev.koru.api.rollout.RollbackRequest;
import dev.koru.api.rollout.RolloutProgress;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutState;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.api.rollout.StageSpec;
import dev.koru.cluster.RolloutSuspender;
import dev.koru.protocol.Components;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.runtime.Environment;
import dev.koru.security.Identity;
import dev.koru.simulator.history.DecisionLog;
import dev.koru.simulator.history.History;
import dev.koru.testkit.Simulation;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Issues random operator commands for one component. Its methods run the simulation, and throw {@link ApiException} on a failed command. */
final class VirtualOperator {
    private static final Logger LOG = LoggerFactory.getLogger(VirtualOperator.class);
    private static final String REASON = "simulated";
    private static final List<StageSpec> STAGES =
            List.of(StageSpec.of(34, false, 20L), StageSpec.of(100, true, 20L), StageSpec.of(100, false, 20L));

    private final Simulation simulation;
    private final VirtualCluster cluster;
    private final VirtualFleet fleet;
    private final VirtualClient client;
    private RolloutSuspender suspender;
    private final List<History.ProgressRead> progressReads;
    private final Map<String, String> componentsByDigest;
    private final String component;
    private final Map<String, Long> revocationMillis = new HashMap<>();

    private UnaryOperator<ModelManifest.Builder> declaration = UnaryOperator.identity();
    private List<GuardSpec> guards = List.of();
    private boolean largeModels;
    private int modelCount;
    private int remainingNodeChanges;

    VirtualOperator(Simulation simulation, VirtualCluster cluster, VirtualFleet fleet, VirtualClient client) {
        this.simulation = simulation;
        this.cluster = cluster;
        this.fleet = fleet;
        this.client = client;
        Environment environment = simulation.addMachine(VirtualClient.ACTOR).start();
        suspender = new RolloutSuspender(
                environment.getNetwork(),
                environment.createEventLoop("suspend"),
                SharedCredentials.AUTHORITY.operator());
        remainingNodeChanges = simulation.getRandom().nextInt(3);
        progressReads = new ArrayList<>();
        componentsByDigest = new HashMap<>();
        component = Components.MAIN;
    }

    /** Creates the operator of a further component, who changes no nodes and shares the records of {@code main}. */
    private VirtualOperator(VirtualOperator main, String component) {
        simulation = main.simulation;
        cluster = main.cluster;
        fleet = main.fleet;
        client = main.client;
        suspender = main.suspender;
        progressReads = main.progressReads;
        componentsByDigest = main.componentsByDigest;
        this.component = component;
    }

    /** Returns this operator, followed by one for each of {@code otherComponents}. */
    List<VirtualOperator> createTeam(List<String> otherComponents) {
        return Stream.concat(Stream.of(this), otherComponents.stream().map(other -> new VirtualOperator(this, other)))
                .toList();
    }

    /** Lets {@code newDeclaration} add a version and requirements to each further model. */
    void setDeclaration(UnaryOperator<ModelManifest.Builder> newDeclaration) {
        declaration = newDeclaration;
    }

    void useLargeModels() {
        largeModels = true;
    }

    /** Returns the model of the next rollout. */
    VirtualModel createNextModel() {
        return new VirtualModel(component, modelCount + 1, largeModels);
    }

    String getComponent() {
        return component;
    }

    int getModelCount() {
        return modelCount;
    }

    /** Has the operator key and the operator machine's network. */
    RolloutSuspender getSuspender() {
        return suspender;
    }

    void setOperatorKey(Identity key) {
        suspender = new RolloutSuspender(suspender.network(), suspender.eventLoop(), key);
    }

    void loadFleet() {
        client.mutate((api, context) -> api.fleet().importInventory(context, fleet.getInventory()));
        client.mutate((api, context) -> api.reports().importHistory(context, fleet.getHistory()));
        registerModel(VirtualModel.INSTALLED);
    }

    /** Gives the further rollouts these guards instead of the default ones. */
    void setGuards(List<GuardSpec> newGuards) {
        guards = newGuards;
    }

    void setNodeFailureTimeout(int seconds) {
        Settings change = new Settings(null, null, null, null, List.of(), null, seconds);
        client.mutate((api, context) -> api.cluster().changeSettings(context, change));
    }

    void issueRandomCommand() {
        int choice = simulation.getRandom().nextInt(22);
        if (choice == 0) {
            suspender.suspend(
                    cluster.listGatewayAddresses(), new VirtualModel(component, modelCount).getName(), REASON);
        } else if (choice == 1) {
            InventoryImport move = fleet.drawMove();

            client.mutate((api, context) -> api.fleet().importInventory(context, move));
        } else if (choice == 2 && remainingNodeChanges-- > 0) {
            changeNodes();
        } else if (choice == 2) {
            splitPartitions();
        } else if (choice == 3 && modelCount > 1) {
            String model = new VirtualModel(
                            component, modelCount - simulation.getRandom().nextInt(2))
                    .getName();
            RecallRequest recall =
                    new RecallRequest(REASON, simulation.getRandom().nextBoolean());
            client.chooseRandomTarget();
            client.mutate((api, context) -> api.models().recallModel(context, model, recall));
        } else if (choice >= 20 && modelCount > 0) {
            rollBackSelection(new VirtualModel(component, modelCount), fleet.drawSelector());
        } else {
            findActiveRollout()
                    .ifPresentOrElse(
                            choice < 7 ? this::rollBack : this::advance,
                            () -> startRollout(simulation.getRandom().nextBoolean(), drawFreezeWindows()));
        }
        readLastRollbackProgress();
    }

    /** Returns whether {@code rollout rollback --wait} would return for the latest rollback, or there is none. */
    boolean isLastRollbackConfirmed() {
        Optional<RolloutProgress> progress = readLastRollbackProgress();
        LOG.info("Progress of the last rollback: {}", progress);
        return progress.map(RolloutProgress::unrevertedCount).orElse(0) == 0;
    }

    List<History.ProgressRead> listProgressReads() {
        return progressReads;
    }

    /** Returns the wire name of the component of each model that any operator has tried to register. */
    Map<String, String> getComponentsByDigest() {
        return componentsByDigest;
    }

    void revokeRobot(String robotId) {
        client.mutate((api, context) -> api.enrollment().revokeRobot(context, new RobotRevocation(robotId, REASON)));
        revocationMillis.put(robotId, simulation.getTimeMillis());
    }

    Map<String, Long> getRevocationMillis() {
        return revocationMillis;
    }

    VirtualModel startRollout(boolean bad) {
        return startRollout(bad, List.of());
    }

    VirtualModel startRollout(boolean bad, List<FreezeWindow> freezeWindows) {
        VirtualModel model = createNextModel();
        modelCount++;
        if (bad) {
            fleet.markBad(model, 8);
        }
        registerModel(model);
        RolloutSpec spec = new RolloutSpec(
                model.getName(), model.getName(), Selector.ALL, STAGES, List.of(), null, false, true, freezeWindows);
        client.decide(
                DecisionKind.START,
                spec.name(),
                (api, context) ->
                        api.rollouts().startRollout(context, guards.isEmpty() ? spec : spec.withLocalGuards(guards)));
        return model;
    }

    /** Replaces any active rollout by one of a good model, and promotes that at once. */
    VirtualModel promoteModel() {
        findActiveRollout().ifPresent(this::rollBack);
        VirtualModel model = startRollout(false);
        promoteActiveRollout();
        return model;
    }

    void promoteActiveRollout() {
        STAGES.forEach(stage -> findActiveRollout().ifPresent(this::advanceFromCurrentRevision));
    }

    /** The gate can start a swap between the read of {@code rollout} and the advance, which is then rightly refused. */
    private void advanceFromCurrentRevision(RolloutStatus rollout) {
        try {
            advance(rollout);
        } catch (ApiException failure) {
            if (failure.code() != ErrorCode.CONFLICT || !hasSwapStartedSince(rollout)) {
                throw failure;
            }
            advance(findActiveRollout()
                    .filter(current -> current.stage() == rollout.stage() && current.revision() > rollout.revision())
                    .orElseThrow(() -> failure));
        }
    }

    private boolean hasSwapStartedSince(RolloutStatus rollout) {
        return client.readLog().stream()
                .anyMatch(decision -> decision.kind() == DecisionKind.SWAP_START
                        && decision.rolloutId().equals(rollout.id())
                        && decision.revision() > rollout.revision());
    }

    Optional<RolloutStatus> findActiveRollout() {
        return client.call(api -> api.rollouts().listRollouts()).stream()
                .filter(rollout -> rollout.state().isActive()
                        && Components.toWireName(rollout.component()).equals(component))
                .findFirst();
    }

    List<RolloutStatus> listPromotedBadRollouts() {
        return client.call(api -> api.rollouts().listRollouts()).stream()
                .filter(rollout -> rollout.state() == RolloutState.PROMOTED
                        && isOwnModel(rollout.modelDigest())
                        && fleet.isBad(rollout.modelDigest()))
                .toList();
    }

    void advance(RolloutStatus rollout) {
        client.decide(
                rollout.stage() == STAGES.size() ? DecisionKind.PROMOTE : DecisionKind.ADVANCE,
                rollout.name(),
                (api, context) -> api.rollouts()
                        .advanceRollout(
                                context, rollout.name(), new AdvanceRequest(rollout.revision(), true, REASON, true)));
    }

    void rollBack(RolloutStatus rollout) {
        client.decide(
                DecisionKind.ROLLBACK,
                rollout.name(),
                (api, context) ->
                        api.rollouts().rollBack(context, rollout.name(), new RollbackRequest(List.of(), REASON)));
    }

    /** Sends one request to two random controllers. Once it is saved, its repetition must not be refused for its content. */
    private void rollBackSelection(VirtualModel model, Selector selector) {
        MutationContext context = client.createContext();
        RollbackRequest request = new RollbackRequest(List.of(), REASON, List.of(), selector);
        for (int attempt = 0; attempt < 2; attempt++) {
            client.chooseRandomTarget();
            try {
                client.call(api -> api.rollouts().rollBack(context, model.getName(), request));
            } catch (ApiException e) {
                if (attempt > 0 && (e.code() == ErrorCode.INVALID || e.code() == ErrorCode.CONFLICT)) {
                    throw new IllegalStateException("the repetition of a saved rollback was refused", e);
                }
                throw e;
            }
        }
    }

    /** Returns a window that begins within a minute, for one rollout in four. */
    private List<FreezeWindow> drawFreezeWindows() {
        SplittableRandom random = simulation.getRandom();
        return random.nextInt(4) > 0
                ? List.of()
                : List.of(createFreezeWindow(
                        fleet.drawSelector().sites(), random.nextInt(5, 60), random.nextInt(10, 60)));
    }

    FreezeWindow createFreezeWindow(List<String> sites, int delaySeconds, int durationSeconds) {
        LocalDateTime start = LocalDateTime.ofInstant(
                Simulation.START_TIME.plusSeconds(simulation.getTimeMillis() / 1000 + delaySeconds), ZoneOffset.UTC);
        return new FreezeWindow(
                sites,
                ZoneOffset.UTC,
                List.of(),
                start.toString(),
                start.plusSeconds(durationSeconds).toString());
    }

    private Optional<RolloutProgress> readLastRollbackProgress() {
        return client.readLog().stream()
                .filter(decision -> DecisionLog.isFullRollback(decision)
                        && !decision.rolloutId().isEmpty()
                        && isOwnModel(decision.modelDigest()))
                .reduce((earlier, later) -> later)
                .map(rollback -> readProgress(rollback.rolloutId()));
    }

    private boolean isOwnModel(String digest) {
        return component.equals(componentsByDigest.getOrDefault(digest, Components.MAIN));
    }

    private RolloutProgress readProgress(String rolloutId) {
        RolloutProgress progress = client.call(api -> api.rollouts().getProgress(rolloutId));
        Set<String> unconfirmedRobots = new HashSet<>();
        progress.divergentRobots().forEach(robot -> unconfirmedRobots.add(robot.robotId()));
        progressReads.add(new History.ProgressRead(simulation.getTimeMillis(), rolloutId, unconfirmedRobots));
        return progress;
    }

    private void splitPartitions() {
        int partitionCount =
                client.call(api -> api.cluster().getStatus()).partitions().size();
        if (partitionCount <= 3) {
            LOG.info("Splitting {} partitions", partitionCount);
            client.mutate(
                    (api, context) -> api.reports().splitPartitions(context, new SplitRequest(2 * partitionCount)));
        }
    }

    private void changeNodes() {
        VirtualNode replaced = simulation.choose(cluster.listControllers());
        String replacedName = replaced.getName();
        NodeSpec spare = cluster.startSpareNode(replaced.getRegion());
        boolean replace = simulation.getRandom().nextInt(3) > 0;
        LOG.info("Adding {}{}", spare.name(), replace ? " in place of " + replacedName : "");
        client.mutate((api, context) -> replace
                ? api.cluster().replaceNode(context, replacedName, spare)
                : api.cluster().addNode(context, spare));
    }

    void registerModel(VirtualModel model) {
        componentsByDigest.put(model.getDigest(), model.component());
        ModelManifest manifest = declaration.apply(model.createManifest()).build();
        client.mutate((api, context) -> api.models()
                .openUpload(model.createRegistration(suspender.operator(), manifest))
                .thenCompose(
                        upload -> upload.write(model.getContent()).thenCompose(written -> upload.commit(context))));
    }
}
