package dev.koru.simulator.fleet;

import dev.koru.simulator.fleet.FleetLayout.Cohort;
import dev.koru.simulator.scenario.Disturbance;
import dev.koru.simulator.scenario.Link;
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
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** The disturbances that start in one stage, with their robots selected. Immutable, and shared by all sites. */
public final class StageScript {
    private final List<Entry> entries;
    private final int faultyCanaryRobot;
    private final Duration skippedTime;

    /**
     * A disturbance and the fleet-wide indexes of its robots.
     *
     * @param partnerIndex the second component whose candidate an effect needs, or else {@code componentIndex}
     */
    record Entry(
            Disturbance disturbance,
            boolean isEffect,
            boolean isHarmful,
            BitSet robots,
            int componentIndex,
            int partnerIndex) {
        String describe(Cohort firstCohort) {
            return String.format(
                    Locale.ROOT,
                    "effect %s %s x%.2f +%.1f/h after %d s on %d robots in the %s of cohort %d (%s)",
                    disturbance.kind().name().toLowerCase(Locale.ROOT),
                    disturbance.metrics(),
                    disturbance.factor(),
                    disturbance.addedPerHour(),
                    disturbance.onset().toSeconds(),
                    robots.cardinality(),
                    disturbance.scope() == Disturbance.Scope.LABEL
                            ? "label " + disturbance.name()
                            : disturbance.scope().name().toLowerCase(Locale.ROOT),
                    firstCohort.index(),
                    firstCohort.getName());
        }
    }

    private StageScript(List<Entry> entries, int faultyCanaryRobot) {
        this(entries, faultyCanaryRobot, Duration.ZERO);
    }

    private StageScript(List<Entry> entries, int faultyCanaryRobot, Duration skippedTime) {
        this.skippedTime = skippedTime;
        this.entries = entries;
        this.faultyCanaryRobot = faultyCanaryRobot;
    }

    static StageScript createForStage(
            FleetModel model, int stageNumber, BitSet canaryCohorts, SplittableRandom random) {
        if (canaryCohorts.isEmpty()) {
            throw new IllegalArgumentException("stage " + stageNumber + " has no canary cohorts");
        }
        Scenario scenario = model.getScenario();
        Selector selector = new Selector(model, canaryCohorts, random);
        List<Entry> entries = new ArrayList<>();
        for (boolean isEffect : new boolean[] {true, false}) {
            for (Disturbance disturbance : isEffect ? model.listEffects() : scenario.scriptedNuisance()) {
                if (disturbance.stage() == stageNumber && (isEffect || model.getComponentIndex() == 0)) {
                    entries.add(selector.createEntry(disturbance, isEffect, selector.selectCohorts(disturbance)));
                }
            }
        }
        Optional<DrawnEffect> drawnEffect = DrawnEffect.drawEffect(model);
        drawnEffect
                .filter(effect -> model.hasDrawnHarm() && effect.disturbance().stage() == stageNumber)
                .ifPresent(effect -> {
                    entries.add(selector.createEntry(effect.disturbance(), true, effect.cohorts()));
                    effect.findOutage(model)
                            .ifPresent(outage -> entries.add(selector.createEntry(outage, false, effect.cohorts())));
                });
        if (!scenario.effects().isEmpty()
                || drawnEffect.isPresent()
                || !scenario.nuisance().faultyRobots().inCanaryCohort()) {
            return new StageScript(entries, -1);
        }
        Cohort cohort = selector.drawCohort(Disturbance.Population.CANARIES, true);
        return new StageScript(entries, cohort.firstRobot() + random.nextInt(cohort.robotCount()));
    }

    /** Returns the script of {@code history.disturbances}, which is the same for every run of a fleet. */
    static StageScript createForHistory(FleetModel model) {
        BitSet allCohorts = new BitSet();
        allCohorts.set(0, model.getLayout().getCohorts().size());
        Selector selector =
                new Selector(model, allCohorts, Sampling.createRandom(model.getFleetSeed(), "history script", 0));
        return new StageScript(
                model.getScenario().history().disturbances().stream()
                        .map(disturbance ->
                                selector.createEntry(disturbance, false, selector.selectCohorts(disturbance)))
                        .toList(),
                -1);
    }

    /** Returns the time from the start of the stage to its first harmful effect, if it has one. */
    public Optional<Duration> getHarmOnset() {
        return entries.stream().filter(Entry::isHarmful).map(this::getOnset).min(Comparator.naturalOrder());
    }

    /** Returns this script without the time before its first harmful effect. */
    public StageScript skipToHarm() {
        return new StageScript(
                entries, faultyCanaryRobot, skippedTime.plus(getHarmOnset().orElse(Duration.ZERO)));
    }

    /** Returns the robots of the harmful effects. */
    public BitSet getHarmedRobots() {
        BitSet robots = new BitSet();
        entries.stream().filter(Entry::isHarmful).forEach(entry -> robots.or(entry.robots()));
        return robots;
    }

    /** Returns the components whose candidates take part in the harmful effects. */
    public IntStream streamHarmfulComponents() {
        return entries.stream()
                .filter(Entry::isHarmful)
                .flatMapToInt(entry -> IntStream.of(entry.componentIndex(), entry.partnerIndex()))
                .distinct();
    }

    /** Passes the onset and the robots of each exclusion to {@code action}. */
    public void forEachExclusion(BiConsumer<Duration, BitSet> action) {
        entries.stream()
                .filter(entry -> entry.disturbance().kind() == Disturbance.Kind.EXCLUSION)
                .forEach(entry -> action.accept(getOnset(entry), entry.robots()));
    }

    /** Describes each harmful effect in one line. */
    public List<String> describeHarm(FleetLayout layout) {
        return entries.stream()
                .filter(entry -> entry.isHarmful() && !entry.robots().isEmpty())
                .map(entry ->
                        entry.describe(layout.getCohortOfRobot(entry.robots().nextSetBit(0))))
                .toList();
    }

    Duration getOnset(Entry entry) {
        return entry.disturbance().onset().minus(skippedTime);
    }

    List<Entry> getEntries() {
        return entries;
    }

    /** Returns the canary robot that develops a hardware fault in this stage, or -1. */
    int getFaultyCanaryRobot() {
        return faultyCanaryRobot;
    }

    private record Selector(FleetModel model, BitSet canaryCohorts, SplittableRandom random) {
        List<Cohort> selectCohorts(Disturbance disturbance) {
            return disturbance.scope() == Disturbance.Scope.LABEL
                    ? model.getLayout().listLabeledCohorts(Objects.requireNonNull(disturbance.name()))
                    : model.getLayout().listScope(disturbance.scope(), selectMember(disturbance));
        }

        /** Returns one cohort of the disturbance's scope. */
        private Cohort selectMember(Disturbance disturbance) {
            Disturbance.Scope scope = disturbance.scope();
            Cohort drawnCohort = drawCohort(disturbance.drawnFrom(), scope == Disturbance.Scope.COHORT);
            if (disturbance.name() == null) {
                return drawnCohort;
            }
            return model.getLayout().getCohorts().stream()
                    .filter(cohort -> cohort.getScopeName(scope).equals(disturbance.name()))
                    .findFirst()
                    .orElseThrow(() ->
                            new ScenarioException("the fleet has no %s named '%s'; an example of a valid name is '%s'"
                                    .formatted(
                                            scope.name().toLowerCase(Locale.ROOT),
                                            disturbance.name(),
                                            drawnCohort.getScopeName(scope))));
        }

        Cohort drawCohort(Disturbance.Population population, boolean preferSmall) {
            List<Cohort> cohorts = model.getLayout().getCohorts().stream()
                    .filter(cohort ->
                            canaryCohorts.get(cohort.index()) == (population == Disturbance.Population.CANARIES))
                    .toList();
            if (cohorts.isEmpty()) {
                throw new ScenarioException("drawn_from is controls, but the disturbance's stage has no controls");
            }
            List<Cohort> smallCohorts = cohorts.stream()
                    .filter(cohort -> preferSmall && cohort.robotCount() >= 8 && cohort.robotCount() <= 15)
                    .toList();
            List<Cohort> candidates = smallCohorts.isEmpty() ? cohorts : smallCohorts;
            return candidates.get(random.nextInt(candidates.size()));
        }

        Entry createEntry(Disturbance disturbance, boolean isEffect, List<Cohort> cohorts) {
            BitSet sites = new BitSet();
            model.getLayout()
                    .getSites()
                    .forEach(site -> sites.set(site.index(), random.nextDouble() < disturbance.siteFraction()));
            BitSet robots = new BitSet();
            cohorts.stream()
                    .filter(cohort -> sites.get(cohort.siteIndex()) && canOccur(disturbance, cohort))
                    .filter(cohort -> disturbance.scope() != Disturbance.Scope.FLEET
                            || disturbance.drawnFrom() == Disturbance.Population.CANARIES
                            || !canaryCohorts.get(cohort.index()))
                    .flatMapToInt(cohort -> IntStream.range(cohort.firstRobot(), cohort.getEndRobot()))
                    .filter(robot -> random.nextDouble() < disturbance.robotFraction())
                    .limit(Optional.ofNullable(disturbance.maxRobots()).orElse(Integer.MAX_VALUE))
                    .forEach(robots::set);
            return new Entry(
                    disturbance,
                    isEffect,
                    isEffect && model.getScenario().isHarmful(disturbance),
                    disturbance.link() == Link.UPLINK ? model.getLayout().expandToSites(robots) : robots,
                    model.getComponentIndex(),
                    disturbance.withComponent() == null
                            ? model.getComponentIndex()
                            : model.getScenario().getComponentIndex(disturbance.withComponent()));
        }

        /** Returns false for a change of metrics that the cohort does not report. */
        private boolean canOccur(Disturbance disturbance, Cohort cohort) {
            if (disturbance.kind() != Disturbance.Kind.RATE) {
                return true;
            }
            if (model.getTrace().isPresent()) {
                return disturbance.addedPerHour() > 0;
            }
            return BitSet.valueOf(new long[] {model.getMetrics().toMask(disturbance.metrics())}).stream()
                    .anyMatch(metric -> model.getBaselines().getLevel(cohort.index(), metric) > 0
                            && (metric >= model.getMetrics().getEventMetricCount()
                                    || disturbance.addedPerHour() > 0
                                    || model.getBaselines().getRobotRate(cohort.firstRobot(), metric) > 0));
        }
    }
}
