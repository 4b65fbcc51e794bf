package dev.koru.simulator.fleet;

import dev.koru.simulator.fleet.FleetLayout.Cohort;
import dev.koru.simulator.fleet.FleetLayout.Site;
import dev.koru.simulator.fleet.RateTable.Modifier;
import dev.koru.simulator.scenario.MetricTable;
import dev.koru.simulator.scenario.Nuisance;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;

/** Schedules the shifts, shocks, hardware faults, blocked aisles, dropouts and outages of one site. */
final class NuisanceProcesses {
    private final SiteState state;
    private final MetricTable metrics;
    private final Nuisance nuisance;
    private final Site site;
    private final Timeline timeline;
    private final RateTable rates;
    private final RobotStates robots;
    private final SplittableRandom random;
    private final BitSet allRobots;
    private final List<Modifier> stageFaults = new ArrayList<>();
    private int stageCount;
    private double shiftFactor = 1;

    NuisanceProcesses(SiteState state) {
        this.state = state;
        nuisance = state.model().getScenario().nuisance();
        metrics = state.model().getMetrics();
        site = state.site();
        timeline = state.timeline();
        rates = state.rates();
        robots = state.robots();
        random = state.random();
        allRobots = createRange(0, site.robotCount());
    }

    double getShiftFactor() {
        return shiftFactor;
    }

    /** Starts the processes that do not depend on stages. */
    void startProcesses() {
        startShifts();
        new SlowNuisance(state).startProcesses();
        startShocks(nuisance.siteShocks(), allRobots);
        for (Cohort cohort : site.cohorts()) {
            BitSet cohortRobots = state.selectRobots(cohort);
            startShocks(nuisance.cohortShocks(), cohortRobots);
            Nuisance.BlockedAisles aisles = nuisance.blockedAisles();
            startEpisodes(
                    aisles.perDay(),
                    aisles.minDuration(),
                    aisles.maxDuration(),
                    seconds -> blockAisle(cohort, seconds));
            Nuisance.CohortOutages outages = nuisance.cohortOutages();
            state.repeatAction(
                    random,
                    outages.perDay(),
                    () -> cutLinks(
                            cohortRobots, Sampling.drawSeconds(random, outages.minDuration(), outages.maxDuration())));
        }
        state.repeatAction(
                random,
                nuisance.dropouts().perRobotHour() * 24 * site.robotCount(),
                () -> startDropout(random.nextInt(site.robotCount())));
        drawFaultyRobots().forEach(robot -> rates.addModifier(drawFault(robot)));
    }

    /** Ends the hardware faults of the previous stage and schedules those of the next, and its site outage. */
    void startStage(int faultyCanaryRobot) {
        stageCount++;
        stageFaults.forEach(rates::removeModifier);
        stageFaults.clear();
        drawFaultyRobots().forEach(this::scheduleStageFault);
        int localRobot = faultyCanaryRobot - site.firstRobot();
        if (localRobot >= 0 && localRobot < site.robotCount()) {
            scheduleStageFault(localRobot);
        }
        if (random.nextDouble() < nuisance.siteOutages().fraction()) {
            double stageSeconds = Sampling.toSeconds(nuisance.stageDuration());
            double outageSeconds = Math.min(
                    stageSeconds / 2, Sampling.toSeconds(nuisance.siteOutages().maxDuration()));
            scheduleInStage(stageSeconds - outageSeconds, () -> startSiteOutage(outageSeconds));
        }
    }

    private void startSiteOutage(double durationSeconds) {
        cutLinks(allRobots, durationSeconds);
        robots.listener.onUplinkOutage(site.index(), true);
        timeline.scheduleAction(durationSeconds, () -> robots.listener.onUplinkOutage(site.index(), false));
        double factor = nuisance.siteOutages().incidentFactor();
        if (factor != 1) {
            state.applyModifier(Modifier.createNuisance(allRobots, metrics.getEventMask(), factor), durationSeconds);
        }
    }

    void startDropout(int robot) {
        Nuisance.Dropouts dropouts = nuisance.dropouts();
        robots.cutLink(
                robot,
                Sampling.toSeconds(dropouts.minDuration())
                        + random.nextExponential() * Sampling.toSeconds(dropouts.meanExtraDuration()));
    }

    private void cutLinks(BitSet affectedRobots, double durationSeconds) {
        affectedRobots.stream().forEach(robot -> robots.cutLink(robot, durationSeconds));
    }

    private IntStream drawFaultyRobots() {
        return allRobots.stream()
                .filter(robot -> random.nextDouble() < nuisance.faultyRobots().fraction() / 2);
    }

    private Modifier drawFault(int robot) {
        Nuisance.FaultyRobots faults = nuisance.faultyRobots();
        double factor = Sampling.drawUniform(random, faults.minFactor(), faults.maxFactor());
        return Modifier.createNuisance(createRange(robot, 1), metrics.toMask(faults.metrics()), factor);
    }

    private void scheduleStageFault(int robot) {
        scheduleInStage(Sampling.toSeconds(nuisance.stageDuration()), () -> {
            Modifier fault = drawFault(robot);
            stageFaults.add(fault);
            rates.addModifier(fault);
        });
    }

    /** Runs {@code action} after a uniform delay, unless the next stage has started by then. */
    private void scheduleInStage(double maxDelaySeconds, Runnable action) {
        int expectedStageCount = stageCount;
        timeline.scheduleAction(random.nextDouble() * maxDelaySeconds, () -> {
            if (stageCount == expectedStageCount) {
                action.run();
            }
        });
    }

    /** In a third of the drawn fleets, all sites change shifts within three eighths of a shift. */
    private void startShifts() {
        int shiftCount = nuisance.shifts().factors().size();
        int shiftIndex = random.nextInt(shiftCount);
        double fraction = random.nextDouble();
        FleetModel model = state.model();
        if (model.getScenario().fleet().drawn()
                && Sampling.createRandom(model.getFleetSeed(), "shared shifts", 0)
                                .nextInt(3)
                        == 0) {
            double phase =
                    Sampling.createRandom(model.getRunSeed(), "shift phase", 0).nextDouble(shiftCount)
                            + fraction * 3 / 8;
            startShift((int) phase % shiftCount, 1 - phase % 1);
        } else {
            startShift(shiftIndex, fraction);
        }
    }

    private void startShift(int shiftIndex, double remainingFraction) {
        List<Double> factors = nuisance.shifts().factors();
        double seconds =
                remainingFraction * Sampling.toSeconds(nuisance.shifts().duration());
        shiftFactor = factors.get(shiftIndex);
        state.applyModifier(Modifier.createNuisance(allRobots, metrics.getEventMask(), shiftFactor), seconds);
        timeline.scheduleAction(seconds, () -> startShift((shiftIndex + 1) % factors.size(), 1));
    }

    private void startShocks(Nuisance.Shocks shocks, BitSet affectedRobots) {
        startEpisodes(shocks.perDay(), shocks.minDuration(), shocks.maxDuration(), seconds -> {
            double factor = Sampling.drawUniform(random, shocks.minFactor(), shocks.maxFactor());
            state.applyModifier(Modifier.createNuisance(affectedRobots, drawShockMask(shocks), factor), seconds);
        });
    }

    private long drawShockMask(Nuisance.Shocks shocks) {
        long mask = metrics.toMask(shocks.metrics());
        if (mask == 0 || shocks.singleMetricFraction() == 0 || random.nextDouble() >= shocks.singleMetricFraction()) {
            return mask;
        }
        int[] candidates = BitSet.valueOf(new long[] {mask}).stream().toArray();
        return 1L << candidates[random.nextInt(candidates.length)];
    }

    private void blockAisle(Cohort cohort, double durationSeconds) {
        Nuisance.BlockedAisles aisles = nuisance.blockedAisles();
        boolean picks = state.model().getBaselines().getLevel(cohort.index(), MetricTable.PICK_FAILURE) > 0;
        BitSet blockedRobots = new BitSet();
        Arrays.stream(Sampling.drawPermutation(random, cohort.robotCount()))
                .limit(random.nextInt(aisles.minRobots(), aisles.maxRobots() + 1))
                .forEach(offset -> blockedRobots.set(cohort.firstRobot() - site.firstRobot() + offset));
        state.applyModifier(
                new Modifier(
                        blockedRobots,
                        metrics.toMask(aisles.metrics()) & ~(picks ? 0 : 1L << MetricTable.PICK_FAILURE),
                        1,
                        aisles.eventsPerMinute() / 60,
                        false),
                durationSeconds);
    }

    /** Starts a stationary process of episodes, including those that began before time 0 and are still running. */
    private void startEpisodes(double perDay, Duration minDuration, Duration maxDuration, DoubleConsumer startEpisode) {
        for (double age = Sampling.drawInterval(random, perDay);
                age < Sampling.toSeconds(maxDuration);
                age += Sampling.drawInterval(random, perDay)) {
            double remainingSeconds = Sampling.drawSeconds(random, minDuration, maxDuration) - age;
            if (remainingSeconds > 0) {
                startEpisode.accept(remainingSeconds);
            }
        }
        state.repeatAction(
                random, perDay, () -> startEpisode.accept(Sampling.drawSeconds(random, minDuration, maxDuration)));
    }

    private static BitSet createRange(int firstRobot, int robotCount) {
        BitSet range = new BitSet();
        range.set(firstRobot, firstRobot + robotCount);
        return range;
    }
}
