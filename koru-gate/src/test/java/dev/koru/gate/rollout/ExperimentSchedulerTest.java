package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static dev.koru.gate.rollout.SimulatedFleet.multiplyTakeovers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.koru.count.FleetCounts;
import dev.koru.gate.proto.GateSpec;
import dev.koru.gate.state.Conditions;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateStep;
import dev.koru.protocol.wire.GateStep.Notice.Kind;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExperimentSchedulerTest {
    private static final int SITE_ID = 3;
    private static final List<Integer> SITE_COHORT_IDS = List.of(18, 19, 20, 21, 22, 23);

    private final SimulatedFleet fleet = new SimulatedFleet(12, 6);

    ExperimentSchedulerTest() {
        fleet.importHistory(age -> 1);
    }

    @Test
    void rollsBackGrossHarmThatFollowsAReplayOfLateEvents() {
        fleet.startWatch(createSpec());
        fleet.stalled = true;
        fleet.setBehavior(robot -> robot.takeoverFactor = 15);
        fleet.runFor(Duration.ofSeconds(15));
        fleet.setBehavior(robot -> {});
        fleet.runFor(Duration.ofSeconds(15));
        fleet.stalled = false;
        fleet.runFor(Duration.ofSeconds(3));
        fleet.setBehavior(multiplyTakeovers(40, robot -> robot.cohort.siteId() < 8));
        assertThat(fleet.awaitRollback(Duration.ofSeconds(5)).getEvidence().getRule())
                .isEqualTo(Evidence.Rule.RULE_GROSS_HARM);
    }

    @Test
    void rollsBackGrossHarmAfterThePromotionAndDescribesIt() {
        fleet.startWatch(createSpec());
        long onsetMillis = fleet.nowMillis;
        fleet.setBehavior(multiplyTakeovers(40, robot -> robot.cohort.siteId() < 8));
        Evidence evidence = fleet.awaitRollback(Duration.ofSeconds(5)).getEvidence();
        assertThat(evidence.getRule()).isEqualTo(Evidence.Rule.RULE_GROSS_HARM);
        assertThat(evidence.getRatio()).isLessThan(1.5);
        assertThat(evidence.getOnsetMillis()).isCloseTo(onsetMillis, within(1000L));
        assertThat(evidence.getRatioSinceOnset()).isGreaterThan(10);
        assertThat(evidence.getCanary().getRawEventCount())
                .isGreaterThan(evidence.getCanary().getEventCount());
        assertThat(evidence.getWorstSitesList())
                .hasSize(5)
                .allMatch(site -> site.getScope().getId() < 8);
        assertThat(evidence.getSeries(evidence.getSeriesCount() - 1).getCanaryRatio())
                .isGreaterThan(10);
    }

    @Test
    void measuresWorkFromTheFirstUpdateAfterARestart() {
        fleet.startWatch(createSpec());
        FleetCounts counts = new FleetCounts();
        Gate restarted = new Gate(fleet.gate.getPlan(), counts, fleet.nowMillis);
        restarted.restore(fleet.gate.getSaved(), fleet.nowMillis);
        long onsetMillis = fleet.nowMillis + 120_000;
        fleet.setBehavior(multiplyTakeovers(40, robot -> fleet.nowMillis > onsetMillis));
        while (fleet.nowMillis < onsetMillis + 2000) {
            fleet.runFor(Duration.ofSeconds(1));
            counts.applyUpdate(0, fleet.gate.getSummaries().createUpdate(0), fleet.nowMillis);
            restarted.observe(fleet.nowMillis);
        }
        assertThat(restarted.listRollbacks(onsetMillis)).isNotEmpty();
        Evidence evidence = restarted.listRollbacks(onsetMillis).get(0).getEvidence();
        assertThat(evidence.getOnsetMillis()).isCloseTo(onsetMillis, within(1000L));
        assertThat(evidence.getWorstSitesList()).hasSize(5);
    }

    @Test
    void cutsASitesExposureAndThenRollsBackOnlyThatSite() {
        startSiteHarm(createSpec());
        fleet.awaitNotice(Kind.KIND_PROBE_STARTED, Duration.ofMinutes(5));
        assertThat(fleet.listCandidateCohortIds()).hasSize(66).doesNotContainAnyElementsOf(SITE_COHORT_IDS);
        GateStep.Rollback rollback = fleet.awaitRollback(Duration.ofMinutes(30));
        assertThat(rollback.getCohortIdsList()).isEqualTo(SITE_COHORT_IDS);
        assertThat(rollback.getEvidence().getRule()).isEqualTo(Evidence.Rule.RULE_PROBE);
    }

    @Test
    void keepsAProbesEvidenceAcrossRestartsOfAllControllers() {
        startSiteHarm(createSpec());
        fleet.awaitNotice(Kind.KIND_PROBE_STARTED, Duration.ofMinutes(5));
        for (int restart = 0; restart < 20 && fleet.listRollbacks().isEmpty(); restart++) {
            double progress = fleet.gate.explain().probes().get(0).evidence().getHarmProgress();
            fleet.gate.failOver();
            assertThat(fleet.gate.explain().probes().get(0).evidence().getHarmProgress())
                    .isEqualTo(progress);
            assertThat(fleet.gate.explain().probes().get(0).evidence().getNotesList())
                    .singleElement()
                    .asString()
                    .matches("(On the old model, the cohorts|\\d+ random returns) .*");
            fleet.runFor(Duration.ofSeconds(100));
        }
        assertThat(fleet.awaitRollback(Duration.ZERO).getCohortIdsList()).isEqualTo(SITE_COHORT_IDS);
        assertThat(fleet.listNotices(Kind.KIND_PROBE_STARTED)).hasSize(1);
    }

    @Test
    void clearsARiseThatTheOldModelSharesWithinTheSwitchLimit() {
        fleet.startWatch(createSpec()
                .setSwitchLimit(12)
                .setWatchMillis(Duration.ofHours(5).toMillis()));
        fleet.setBehavior(robot -> robot.takeoverFactor = robot.cohort.siteId() == SITE_ID ? 4 : 1);
        assertThat(fleet.runUntil(fleet.gate::hasEnded, Duration.ofHours(5))).isTrue();
        fleet.assertNoRollback();
        assertThat(fleet.listNotices(Kind.KIND_PROBE_CLEARED)).isNotEmpty();
        assertThat(fleet.listCandidateCohortIds()).hasSize(72);
        assertThat(SITE_COHORT_IDS)
                .allMatch(id -> fleet.steps.stream()
                                .filter(step -> step.getOldArmCohortIdsList().contains(id))
                                .count()
                        <= 6);
    }

    @Test
    void probesASmallClassAfterRollingBackTwoOfItsCohorts() {
        SimulatedFleet uneven = new SimulatedFleet(6, 1, id -> id % 9 == 0 ? "weld" : "pick");
        uneven.importHistory(age -> 1);
        uneven.startWatch(createSpec());
        for (int harmedId : new int[] {0, 9}) {
            uneven.steps.clear();
            uneven.setBehavior(multiplyTakeovers(10, robot -> robot.cohort.id() == harmedId));
            assertThat(uneven.awaitRollback(Duration.ofHours(3)).getCohortIdsList())
                    .containsExactly(harmedId);
            uneven.runFor(Duration.ofSeconds(5));

            assertThat(uneven.gate.isOnCandidate(18)).isEqualTo(harmedId == 0);
        }
        uneven.awaitNotice(Kind.KIND_PROBE_CLEARED, Duration.ofHours(6));
    }

    @Test
    void pagesOnceIfProbesAreOff() {
        startSiteHarm(createSpec().setProbesOff(true));
        fleet.runFor(Duration.ofHours(1));
        assertThat(fleet.listCandidateCohortIds()).hasSize(72);
        assertThat(fleet.listNotices(Kind.KIND_ALARM))
                .filteredOn(GateStep.Notice::getPage)
                .hasSize(1);
    }

    @Test
    void returnsNoCohortToTheCandidateDuringAFreeze() {
        startSiteHarm(createSpec());
        fleet.awaitNotice(Kind.KIND_PROBE_STARTED, Duration.ofMinutes(5));
        fleet.gate.setConditions(new Conditions(0, true, false, false, Set.of(SITE_ID)));
        assertThat(fleet.runUntil(() -> fleet.listCandidateCohortIds().size() > 66, Duration.ofMinutes(30)))
                .isFalse();
        fleet.gate.setConditions(new Conditions(0, true, false, false, Set.of()));
        assertThat(fleet.awaitRollback(Duration.ofMinutes(30)).getCohortIdsList())
                .isEqualTo(SITE_COHORT_IDS);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.5, 1})
    void rollsBackHarmThatSaturatesTheDebounce(double fraction) {
        SimulatedFleet busy = new SimulatedFleet(4, 1);
        busy.hourlyTakeoverCount = 20;
        busy.importHistory(age -> 1);
        busy.start(createSpec(fraction));
        busy.runFor(Duration.ofMinutes(2));
        busy.setBehavior(multiplyTakeovers(30));
        assertThat(busy.awaitRollback(Duration.ofSeconds(fraction < 1 ? 5 : 600))
                        .getCohortIdsList())
                .isEmpty();
        assertThat(busy.listNotices(Kind.KIND_PROBE_CLEARED)).isEmpty();
    }

    @Test
    void waitsForSlowSwitches() {
        fleet.switchSeconds = 150;
        startSiteHarm(createSpec().addMetrics(BuiltInMetrics.ALL.get(BuiltInMetrics.TAKEOVER)));
        assertThat(fleet.awaitRollback(Duration.ofHours(1)).getCohortIdsList()).isEqualTo(SITE_COHORT_IDS);
    }

    @Test
    void probesHarmInCohortsOfThreeRobots() {
        SimulatedFleet tiny = new SimulatedFleet(1, 2);
        Consumer<RobotSecond> threeRobots = robot ->
                robot.reporting = robot.robotId % SimulatedFleet.ROBOTS_PER_COHORT < 3 && robot.cohort.id() < 4;
        tiny.hourlyTakeoverCount = 2;
        tiny.importHistory(age -> 1);
        tiny.setBehavior(threeRobots);
        tiny.startWatch(createSpec());
        tiny.setBehavior(threeRobots.andThen(multiplyTakeovers(30)));
        tiny.awaitNotice(Kind.KIND_PROBE_STARTED, Duration.ofMinutes(5));
    }

    @Test
    void clearsALastingRiseOnBothModelsExceptForAHoldout() {
        SimulatedFleet large = startLargeWatch();
        large.steps.clear();
        large.setBehavior(robot -> robot.takeoverFactor = 3);

        large.awaitNotice(Kind.KIND_PROBE_CLEARED, Duration.ofMinutes(10));
        assertThat(large.runUntil(() -> large.listCandidateCohortIds().size() != 100, Duration.ofHours(2)))
                .isTrue();

        large.assertNoRollback();
        assertThat(large.listCandidateCohortIds()).hasSize(150);
        assertThat(large.listNotices(Kind.KIND_PROBE_CLEARED))
                .map(GateStep.Notice::getCohortIdsCount)
                .containsExactly(100, 50);
        assertThat(large.steps).flatMap(GateStep::getCandidateArmCohortIdsList).isEmpty();
        assertThat(large.listNotices(Kind.KIND_ALARM)).anyMatch(GateStep.Notice::getPage);
    }

    @Test
    void rollsBackHarmThatOutlastsASwitch() {
        SimulatedFleet large = startLargeWatch();
        large.setBehavior(
                robot -> robot.takeoverFactor = robot.onCandidate || robot.secondsSinceAssignment < 600 ? 3 : 1);
        assertThat(large.awaitRollback(Duration.ofHours(2)).getCohortIdsList()).isEmpty();
        assertThat(large.listNotices(Kind.KIND_PROBE_CLEARED)).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void rollsBackHarmThatOutlastsASwitchByHours(int hours) {
        fleet.startWatch(createSpec());
        fleet.setBehavior(robot ->
                robot.takeoverFactor = robot.onCandidate || robot.secondsSinceAssignment < 3600 * hours ? 4 : 1);

        long endMillis = fleet.nowMillis + Duration.ofHours(4L * hours).toMillis();

        fleet.awaitNotice(Kind.KIND_ALARM, Duration.ofHours(2));
        fleet.assertNoRollback();

        assertThat(fleet.listNotices(Kind.KIND_ALARM)).anyMatch(GateStep.Notice::getPage);
        assertThat(fleet.awaitRollback(Duration.ofMillis(endMillis - fleet.nowMillis))
                        .getCohortIdsList())
                .isEmpty();
    }

    @Test
    void rollsBackATripledMetricThatIsFrequentOnTheOldModel() {
        SimulatedFleet busy = new SimulatedFleet(6, 1);
        busy.hourlyTakeoverCount = 60;
        busy.importHistory(age -> 1);
        busy.startWatch(createSpec());

        busy.setBehavior(multiplyTakeovers(3));

        assertThat(busy.awaitRollback(Duration.ofMinutes(45)).getCohortIdsList())
                .isEmpty();
    }

    @Test
    void rollsBackHarmToOneRobotOfEachCohort() {
        SimulatedFleet quiet = new SimulatedFleet(12, 1);
        quiet.hourlyTakeoverCount = 1;
        quiet.importHistory(age -> 1);
        quiet.startWatch(createSpec());

        quiet.setBehavior(multiplyTakeovers(40, robot -> robot.robotId % SimulatedFleet.ROBOTS_PER_COHORT == 0));

        assertThat(quiet.awaitRollback(Duration.ofHours(1)).getCohortIdsList()).isEmpty();
    }

    @Test
    void rollsBackHarmThatTakesHoursToBuildUpAfterEachSwitch() {
        fleet.startWatch(createSpec());

        fleet.setBehavior(multiplyTakeovers(4, robot -> robot.secondsSinceAssignment > 5 * 3600));

        assertThat(fleet.awaitRollback(Duration.ofHours(11)).getCohortIdsList()).isEmpty();
    }

    @Test
    void rollsBackNoModelForALeakThatBothModelsHave() {
        fleet.startWatch(createSpec());

        fleet.setBehavior(robot -> robot.takeoverFactor = robot.secondsSinceAssignment > 5 * 3600 ? 4 : 1);
        fleet.runFor(Duration.ofHours(11));

        fleet.assertNoRollback();
        assertThat(fleet.listNotices(Kind.KIND_ALARM)).anyMatch(GateStep.Notice::getPage);
    }

    @Test
    void rollsBackALeakThatReachesTheCohortsOneByOne() {
        fleet.startWatch(createSpec());
        long startMillis = fleet.nowMillis;

        // Every 3 minutes, one more cohort becomes prone to the leak.
        fleet.setBehavior(multiplyTakeovers(
                8,
                robot -> robot.secondsSinceAssignment > 7200
                        && fleet.nowMillis - startMillis > 7_200_000 + 180_000L * (robot.cohort.id() * 7 % 72)));

        assertThat(fleet.awaitRollback(Duration.ofHours(12)).getCohortIdsList()).isEmpty();
    }

    @Test
    void rollsBackHarmToOneRobotOfEachCohortInAClass() {
        SimulatedFleet quiet = new SimulatedFleet(12, 1);
        quiet.hourlyTakeoverCount = 1;
        quiet.importHistory(age -> 1);
        quiet.startWatch(createSpec());

        quiet.setBehavior(multiplyTakeovers(
                30,
                robot -> robot.cohort.task().equals("pack") && robot.robotId % SimulatedFleet.ROBOTS_PER_COHORT == 0));

        assertThat(quiet.awaitRollback(Duration.ofHours(2)).getCohortIdsList()).isEmpty();
    }

    @Test
    void rollsBackHarmAlthoughTheCandidateImprovesSomeSites() {
        SimulatedFleet busy = new SimulatedFleet(12, 1);
        busy.hourlyTakeoverCount = 40;
        busy.importHistory(age -> 1);
        busy.startWatch(createSpec());

        busy.setBehavior(multiplyTakeovers(4).andThen(multiplyTakeovers(0, robot -> robot.cohort.siteId() < 3)));

        assertThat(busy.awaitRollback(Duration.ofMinutes(45)).getCohortIdsList())
                .isEmpty();
    }

    @Test
    void probesTheFleetIfItSharesTheRiseThatRaisedTheAlarmOfAClass() {
        SimulatedFleet small = new SimulatedFleet(6, 1);
        small.importHistory(age -> 1);
        small.startWatch(createSpec());

        small.setBehavior(multiplyTakeovers(2.3)
                .andThen(multiplyTakeovers(1.6, robot -> robot.cohort.task().equals("pack"))));
        small.awaitNotice(Kind.KIND_PROBE_STARTED, Duration.ofMinutes(15));

        assertThat(small.listNotices(Kind.KIND_PROBE_STARTED).get(0).getCohortIdsList())
                .hasSize(36);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.3, 0.6})
    void leavesASixthOfTheFleetOnTheOldModelOnlyOnStrongEvidence(double harmProgress) {
        SimulatedFleet small = new SimulatedFleet(1, 1);
        small.importHistory(age -> 1);
        small.startWatch(createSpec().setWatchMillis(Duration.ofHours(3).toMillis()));
        small.setBehavior(multiplyTakeovers(10, robot -> robot.cohort.id() == 1));
        assertThat(small.runUntil(
                        () -> small.gate.explain().probes().stream()
                                .anyMatch(probe -> probe.evidence().getHarmProgress() > harmProgress),
                        Duration.ofHours(2)))
                .isTrue();

        small.gate.setConditions(new Conditions(0, true, false, false, Set.of(0)));
        small.awaitNotice(Kind.KIND_PROBE_UNDECIDED, Duration.ofHours(3));

        assertThat(small.listRollbacks()).hasSize(harmProgress > 0.5 ? 1 : 0);
    }

    @Test
    void startsNoProbeForACandidateThatImprovesAnotherMetric() {
        fleet.setBehavior(multiplyTakeovers(0.05));
        fleet.start(createSpec(0.2, 0.5));
        fleet.awaitPromotion(Duration.ofHours(6));
        fleet.runFor(Duration.ofHours(2));
        assertThat(fleet.listNotices(Kind.KIND_PROBE_STARTED)).isEmpty();
    }

    /** The probe omits the frozen sites, which must not make its switch look slow. */
    @ParameterizedTest
    @ValueSource(ints = {0, 8})
    void attributesNoRiseToTheFewRobotsThatAProbeHasNotSwitched(int frozenSiteCount) {
        SimulatedFleet large = startLargeWatch();
        large.gate.setConditions(new Conditions(
                0,
                true,
                false,
                false,
                IntStream.range(0, frozenSiteCount).boxed().collect(Collectors.toSet())));
        large.setBehavior(robot -> robot.takeoverFactor = 3);
        large.awaitNotice(Kind.KIND_PROBE_STARTED, Duration.ofMinutes(5));
        large.runFor(Duration.ofSeconds(20));
        // Each of these robots lost its link in a takeover, and reports it now.
        for (int robotId = 0; robotId < 1800; robotId += 6) {
            large.gate
                    .getSummaries()
                    .addSummary(
                            robotId,
                            SimulatedFleet.CANDIDATE_MODEL_ID,
                            large.nowMillis - 25_000,
                            1000,
                            1000,
                            1,
                            0,
                            0,
                            0,
                            0,
                            0);
        }
        large.runFor(Duration.ofSeconds(30));
        large.assertNoRollback();
    }

    /** Cohorts that leave the candidate for another reason must not pass for a probe's slow switch. */
    @Test
    void comparesNoRatesAfterASuspicionThatStartedNoProbe() {
        SimulatedFleet small = new SimulatedFleet(3, 1);
        small.switchSeconds = 20;
        small.importHistory(age -> 1);
        small.startWatch(createSpec().setProbesOff(true));

        small.setBehavior(robot -> {
            robot.working = true;
            robot.takeoverFactor = robot.cohort.id() % 2 == 0 ? 30 : 1;
        });
        small.gate.setExcludedCohorts(
                IntStream.range(0, 9).map(index -> 2 * index + 1).collect(BitSet::new, BitSet::set, BitSet::or));
        small.runFor(Duration.ofMinutes(2));

        small.assertNoRollback();
        assertThat(small.listNotices(Kind.KIND_ALARM)).anyMatch(GateStep.Notice::getPage);
    }

    private static SimulatedFleet startLargeWatch() {
        SimulatedFleet large = new SimulatedFleet(25, 3);
        large.importHistory(age -> 1);
        large.startWatch(createSpec());
        return large;
    }

    @Test
    void promotionWithoutAWatchLeavesTheCohortsOfAnOpenProbeOnTheOldModel() {
        fleet.start(createSpec()
                .setWatchMillis(0)
                .addStages(GateSpec.Stage.newBuilder().setFraction(1).setSoakMillis(86_400_000)));
        fleet.runFor(Duration.ofMinutes(10));
        fleet.setBehavior(multiplyTakeovers(20, robot -> robot.cohort.siteId() == SITE_ID));
        fleet.awaitNotice(Kind.KIND_PROBE_STARTED, Duration.ofMinutes(5));

        GateStep step = fleet.gate.forceAdvance();

        assertThat(step.getPromote()).isTrue();
        assertThat(step.getRollbacksList())
                .singleElement()
                .matches(GateStep.Rollback::getUndecided)
                .extracting(GateStep.Rollback::getCohortIdsList)
                .isEqualTo(SITE_COHORT_IDS);
        assertThat(step.getNoticesList()).anyMatch(GateStep.Notice::getPage);
    }

    private void startSiteHarm(GateSpec.Builder spec) {
        fleet.startWatch(spec);
        fleet.setBehavior(multiplyTakeovers(20, robot -> robot.cohort.siteId() == SITE_ID));
    }
}
