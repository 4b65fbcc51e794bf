package dev.koru.simulator.fleet;

import dev.koru.simulator.fleet.FleetLayout.Cohort;
import dev.koru.simulator.fleet.FleetLayout.Site;
import dev.koru.simulator.fleet.RateTable.Modifier;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/** The state that the processes of one site share. Robot indexes are relative to the site. */
record SiteState(
        FleetModel model, Site site, Timeline timeline, RateTable rates, RobotStates robots, SplittableRandom random) {

    BitSet selectRobots(Predicate<Cohort> isSelected) {
        BitSet selected = new BitSet();
        for (Cohort cohort : site.cohorts()) {
            if (isSelected.test(cohort)) {
                int firstRobot = cohort.firstRobot() - site.firstRobot();
                selected.set(firstRobot, firstRobot + cohort.robotCount());
            }
        }
        return selected;
    }

    BitSet selectRobots(Cohort cohort) {
        return selectRobots(other -> other.index() == cohort.index());
    }

    void applyModifier(Modifier modifier, double durationSeconds) {
        rates.addModifier(modifier);
        timeline.scheduleAction(durationSeconds, () -> rates.removeModifier(modifier));
    }

    /** Runs {@code action} at the events of a Poisson process whose intervals come from {@code source}. */
    void repeatAction(SplittableRandom source, double perDay, Runnable action) {
        if (perDay > 0) {
            timeline.scheduleAction(Sampling.drawInterval(source, perDay), () -> {
                action.run();
                repeatAction(source, perDay, action);
            });
        }
    }
}
