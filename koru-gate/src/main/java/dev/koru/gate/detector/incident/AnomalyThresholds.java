package dev.koru.gate.detector.incident;

import dev.koru.gate.design.Layout;
import dev.koru.gate.state.RolloutContext;
import dev.koru.protocol.wire.Scope;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The log odds from which the {@link PosteriorDetector} reports a scope. Its model of the noise fits no real fleet exactly, so they
 * rise for a kind of scope and a signal whose probes keep clearing, and for cohorts near their switch limit.
 */
final class AnomalyThresholds {
    /** A withdrawal is cheap and reversible, so it needs a probability of only about a fifth. */
    static final double MIN_LOG_ODDS = -1.5;

    /** The increase in the first stage, whose direct rules decide with fewer events than a withdrawal and its proof. */
    private static final double FIRST_STAGE_INCREASE = 10;

    /** The increase when the probes of about a day have cleared as many robots as the fleet has. */
    private static final double INCREASE_PER_FLEET = 10;

    /** A scope with more robots needs proportionally higher odds, because its withdrawal costs as many more switches. */
    private static final double LARGE_ROBOT_COUNT = 2000;

    private static final double POOLED_WEIGHT = 0.25;
    private static final double MEMORY_SECONDS = 86_400;

    /** The increase when the cohorts have used all of their switches. It starts at half of them. */
    private static final double INCREASE_AT_SWITCH_LIMIT = 6;

    private final RolloutContext context;
    private final Layout layout;
    private final int signalCount;
    private final double fleetRobotCount;

    /** By kind of scope * signal count + signal. */
    private final double[] clearedShares;

    /** By scope, the increase for its size. */
    private final double[] sizeIncreases;

    private double decaySeconds;

    AnomalyThresholds(RolloutContext context, int signalCount) {
        this.context = context;
        this.signalCount = signalCount;
        layout = context.layout;
        fleetRobotCount = Math.max(1, countRobots(layout.getFleetScope()));
        sizeIncreases = IntStream.range(0, layout.getScopeCount())
                .mapToDouble(scope -> Math.log(Math.max(1, countRobots(scope) / LARGE_ROBOT_COUNT)))
                .toArray();
        clearedShares = new double[Scope.Kind.values().length * signalCount];
    }

    void inheritClears(AnomalyThresholds previous) {
        System.arraycopy(previous.clearedShares, 0, clearedShares, 0, clearedShares.length);
        decaySeconds = previous.decaySeconds;
    }

    double getLogOdds(int scope, int signal) {
        decayShares();
        double usedShare = layout.isPooled(scope)
                ? 0
                : 1
                        - Arrays.stream(layout.getMembers(scope))
                                        .map(context.assignments::countRemainingSwitches)
                                        .average()
                                        .orElse(0)
                                / Math.max(1, layout.getSpec().getSwitchLimit());
        return Math.min(
                PosteriorDetector.CLEAR_LOG_ODDS,
                MIN_LOG_ODDS
                        + (context.stage.getIndex() == 0
                                        && !context.stage.getSchedule().isLast()
                                ? FIRST_STAGE_INCREASE
                                : 0)
                        + sizeIncreases[scope]
                        + INCREASE_PER_FLEET * clearedShares[getIndex(scope, signal)]
                        + INCREASE_AT_SWITCH_LIMIT * Math.max(0, 2 * usedShare - 1));
    }

    /** Records that a probe of {@code robotCount} robots has ended without a rollback. */
    void addClear(int scope, int signal, int robotCount) {
        decayShares();
        clearedShares[getIndex(scope, signal)] +=
                (layout.isPooled(scope) ? POOLED_WEIGHT : 1) * robotCount / fleetRobotCount;
    }

    private void decayShares() {
        double seconds = context.getTimeSeconds() - decaySeconds;
        if (seconds >= 60) {
            decaySeconds = context.getTimeSeconds();
            Arrays.setAll(clearedShares, index -> clearedShares[index] * Math.exp(-seconds / MEMORY_SECONDS));
        }
    }

    private int countRobots(int scope) {
        return Arrays.stream(layout.getMembers(scope))
                .map(layout::getRobotCount)
                .sum();
    }

    private int getIndex(int scope, int signal) {
        return layout.describeScope(scope).getKindValue() * signalCount + signal;
    }
}
