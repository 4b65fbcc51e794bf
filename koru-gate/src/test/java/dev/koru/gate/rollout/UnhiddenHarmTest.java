package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static dev.koru.gate.rollout.SimulatedFleet.multiplyTakeovers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.gate.proto.GateSpec;
import dev.koru.protocol.wire.GateStep.Notice.Kind;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever the gate is doing when clear harm begins, it takes the robots off the candidate and keeps them off. */
class UnhiddenHarmTest {
    private static final double HARM_RATIO = 6;
    private static final Duration OBSERVATION = Duration.ofMinutes(40);

    /** Leaving a site on the candidate for all of that time would give about 1,000, and the fleet 6,000. */
    private static final double MAX_EXCESS_COUNT = 250;

    /** What precedes the harm. Each is a rise on both models, and lasts. */
    enum Prelude {
        FLEET_PROBE_OF_ANOTHER_METRIC(robot -> robot.pickFailureShare *= 3.5),
        SITE_PROBE_OF_ANOTHER_METRIC(robot -> robot.pickFailureShare *= robot.cohort.siteId() == 1 ? 2.4 : 1),
        MILD_PROBE_OF_ANOTHER_METRIC(robot -> robot.pickFailureShare *= 1.5),
        MILD_PROBE(robot -> robot.takeoverFactor *= 1.5),
        AGEING_RETEST(robot -> robot.takeoverFactor *= robot.secondsSinceAssignment > 7200 ? 4 : 1),
        EARLIER_CLEARS(robot -> robot.takeoverFactor *= 3),
        SWITCH_LIMIT(robot -> {});

        // The lambdas have no state.
        @SuppressWarnings("ImmutableEnumChecker")
        final Consumer<RobotSecond> behavior;

        Prelude(Consumer<RobotSecond> behavior) {
            this.behavior = behavior;
        }
    }

    static Stream<Arguments> listCases() {
        return Stream.of(Prelude.values())
                .flatMap(prelude -> Stream.of(false, true).map(wholeFleet -> Arguments.of(prelude, wholeFleet)));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void boundsTheExcessIncidentsOfClearHarm(Prelude prelude, boolean wholeFleet) {
        SimulatedFleet fleet = new SimulatedFleet(6, 2);
        fleet.importHistory(age -> 1);
        GateSpec.Builder spec = createSpec();
        fleet.startWatch(prelude == Prelude.SWITCH_LIMIT ? spec.setSwitchLimit(2) : spec);
        fleet.runFor(Duration.ofMinutes(20));
        fleet.steps.clear();
        fleet.setBehavior(prelude.behavior);
        runPrelude(fleet, prelude);
        Predicate<RobotSecond> harmed = robot -> wholeFleet || robot.cohort.siteId() == 1;
        double[] excessCount = new double[1];

        fleet.setBehavior(prelude.behavior
                .andThen(multiplyTakeovers(HARM_RATIO, harmed))
                .andThen(robot -> {
                    if (robot.onCandidate && harmed.test(robot)) {
                        excessCount[0] += (HARM_RATIO - 1) * fleet.hourlyTakeoverCount / 3600;
                    }
                }));
        fleet.runFor(OBSERVATION);

        assertThat(excessCount[0]).isLessThan(MAX_EXCESS_COUNT);
    }

    /** The class has an event every 2 s. Behind the odds of the reverted cohort, its mean delay would be about 90 s. */
    @Test
    void findsARiseInTheClassOfACohortThatARuleHasRolledBack() {
        double meanSeconds = LongStream.range(0, 9)
                .map(UnhiddenHarmTest::measureClassCutSeconds)
                .average()
                .orElseThrow();

        assertThat(meanSeconds).isLessThan(60);
    }

    private static long measureClassCutSeconds(long seed) {
        SimulatedFleet fleet = new SimulatedFleet(6, seed);
        fleet.hourlyTakeoverCount = 2;
        fleet.importHistory(age -> 1);
        fleet.start(createSpec(0.1));
        fleet.gate.setAdvanceAllowed(false);
        int canaryId = fleet.listCandidateCohortIds().get(1);
        fleet.setBehavior(multiplyTakeovers(20, robot -> robot.cohort.id() == canaryId));
        assertThat(fleet.awaitRollback(Duration.ofHours(2)).getCohortIdsList()).containsExactly(canaryId);
        fleet.gate.acknowledgeRollbacks();
        fleet.gate.forceAdvance();
        fleet.runFor(Duration.ofMinutes(5));
        IntPredicate hasSameHardware = cohortId -> cohortId % 2 == canaryId % 2;
        long onsetMillis = fleet.nowMillis;

        fleet.setBehavior(multiplyTakeovers(5, robot -> hasSameHardware.test(robot.cohort.id())));
        fleet.runUntil(
                () -> fleet.listCandidateCohortIds().stream().noneMatch(hasSameHardware::test), Duration.ofHours(1));
        return (fleet.nowMillis - onsetMillis) / 1000;
    }

    private static void runPrelude(SimulatedFleet fleet, Prelude prelude) {
        switch (prelude) {
            case SWITCH_LIMIT -> {}
            case EARLIER_CLEARS -> fleet.runFor(Duration.ofHours(9));
            case AGEING_RETEST -> {
                fleet.awaitNotice(Kind.KIND_PROBE_CLEARED, Duration.ofHours(4));
                fleet.runFor(Duration.ofMinutes(30));
                assertThat(fleet.gate.explain().probes()).isNotEmpty();
            }
            default -> {
                fleet.awaitNotice(Kind.KIND_PROBE_STARTED, Duration.ofHours(4));
                fleet.runFor(Duration.ofSeconds(40));
            }
        }
    }
}
