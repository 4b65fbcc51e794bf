package dev.koru.gate.detector.incident;

import dev.koru.gate.design.Layout;
import dev.koru.gate.state.RolloutContext;
import dev.koru.protocol.wire.Scope;
import java.util.Arrays;

/**
 * The log odds from which the {@link PosteriorDetector} reports a scope. Its model of the noise fits no real fleet exactly, so they
 * rise for a kind of scope and a signal whose probes keep clearing, and for cohorts near their switch limit.
 */
final class AnomalyThresholds {
    /** The withdrawal of a small scope is cheap and reversible, so it needs a probability of only about a fifth. */
    static final double MIN_LOG_ODDS = -1.5;

    /** A probe starts at most 3 above its threshold, and must not count as clear for that alone. */
    private static final double MAX_LOG_ODDS = PosteriorDetector.CLEAR_LOG_ODDS - 4;

    /**
     * The threshold grows with the logarithm of the events that a scope's robots on the candidate usually have in this time. A busy
     * scope has more runs of events by chance, and its withdrawal switches more robots, whereas each further nat takes it only seconds.
     */
    private static final double RATE_SECONDS = 120;

    /** The increase in the first stage, whose direct rules decide with fewer events than a withdrawal and its proof. */
    private static final double FIRST_STAGE_INCREASE = 6;

    /** The increase when the probes of about two days have cleared as many robots as the fleet has. */
    private static final double INCREASE_PER_FLEET = 25;

    private static final double MAX_CLEARS_INCREASE = 6;

    /** The same for all metrics at one site, without a limit. A shock of an unusual size has any odds against the usual one. */
    private static final double SHOCK_INCREASE_PER_FLEET = 300;

    private static final double MEMORY_SECONDS = 2 * 86_400;

    /** The increase when the cohorts have used all of their switches. It starts at half of them. */
    private static final double INCREASE_AT_SWITCH_LIMIT = 6;

    private final RolloutContext context;
    private final Layout layout;
    private final int signalCount;
    private final double fleetRobotCount;

    /** By kind of scope * signal count + signal. */
    private final double[] clearedShares;

    private double decaySeconds;

    AnomalyThresholds(RolloutContext context, int signalCount) {
        this.context = context;
        this.signalCount = signalCount;
        layout = context.layout;
        fleetRobotCount = Math.max(1, countRobots(layout.getFleetScope()));
        clearedShares = new double[Scope.Kind.values().length * signalCount];
    }

    void inheritClears(AnomalyThresholds previous) {
        System.arraycopy(previous.clearedShares, 0, clearedShares, 0, clearedShares.length);
        decaySeconds = previous.decaySeconds;
    }

    /** {@code rate} is the events per second that the scope is expected to have on the candidate. */
    double getLogOdds(int scope, int signal, double rate) {
        decayShares();
        double usedShare = layout.isPooled(scope)
                ? 0
                : 1
                        - Arrays.stream(layout.getMembers(scope))
                                        .map(context.assignments::countRemainingSwitches)
                                        .average()
                                        .orElse(0)
                                / Math.max(1, layout.getSpec().getSwitchLimit());
        double logOdds = MIN_LOG_ODDS
                + Math.log1p(rate * RATE_SECONDS)
                + (context.stage.getIndex() == 0 && !context.stage.getSchedule().isLast() ? FIRST_STAGE_INCREASE : 0)
                + INCREASE_AT_SWITCH_LIMIT * Math.max(0, 2 * usedShare - 1);
        double clearedShare = clearedShares[getIndex(scope, signal)];
        return signal == signalCount - 1 && !layout.isPooled(scope)
                ? logOdds + SHOCK_INCREASE_PER_FLEET * clearedShare
                : Math.min(MAX_LOG_ODDS, logOdds + Math.min(MAX_CLEARS_INCREASE, INCREASE_PER_FLEET * clearedShare));
    }

    /** Records that a probe of {@code robotCount} robots has ended without a rollback. */
    void addClear(int scope, int signal, int robotCount) {
        decayShares();
        clearedShares[getIndex(scope, signal)] += robotCount / fleetRobotCount;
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
