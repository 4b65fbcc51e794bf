package dev.koru.simulator.fleet;

import dev.koru.simulator.fleet.FleetLayout.Site;
import dev.koru.simulator.scenario.Disturbance.Kind;
import dev.koru.simulator.scenario.MetricTable;
import dev.koru.simulator.scenario.Nuisance;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The event-driven behavior of the robots of one site. One thread drives it; it has no clock of its own.
 *
 * <p>The cost is proportional to the number of events, and the events do not depend on the step size of
 * {@link #advanceTo}. Public methods take fleet-wide robot indexes and act at the time of the last advance. Metric
 * indexes are those of the scenario's {@link MetricTable}.
 */
public final class SiteSimulation {
    private static final double MIN_HALT_SECONDS = 2;
    private static final double MAX_HALT_SECONDS = 30;
    private static final double HALT_RECOVERY_SECONDS = 120;

    private final int firstRobot;
    private final SiteListener listener;
    private final SplittableRandom random;
    private final Timeline timeline = new Timeline();
    private final RateTable rates;
    private final RobotStates robots;
    private final SiteState state;
    private final NuisanceProcesses processes;
    private final Interference interference;
    private final DenseMetrics denseMetrics;
    private final Nuisance.Bursts bursts;
    private final double burstProbability;
    private final double dropoutProbability;
    private final List<ActiveDisturbance> disturbances = new ArrayList<>();

    /** By metric, without repeats. */
    private final long[] incidentCounts;

    /** The integral of the total rate from {@code hazardUpdateSeconds} to the next Poisson event. */
    private double remainingHazard;

    private double hazardUpdateSeconds;
    private int candidateNumber;
    private double excessIncidentCount;

    SiteSimulation(FleetModel model, Site site, SiteListener listener) {
        this.firstRobot = site.firstRobot();
        this.listener = listener;
        Nuisance nuisance = model.getScenario().nuisance();
        bursts = nuisance.bursts();
        burstProbability = model.hasNuisance() ? bursts.probability() : 0;
        dropoutProbability = model.hasNuisance() ? nuisance.dropouts().incidentProbability() : 0;
        random = Sampling.createRandom(model.getRunSeed(), "events", site.index());
        SplittableRandom denseRandom = random.split();
        rates = new RateTable(model.getMetrics().getEventMetricCount(), model.drawDailyRates(site, 0));
        incidentCounts = new long[rates.getMetricCount()];
        robots = new RobotStates(model, site, timeline, random, listener);
        state = new SiteState(model, site, timeline, rates, robots, random);
        processes = new NuisanceProcesses(state);
        interference = new Interference(state);
        denseMetrics = new DenseMetrics(model, site, denseRandom, processes::getShiftFactor);
        remainingHazard = random.nextExponential();
        if (model.hasNuisance()) {
            processes.startProcesses();
        }
        model.getTrace().ifPresent(trace -> trace.startReplay(state, this::startIncident));
    }

    /** Delivers all events up to {@code timeMillis} after the start of the site. An earlier time has no effect. */
    public void advanceTo(long timeMillis) {
        runEvents(timeMillis / 1_000.0);
    }

    /** Delivers all events up to {@code endSeconds}, and returns the time of the next one if nothing else changes. */
    double runEvents(double endSeconds) {
        while (true) {
            double totalRate = getTotalRate();
            double eventSeconds =
                    totalRate > 0 ? hazardUpdateSeconds + remainingHazard / totalRate : Double.POSITIVE_INFINITY;
            double actionSeconds = timeline.getNextActionSeconds();
            if (eventSeconds > endSeconds && actionSeconds > endSeconds) {
                timeline.setNowSeconds(Math.max(endSeconds, timeline.getNowSeconds()));
                return Math.min(eventSeconds, actionSeconds);
            }
            if (actionSeconds <= eventSeconds) {
                consumeHazard(actionSeconds);
                timeline.runNextAction();
            } else {
                timeline.setNowSeconds(eventSeconds);
                hazardUpdateSeconds = eventSeconds;
                remainingHazard = random.nextExponential();
                dispatchEvent(random.nextDouble() * totalRate);
            }
        }
    }

    /** Loads what most events read into the CPU cache, so that the misses of many sites overlap. The result has no meaning. */
    double prefetchState() {
        return getTotalRate() + timeline.getNextActionSeconds() + rates.prefetchSampler() + disturbances.size();
    }

    /** Schedules the disturbances and the once-per-stage nuisance of a stage that starts now. */
    public void startStage(StageScript script) {
        startStageNuisance(script.getFaultyCanaryRobot());
        scheduleDisturbances(script, 0);
    }

    /** Ends the current and the scheduled effects of the candidate, so that the next candidate does not inherit them. */
    public void endCandidateEffects() {
        candidateNumber++;
        consumeHazard(timeline.getNowSeconds());
        disturbances.stream().filter(ActiveDisturbance::isEffect).toList().forEach(this::endDisturbance);
    }

    /** Records which model a robot really runs. A change of model ends a freeze. */
    public void setCandidateRunning(int robotIndex, boolean running) {
        setCandidateRunning(robotIndex, 0, running);
    }

    void setCandidateRunning(int robotIndex, int component, boolean running) {
        int robot = robotIndex - firstRobot;
        if (robots.isCandidateRunning(robot, component) != running) {
            consumeHazard(timeline.getNowSeconds());
            robots.switchModel(robot, component, running);
            if (robots.isFrozen(robot) && disturbances.stream().noneMatch(each -> each.keepsFrozen(robot, component))) {
                robots.setFrozen(robot, false);
            }
            for (ActiveDisturbance disturbance : disturbances) {
                disturbance.onModelSwitched(robot, component);
            }
        }
    }

    public boolean isCandidateRunning(int robotIndex) {
        return robots.isCandidateRunning(robotIndex - firstRobot, 0);
    }

    /** Returns false if an effect makes the candidate fail to load on the robot. */
    public boolean canLoadCandidate(int robotIndex, int component) {
        for (ActiveDisturbance disturbance : disturbances) {
            if (disturbance.preventsLoading(robotIndex - firstRobot, component)) {
                return false;
            }
        }
        return true;
    }

    public boolean isWorking(int robotIndex) {
        return robots.isWorking(robotIndex - firstRobot);
    }

    public boolean isLinkUp(int robotIndex) {
        return robots.isLinkUp(robotIndex - firstRobot);
    }

    public boolean isFrozen(int robotIndex) {
        return robots.isFrozen(robotIndex - firstRobot);
    }

    /** Draws the successful picks of one robot in {@code workingMillis}. Its attempts are these plus its pick failures. */
    public int drawSuccessfulPicks(int robotIndex, long workingMillis) {
        return drawCount(robotIndex, state.model().getMetrics().getThroughputIndex(), workingMillis);
    }

    /** Draws the number of a metric's successful attempts, completions or measured values in {@code workingMillis}. */
    public int drawCount(int robotIndex, int metric, long workingMillis) {
        return getDenseMetrics(timeline.getNowSeconds())
                .drawCount(getCohortIndex(robotIndex), metric, workingMillis / 1_000.0, getFactor(robotIndex, metric));
    }

    /** Draws one measured value. */
    public double drawValue(int robotIndex, int metric) {
        return getDenseMetrics(timeline.getNowSeconds())
                .drawValue(getCohortIndex(robotIndex), metric, getFactor(robotIndex, metric));
    }

    DenseMetrics getDenseMetrics(double timeSeconds) {
        denseMetrics.advanceDemand(timeSeconds);
        return denseMetrics;
    }

    /** Returns the product of the factors that scripted disturbances apply to a robot's metric. */
    double getFactor(int robotIndex, int metric) {
        double factor = 1;
        for (ActiveDisturbance disturbance : disturbances) {
            factor *= disturbance.getFactor(robotIndex - firstRobot, metric);
        }
        return factor;
    }

    /** Returns the expected number of incidents so far, without repeats, that the old model would not have had. */
    double getExcessIncidentCount() {
        return excessIncidentCount;
    }

    /** Returns empty unless an effect raises a rate now. */
    public Optional<HarmedIncidents> describeHarm() {
        if (disturbances.stream().noneMatch(ActiveDisturbance::isEffect)) {
            return Optional.empty();
        }
        return IntStream.range(0, incidentCounts.length)
                .mapToObj(metric -> new HarmedIncidents(
                        incidentCounts[metric],
                        rates.sumRates(metric, true, robots::isActive),
                        rates.sumRates(metric, false, robots::isActive)))
                .filter(incidents -> incidents.rate() > incidents.rateWithoutHarm())
                .reduce((first, second) -> new HarmedIncidents(
                        first.count() + second.count(),
                        first.rate() + second.rate(),
                        first.rateWithoutHarm() + second.rateWithoutHarm()));
    }

    void startStageNuisance(int faultyCanaryRobot) {
        if (state.model().hasNuisance()) {
            consumeHazard(timeline.getNowSeconds());
            processes.startStage(faultyCanaryRobot);
        }
    }

    /** Schedules the disturbances of a script that started {@code elapsedSeconds} ago. */
    void scheduleDisturbances(StageScript script, double elapsedSeconds) {
        int scheduledCandidateNumber = candidateNumber;
        for (StageScript.Entry entry : script.getEntries()) {
            BitSet selectedRobots =
                    entry.robots().get(firstRobot, firstRobot + state.site().robotCount());
            Duration duration = entry.disturbance().duration();
            double delaySeconds = Sampling.toSeconds(script.getOnset(entry)) - elapsedSeconds;
            double ageSeconds = Math.max(0, -delaySeconds);
            double remainingSeconds =
                    duration == null ? Double.POSITIVE_INFINITY : Sampling.toSeconds(duration) - ageSeconds;
            if (selectedRobots.isEmpty() || remainingSeconds <= 0) {
                continue;
            }
            timeline.scheduleAction(Math.max(0, delaySeconds), () -> {
                if (!entry.isEffect() || scheduledCandidateNumber == candidateNumber) {
                    ActiveDisturbance disturbance = new ActiveDisturbance(state, listener, entry, selectedRobots);
                    disturbances.add(disturbance);
                    disturbance.startDisturbance(ageSeconds);
                    timeline.scheduleAction(remainingSeconds, () -> endDisturbance(disturbance));
                }
            });
        }
    }

    private void endDisturbance(ActiveDisturbance disturbance) {
        disturbances.remove(disturbance);
        disturbance.endDisturbance();
    }

    private int getCohortIndex(int robotIndex) {
        return state.model().getLayout().getCohortIndex(robotIndex);
    }

    private double getTotalRate() {
        return rates.getTotalRate() + robots.getTransitionRate();
    }

    /** Must precede every change of a rate between two Poisson events. */
    private void consumeHazard(double timeSeconds) {
        if (timeSeconds > hazardUpdateSeconds) {
            remainingHazard = Math.max(0, remainingHazard - (timeSeconds - hazardUpdateSeconds) * getTotalRate());
            hazardUpdateSeconds = timeSeconds;
        }
    }

    private void dispatchEvent(double offset) {
        if (offset >= rates.getTotalRate()) {
            robots.applyTransition(offset - rates.getTotalRate());
            return;
        }
        int cell = rates.drawCell(random);
        int robot = cell / rates.getMetricCount();
        if (robots.isActive(robot)) {
            int metric = cell % rates.getMetricCount();
            double excessShare = rates.computeExcessShare(cell);
            excessIncidentCount += excessShare;
            incidentCounts[metric]++;
            startIncident(interference.selectReporter(robot, metric, excessShare), metric);
        }
    }

    private void startIncident(int robot, int metric) {
        if (random.nextDouble() < Math.max(dropoutProbability, getProbability(Kind.LINK_CUT, robot, metric))) {
            processes.startDropout(robot);
        }
        double haltProbability = getProbability(Kind.HALT, robot, metric);
        if (haltProbability > 0 && random.nextDouble() < haltProbability) {
            haltBeforeIncident(robot, metric);
        } else {
            emitIncident(robot, metric, burstProbability);
        }
    }

    private void haltBeforeIncident(int robot, int metric) {
        double delaySeconds = Sampling.drawUniform(random, MIN_HALT_SECONDS, MAX_HALT_SECONDS);
        robots.changePause(robot, true);
        timeline.scheduleAction(
                delaySeconds, () -> listener.onIncident(timeline.getNowMillis(), firstRobot + robot, metric));
        timeline.scheduleAction(delaySeconds + HALT_RECOVERY_SECONDS, () -> robots.changePause(robot, false));
    }

    private void emitIncident(int robot, int metric, double repeatProbability) {
        listener.onIncident(timeline.getNowMillis(), firstRobot + robot, metric);
        if (random.nextDouble() < repeatProbability) {
            timeline.scheduleAction(Sampling.drawSeconds(random, bursts.minGap(), bursts.maxGap()), () -> {
                if (robots.isActive(robot)) {
                    emitIncident(robot, metric, 1 - 1 / bursts.meanRepeats());
                }
            });
        }
    }

    private double getProbability(Kind kind, int robot, int metric) {
        double probability = 0;
        for (ActiveDisturbance disturbance : disturbances) {
            probability = Math.max(probability, disturbance.getProbability(kind, robot, metric));
        }
        return probability;
    }
}
