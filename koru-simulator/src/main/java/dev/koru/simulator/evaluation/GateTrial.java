package dev.koru.simulator.evaluation;

import dev.koru.gate.decision.DataFreshness;
import dev.koru.gate.decision.Evidence;
import dev.koru.gate.decision.RolloutGate;
import dev.koru.gate.decision.Verdict;
import dev.koru.gate.monitor.EventMonitor;
import dev.koru.gate.monitor.MonitoredRollout;
import dev.koru.simulator.fleet.FleetLayout;
import dev.koru.simulator.fleet.ReportFeed;
import dev.koru.simulator.fleet.StageScript;
import dev.koru.simulator.scenario.Evaluation;
import dev.koru.simulator.scenario.Scenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One rollout through the production monitor and gate, until the first alarm, a stage timeout or the promotion. */
public final class GateTrial {
    private static final long ROLLOUT_ID = 1;
    private static final DataFreshness FRESH_DATA = new DataFreshness(1, 0);

    private final TrialSetup setup;
    private final Evaluation settings;
    private final EventMonitor monitor = new EventMonitor();
    private final MonitorSink sink = new MonitorSink(monitor);
    private final RolloutGate gate;
    private final List<ReportFeed> feeds = new ArrayList<>();
    private final BitSet startedSites = new BitSet();
    private final long startMillis;

    private final int stageCount;
    private final List<Integer> passSeconds = new ArrayList<>();
    private int elapsedSeconds;
    private long publishedVersion;
    private long logIndex;

    /** The sites without a canary in the first stage, while they run. */
    private @Nullable ReportFeed otherSitesFeed;

    private @Nullable Evidence alarm;
    private @Nullable Double harmOnsetSeconds;
    private @Nullable Integer fullExposureSeconds;

    private GateTrial(TrialSetup setup) {
        this.setup = setup;
        Scenario scenario = setup.model().getScenario();
        settings = scenario.evaluation();
        gate = new RolloutGate(setup.plan());
        stageCount = setup.countStages();
        sink.configureMonitor(setup.model().getLayout().getSites(), new BitSet(), List.of());
        monitor.advanceTime(scenario.history().duration().toMillis());
        monitor.importHistory(setup.history());
        startMillis = scenario.history().duration().plus(settings.warmUp()).toMillis();
    }

    public static TrialResult runTrial(TrialSetup setup) {
        GateTrial trial = new GateTrial(setup);
        trial.runWarmUp();
        int stageNumber = 0;
        boolean continuing = true;
        while (continuing && stageNumber < trial.stageCount) {
            continuing = trial.runStage(stageNumber++);
        }
        return new TrialResult(
                trial.alarm,
                continuing && trial.passSeconds.size() == trial.stageCount,
                stageNumber,
                trial.elapsedSeconds,
                trial.passSeconds,
                trial.harmOnsetSeconds,
                trial.fullExposureSeconds);
    }

    /** Returns the evidence of a rollback in any scope, or null for another verdict. */
    public static @Nullable Evidence findAlarm(Verdict verdict) {
        if (verdict instanceof Verdict.RollBack rollback) {
            return rollback.evidence();
        }
        return verdict instanceof Verdict.RollBackCohort rollback ? rollback.evidence() : null;
    }

    private void runWarmUp() {
        startSites(0, startMillis - settings.warmUp().toMillis());
        long marginSeconds = settings.allSitesMargin().toSeconds();
        feeds.get(0).advanceSeconds(settings.warmUp().toSeconds() - marginSeconds);
        otherSitesFeed = new ReportFeed(
                setup.model(),
                listUnstartedSites(setup.model().getLayout().getSites()),
                startMillis - marginSeconds * 1_000,
                sink);
        for (long second = 0; second < marginSeconds; second++) {
            advanceFeeds();
        }
    }

    private void startSites(int stageIndex, long nowMillis) {
        List<FleetLayout.Site> newSites = listUnstartedSites(setup.selectSites(stageIndex));
        newSites.forEach(site -> startedSites.set(site.index()));
        feeds.add(new ReportFeed(setup.model(), newSites, nowMillis, sink));
    }

    private List<FleetLayout.Site> listUnstartedSites(List<FleetLayout.Site> sites) {
        return sites.stream().filter(site -> !startedSites.get(site.index())).toList();
    }

    private void advanceFeeds() {
        if (otherSitesFeed != null
                && otherSitesFeed.getElapsedSeconds()
                        == 2 * settings.allSitesMargin().toSeconds()) {
            stopOtherSites();
        }
        if (otherSitesFeed != null) {
            otherSitesFeed.advanceOneSecond();
        }
        feeds.forEach(ReportFeed::advanceOneSecond);
    }

    private void stopOtherSites() {
        if (otherSitesFeed != null) {
            otherSitesFeed.stopRobots();
            otherSitesFeed = null;
        }
    }

    /** Returns whether the trial continues with the next stage. */
    private boolean runStage(int stageIndex) {
        int startSeconds = elapsedSeconds;
        boolean isFinalStage = setup.plan().getStages().get(stageIndex).releasesHoldback();
        Duration hold = stageIndex < settings.stageHolds().size()
                ? settings.stageHolds().get(stageIndex)
                : null;
        long limitSeconds =
                Objects.requireNonNullElse(hold, settings.stageTimeout()).toSeconds();
        if (isFinalStage && settings.stageHolds().isEmpty()) {
            fullExposureSeconds = startSeconds;
        }
        startStage(stageIndex);
        while (elapsedSeconds - startSeconds < limitSeconds) {
            runWindow();
            if (passSeconds.size() > stageIndex && !gate.hasAlarm()) {
                continue;
            }
            Verdict verdict = gate.evaluate(FRESH_DATA);
            alarm = findAlarm(verdict);
            if (alarm != null) {
                return false;
            }
            if (verdict instanceof Verdict.Advance && passSeconds.size() == stageIndex) {
                passSeconds.add(elapsedSeconds - startSeconds);
            }
            if (verdict instanceof Verdict.Advance && hold == null) {
                return true;
            }
        }
        return hold != null;
    }

    private void startStage(int stageIndex) {
        BitSet canaryCohorts = setup.getCanaryCohorts(stageIndex);
        MonitoredRollout rollout =
                new MonitoredRollout(ROLLOUT_ID, setup.plan(), MonitorSink.CANDIDATE_MODEL_ID, stageIndex, Set.of());
        sink.configureMonitor(setup.model().getLayout().getSites(), canaryCohorts, List.of(rollout));
        gate.configure(stageIndex, Set.of());
        StageScript script = setup.model().createStageScript(stageIndex + 1, canaryCohorts);
        if (harmOnsetSeconds == null) {
            harmOnsetSeconds = script.getHarmOnset()
                    .map(onset -> elapsedSeconds + onset.toMillis() / 1_000.0)
                    .orElse(null);
        }
        if (stageIndex > 0) {
            stopOtherSites();
            startSites(stageIndex, startMillis + elapsedSeconds * 1_000L);
        }
        feeds.forEach(feed -> feed.startStage(script, canaryCohorts));
        if (otherSitesFeed != null) {
            otherSitesFeed.startStage(script, canaryCohorts);
        }
    }

    /** Runs until an alarm or the end of the window. */
    private void runWindow() {
        for (int second = 0; second < ReportFeed.WINDOW_SECONDS; second++) {
            elapsedSeconds++;
            advanceFeeds();
            if (monitor.getEvidenceVersion() != publishedVersion) {
                publishScores();
                if (gate.hasAlarm()) {
                    break;
                }
            }
        }
        monitor.refreshTotals();
        publishScores();
    }

    private void publishScores() {
        publishedVersion = monitor.getEvidenceVersion();
        gate.acceptScores(0, ++logIndex, monitor.getScores(ROLLOUT_ID));
    }
}
