package dev.koru.simulator.peers;

import dev.koru.api.report.HistoryRow;
import dev.koru.simulator.evaluation.TrialSetup;
import dev.koru.simulator.fleet.FleetModel;
import dev.koru.simulator.fleet.HistoryGenerator;
import dev.koru.simulator.fleet.ReportFeed;
import dev.koru.simulator.fleet.StageScript;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** The recording of one held first stage, with the same canaries and events as the gate's trial of the same setup. */
record PeerTrial(SeriesRecorder recorder, double harmOnsetSeconds) {

    static PeerTrial recordTrial(TrialSetup setup, double[] baselineRates, int durationSeconds) {
        BitSet canaryCohorts = setup.getCanaryCohorts(0);
        SeriesRecorder recorder =
                new SeriesRecorder(setup.model().getLayout(), canaryCohorts, baselineRates, durationSeconds);
        ReportFeed feed = setup.warmUpSites(0, recorder);
        StageScript script = setup.model().createStageScript(1, canaryCohorts);
        feed.startStage(script, canaryCohorts);
        for (int second = 0; second < durationSeconds; second++) {
            feed.advanceOneSecond();
        }
        return new PeerTrial(
                recorder, script.getHarmOnset().orElse(Duration.ZERO).toMillis() / 1_000.0);
    }

    /** Estimates each cohort's takeovers per working robot-second from the history that the gate also gets. */
    static double[] estimateBaselineRates(FleetModel fleet) {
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
