package dev.koru.simulator.fleet;

import dev.koru.simulator.fleet.RateTable.Modifier;
import dev.koru.simulator.scenario.Disturbance;
import dev.koru.simulator.scenario.Disturbance.Kind;
import dev.koru.simulator.scenario.Link;
import java.time.Duration;
import java.util.BitSet;

/** A scripted disturbance at one site, from its onset to its end. Robot indexes are relative to the site. */
final class ActiveDisturbance {
    private static final int RAMP_STEP_COUNT = 60;
    private static final double MEAN_PAUSE_SECONDS = 60;
    private static final double RESTART_SECONDS = 5;

    private final SiteState state;
    private final SiteListener listener;
    private final StageScript.Entry entry;
    private final Disturbance disturbance;
    private final BitSet selectedRobots;
    /** The selected robots to which the disturbance applies now, given their models and switch times. */
    private final BitSet activeRobots = new BitSet();

    private final BitSet pausedRobots = new BitSet();
    private final Modifier modifier;
    private final double minAgeSeconds;
    private final double maxAgeSeconds;
    private final double[] carryOverEndSeconds;
    /** Changes whenever a robot enters or leaves {@code activeRobots}, which cancels its scheduled actions. */
    private final int[] generations;

    private boolean ended;

    ActiveDisturbance(SiteState state, SiteListener listener, StageScript.Entry entry, BitSet selectedRobots) {
        this.state = state;
        this.listener = listener;
        this.entry = entry;
        this.disturbance = entry.disturbance();
        this.selectedRobots = selectedRobots;
        modifier = new Modifier(
                activeRobots, state.model().getMetrics().toMask(disturbance.metrics()), 1, 0, entry.isEffect());
        minAgeSeconds = Sampling.toSeconds(disturbance.minModelAge());
        Duration maxAge = disturbance.maxModelAge();
        maxAgeSeconds = maxAge == null ? Double.POSITIVE_INFINITY : Sampling.toSeconds(maxAge);
        carryOverEndSeconds = new double[state.site().robotCount()];
        generations = new int[state.site().robotCount()];
    }

    /** Starts the disturbance, whose onset was {@code elapsedSeconds} ago. */
    void startDisturbance(double elapsedSeconds) {
        if (changesRates()) {
            state.rates().addModifier(modifier);
            applyRamp(elapsedSeconds);
        }
        selectedRobots.stream().forEach(this::trackModelAge);
        reportUplink(true);
    }

    void endDisturbance() {
        ended = true;
        state.rates().removeModifier(modifier);
        selectedRobots.stream().forEach(this::refreshRobot);
        reportUplink(false);
    }

    private void reportUplink(boolean started) {
        if (disturbance.kind() == Kind.OUTAGE && disturbance.link() == Link.UPLINK) {
            listener.onUplinkOutage(state.site().index(), started);
        }
    }

    boolean isEffect() {
        return entry.isEffect();
    }

    boolean preventsLoading(int robot, int component) {
        return component == entry.componentIndex()
                && disturbance.kind() == Kind.LOAD_FAILURE
                && selectedRobots.get(robot);
    }

    /** Returns the probability that this disturbance, if it is of {@code kind}, acts on an incident. */
    double getProbability(Kind kind, int robot, int metric) {
        return disturbance.kind() == kind && appliesTo(robot, metric) ? disturbance.probability() : 0;
    }

    double getFactor(int robot, int metric) {
        return appliesTo(robot, metric) ? modifier.factor : 1;
    }

    /** Returns whether the disturbance keeps the robot frozen although it switches the model of {@code component}. */
    boolean keepsFrozen(int robot, int component) {
        return disturbance.kind() == Kind.FREEZE && activeRobots.get(robot) && component != entry.componentIndex();
    }

    void onModelSwitched(int robot, int component) {
        if (selectedRobots.get(robot) && (component == entry.componentIndex() || component == entry.partnerIndex())) {
            if (activeRobots.get(robot) && !disturbance.carryOver().isZero()) {
                carryOverEndSeconds[robot] =
                        state.timeline().getNowSeconds() + Sampling.toSeconds(disturbance.carryOver());
                refreshRobotAt(robot, carryOverEndSeconds[robot]);
            }
            trackModelAge(robot);
        }
    }

    private boolean changesRates() {
        return disturbance.kind() == Kind.RATE || disturbance.factor() != 1;
    }

    private boolean appliesTo(int robot, int metric) {
        return (modifier.metricMask >> metric & 1) != 0 && activeRobots.get(robot);
    }

    private void applyRamp(double elapsedSeconds) {
        double rampSeconds = Sampling.toSeconds(disturbance.ramp());
        double stepSeconds = rampSeconds / RAMP_STEP_COUNT;
        double progress = rampSeconds == 0 ? 1 : Math.min(1, (elapsedSeconds + stepSeconds / 2) / rampSeconds);
        modifier.factor = 1 + (disturbance.factor() - 1) * progress;
        modifier.addedRate = disturbance.addedPerHour() / 3_600 * progress;
        activeRobots.stream().forEach(this::publishFactors);
        if (progress < 1 && !ended) {
            state.timeline().scheduleAction(stepSeconds, () -> applyRamp(elapsedSeconds + stepSeconds));
        }
    }

    private void trackModelAge(int robot) {
        refreshRobot(robot);
        refreshRobotAt(robot, state.robots().getSwitchSeconds(robot, entry.componentIndex()) + minAgeSeconds);
        refreshRobotAt(robot, state.robots().getSwitchSeconds(robot, entry.componentIndex()) + maxAgeSeconds);
    }

    private void refreshRobotAt(int robot, double timeSeconds) {
        if (timeSeconds > state.timeline().getNowSeconds()) {
            state.timeline().scheduleActionAt(timeSeconds, () -> refreshRobot(robot));
        }
    }

    private void refreshRobot(int robot) {
        double nowSeconds = state.timeline().getNowSeconds();
        double switchSeconds = state.robots().getSwitchSeconds(robot, entry.componentIndex());
        boolean onCandidate = state.robots().isCandidateRunning(robot, entry.componentIndex())
                && state.robots().isCandidateRunning(robot, entry.partnerIndex());
        boolean modelMatches = onCandidate ? !disturbance.oldModelOnly() : !entry.isEffect();
        boolean ageMatches = nowSeconds >= switchSeconds + minAgeSeconds && nowSeconds < switchSeconds + maxAgeSeconds;
        boolean active = !ended && ((modelMatches && ageMatches) || nowSeconds < carryOverEndSeconds[robot]);
        if (active != activeRobots.get(robot)) {
            activeRobots.set(robot, active);
            generations[robot]++;
            if (active && entry.isHarmful()) {
                listener.onHarmStarted(state.timeline().getNowMillis(), toFleetIndex(robot), entry.componentIndex());
                listener.onHarmStarted(state.timeline().getNowMillis(), toFleetIndex(robot), entry.partnerIndex());
            }
            applyToRobot(robot, active);
        }
    }

    private void applyToRobot(int robot, boolean active) {
        RobotStates robots = state.robots();
        switch (disturbance.kind()) {
            case RATE -> publishFactors(robot);
            case OUTAGE -> {
                robots.changeLinkFault(robot, active);
                if (changesRates()) {
                    publishFactors(robot);
                }
            }
            case SHUTDOWN -> robots.changeShutdown(robot, active);
            case IDLE -> setPaused(robot, active && state.random().nextDouble() < disturbance.timeFraction());
            case FREEZE, CRASH, RESTART -> {
                if (active) {
                    scheduleFailure(robot);
                } else if (disturbance.kind() == Kind.FREEZE) {
                    robots.setFrozen(robot, false);
                }
            }
            case LOAD_FAILURE, LINK_CUT, HALT, EXCLUSION -> {
                // The site queries these when a robot switches or has an incident. A trial applies exclusions.
            }
        }
    }

    private void publishFactors(int robot) {
        state.rates().markStale();
        if (modifier.metricMask >> state.rates().getMetricCount() != 0) {
            listener.onDenseFactorsChanged(state.timeline().getNowMillis(), toFleetIndex(robot));
        }
    }

    private void setPaused(int robot, boolean paused) {
        if (pausedRobots.get(robot) != paused) {
            pausedRobots.set(robot, paused);
            state.robots().changePause(robot, paused);
        }
        double fraction = disturbance.timeFraction();
        if (fraction < 1 && activeRobots.get(robot)) {
            double meanSeconds = MEAN_PAUSE_SECONDS * (paused ? 1 : (1 - fraction) / fraction);
            scheduleWhileActive(robot, meanSeconds, () -> setPaused(robot, !paused));
        }
    }

    private void scheduleFailure(int robot) {
        scheduleWhileActive(robot, Sampling.toSeconds(disturbance.meanInterval()), () -> {
            boolean fails = state.robots().isActive(robot);
            if (!fails || disturbance.kind() != Kind.FREEZE) {
                scheduleFailure(robot);
            }
            if (fails) {
                failRobot(robot);
            }
        });
    }

    private void failRobot(int robot) {
        if (disturbance.kind() == Kind.CRASH) {
            listener.onCrash(state.timeline().getNowMillis(), toFleetIndex(robot), entry.componentIndex());
            return;
        }
        state.robots().setFrozen(robot, true);
        if (disturbance.kind() == Kind.RESTART) {
            state.timeline().scheduleAction(RESTART_SECONDS, () -> {
                state.robots().setFrozen(robot, false);
                listener.onRestarted(state.timeline().getNowMillis(), toFleetIndex(robot));
            });
        }
    }

    private void scheduleWhileActive(int robot, double meanDelaySeconds, Runnable action) {
        int generation = generations[robot];
        state.timeline().scheduleAction(meanDelaySeconds * state.random().nextExponential(), () -> {
            if (generations[robot] == generation) {
                action.run();
            }
        });
    }

    private int toFleetIndex(int robot) {
        return state.site().firstRobot() + robot;
    }
}
