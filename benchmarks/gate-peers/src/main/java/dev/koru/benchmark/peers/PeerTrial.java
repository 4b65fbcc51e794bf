package dev.koru.benchmark.peers;

import dev.koru.api.report.HistoryRow;
import dev.koru.benchmark.peers.TrialOutcomes.Outcome;
import dev.koru.simulator.evaluation.GateTrial;
import dev.koru.simulator.evaluation.TrialRunner;
import dev.koru.simulator.evaluation.TrialSetup;
import dev.koru.simulator.fleet.FleetLayout;
import dev.koru.simulator.fleet.FleetModel;
import dev.koru.simulator.fleet.HistoryGenerator;
import dev.koru.simulator.fleet.ReportFeed;
import dev.koru.simulator.scenario.Scenario;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The recording of one held first stage, with the same canaries and events as the started {@code gateTrial}. */
@SuppressWarnings("ArrayRecordComponent")
record PeerTrial(GateTrial gateTrial, SeriesRecorder recorder, double harmOnsetSeconds, double[] excessBySecond) {
    /** Records the trials of each scenario, and returns their results under {@code measurement}. */
    static <T> List<List<T>> runTrials(
            TrialRunner runner, Collection<Scenario> scenarios, Function<PeerTrial, T> measurement) {
        return runner.runTrials(List.copyOf(scenarios), fleet -> {
            double[] baselineRates = estimateBaselineRates(fleet);
            return setup -> measurement.apply(recordTrial(setup, baselineRates));
        });
    }

    /** Returns the time for which {@code scenario} holds its first stage, or 0. */
    static int getHorizonSeconds(Scenario scenario) {
        return (int) scenario.evaluation().stageHolds().stream()
                .findFirst()
                .orElse(Duration.ZERO)
                .toSeconds();
    }

    private static PeerTrial recordTrial(TrialSetup setup, double[] baselineRates) {
        int durationSeconds = getHorizonSeconds(setup.model().getScenario());
        FleetModel model = setup.model();
        GateTrial gateTrial = GateTrial.startTrial(setup);
        BitSet canaryCohorts = gateTrial.getCanaryCohorts();
        SeriesRecorder recorder = new SeriesRecorder(model.getLayout(), canaryCohorts, baselineRates, durationSeconds);
        List<FleetLayout.Site> canarySites = model.getLayout().getSites().stream()
                .filter(site -> site.cohorts().stream().anyMatch(cohort -> canaryCohorts.get(cohort.index())))
                .toList();
        long warmUpMillis = model.getScenario().evaluation().warmUp().toMillis();
        ReportFeed feed = new ReportFeed(model, canarySites, -warmUpMillis, Integer.MAX_VALUE, recorder);
        while (feed.getTimeMillis() < 0) {
            feed.advanceOneSecond();
        }
        feed.startStage(model.createStageScript(1, canaryCohorts));
        canaryCohorts.stream()
                .forEach(
                        index -> feed.assignModel(model.getLayout().getCohorts().get(index), true));
        double[] excessBySecond = new double[durationSeconds + 1];
        for (int second = 1; second <= durationSeconds; second++) {
            feed.advanceOneSecond();
            excessBySecond[second] = feed.sumExcessIncidents();
        }
        double onsetSeconds = feed.getExposure().getHarmOnsetSeconds() - warmUpMillis / 1_000.0;
        return new PeerTrial(gateTrial, recorder, Math.min(onsetSeconds, durationSeconds), excessBySecond);
    }

    /** A peer's first alarm reverts all canaries one second later. */
    Outcome createOutcome(double delaySeconds) {
        if (delaySeconds <= 0 || Double.isInfinite(delaySeconds)) {
            return Outcome.createMiss(Double.isFinite(delaySeconds));
        }
        int revertSecond = (int) Math.round(harmOnsetSeconds + delaySeconds) + 1;
        return new Outcome(true, delaySeconds, excessBySecond[Math.min(revertSecond, excessBySecond.length - 1)]);
    }

    /** Estimates each cohort's takeovers per working robot-second from the history that the gate also gets. */
    private static double[] estimateBaselineRates(FleetModel fleet) {
        int cohortCount = fleet.getLayout().getCohorts().size();
        double[] counts = new double[cohortCount];
        double[] workingSeconds = new double[cohortCount];
        List<HistoryRow> rows = HistoryGenerator.generateRows(fleet, Instant.EPOCH);
        for (int index = 0; index < rows.size(); index++) {
            counts[index % cohortCount] += (double) rows.get(index).events().takeovers();
            workingSeconds[index % cohortCount] += (double) rows.get(index).workingSeconds();
        }
        return IntStream.range(0, cohortCount)
                .mapToDouble(index -> (counts[index] + 0.5) / (workingSeconds[index] + 1))
                .toArray();
    }

    /** Limits a delay to the horizon, for tuning only. An alarm before the onset counts as a miss. */
    double censorDelay(double delaySeconds) {
        int horizonSeconds = excessBySecond.length - 1;
        return delaySeconds > 0 ? Math.min(delaySeconds, horizonSeconds) : horizonSeconds;
    }

    double computeMaximum(Peer.Rule rule) {
        return recorder.applyRule(rule).stream()
                .mapToDouble(RunningMaximum::getMaximum)
                .max()
                .orElse(0);
    }

    /** Returns the time from onset to alarm for each threshold: infinite without an alarm, at most 0 for a false one. */
    double[] computeDelays(Peer.Rule rule, double... thresholds) {
        List<RunningMaximum> statistics = recorder.applyRule(rule);
        return Arrays.stream(thresholds)
                .map(threshold -> statistics.stream()
                                .mapToDouble(statistic -> statistic.findCrossingSeconds(threshold))
                                .min()
                                .orElseThrow()
                        - harmOnsetSeconds)
                .toArray();
    }
}
