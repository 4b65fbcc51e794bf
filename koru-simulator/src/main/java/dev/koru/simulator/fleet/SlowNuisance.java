package dev.koru.simulator.fleet;

import static dev.koru.simulator.fleet.Sampling.SECONDS_PER_DAY;

import dev.koru.simulator.fleet.FleetLayout.Cohort;
import dev.koru.simulator.fleet.RateTable.Modifier;
import dev.koru.simulator.scenario.Nuisance;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/** Schedules the nuisance of one site that acts over hours and days: drift, lasting changes and working hours. */
record SlowNuisance(SiteState state) {
    private static final int HOUR = 3_600;
    private static final Change COHORT_CHANGE = new Change(5, 9_999, 9_999);
    private static final Change SITE_CHANGE = new Change(3, 2, 8);
    private static final Change TASK_CHANGE = new Change(1.5, 48, 72);
    private static final Change FLEET_CHANGE = new Change(2, 2, 6);

    private record Change(double factor, double minHours, double maxHours) {}

    void startProcesses() {
        Nuisance nuisance = state.model().getScenario().nuisance();
        scheduleDrift(1);
        startLastingChanges(nuisance.lastingChanges().perWeek() / 7);
        if (nuisance.schedules().fraction() > 0) {
            startSchedule(nuisance.schedules());
        }
    }

    private void scheduleDrift(int day) {
        state.timeline().scheduleAction(SECONDS_PER_DAY, () -> {
            state.rates().setBaseRates(state.model().drawDailyRates(state.site(), day));
            scheduleDrift(day + 1);
        });
    }

    /** Per change of the fleet, one task, 3% of the sites and 1% of the cohorts change, but at least 0.25 of each. */
    private void startLastingChanges(double perDay) {
        FleetLayout layout = state.model().getLayout();
        long seed = state.model().getRunSeed();
        List<Cohort> cohorts = state.site().cohorts();
        BitSet allRobots = state.selectRobots(cohort -> true);
        SplittableRandom local =
                Sampling.createRandom(seed, "local changes", state.site().index());
        repeatChange(
                COHORT_CHANGE,
                local,
                perDay
                        * cohorts.size()
                        * Math.max(0.01, 0.25 / layout.getCohorts().size()),
                () -> state.selectRobots(cohorts.get(local.nextInt(cohorts.size()))));
        repeatChange(
                SITE_CHANGE,
                local,
                perDay * Math.max(0.03, 0.25 / layout.getSites().size()),
                () -> allRobots);
        // Every site replays these two streams.
        repeatChange(FLEET_CHANGE, Sampling.createRandom(seed, "fleet changes", 0), perDay, () -> allRobots);
        SplittableRandom tasks = Sampling.createRandom(seed, "task changes", 0);
        repeatChange(TASK_CHANGE, tasks, perDay, () -> {
            String task = layout.getCohorts()
                    .get(tasks.nextInt(layout.getCohorts().size()))
                    .task();
            return state.selectRobots(cohort -> cohort.task().equals(task));
        });
    }

    /** Half of the changes affect one metric, and the others all metrics. */
    private void repeatChange(Change change, SplittableRandom source, double perDay, Supplier<BitSet> robots) {
        int metricCount = state.rates().getMetricCount();
        state.repeatAction(source, perDay, () -> {
            long mask = source.nextBoolean() ? 1L << source.nextInt(metricCount) : (1L << metricCount) - 1;
            state.applyModifier(
                    Modifier.createNuisance(robots.get(), mask, change.factor()),
                    HOUR * Sampling.drawUniform(source, change.minHours(), change.maxHours()));
        });
    }

    /** The clocks of the sites differ by up to three hours. */
    private void startSchedule(Nuisance.Schedules schedules) {
        long seed = state.model().getFleetSeed();
        int siteIndex = state.site().index();
        BitSet robots =
                state.selectRobots(cohort -> Sampling.createRandom(seed, "schedule of " + cohort.task(), siteIndex)
                                .nextDouble()
                        < schedules.fraction());
        long offsetSeconds = Sampling.createRandom(seed, "time zone", siteIndex).nextLong(4) * HOUR;
        long localSeconds = state.model().getStartSeconds() + offsetSeconds;
        state.timeline().scheduleAction(0, () -> applySchedule(robots, schedules.shutdown(), localSeconds, false));
    }

    private void applySchedule(BitSet robots, boolean shutdown, long localSeconds, boolean wasOff) {
        long hour = localSeconds % SECONDS_PER_DAY / HOUR;
        boolean off = localSeconds / SECONDS_PER_DAY % 7 >= 5 || hour < 6 || hour >= 22;
        if (off != wasOff) {
            robots.stream()
                    .forEach(
                            shutdown
                                    ? robot -> state.robots().changeShutdown(robot, off)
                                    : robot -> state.robots().changePause(robot, off));
        }
        long delaySeconds = HOUR - localSeconds % HOUR;
        state.timeline()
                .scheduleAction(
                        (double) delaySeconds, () -> applySchedule(robots, shutdown, localSeconds + delaySeconds, off));
    }
}
