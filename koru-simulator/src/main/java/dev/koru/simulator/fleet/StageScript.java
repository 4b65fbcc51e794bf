package dev.koru.simulator.fleet;

import dev.koru.simulator.fleet.FleetLayout.Cohort;
import dev.koru.simulator.scenario.Disturbance;
import dev.koru.simulator.scenario.Scenario;
import dev.koru.simulator.scenario.ScenarioException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The disturbances that start in one stage, with their robots selected. Immutable, and shared by all sites. */
public final class StageScript {
    private final List<Entry> entries = new ArrayList<>();
    private final int faultyCanaryRobot;

    /** A disturbance and the fleet-wide indexes of its robots. */
    record Entry(Disturbance disturbance, boolean candidateOnly, BitSet robots) {
        boolean isHarmful() {
            return candidateOnly && (disturbance.kind() != Disturbance.Kind.RATE || disturbance.factor() > 1);
        }
    }

    StageScript(Scenario scenario, FleetLayout layout, int stageNumber, BitSet canaryCohorts, SplittableRandom random) {
        List<Cohort> canaries =
                canaryCohorts.stream().mapToObj(layout.getCohorts()::get).toList();
        if (canaries.isEmpty()) {
            throw new IllegalArgumentException("stage " + stageNumber + " has no canary cohorts");
        }
        List<Cohort> smallCanaries = canaries.stream()
                .filter(cohort -> cohort.robotCount() >= 8 && cohort.robotCount() <= 15)
                .toList();
        Cohort anyCanary = canaries.get(random.nextInt(canaries.size()));
        Cohort smallCanary =
                smallCanaries.isEmpty() ? anyCanary : smallCanaries.get(random.nextInt(smallCanaries.size()));
        for (boolean candidateOnly : new boolean[] {true, false}) {
            for (Disturbance disturbance : candidateOnly ? scenario.effects() : scenario.scriptedNuisance()) {
                if (disturbance.stage() == stageNumber) {
                    Cohort defaultCohort = disturbance.scope() == Disturbance.Scope.COHORT ? smallCanary : anyCanary;
                    entries.add(new Entry(
                            disturbance, candidateOnly, selectRobots(layout, disturbance, defaultCohort, random)));
                }
            }
        }
        boolean hasFaultyCanary = scenario.effects().isEmpty()
                && scenario.nuisance().faultyRobots().inCanaryCohort();
        faultyCanaryRobot = hasFaultyCanary ? smallCanary.firstRobot() + random.nextInt(smallCanary.robotCount()) : -1;
    }

    /** Returns the time from the start of the stage to its first harmful effect, if it has one. */
    public Optional<Duration> getHarmOnset() {
        return entries.stream()
                .filter(Entry::isHarmful)
                .map(entry -> entry.disturbance().onset())
                .min(Comparator.naturalOrder());
    }

    List<Entry> getEntries() {
        return entries;
    }

    /** Returns the canary robot that develops a hardware fault in this stage, or -1. */
    int getFaultyCanaryRobot() {
        return faultyCanaryRobot;
    }

    private static BitSet selectRobots(
            FleetLayout layout, Disturbance disturbance, Cohort defaultCohort, SplittableRandom random) {
        String name = Objects.requireNonNullElse(disturbance.name(), getScopeName(disturbance.scope(), defaultCohort));
        List<Cohort> cohorts = layout.getCohorts().stream()
                .filter(cohort -> getScopeName(disturbance.scope(), cohort).equals(name))
                .toList();
        if (cohorts.isEmpty()) {
            throw new ScenarioException("the fleet has no %s named '%s'; an example of a valid name is '%s'"
                    .formatted(
                            disturbance.scope().name().toLowerCase(Locale.ROOT),
                            name,
                            getScopeName(disturbance.scope(), defaultCohort)));
        }
        BitSet sites = new BitSet();
        layout.getSites()
                .forEach(site -> sites.set(
                        site.index(),
                        disturbance.siteFraction() == 1 || random.nextDouble() < disturbance.siteFraction()));
        BitSet robots = new BitSet();
        cohorts.stream()
                .filter(cohort -> sites.get(cohort.siteIndex()))
                .flatMapToInt(cohort -> IntStream.range(cohort.firstRobot(), cohort.firstRobot() + cohort.robotCount()))
                .filter(robot -> random.nextDouble() < disturbance.robotFraction())
                .limit(Objects.requireNonNullElse(disturbance.maxRobots(), Integer.MAX_VALUE))
                .forEach(robots::set);
        return robots;
    }

    private static String getScopeName(Disturbance.Scope scope, Cohort cohort) {
        return switch (scope) {
            case FLEET -> "fleet";
            case SITE -> cohort.siteName();
            case HARDWARE_REVISION -> cohort.hardwareRevision();
            case TASK -> cohort.task();
            case COHORT -> cohort.getName();
        };
    }
}
