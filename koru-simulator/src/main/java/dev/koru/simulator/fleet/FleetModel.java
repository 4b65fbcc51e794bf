package dev.koru.simulator.fleet;

import dev.koru.simulator.fleet.FleetLayout.Cohort;
import dev.koru.simulator.fleet.FleetLayout.Site;
import dev.koru.simulator.scenario.Disturbance;
import dev.koru.simulator.scenario.MetricTable;
import dev.koru.simulator.scenario.Nuisance;
import dev.koru.simulator.scenario.Scenario;
import dev.koru.simulator.scenario.ScenarioException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One run of a scenario's fleet. Immutable and thread-safe.
 *
 * <p>The fleet seed fixes the layout, the permanent rates and the calendar. The run seed fixes drift, faulty robots and
 * all events. Each site has its own random streams, so any process can simulate any subset of the sites.
 */
public final class FleetModel {
    private static final long[] DRAWN_HISTORY_SECONDS = {0, 3_600, 6 * 3_600, 24 * 3_600, Long.MAX_VALUE};
    /** The part of a trace that is reserved for the stages. */
    private static final Duration TRACE_ROLLOUT_DURATION = Duration.ofDays(10);

    private final Fleet fleet;
    private final long runSeed;
    private final long startSeconds;

    /** Null unless this is one component's part of a run. */
    private final @Nullable Selection selection;

    private record Selection(int componentIndex, int streamIndex, boolean hasDrawnHarm) {}

    /** What all runs of a fleet share. */
    private record Fleet(
            Scenario scenario,
            MetricTable metrics,
            FleetLayout layout,
            BaselineRates baselines,
            @Nullable FleetTrace trace,
            long seed,
            long historyStartSeconds,
            long historySeconds) {}

    private FleetModel(Fleet fleet, String streamName, long index, long secondsSinceHistoryStart) {
        this.fleet = fleet;
        runSeed = Sampling.deriveSeed(fleet.seed(), streamName, index);
        startSeconds = fleet.historyStartSeconds() + secondsSinceHistoryStart;
        selection = null;
    }

    private FleetModel(FleetModel run, Selection selection) {
        fleet = run.fleet;
        int index = selection.streamIndex();
        runSeed = index == 0 ? run.runSeed : Sampling.deriveSeed(run.runSeed, "component", index);
        startSeconds = run.startSeconds;
        this.selection = selection;
    }

    public static FleetModel create(Scenario scenario, long seed) {
        String tracePath = scenario.evaluation().trace();
        FleetTrace trace = tracePath == null ? null : FleetTrace.readTrace(tracePath);
        FleetLayout layout = trace == null
                ? LayoutGenerator.generateLayout(scenario.fleet(), Sampling.createRandom(seed, "layout", 0))
                : trace.getLayout();
        SplittableRandom random = Sampling.createRandom(seed, "calendar", 0);
        long historySeconds = scenario.history().duration().toSeconds();
        if (scenario.history().drawn()) {
            historySeconds =
                    Math.min(historySeconds, DRAWN_HISTORY_SECONDS[random.nextInt(DRAWN_HISTORY_SECONDS.length)]);
        }
        long startRange = trace == null ? 7 * Sampling.SECONDS_PER_DAY : computeStartRange(scenario, trace);
        MetricTable metrics = scenario.createMetricTable();
        BaselineRates baselines = new BaselineRates(scenario, metrics, layout, seed);
        Fleet fleet = new Fleet(
                scenario, metrics, layout, baselines, trace, seed, random.nextLong(startRange), historySeconds);
        return new FleetModel(fleet, "run", 0, historySeconds);
    }

    /** Returns an independent run of the same fleet that starts at the end of the history. */
    public FleetModel deriveTrial(long trialIndex) {
        return new FleetModel(fleet, "trial", trialIndex, fleet.historySeconds());
    }

    /** Returns this run for one component's rollout, with its own effects and random streams. One component has the drawn harm,
     * which is the same as in a run without the others. */
    public FleetModel selectComponent(int index) {
        int harmedIndex = Sampling.createRandom(runSeed, "harmed component", 0)
                .nextInt(getScenario().listComponents().size());
        int streamIndex = getScenario().evaluation().drawnHarm() == null
                ? index
                : Math.floorMod(
                        index - harmedIndex, getScenario().listComponents().size());
        return new FleetModel(this, new Selection(index, streamIndex, index == harmedIndex));
    }

    /** Returns 0 unless a component is selected. */
    public int getComponentIndex() {
        return selection == null ? 0 : selection.componentIndex();
    }

    /** Returns the effects of the selected component, or else all. */
    public List<Disturbance> listEffects() {
        return getScenario().effects().stream()
                .filter(effect -> selection == null
                        || getScenario().getComponentIndex(effect.component()) == selection.componentIndex())
                .toList();
    }

    boolean hasDrawnHarm() {
        return selection == null || selection.hasDrawnHarm();
    }

    FleetModel deriveHistoryDay(int day) {
        return new FleetModel(fleet, "history", day, (long) day * Sampling.SECONDS_PER_DAY);
    }

    public Scenario getScenario() {
        return fleet.scenario();
    }

    public MetricTable getMetrics() {
        return fleet.metrics();
    }

    public FleetLayout getLayout() {
        return fleet.layout();
    }

    public long getRunSeed() {
        return runSeed;
    }

    public long getHistorySeconds() {
        return fleet.historySeconds();
    }

    /** Starts a site at time 0, with every link up and every robot on the old model. Some robots start idle. */
    public SiteSimulation startSite(int siteIndex, SiteListener listener) {
        return new SiteSimulation(this, getLayout().getSites().get(siteIndex), listener);
    }

    /**
     * Selects the robots of the disturbances that start in a stage. Equal arguments give equal scripts in every process.
     *
     * @param stageNumber 1 for the first stage
     * @param canaryCohorts the layout indexes of all cohorts that run the candidate in this stage
     */
    public StageScript createStageScript(int stageNumber, BitSet canaryCohorts) {
        return StageScript.createForStage(
                this, stageNumber, canaryCohorts, Sampling.createRandom(runSeed, "stage", stageNumber));
    }

    /** Returns the effect that {@code evaluation.drawn_harm} gives this run. */
    public Optional<Disturbance> drawHarm() {
        return DrawnEffect.drawEffect(this).map(DrawnEffect::disturbance);
    }

    long getFleetSeed() {
        return fleet.seed();
    }

    /** Returns the position of the run's time 0 in the week that starts on Monday, or in the trace. */
    long getStartSeconds() {
        return startSeconds;
    }

    /** Returns whether this run is a day of the history, which has the long-run demand. */
    boolean isHistory() {
        return startSeconds < fleet.historyStartSeconds() + fleet.historySeconds();
    }

    boolean hasNuisance() {
        return getScenario().nuisance().enabled() && fleet.trace() == null;
    }

    BaselineRates getBaselines() {
        return fleet.baselines();
    }

    Optional<FleetTrace> getTrace() {
        return Optional.ofNullable(fleet.trace());
    }

    /** Returns a cohort's long-run events per working robot-second. */
    public double computeMeanRate(Cohort cohort, int metric) {
        FleetTrace trace = fleet.trace();
        return trace != null
                ? trace.computeMeanRate(cohort, metric)
                : IntStream.range(cohort.firstRobot(), cohort.getEndRobot())
                        .mapToDouble(robot -> getBaselines().getRobotRate(robot, metric))
                        .average()
                        .orElseThrow();
    }

    /** Returns a site's rates with the drift of one day of this run, as the cells of a {@link RateTable}. */
    double[] drawDailyRates(Site site, int day) {
        long daySeed = day == 0 ? runSeed : Sampling.deriveSeed(runSeed, "day", day);
        Nuisance.Drift drift = hasNuisance() ? getScenario().nuisance().drift() : new Nuisance.Drift(0, 0, 0);
        SplittableRandom random = Sampling.createRandom(daySeed, "drift", site.index());
        int metricCount = getMetrics().getEventMetricCount();
        double[] rates = new double[site.robotCount() * metricCount];
        for (Cohort cohort : site.cohorts()) {
            String hardwareStream = "hardware " + cohort.hardwareRevision();
            String taskStream = "task " + cohort.task();
            for (int metric = 0; metric < metricCount; metric++) {
                double factor = Sampling.drawLognormal(random, drift.cohortSigma())
                        * Sampling.drawSharedLognormal(daySeed, hardwareStream, metric, drift.hardwareSigma())
                        * Sampling.drawSharedLognormal(daySeed, taskStream, metric, drift.taskSigma());
                for (int robot = cohort.firstRobot(); robot < cohort.getEndRobot(); robot++) {
                    rates[(robot - site.firstRobot()) * metricCount + metric] =
                            factor * getBaselines().getRobotRate(robot, metric);
                }
            }
        }
        return rates;
    }

    private static long computeStartRange(Scenario scenario, FleetTrace trace) {
        Duration required = scenario.history()
                .duration()
                .plus(TRACE_ROLLOUT_DURATION)
                .plus(scenario.evaluation().watchDuration());
        if (trace.getLastSecond() <= required.toSeconds()) {
            throw new ScenarioException(
                    "evaluation.trace covers %d h, but the history, the stages and the watch require more than %d h"
                            .formatted(trace.getLastSecond() / 3_600, required.toHours()));
        }
        return trace.getLastSecond() - required.toSeconds();
    }
}
