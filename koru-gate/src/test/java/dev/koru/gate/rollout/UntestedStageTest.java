package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.ROBOTS_PER_COHORT;
import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static dev.koru.gate.rollout.SimulatedFleet.multiplyTakeovers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.count.FleetCounts;
import dev.koru.gate.experiment.Draw;
import dev.koru.gate.experiment.Period;
import dev.koru.gate.proto.GateSpec;
import dev.koru.gate.state.Conditions;
import dev.koru.gate.state.RolloutContext;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.GateHold;
import dev.koru.protocol.wire.GateStep;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stage passes only after its tests have run, and names what it waits for. */
class UntestedStageTest {
    private static final List<Integer> PILOT_COHORT_IDS = List.of(0, 1, 2, 3, 4, 5);

    private final SimulatedFleet fleet = new SimulatedFleet(4, 1);

    @Test
    void firstEventsAddNoDefaultLimitThatThePlanLacks() {
        startWithoutEvents(createStage(0.5));
        fleet.hourlyTakeoverCount = 4;
        fleet.runFor(Duration.ofMinutes(5));
        assertThat(fleet.gate.getSaved().stageIndex()).isOne();
    }

    @Test
    void certifiesAMetricWhoseFirstEventsOccurInTheStage() {
        startWithoutEvents(createStage(0.5).setFleetLimit(1.2));
        fleet.hourlyTakeoverCount = 4;
        fleet.runFor(Duration.ofMinutes(5));
        assertThat(fleet.gate.getSaved().stageIndex()).isZero();
        assertThat(fleet.gate.explain().evidence().get(0).getRatioLimit()).isBetween(1.2, 1.5);
        fleet.awaitPromotion(Duration.ofHours(30));
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "true, 0"})
    void waitsForAFirstEventOnlyIfTheLimitIsStated(boolean stated, int expectedStageIndex) {
        startWithoutEvents(stated ? createStage(0.5).setFleetLimit(1.2) : createStage(0.5));
        fleet.runFor(Duration.ofMinutes(5));
        assertThat(fleet.gate.getSaved().stageIndex()).isEqualTo(expectedStageIndex);
    }

    @Test
    void certifiesAStatedLimitAtThePilotSite() {
        fleet.importHistory(age -> 1);
        fleet.start(createStagedSpec(createPilotStage().setFleetLimit(3).setClassLimit(5)));
        fleet.runUntil(() -> !fleet.listCandidateCohortIds().equals(PILOT_COHORT_IDS), Duration.ofHours(3));
        assertThat(fleet.gate.getSaved().stageIndex()).isOne();
        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_SWAP_STARTED)).isEmpty();
    }

    @Test
    void holdsAPilotBeyondItsStatedLimit() {
        fleet.importHistory(age -> 1);
        fleet.setBehavior(multiplyTakeovers(1.4));
        fleet.start(createStagedSpec(createPilotStage().setFleetLimit(1.3)));
        fleet.runUntil(() -> !PILOT_COHORT_IDS.containsAll(fleet.listCandidateCohortIds()), Duration.ofHours(12));
        assertThat(fleet.listCandidateCohortIds()).isSubsetOf(PILOT_COHORT_IDS);
    }

    @Test
    void keepsThePilotsOfAPartlyDrawnStageOutOfItsSwaps() {
        fleet.start(createSpec(1).addStages(0, createStage(0.5).addPilotSiteIds(0)));
        fleet.awaitNotice(GateStep.Notice.Kind.KIND_SWAP_STARTED, Duration.ofHours(4));
        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_SWAP_STARTED)
                        .get(0)
                        .getCohortIdsList())
                .doesNotContainAnyElementsOf(PILOT_COHORT_IDS);
    }

    @Test
    void testsTheThroughputOfAPilot() {
        fleet.setBehavior(robot -> robot.hourlyPickCount *= robot.onCandidate ? 0.2 : 1);
        fleet.start(createStagedSpec(createPilotStage()));
        assertThat(fleet.awaitRollback(Duration.ofHours(1)).getEvidence().getMetricName())
                .isEqualTo("throughput");
        assertThat(fleet.gate.getSaved().stageIndex()).isZero();
    }

    @Test
    void holdsAPilotThatStopsSendingAMetric() {
        fleet.setBehavior(robot -> robot.cycleTime = robot.onCandidate ? Double.NaN : 5);
        fleet.start(createValueSpec(createPilotStage()));
        fleet.runFor(Duration.ofMinutes(15));
        assertThat(fleet.gate.getSaved().stageIndex()).isZero();
        assertThat(fleet.listHoldKinds()).contains(GateHold.Kind.KIND_METRIC_MISSING);
    }

    @ParameterizedTest
    @CsvSource({"0, 50, 0", "0, 0, 1", "NaN, 50, 0", "NaN, 1, 1"})
    void testsAValueWithoutAPositiveBaseline(double earlierValue, double candidateValue, int expectedStageIndex) {
        fleet.setBehavior(robot -> robot.cycleTime = earlierValue);
        fleet.start(createValueSpec(createStage(0.25)));
        fleet.setBehavior(robot ->
                robot.cycleTime = robot.onCandidate ? candidateValue : Double.isNaN(earlierValue) ? 1 : earlierValue);
        fleet.runUntil(() -> fleet.gate.getSaved().stageIndex() > 0 || fleet.gate.hasEnded(), Duration.ofHours(1));
        assertThat(fleet.gate.getSaved().stageIndex()).isEqualTo(expectedStageIndex);
        assertThat(fleet.gate.hasEnded()).isEqualTo(expectedStageIndex == 0);
    }

    @ParameterizedTest
    @CsvSource({"7, 50, 0", "90, 50, 0", "90, 1, 1"})
    void testsValuesOnceTheCanariesWork(int idleMinutes, double candidateValue, int expectedStageIndex) {
        fleet.setBehavior(robot -> robot.cycleTime = 1);
        fleet.start(createStagedSpec(createStage(0.1))
                .addMetrics(BuiltInMetrics.ALL.get(BuiltInMetrics.TAKEOVER))
                .addMetrics(SimulatedFleet.CYCLE_TIME));
        fleet.setBehavior(robot -> robot.working = false);
        fleet.runFor(Duration.ofMinutes(idleMinutes));
        fleet.setBehavior(robot -> robot.cycleTime = robot.onCandidate ? candidateValue : 1);
        fleet.runUntil(() -> fleet.gate.getSaved().stageIndex() > 0 || fleet.gate.hasEnded(), Duration.ofHours(2));
        assertThat(fleet.gate.getSaved().stageIndex()).isEqualTo(expectedStageIndex);
    }

    @Test
    void takesDenseBaselinesFromTheTotalsAfterARestart() {
        fleet.setBehavior(robot -> robot.cycleTime = 5);
        fleet.start(createValueSpec(createStage(0.25)));
        FleetCounts restarted = new FleetCounts();
        restarted.applyUpdate(0, fleet.gate.getSummaries().createUpdate(0), fleet.nowMillis);
        RolloutContext context = new RolloutContext(fleet.gate.getPlan(), restarted);
        Period period = context.createStagePeriod(
                Draw.drawCount(context.layout, context.layout.streamCohorts().toArray(), 6, new SplittableRandom(1)),
                context.offsets::getRate);
        assertThat(Arrays.stream(context.layout.listDenseMetrics()))
                .isNotEmpty()
                .allMatch(period::hasCanaryBaseline);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsAStageWithoutADrawFromTheEndOfItsWarmUp(boolean last) {
        fleet.hourlyTakeoverCount = 60;
        fleet.start((last ? createSpec().addStages(createStage(1)) : createStagedSpec(createPilotStage()))
                .setWarmUpMillis(300_000));
        fleet.runFor(Duration.ofSeconds(350));
        assertThat(fleet.listHoldKinds()).contains(GateHold.Kind.KIND_WARM_UP);
        assertThat(hasPassedFirstStage()).isFalse();
        assertThat(fleet.runUntil(this::hasPassedFirstStage, Duration.ofMinutes(5)))
                .isTrue();
    }

    @Test
    void waitsWhileLateRobotsRestartTheWarmUp() {
        fleet.hourlyTakeoverCount = 60;
        fleet.setBehavior(robot -> robot.onCandidate &=
                robot.secondsSinceAssignment > 50 * Math.max(0, robot.robotId % ROBOTS_PER_COHORT - 6));
        fleet.start(createStagedSpec(createStage(0.25)).setWarmUpMillis(60_000));
        fleet.runFor(Duration.ofMinutes(6));
        assertThat(hasPassedFirstStage()).isFalse();
        assertThat(fleet.runUntil(this::hasPassedFirstStage, Duration.ofMinutes(10)))
                .isTrue();
    }

    @Test
    void waitsForThePostedIncidentsOfItsPeriod() {
        fleet.start(createSpec().addStages(createStage(1)));
        fleet.runFor(Duration.ofSeconds(50));
        for (long ageMillis : new long[] {300_000, 20_000}) {
            fleet.gate
                    .getSummaries()
                    .addIncident(
                            0,
                            BuiltInMetrics.TAKEOVER,
                            fleet.nowMillis - ageMillis,
                            SimulatedFleet.CANDIDATE_MODEL_ID,
                            1);
        }
        fleet.runFor(Duration.ofSeconds(270));
        assertThat(fleet.listHoldKinds()).containsExactly(GateHold.Kind.KIND_QUEUED_INCIDENTS);
        fleet.awaitPromotion(Duration.ofSeconds(20));
    }

    @Test
    void namesTheWaitsForAnIdleFleetAndForAFreeze() {
        fleet.importHistory(age -> 1);
        fleet.start(createStagedSpec(createStage(0.25)));
        fleet.setBehavior(robot -> robot.working = robot.onCandidate);
        fleet.runFor(Duration.ofHours(2));
        assertThat(fleet.listHoldKinds()).containsExactly(GateHold.Kind.KIND_IDLE_FLEET);
        fleet.gate.setConditions(new Conditions(0, true, false, false, Set.of(0, 1, 2)));
        assertThat(fleet.listHoldKinds()).contains(GateHold.Kind.KIND_FREEZE);
    }

    /** Each robot measures the value once a day, at its own second. */
    @ParameterizedTest
    @CsvSource({"50, 6, 0", "1, 2, 0", "1, 6, 1"})
    void waitsForAValueThatIsRarelyMeasured(double candidateValue, int hours, int expectedStageIndex) {
        fleet.importHistory(age -> 1);
        fleet.setBehavior(robot -> {
            if ((fleet.nowMillis / 1000 + 300L * robot.robotId) % 86_400 == 0) {
                robot.cycleTime = robot.onCandidate ? candidateValue : 1;
            }
        });
        fleet.start(createValueSpec(createStage(0.25)));
        fleet.runUntil(this::hasPassedFirstStage, Duration.ofHours(hours));
        assertThat(fleet.gate.getSaved().stageIndex()).isEqualTo(expectedStageIndex);
    }

    /** The value is too rare for the probe to tell the canaries' own level from the candidate's. */
    @ParameterizedTest
    @CsvSource({"1, 300, 86400, 12", "12, 125, 36000, 24"})
    void namesAndPagesAHoldForARareValueBeyondItsLimit(
            int robotStride, long offsetSeconds, long periodSeconds, int hours) {
        fleet.importHistory(age -> 1);
        fleet.start(createValueSpec(createStage(0.25)));
        List<Integer> canaryIds = fleet.listCandidateCohortIds();
        fleet.setBehavior(robot -> {
            if (robot.robotId % robotStride == 0
                    && (fleet.nowMillis / 1000 + offsetSeconds * robot.robotId) % periodSeconds == 0) {
                robot.cycleTime = canaryIds.contains(robot.cohort.id()) ? 50 : 1;
            }
        });
        fleet.gate.setAdvanceAllowed(false);

        fleet.runFor(Duration.ofHours(hours));

        assertThat(fleet.gate.listHolds())
                .singleElement()
                .satisfies(
                        hold -> assertThat(hold.getMessage()).contains("cycle_time", "beyond the limit", "override"));
        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_ALARM))
                .anyMatch(notice -> notice.getMessage().contains("beyond the limit"));
    }

    /** The pilot's cycle time rises on both models until a probe starts, which clears it. */
    @ParameterizedTest
    @ValueSource(doubles = {1, 0.6})
    void probeOfOneMetricPassesAnotherOnlyIfThatIsWithinItsLimit(double throughputFactor) {
        fleet.importHistory(age -> 1);
        Consumer<RobotSecond> behavior = robot -> {
            robot.cycleTime = 1;
            robot.hourlyPickCount *= robot.onCandidate ? throughputFactor : 1;
        };
        fleet.setBehavior(behavior);
        fleet.start(createValueSpec(createPilotStage()));
        fleet.setBehavior(behavior.andThen(robot -> robot.cycleTime *= robot.cohort.siteId() == 0 ? 5 : 1));
        fleet.awaitNotice(GateStep.Notice.Kind.KIND_PROBE_STARTED, Duration.ofMinutes(1));
        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_PROBE_STARTED))
                .singleElement()
                .satisfies(notice ->
                        assertThat(notice.getEvidence().getMetricName()).isEqualTo("cycle_time"));
        fleet.setBehavior(behavior);

        fleet.runUntil(() -> hasPassedFirstStage() || fleet.gate.hasEnded(), Duration.ofHours(1));

        assertThat(hasPassedFirstStage()).isEqualTo(throughputFactor == 1);
        assertThat(fleet.listRollbacks()).hasSize(throughputFactor == 1 ? 0 : 1);
    }

    /** Only the candidate sends the value, or the robots of the pilot site lack its sensor. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void doesNotWaitForAValueThatOneArmNeverSends(boolean sentByCanaries) {
        fleet.importHistory(age -> 1);
        fleet.setBehavior(robot -> {
            if (sentByCanaries ? robot.onCandidate : robot.cohort.siteId() != 0) {
                robot.cycleTime = 1;
            }
        });
        fleet.start(createValueSpec(createPilotStage()));
        fleet.runUntil(this::hasPassedFirstStage, Duration.ofHours(2));
        assertThat(hasPassedFirstStage()).isTrue();
    }

    @Test
    void holdsASuspectedValueThatAFreezeKeepsFromItsProbe() {
        fleet.setBehavior(robot -> robot.cycleTime = robot.onCandidate ? 50 : 1);
        fleet.start(createValueSpec(createPilotStage()));
        fleet.gate.setConditions(new Conditions(0, true, false, false, Set.of(0)));
        fleet.gate.setAdvanceAllowed(false);
        fleet.runFor(Duration.ofHours(1));
        assertThat(fleet.listHoldKinds()).contains(GateHold.Kind.KIND_INSUFFICIENT_EVIDENCE);

        fleet.gate.setConditions(new Conditions(0, true, false, false, Set.of()));
        fleet.awaitRollback(Duration.ofHours(1));
        assertThat(hasPassedFirstStage()).isFalse();
    }

    @Test
    void holdsForAClassThatNeverRunsTheCandidate() {
        fleet.setBehavior(robot -> robot.onCandidate &= !robot.cohort.task().equals("rare"));
        fleet.start(createSpec().addStages(createStage(1)));
        fleet.runFor(Duration.ofMinutes(10));
        assertThat(fleet.listHoldKinds()).containsExactly(GateHold.Kind.KIND_NOT_ON_CANDIDATE);
    }

    @Test
    void requiresWorkOfAPilotThatHasNeverWorked() {
        fleet.setBehavior(robot ->
                robot.working = robot.cohort.siteId() != 0 || (robot.onCandidate && robot.secondsSinceAssignment < 5));
        fleet.start(createStagedSpec(createPilotStage()).addMetrics(BuiltInMetrics.ALL.get(BuiltInMetrics.TAKEOVER)));
        fleet.runFor(Duration.ofHours(2));
        assertThat(hasPassedFirstStage()).isFalse();
        assertThat(fleet.listHoldKinds()).contains(GateHold.Kind.KIND_LOW_WORKING_TIME);
    }

    @Test
    void keepsItsDrawWhileAPausePreventsASwap() {
        fleet.start(createSpec(0.5));
        fleet.gate.setConditions(new Conditions(0, false, true, false, Set.of()));
        fleet.runFor(Duration.ofHours(3));
        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_SWAP_STARTED)).isEmpty();

        fleet.gate.setConditions(new Conditions(0, true, false, false, Set.of()));
        fleet.awaitPromotion(Duration.ofHours(30));
    }

    @Test
    void startsNoSwapWhileARollbackIsUnacknowledged() {
        fleet.start(createSpec(0.5));
        fleet.gate.setConditions(new Conditions(0, true, false, true, Set.of()));
        fleet.runFor(Duration.ofHours(3));
        assertThat(fleet.listNotices(GateStep.Notice.Kind.KIND_SWAP_STARTED)).isEmpty();

        fleet.gate.acknowledgeRollbacks();
        fleet.awaitPromotion(Duration.ofHours(30));
    }

    @Test
    void readsTheFirstCountsAfterARestartBeforeItPassesAStage() {
        fleet.start(createStagedSpec(createStage(0.25)));
        int lostId = fleet.listCandidateCohortIds().get(0);
        fleet.gate.setAdvanceAllowed(false);
        fleet.runFor(Duration.ofMinutes(40));
        fleet.setBehavior(robot -> robot.reporting = robot.cohort.id() != lostId);
        fleet.runFor(Duration.ofMinutes(1));
        assertThat(fleet.listHoldKinds()).containsExactly(GateHold.Kind.KIND_COHORT_LOST);

        FleetCounts counts = new FleetCounts();
        Gate restarted = new Gate(fleet.gate.getPlan(), counts, fleet.nowMillis);
        restarted.restore(fleet.gate.getSaved(), fleet.nowMillis);
        restarted.observe(fleet.nowMillis);
        counts.applyUpdate(0, fleet.gate.getSummaries().createUpdate(0), fleet.nowMillis);
        for (long delayMillis = 50; delayMillis < 5000; delayMillis += 50) {
            long nowMillis = fleet.nowMillis + delayMillis;
            assertThat(restarted.decide(nowMillis, new Conditions(0, true, false, false, Set.of()), 1))
                    .map(GateStep::hasAdvance)
                    .isNotEqualTo(Optional.of(true));
            restarted.restore(fleet.gate.getSaved(), nowMillis);
        }
    }

    private boolean hasPassedFirstStage() {
        return fleet.gate.getSaved().stageIndex() > 0 || fleet.gate.getSaved().promoted();
    }

    private void startWithoutEvents(GateSpec.Stage.Builder stage) {
        fleet.hourlyTakeoverCount = 0;
        fleet.start(createSpec(1).addStages(0, stage).addMetrics(BuiltInMetrics.ALL.get(BuiltInMetrics.TAKEOVER)));
    }

    private static GateSpec.Stage.Builder createStage(double fraction) {
        return GateSpec.Stage.newBuilder().setFraction(fraction).setSoakMillis(60_000);
    }

    private static GateSpec.Stage.Builder createPilotStage() {
        return createStage(0.01).addPilotSiteIds(0);
    }

    private static GateSpec.Builder createStagedSpec(GateSpec.Stage.Builder firstStage) {
        return createSpec(0.5).addStages(0, firstStage);
    }

    private static GateSpec.Builder createValueSpec(GateSpec.Stage.Builder firstStage) {
        return createStagedSpec(firstStage).addAllMetrics(BuiltInMetrics.ALL).addMetrics(SimulatedFleet.CYCLE_TIME);
    }
}
