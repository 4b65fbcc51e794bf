package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.COHORTS_PER_SITE;
import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static dev.koru.gate.rollout.SimulatedFleet.listSiteCohortIds;
import static dev.koru.gate.rollout.SimulatedFleet.multiplyTakeovers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.count.StoredFormat;
import dev.koru.gate.proto.GateSpec;
import dev.koru.gate.proto.ProbeBudgetRecord;
import dev.koru.gate.proto.ProbeRecord;
import dev.koru.gate.state.Conditions;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateStep.Notice.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SequentialProbeTest {
    /** What a switch may do to a good model's robots, without raising its chance of a rollback. */
    enum SwitchEffect {
        NONE,
        INCIDENTS_AFTER_ANY_SWITCH,
        INCIDENTS_AFTER_A_SLOW_SWITCH,
        MORE_WORK
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 90})
    void endsEachReturnAfterAFewEvents(int switchSeconds) {
        SimulatedFleet fleet = startWatch(6, 1, createSpec(), switchSeconds);
        fleet.setBehavior(multiplyTakeovers(10, robot -> robot.cohort.siteId() == 1));

        List<Integer> returnSeconds = measureReturns(fleet, listSiteCohortIds(1));

        assertThat(fleet.listRollbacks()).singleElement().satisfies(rollback -> {
            assertThat(rollback.getCohortIdsList()).isEqualTo(listSiteCohortIds(1));
            assertThat(rollback.getEvidence().getRule()).isEqualTo(Evidence.Rule.RULE_PROBE);
            assertThat(rollback.getEvidence().getNotesList()).anyMatch(note -> note.contains("random returns"));
        });
        // A harmed cohort has an event every 8 s.
        assertThat(returnSeconds).hasSizeBetween(2, 15).allMatch(seconds -> seconds <= switchSeconds + 60 + 100);
    }

    /** Too few sites flood for the gross harm rule, and too many cohorts for a reversal. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void endsEachReturnToAFloodWithinSeconds(long seed) {
        SimulatedFleet fleet = startWatch(2, seed, createSpec(), 2);
        fleet.setBehavior(multiplyTakeovers(900));
        assertThat(fleet.runUntil(() -> fleet.listCandidateCohortIds().isEmpty(), Duration.ofSeconds(30)))
                .isTrue();

        List<Integer> returnSeconds = measureReturns(
                fleet,
                LongStream.range(0, 2 * COHORTS_PER_SITE)
                        .mapToObj(id -> (int) id)
                        .toList());

        assertThat(fleet.gate.hasEnded()).isTrue();
        assertThat(returnSeconds).hasSizeBetween(1, 8).allMatch(seconds -> seconds <= 5);
    }

    /**
     * A budget of 90% gives a first probe the level 1/122. Each seed has about eight, of sites whose rise ends with the withdrawal.
     * INCIDENTS_AFTER_ANY_SWITCH would prove harm in nearly all of them without the washout.
     */
    @ParameterizedTest
    @EnumSource
    void provesNoHarmFromTheEffectsOfASwitch(SwitchEffect effect) {
        long rollbackCount = LongStream.range(0, 4)
                .map(seed -> {
                    SimulatedFleet fleet = startWatch(
                            8,
                            seed,
                            createSpec().setFalseRollbackBudget(0.9),
                            effect == SwitchEffect.INCIDENTS_AFTER_A_SLOW_SWITCH ? 45 : 2);
                    for (int siteId = 0; siteId < 8; siteId++) {
                        startProbe(fleet, siteId, effect);
                    }
                    fleet.runFor(Duration.ofMinutes(40));
                    return fleet.listRollbacks().size();
                })
                .sum();

        assertThat(rollbackCount).isLessThanOrEqualTo(1);
    }

    @Test
    void provesHarmInAllMetricsAtOnce() {
        SimulatedFleet fleet = startWatch(6, 1, createSpec(), 2);
        fleet.setBehavior(multiplyTakeovers(4).andThen(robot -> robot.pickFailureShare *= robot.onCandidate ? 4 : 1));

        assertThat(fleet.awaitRollback(Duration.ofHours(1)).getCohortIdsList()).isEmpty();
    }

    @Test
    void savesOnlyWhatFeatureLevelSixReadsAndFinishesThatProbeAfterTheUpgrade() {
        SimulatedFleet fleet = new SimulatedFleet(6, 1);
        fleet.importHistory(age -> 1);
        fleet.disableSequentialProbes();
        fleet.startWatch(createSpec());
        fleet.setBehavior(multiplyTakeovers(5, robot -> robot.cohort.siteId() == 1));
        fleet.awaitReturn(listSiteCohortIds(1));

        assertThat(fleet.gate.getSaved().records())
                .containsKey("probe/1/period")
                .allSatisfy((key, value) -> {
                    if (key.matches("probe/\\d+")) {
                        assertThat(StoredFormat.parseMessage(key, ProbeRecord.parser(), value)
                                        .hasSequential())
                                .isFalse();
                    } else if (key.equals("probe-budget")) {
                        assertThat(StoredFormat.parseMessage(key, ProbeBudgetRecord.parser(), value)
                                        .getSequentialProbeCount())
                                .isZero();
                    }
                });

        fleet.gate.setConditions(new Conditions(0, true, false, false, Set.of()));
        fleet.gate.failOver();
        assertThat(fleet.awaitRollback(Duration.ofHours(2)).getCohortIdsList()).isEqualTo(listSiteCohortIds(1));
        assertThat(fleet.listNotices(Kind.KIND_PROBE_STARTED)).hasSize(1);
    }

    @Test
    void withdrawsAReturnWhoseLeaderHasFailed() {
        SimulatedFleet fleet = startWatch(6, 1, createSpec(), 2);
        fleet.setBehavior(multiplyTakeovers(10, robot -> robot.cohort.siteId() == 1));
        fleet.awaitReturn(listSiteCohortIds(1));

        fleet.gate.failOver();
        fleet.runFor(Duration.ofSeconds(1));

        assertThat(fleet.steps.get(fleet.steps.size() - 1).getOldArmCohortIdsList())
                .isNotEmpty();
        assertThat(fleet.awaitRollback(Duration.ofHours(1)).getCohortIdsList()).isEqualTo(listSiteCohortIds(1));
    }

    private static SimulatedFleet startWatch(int siteCount, long seed, GateSpec.Builder spec, int switchSeconds) {
        SimulatedFleet fleet = new SimulatedFleet(siteCount, seed);
        fleet.switchSeconds = switchSeconds;
        fleet.importHistory(age -> 1);
        fleet.startWatch(spec);
        return fleet;
    }

    /** Raises the takeovers of a site until it has left the candidate, and then leaves only {@code effect}. */
    private static void startProbe(SimulatedFleet fleet, int siteId, SwitchEffect effect) {
        Consumer<RobotSecond> behavior = robot -> {
            int seconds = robot.secondsSinceAssignment - fleet.switchSeconds;
            if (effect == SwitchEffect.MORE_WORK) {
                robot.working &= robot.onCandidate || robot.robotId % 3 == 0;
            } else if (effect != SwitchEffect.NONE && seconds >= 0 && seconds < 55) {
                robot.takeoverFactor = 6;
            }
        };
        fleet.setBehavior(behavior.andThen(multiplyTakeovers(8, robot -> robot.cohort.siteId() == siteId)));
        assertThat(fleet.runUntil(
                        () -> listSiteCohortIds(siteId).stream()
                                        .filter(fleet.gate::isOnCandidate)
                                        .count()
                                <= 1,
                        Duration.ofMinutes(30)))
                .isTrue();
        fleet.setBehavior(behavior);
        fleet.runFor(Duration.ofMinutes(5));
    }

    /** Runs until a rollback, and returns the seconds of each return of one of {@code cohortIds} to the candidate. */
    private static List<Integer> measureReturns(SimulatedFleet fleet, List<Integer> cohortIds) {
        assertThat(fleet.runUntil(() -> cohortIds.stream().noneMatch(fleet.gate::isOnCandidate), Duration.ofMinutes(5)))
                .isTrue();
        List<Integer> returnSeconds = new ArrayList<>();
        int[] openSeconds = new int[cohortIds.size()];
        for (int second = 0; second < 7200 && fleet.listRollbacks().isEmpty(); second++) {
            fleet.runFor(Duration.ofSeconds(1));
            for (int index = 0; index < openSeconds.length; index++) {
                if (fleet.gate.isOnCandidate(cohortIds.get(index))) {
                    openSeconds[index]++;
                } else if (openSeconds[index] > 0) {
                    returnSeconds.add(openSeconds[index]);
                    openSeconds[index] = 0;
                }
            }
        }
        return returnSeconds;
    }
}
