package dev.koru.simulator.fleet;

import dev.koru.api.Metric;
import dev.koru.simulator.fleet.FleetLayout.Site;
import dev.koru.simulator.fleet.RateTable.Modifier;
import dev.koru.simulator.scenario.Disturbance;
import dev.koru.simulator.scenario.Nuisance;
import dev.koru.simulator.scenario.Scenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The event-driven behavior of the robots of one site. One thread drives it; it has no clock of its own.
 *
 * <p>The cost is proportional to the number of events, and the events do not depend on the step size of
 * {@link #advanceTo}. Public methods take fleet-wide robot indexes and act at the time of the last advance.
 */
public final class SiteSimulation {
    private static final Metric[] METRICS = Metric.values();

    private final Site site;
    private final Nuisance nuisance;
    private final double picksPerMilli;
    private final RateTable rates;
    private final SplittableRandom random;
    private final SplittableRandom pickRandom;
    private final SiteListener listener;
    private final Timeline timeline = new Timeline();
    private final RobotStates robots;
    private final NuisanceProcesses processes;
    private final List<StageScript.Entry> linkCuts = new ArrayList<>();
    /** The integral of the total rate from {@code hazardUpdateSeconds} to the next Poisson event. */
    private double remainingHazard;

    private double hazardUpdateSeconds;
    private int candidateNumber;

    SiteSimulation(Scenario scenario, Site site, RateTable rates, SplittableRandom random, SiteListener listener) {
        this.site = site;
        this.nuisance = scenario.nuisance();
        this.picksPerMilli = scenario.rates().picksPerHour() / 3_600_000;
        this.rates = rates;
        this.random = random;
        this.pickRandom = random.split();
        this.listener = listener;
        robots = new RobotStates(site, nuisance, timeline, random, listener);
        processes = new NuisanceProcesses(nuisance, site, timeline, rates, robots, random);
        remainingHazard = random.nextExponential();
        if (nuisance.enabled()) {
            processes.startProcesses();
        }
    }

    /** Delivers all events up to {@code timeMillis} after the start of the site. An earlier time has no effect. */
    public void advanceTo(long timeMillis) {
        double endSeconds = timeMillis / 1_000.0;
        while (true) {
            double totalRate = getTotalRate();
            double eventSeconds =
                    totalRate > 0 ? hazardUpdateSeconds + remainingHazard / totalRate : Double.POSITIVE_INFINITY;
            double actionSeconds = timeline.getNextActionSeconds();
            if (eventSeconds > endSeconds && actionSeconds > endSeconds) {
                timeline.setNowSeconds(Math.max(endSeconds, timeline.getNowSeconds()));
                return;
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

    /** Schedules the disturbances and the once-per-stage nuisance of a stage that starts now. */
    public void startStage(StageScript script) {
        startStageNuisance(script.getFaultyCanaryRobot());
        for (StageScript.Entry entry : script.getEntries()) {
            BitSet affectedRobots = entry.robots().get(site.firstRobot(), site.firstRobot() + site.robotCount());
            if (!affectedRobots.isEmpty()) {
                int scheduledCandidateNumber = candidateNumber;
                timeline.scheduleAction(Sampling.toSeconds(entry.disturbance().onset()), () -> {
                    if (!entry.candidateOnly() || scheduledCandidateNumber == candidateNumber) {
                        startDisturbance(entry, affectedRobots);
                    }
                });
            }
        }
    }

    /** Ends the current and the scheduled effects of the candidate, so that the next candidate does not inherit them. */
    public void endCandidateEffects() {
        candidateNumber++;
        consumeHazard(timeline.getNowSeconds());
        rates.removeCandidateModifiers();
        linkCuts.removeIf(StageScript.Entry::candidateOnly);
    }

    /** Records which model a robot really runs. A change of model ends a freeze. */
    public void setCandidateRunning(int robotIndex, boolean running) {
        int robot = robotIndex - site.firstRobot();
        if (rates.isCandidateRunning(robot) != running) {
            consumeHazard(timeline.getNowSeconds());
            rates.setCandidateRunning(robot, running);
            robots.setFrozen(robot, false);
        }
    }

    public boolean isCandidateRunning(int robotIndex) {
        return rates.isCandidateRunning(robotIndex - site.firstRobot());
    }

    public boolean isWorking(int robotIndex) {
        return robots.isWorking(robotIndex - site.firstRobot());
    }

    public boolean isLinkUp(int robotIndex) {
        return robots.isLinkUp(robotIndex - site.firstRobot());
    }

    public boolean isFrozen(int robotIndex) {
        return robots.isFrozen(robotIndex - site.firstRobot());
    }

    /** Draws the successful picks of one robot in {@code workingMillis}. Its attempts are these plus its pick failures. */
    public int drawSuccessfulPicks(long workingMillis) {
        return (int) (workingMillis * picksPerMilli + pickRandom.nextDouble());
    }

    void startStageNuisance(int faultyCanaryRobot) {
        if (nuisance.enabled()) {
            consumeHazard(timeline.getNowSeconds());
            processes.startStage(faultyCanaryRobot);
        }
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
        int cell = rates.findCell(offset);
        int robot = cell / RateTable.CHANNEL_COUNT;
        int channel = cell % RateTable.CHANNEL_COUNT;
        if (!isActive(robot)) {
            return;
        }
        switch (channel) {
            case RateTable.FREEZE_CHANNEL -> robots.setFrozen(robot, true);
            case RateTable.CRASH_CHANNEL -> listener.onCrash(timeline.getNowMillis(), site.firstRobot() + robot);
            default -> startIncident(robot, METRICS[channel]);
        }
    }

    private boolean isActive(int robot) {
        return robots.isWorking(robot) && !robots.isFrozen(robot);
    }

    private void startIncident(int robot, Metric metric) {
        if (random.nextDouble() < getLinkCutProbability(robot, metric)) {
            processes.startDropout(robot);
        }
        emitIncident(robot, metric, nuisance.enabled() ? nuisance.bursts().probability() : 0);
    }

    private void emitIncident(int robot, Metric metric, double repeatProbability) {
        listener.onIncident(timeline.getNowMillis(), site.firstRobot() + robot, metric);
        if (random.nextDouble() < repeatProbability) {
            Nuisance.Bursts bursts = nuisance.bursts();
            timeline.scheduleAction(Sampling.drawSeconds(random, bursts.minGap(), bursts.maxGap()), () -> {
                if (isActive(robot)) {
                    emitIncident(robot, metric, 1 - 1 / bursts.meanRepeats());
                }
            });
        }
    }

    private double getLinkCutProbability(int robot, Metric metric) {
        double probability = nuisance.enabled() ? nuisance.dropouts().incidentProbability() : 0;
        for (StageScript.Entry entry : linkCuts) {
            if (entry.robots().get(site.firstRobot() + robot)
                    && entry.disturbance().metrics().contains(metric)
                    && (!entry.candidateOnly() || rates.isCandidateRunning(robot))) {
                probability = Math.max(probability, entry.disturbance().probability());
            }
        }
        return probability;
    }

    private void startDisturbance(StageScript.Entry entry, BitSet affectedRobots) {
        Disturbance disturbance = entry.disturbance();
        Duration duration = disturbance.duration();
        double seconds = duration == null ? Double.POSITIVE_INFINITY : Sampling.toSeconds(duration);
        double failureRate = 1 / Sampling.toSeconds(disturbance.meanInterval());
        switch (disturbance.kind()) {
            case RATE -> {
                int channelMask = RateTable.toChannelMask(disturbance.metrics());
                processes.applyModifier(
                        new Modifier(affectedRobots, channelMask, disturbance.factor(), 0, entry.candidateOnly()),
                        seconds);
            }
            case FREEZE -> {
                processes.applyModifier(
                        new Modifier(
                                affectedRobots, 1 << RateTable.FREEZE_CHANNEL, 1, failureRate, entry.candidateOnly()),
                        seconds);
                timeline.scheduleAction(
                        seconds, () -> affectedRobots.stream().forEach(robot -> robots.setFrozen(robot, false)));
            }
            case CRASH ->
                processes.applyModifier(
                        new Modifier(
                                affectedRobots, 1 << RateTable.CRASH_CHANNEL, 1, failureRate, entry.candidateOnly()),
                        seconds);
            case LINK_CUT -> {
                linkCuts.add(entry);
                timeline.scheduleAction(seconds, () -> linkCuts.remove(entry));
            }
            case OUTAGE -> processes.cutLinks(affectedRobots, seconds);
        }
    }
}
