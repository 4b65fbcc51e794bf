package dev.koru.gate.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.count.FleetCounts;
import dev.koru.count.PartitionCounter;
import dev.koru.count.history.FleetHistory;
import dev.koru.count.history.HistoryRow;
import dev.koru.gate.design.GateCohort;
import dev.koru.gate.offline.OfflineGate;
import dev.koru.gate.proto.GateSpec;
import dev.koru.gate.state.Conditions;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.GateHold;
import dev.koru.protocol.wire.GateStep;
import dev.koru.protocol.wire.MetricDefinition;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Robots that send one summary a second through the production entry, and obey the gate. Six cohorts of 12 per site. */
final class SimulatedFleet {
    static final long OLD_MODEL_ID = 1;
    static final long CANDIDATE_MODEL_ID = 2;
    static final int COHORTS_PER_SITE = 6;
    static final int ROBOTS_PER_COHORT = 12;
    static final MetricDefinition CYCLE_TIME = MetricDefinition.newBuilder()
            .setId(BuiltInMetrics.FIRST_CUSTOM_ID)
            .setName("cycle_time")
            .setKind(MetricDefinition.Kind.KIND_VALUES)
            .build();
    static final MetricDefinition COLLISION = MetricDefinition.newBuilder()
            .setId(BuiltInMetrics.FIRST_CUSTOM_ID + 1)
            .setName("collision")
            .build();
    private static final List<String> TASKS = List.of("pick", "pack", "tote");

    final OfflineGate gate;
    final List<GateStep> steps = new ArrayList<>();
    double hourlyTakeoverCount = 4;
    int switchSeconds = 2;
    long nowMillis = 20_000 * FleetHistory.DAY_MILLIS;

    /** While set, summaries queue up instead of arriving. */
    boolean stalled;

    /** The robots without a link. They keep their model, and their summaries arrive once none is left. */
    Predicate<RobotSecond> offline = robot -> false;

    /** Receives each robot's second with its takeovers, as an export would list it. */
    ObjIntConsumer<RobotSecond> reportObserver = (robot, takeoverCount) -> {};

    /** While not null, the gate's steps are added to this list instead of being saved. */
    private @Nullable List<GateStep> refusedSteps;

    private final List<GateCohort> cohorts;
    private final RobotSecond[] robots;
    private final RandomGenerator random;
    private final ArrayDeque<Runnable> queuedSummaries = new ArrayDeque<>();
    private Consumer<RobotSecond> behavior = robot -> {};

    SimulatedFleet(int siteCount, long seed) {
        this(siteCount, seed, id -> id == 0 ? "rare" : TASKS.get(id % 3));
    }

    SimulatedFleet(int siteCount, long seed, IntFunction<String> taskOfCohortId) {
        this(siteCount, seed, taskOfCohortId, id -> List.of());
    }

    SimulatedFleet(
            int siteCount, long seed, IntFunction<String> taskOfCohortId, IntFunction<List<String>> labelsOfCohortId) {
        random = new SplittableRandom(seed);
        cohorts = IntStream.range(0, siteCount * COHORTS_PER_SITE)
                .mapToObj(id -> new GateCohort(
                        id,
                        id / COHORTS_PER_SITE,
                        id % 2 == 0 ? "a" : "b",
                        taskOfCohortId.apply(id),
                        ROBOTS_PER_COHORT,
                        labelsOfCohortId.apply(id)))
                .toList();
        robots = IntStream.range(0, cohorts.size() * ROBOTS_PER_COHORT)
                .mapToObj(id -> new RobotSecond(id, cohorts.get(id / ROBOTS_PER_COHORT)))
                .toArray(RobotSecond[]::new);
        gate = new OfflineGate(
                cohorts,
                Arrays.stream(robots).mapToInt(robot -> robot.cohort.id()).toArray(),
                List.of(CYCLE_TIME, COLLISION),
                nowMillis);
    }

    /** Returns a spec with stages of {@code fractions} and then 100%, or with the default stages if there are none. */
    static GateSpec.Builder createSpec(double... fractions) {
        GateSpec.Builder spec = GateSpec.newBuilder().setCandidateModelId(CANDIDATE_MODEL_ID);
        if (fractions.length > 0) {
            DoubleStream.concat(Arrays.stream(fractions), DoubleStream.of(1))
                    .distinct()
                    .forEach(fraction ->
                            spec.addStages(GateSpec.Stage.newBuilder().setFraction(fraction)));
        }
        return spec;
    }

    static Consumer<RobotSecond> multiplyTakeovers(double factor, Predicate<RobotSecond> harmed) {
        return robot -> robot.takeoverFactor *= robot.onCandidate && harmed.test(robot) ? factor : 1;
    }

    static Consumer<RobotSecond> multiplyTakeovers(double factor) {
        return multiplyTakeovers(factor, robot -> true);
    }

    void setBehavior(Consumer<RobotSecond> newBehavior) {
        behavior = newBehavior;
    }

    /** Imports a week at the fleet's true rates, with takeovers multiplied by {@code dailyFactors} of each day's age. */
    void importHistory(IntToDoubleFunction dailyFactors) {
        double robotHours = 24 * ROBOTS_PER_COHORT;
        gate.importHistory(FleetHistory.fromRows(cohorts.stream()
                .flatMap(cohort -> IntStream.range(0, 7)
                        .mapToObj(age -> new HistoryRow(
                                cohort.id(),
                                -age * FleetHistory.DAY_MILLIS,
                                3600 * robotHours,
                                Math.round(robotHours * hourlyTakeoverCount * dailyFactors.applyAsDouble(age)),
                                0,
                                0,
                                cohort.task().equals("tote") ? 0 : Math.round(6 * robotHours),
                                0,
                                0)))
                .toList()));
    }

    /** Lets the fleet report for five minutes, and starts the rollout. */
    void start(GateSpec.Builder spec) {
        runFor(Duration.ofMinutes(5));
        steps.clear();
        steps.add(gate.start(spec.build(), random.nextLong()));
    }

    /** Starts the rollout, promotes it by overrides, and lets ten minutes of the watch pass. */
    void startWatch(GateSpec.Builder spec) {
        start(spec);
        while (!gate.getSaved().promoted()) {
            steps.add(gate.forceAdvance());
        }
        runFor(Duration.ofMinutes(10));
    }

    /**
     * Runs the fleet with a second gate, which decides and adopts the saved steps until a probe has started. It then only observes for
     * two minutes, as a leader without a majority does. Returns whether it would order a rollback then.
     */
    boolean runCutOffLeader() {
        FleetCounts counts = new FleetCounts();
        counts.applyUpdate(0, gate.getSummaries().createUpdate(0), nowMillis);
        try (Gate leader = new Gate(gate.getPlan(), counts, nowMillis)) {
            leader.restore(gate.getSaved(), nowMillis);
            leader.observe(nowMillis);
            for (int second = 0; second < 120; second++) {
                boolean cutOff =
                        !listNotices(GateStep.Notice.Kind.KIND_PROBE_STARTED).isEmpty();
                runFor(Duration.ofSeconds(1));
                counts.applyUpdate(0, gate.getSummaries().createUpdate(0), nowMillis);
                if (cutOff) {
                    leader.observe(nowMillis);
                    if (!leader.listRollbacks(nowMillis + 1).isEmpty()) {
                        return true;
                    }
                } else {
                    leader.decide(nowMillis, gate.getConditions(), 1);
                    leader.restore(gate.getSaved(), nowMillis);
                }
            }
        }
        assertThat(listNotices(GateStep.Notice.Kind.KIND_PROBE_STARTED)).isNotEmpty();
        return false;
    }

    /** Runs the fleet without saving any step, until the gate has proposed one that passes {@code filter}. */
    void refuseStepsUntil(Predicate<GateStep> filter, Duration timeout) {
        List<GateStep> refused = new ArrayList<>();
        refusedSteps = refused;
        assertThat(runUntil(() -> refused.stream().anyMatch(filter), timeout)).isTrue();
        refusedSteps = null;
    }

    void runFor(Duration duration) {
        runUntil(() -> false, duration);
    }

    /** Returns whether {@code condition} came to hold within {@code timeout}. */
    boolean runUntil(BooleanSupplier condition, Duration timeout) {
        for (long second = 0; second < timeout.toSeconds() && !condition.getAsBoolean(); second++) {
            nowMillis += 1000;
            gate.getSummaries().advanceTime(nowMillis);
            boolean connected = !stalled
                    && (queuedSummaries.isEmpty() || Arrays.stream(robots).noneMatch(offline));
            while (connected && !queuedSummaries.isEmpty()) {
                queuedSummaries.remove().run();
            }
            for (RobotSecond robot : robots) {
                runSecond(robot);
            }
            if (refusedSteps == null) {
                gate.advanceTime(nowMillis).ifPresent(steps::add);
            } else {
                gate.peekStep(nowMillis).ifPresent(refusedSteps::add);
            }
        }
        return condition.getAsBoolean();
    }

    GateStep.Rollback awaitRollback(Duration timeout) {
        assertThat(runUntil(() -> !listRollbacks().isEmpty(), timeout))
                .as(() -> "a rollback within " + timeout + "; " + describeState())
                .isTrue();
        return listRollbacks().get(0);
    }

    void awaitPromotion(Duration timeout) {
        runUntil(() -> gate.getSaved().promoted() || !listRollbacks().isEmpty(), timeout);
        assertNoRollback();
        assertThat(gate.getSaved().promoted()).as(this::describeState).isTrue();
    }

    void awaitNotice(GateStep.Notice.Kind kind, Duration timeout) {
        assertThat(runUntil(() -> !listNotices(kind).isEmpty(), timeout))
                .as(() -> kind + " within " + timeout + "; " + describeState())
                .isTrue();
    }

    /** Runs until a probe, which has taken {@code cohortIds} off the candidate, returns one of them. */
    void awaitReturn(List<Integer> cohortIds) {
        awaitReturn(cohortIds, Duration.ofMinutes(10), Duration.ofMinutes(10));
    }

    void awaitReturn(List<Integer> cohortIds, Duration withdrawalTimeout, Duration returnTimeout) {
        assertThat(runUntil(() -> cohortIds.stream().noneMatch(gate::isOnCandidate), withdrawalTimeout))
                .as(() -> "a withdrawal; " + describeState())
                .isTrue();
        assertThat(runUntil(() -> cohortIds.stream().anyMatch(gate::isOnCandidate), returnTimeout))
                .as(() -> "a return; " + describeState())
                .isTrue();
    }

    static List<Integer> listSiteCohortIds(int siteId) {
        return IntStream.range(siteId * COHORTS_PER_SITE, (siteId + 1) * COHORTS_PER_SITE)
                .boxed()
                .toList();
    }

    /** Gives the gate the conditions of a cluster in which a controller of feature level 6 may become the leader. */
    void disableSequentialProbes() {
        gate.setConditions(new Conditions(0, true, false, false, Set.of(), Set.of(), false));
    }

    void assertNoRollback() {
        assertThat(listRollbacks())
                .map(rollback -> rollback.getEvidence().toBuilder()
                        .clearSeries()
                        .clearWorstCohorts()
                        .clearWorstSites())
                .isEmpty();
    }

    List<GateStep.Rollback> listRollbacks() {
        return steps.stream().flatMap(step -> step.getRollbacksList().stream()).toList();
    }

    List<GateStep.Notice> listNotices(GateStep.Notice.Kind kind) {
        return steps.stream()
                .flatMap(step -> step.getNoticesList().stream())
                .filter(notice -> notice.getKind() == kind)
                .toList();
    }

    List<GateHold.Kind> listHoldKinds() {
        return gate.listHolds().stream().map(GateHold::getKind).toList();
    }

    List<Integer> listCandidateCohortIds() {
        return cohorts.stream().map(GateCohort::id).filter(gate::isOnCandidate).toList();
    }

    private String describeState() {
        return "stage index " + gate.getSaved().stageIndex() + ", holds "
                + gate.listHolds().stream().map(GateHold::getMessage).toList() + ", notices "
                + steps.stream()
                        .flatMap(step -> step.getNoticesList().stream())
                        .map(notice ->
                                notice.getKind() + " " + notice.getEvidence().getMetricName() + " "
                                        + notice.getEvidence().getScope().getKind())
                        .toList();
    }

    private void runSecond(RobotSecond robot) {
        if (robot.assignedCandidate != gate.isOnCandidate(robot.cohort.id()) && !offline.test(robot)) {
            robot.assignedCandidate = !robot.assignedCandidate;
            robot.secondsSinceAssignment = 0;
        }
        robot.resetOutputs();
        if (robot.secondsSinceAssignment++ < switchSeconds) {
            robot.working = false;
        } else {
            robot.onCandidate = robot.assignedCandidate;
        }
        behavior.accept(robot);
        if (robot.reporting) {
            sendSummary(robot);
        }
    }

    private void sendSummary(RobotSecond robot) {
        int flags = robot.flags;
        long modelId = (flags == PartitionCounter.CRASHED ? robot.assignedCandidate : robot.onCandidate)
                ? CANDIDATE_MODEL_ID
                : OLD_MODEL_ID;
        long endMillis = nowMillis;
        int workingMillis = robot.working ? 1000 : 0;
        int takeoverCount = drawEvent(
                (robot.working || robot.takeoverFactor > 1 ? robot.takeoverFactor : 0) * hourlyTakeoverCount / 3600);
        reportObserver.accept(robot, takeoverCount);
        int safetyStopCount = drawEvent(robot.hourlySafetyStopCount / 3600);
        int attemptCount = robot.working ? drawEvent(robot.hourlyPickCount / 3600) : 0;
        int failureCount = drawEvent(attemptCount * robot.pickFailureShare);
        double cycleTime = Double.isNaN(robot.cycleTime)
                ? Double.NaN
                : robot.cycleTime * Math.exp(random.nextGaussian(0, 0.4)) * (1 + 100 * drawEvent(0.005));
        Runnable summary = () -> {
            PartitionCounter counter = gate.getSummaries();
            counter.addSummary(
                    robot.robotId,
                    modelId,
                    endMillis,
                    1000,
                    workingMillis,
                    takeoverCount,
                    0,
                    safetyStopCount,
                    failureCount,
                    attemptCount,
                    flags);
            if (!Double.isNaN(cycleTime)) {
                counter.addValues(counter.findHandle(CYCLE_TIME.getName()), 1, cycleTime, 0);
            }
        };
        if (stalled || offline.test(robot)) {
            queuedSummaries.add(summary);
        } else {
            summary.run();
        }
    }

    private int drawEvent(double probability) {
        return probability > 0 && random.nextDouble() < probability ? 1 : 0;
    }
}
