package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static dev.koru.gate.rollout.SimulatedFleet.multiplyTakeovers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.count.FleetCounts;
import dev.koru.gate.design.GateCohort;
import dev.koru.gate.scheduler.Probe;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateStep;
import dev.koru.protocol.wire.GateStep.Notice.Kind;
import dev.koru.protocol.wire.Scope;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Harm after the promotion that is small, builds up slowly, or coincides with a probe. */
class WatchEscapesTest {
    private static final List<Integer> SITE_COHORT_IDS = List.of(6, 7, 8, 9, 10, 11);

    private final SimulatedFleet fleet = new SimulatedFleet(6, 4);

    WatchEscapesTest() {
        fleet.importHistory(age -> 1);
        fleet.startWatch(createSpec());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7})
    void rollsBackARiseOfAboutAHalfInTheFleet(int robotsPerHarmedRobot) {
        fleet.setBehavior(
                multiplyTakeovers(1 + 0.5 * robotsPerHarmedRobot, robot -> robot.robotId % robotsPerHarmedRobot == 0));

        assertThat(fleet.awaitRollback(Duration.ofHours(6)).getCohortIdsList()).isEmpty();
    }

    @Test
    void rollsBackARiseOfAHalfAlthoughImportsExtendTheWatch() {
        fleet.setBehavior(multiplyTakeovers(1.5, robot -> true));

        runWithImports(Duration.ofMinutes(10), Duration.ofHours(6));

        assertThat(fleet.listRollbacks())
                .singleElement()
                .satisfies(rollback -> assertThat(rollback.getCohortIdsList()).isEmpty());
    }

    @Test
    void rollsBackASiteThatWorksHalfOfTheTimeAlthoughImportsExtendTheWatch() {
        fleet.runFor(Duration.ofMinutes(20));
        fleet.setBehavior(robot -> robot.working &= robot.cohort.siteId() != 1
                || !robot.onCandidate
                || (fleet.nowMillis / 1000 + 5L * robot.robotId) % 60 < 30);

        runWithImports(Duration.ofMinutes(15), Duration.ofHours(7));

        assertThat(fleet.listRollbacks().stream().flatMap(rollback -> rollback.getCohortIdsList().stream()))
                .containsExactlyElementsOf(SITE_COHORT_IDS);
    }

    @Test
    void probesALossOfEveryLinkAlthoughImportsExtendTheWatch() {
        fleet.setBehavior(robot -> robot.reporting = false);

        runWithImports(Duration.ofMinutes(4), Duration.ofMinutes(16));

        assertThat(fleet.listNotices(Kind.KIND_ALARM))
                .anyMatch(notice -> notice.getMessage().contains("silent for 10 minutes"));
    }

    @Test
    void rollsBackOnlyTheHarmedSiteAfterLaterRolloutsHaveTakenTheOthers() {
        BitSet others = new BitSet();
        others.set(0, 36);
        SITE_COHORT_IDS.forEach(others::clear);
        fleet.gate.setExcludedCohorts(others);

        fleet.setBehavior(multiplyTakeovers(20));

        assertThat(fleet.awaitRollback(Duration.ofHours(2)).getCohortIdsList()).isEqualTo(SITE_COHORT_IDS);
    }

    /** An import must not count the events of a window without its working time. */
    @Test
    void importsStartNoProbeOfAGoodModel() {
        runWithImports(Duration.ofSeconds(210), Duration.ofHours(2));

        assertThat(listProbeStarts("takeover")).isEmpty();
        assertThat(listProbeStarts("pick_failure")).isEmpty();
    }

    @Test
    void probeOfTheOnlySiteDoesNotClearADoubledRate() {
        List<GateStep.Notice> siteNotices = LongStream.range(0, 20)
                .mapToObj(seed -> {
                    SimulatedFleet site = new SimulatedFleet(1, seed);
                    site.hourlyTakeoverCount = 1;
                    site.importHistory(age -> 1);
                    site.startWatch(createSpec());
                    site.setBehavior(multiplyTakeovers(2));
                    site.runUntil(site.gate::hasEnded, Duration.ofHours(8));
                    return site.steps;
                })
                .flatMap(steps -> steps.stream().flatMap(step -> step.getNoticesList().stream()))
                .filter(notice -> notice.getEvidence().getScope().getKind() == Scope.Kind.KIND_SITE)
                .toList();

        assertThat(siteNotices)
                .map(GateStep.Notice::getKind)
                .contains(Kind.KIND_PROBE_STARTED)
                .doesNotContain(Kind.KIND_PROBE_CLEARED);
    }

    /** No hypothesis of the posterior odds is below x3, against which x2 looks like no harm. */
    @Test
    void rollsBackADoubledRateAtTheOnlySite() {
        long rollbackCount = LongStream.range(0, 20)
                .filter(seed -> {
                    SimulatedFleet site = new SimulatedFleet(1, seed);
                    site.hourlyTakeoverCount = 1;
                    site.importHistory(age -> 1);
                    site.startWatch(createSpec());
                    site.setBehavior(multiplyTakeovers(2));
                    return site.runUntil(site.gate::hasEnded, Duration.ofHours(24));
                })
                .count();

        assertThat(rollbackCount).isEqualTo(20);
    }

    @Test
    void probesAMildRiseOfBothModelsOnceInSixHours() {
        fleet.setBehavior(robot -> robot.takeoverFactor = 1.5);

        fleet.runFor(Duration.ofHours(7));

        fleet.assertNoRollback();
        assertThat(listProbeStarts("takeover"))
                .filteredOn(notice -> notice.getCohortIdsCount() > SimulatedFleet.COHORTS_PER_SITE)
                .hasSize(1);
    }

    @Test
    void probeOfAMildRiseRestartsNoneOfTheOldestCohorts() {
        SimulatedFleet staged = new SimulatedFleet(6, 4);
        staged.importHistory(age -> 1);
        staged.start(createSpec(0.2));
        List<Integer> oldestIds = staged.listCandidateCohortIds();
        staged.runFor(Duration.ofMinutes(1));
        staged.gate.forceAdvance();

        staged.setBehavior(robot -> robot.takeoverFactor = 1.4);
        staged.awaitNotice(Kind.KIND_PROBE_STARTED, Duration.ofHours(3));

        assertThat(staged.listNotices(Kind.KIND_PROBE_STARTED).get(0).getCohortIdsList())
                .hasSize(27)
                .doesNotContainAnyElementsOf(oldestIds);
    }

    @Test
    void largeRiseEndsTheProbeOfAMildOne() {
        fleet.setBehavior(robot -> robot.takeoverFactor = 1.5);
        fleet.runUntil(() -> !listProbeStarts("takeover").isEmpty(), Duration.ofHours(3));
        fleet.runFor(Duration.ofMinutes(1));

        fleet.setBehavior(robot -> robot.pickFailureShare *= robot.onCandidate ? 4 : 1);

        assertThat(fleet.awaitRollback(Duration.ofMinutes(25)).getEvidence().getMetricName())
                .isEqualTo("pick_failure");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void revertsALeakAtOneSiteOnlyIfTheOldModelLacksIt(boolean shared) {
        fleet.setBehavior(robot -> robot.takeoverFactor = robot.cohort.siteId() == 1
                        && (shared || robot.onCandidate)
                        && robot.secondsSinceAssignment > Duration.ofHours(5).toSeconds()
                ? 5
                : 1);

        fleet.runUntil(() -> !fleet.listRollbacks().isEmpty(), Duration.ofDays(2));

        assertThat(fleet.listRollbacks().stream().flatMap(rollback -> rollback.getCohortIdsList().stream()))
                .containsExactlyElementsOf(shared ? List.of() : SITE_COHORT_IDS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rollsBackASiteThatWorksHalfOfTheTimeOnlyIfTheOldModelWorksMore(boolean shared) {
        fleet.runFor(Duration.ofMinutes(20));
        fleet.setBehavior(robot -> robot.working &= robot.cohort.siteId() != 1
                || !(shared || robot.onCandidate)
                || (fleet.nowMillis / 1000 + 5L * robot.robotId) % 60 < 30);

        fleet.runFor(Duration.ofHours(7));

        assertThat(fleet.listRollbacks().stream().flatMap(rollback -> rollback.getCohortIdsList().stream()))
                .containsExactlyElementsOf(shared ? List.of() : SITE_COHORT_IDS);
    }

    @Test
    void floodOfAnotherMetricTakesItsCohortsFromAProbe() {
        Consumer<RobotSecond> rise = robot -> robot.takeoverFactor = robot.cohort.siteId() == 1 ? 3 : 1;
        fleet.setBehavior(rise);
        fleet.runUntil(() -> !listProbeStarts("takeover").isEmpty(), Duration.ofHours(1));
        fleet.runFor(Duration.ofMinutes(2));

        fleet.setBehavior(rise.andThen(
                robot -> robot.hourlySafetyStopCount = robot.onCandidate && robot.cohort.siteId() == 1 ? 1800 : 0));
        fleet.runFor(Duration.ofSeconds(30));

        assertThat(fleet.listCandidateCohortIds()).doesNotContainAnyElementsOf(SITE_COHORT_IDS);
    }

    /** The value triples on both models, and then stops, so that its probe waits for an hour. */
    @ParameterizedTest
    @ValueSource(doubles = {15, 900})
    void incidentsTakeTheirCohortsFromAProbeOfAMeasuredValue(double factor) {
        SimulatedFleet measured = new SimulatedFleet(6, 4);
        measured.importHistory(age -> 1);
        measured.setBehavior(robot -> robot.cycleTime = 1);
        measured.startWatch(createSpec().addAllMetrics(BuiltInMetrics.ALL).addMetrics(SimulatedFleet.CYCLE_TIME));
        measured.setBehavior(robot -> robot.cycleTime = 3);
        measured.awaitNotice(Kind.KIND_PROBE_STARTED, Duration.ofMinutes(10));
        assertThat(measured.listNotices(Kind.KIND_PROBE_STARTED).get(0).getCohortIdsList())
                .containsAll(SITE_COHORT_IDS);

        measured.setBehavior(multiplyTakeovers(factor, robot -> robot.cohort.siteId() == 1));

        assertThat(measured.runUntil(
                        () -> measured.listCandidateCohortIds().stream().noneMatch(SITE_COHORT_IDS::contains),
                        Duration.ofSeconds(factor > 100 ? 30 : 900)))
                .isTrue();
        assertThat(measured.listNotices(Kind.KIND_PROBE_STARTED))
                .anyMatch(notice -> notice.getEvidence().getMetricName().equals("takeover"));
    }

    @Test
    void pagesForEachFloodThatNoProbeCanTakeOffTheCandidate() {
        SimulatedFleet unprobed = new SimulatedFleet(6, 4);
        unprobed.importHistory(age -> 1);
        unprobed.startWatch(createSpec().setProbesOff(true));
        for (int siteId : List.of(0, 1)) {
            unprobed.steps.clear();

            unprobed.setBehavior(multiplyTakeovers(900, robot -> robot.cohort.siteId() == siteId));
            unprobed.runFor(Duration.ofSeconds(30));

            assertThat(unprobed.listNotices(Kind.KIND_ALARM))
                    .filteredOn(notice ->
                            notice.getPage() && notice.getEvidence().getScope().getKind() == Scope.Kind.KIND_SITE)
                    .map(notice -> notice.getEvidence().getScope().getId())
                    .containsOnly(siteId);
        }
    }

    @Test
    void newLeaderDoesNotRepeatTheWashoutOfAFixedPeriod() {
        fleet.disableSequentialProbes();
        FleetCounts counts = new FleetCounts();
        Gate follower = new Gate(fleet.gate.getPlan(), counts, fleet.nowMillis);
        fleet.setBehavior(multiplyTakeovers(5, robot -> robot.cohort.siteId() == 1));
        fleet.runUntil(() -> !listProbeStarts("takeover").isEmpty(), Duration.ofHours(1));
        int stepCount = fleet.steps.size();
        fleet.runUntil(() -> fleet.steps.size() > stepCount, Duration.ofMinutes(1));
        follower.restore(fleet.gate.getSaved(), fleet.nowMillis);

        Optional<GateStep> step = Optional.empty();
        for (int second = 0; second < 70 && step.isEmpty(); second++) {
            fleet.runFor(Duration.ofSeconds(1));
            counts.applyUpdate(0, fleet.gate.getSummaries().createUpdate(0), fleet.nowMillis);
            if (second < 50) {
                follower.observe(fleet.nowMillis);
            } else {
                step = follower.decide(fleet.nowMillis, fleet.gate.getConditions(), 1);
            }
        }

        assertThat(step.stream().flatMap(found -> found.getRecordsMap().keySet().stream()))
                .anyMatch(key -> key.startsWith(Probe.KEY_PREFIX) && Gate.isOriginKey(key));
    }

    /** Runs until a rollback. Each import adds a cohort at a site of its own, which shifts the indexes of all wider scopes. */
    private void runWithImports(Duration interval, Duration timeout) {
        for (int index = 0;
                index < timeout.dividedBy(interval) && fleet.listRollbacks().isEmpty();
                index++) {
            fleet.gate.extendWatch(List.of(new GateCohort(100 + index, 100 + index, "a", "pick", 1)));
            fleet.runUntil(() -> !fleet.listRollbacks().isEmpty(), interval);
        }
    }

    private List<GateStep.Notice> listProbeStarts(String metricName) {
        return fleet.listNotices(Kind.KIND_PROBE_STARTED).stream()
                .filter(notice -> notice.getEvidence().getRule() == Evidence.Rule.RULE_DETECTOR
                        && notice.getEvidence().getMetricName().equals(metricName))
                .toList();
    }
}
