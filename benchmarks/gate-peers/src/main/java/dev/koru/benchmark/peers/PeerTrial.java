package dev.koru.benchmark.peers;

import dev.koru.benchmark.peers.PeerRollout.Stage;
import dev.koru.simulator.fleet.FleetLayout;
import dev.koru.simulator.fleet.FleetModel;
import dev.koru.simulator.fleet.ReportFeed;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * One rollout on the peers' schedule, without a rollback.
 *
 * @param harmOnsetSeconds infinite if no harm started before the end of the schedule
 */
@SuppressWarnings("ArrayRecordComponent")
record PeerTrial(Map<Peer.Rule, RunningMaximum> statistics, double harmOnsetSeconds, double[] excessBySecond) {
    private static final int FINAL_RATE_SECONDS = 60;
    /** The time for which tuning assumes that missed harm continues. */
    private static final int MISS_DURATION_SECONDS = 48 * 3_600;

    static PeerTrial runTrial(FleetModel model, PeerRollout rollout, Collection<Peer.Rule> rules) {
        List<Stage> stages = rollout.drawStages(model);
        Stage lastStage = stages.get(stages.size() - 1);
        FleetLayout layout = model.getLayout();
        List<FleetLayout.Site> canarySites = layout.getSites().stream()
                .filter(site -> site.cohorts().stream()
                        .anyMatch(cohort -> lastStage.canaryCohorts().get(cohort.index())))
                .toList();
        SeriesRecorder recorder = new SeriesRecorder(model);
        long warmUpMillis = model.getScenario().evaluation().warmUp().toMillis();
        ReportFeed feed = new ReportFeed(model, canarySites, -warmUpMillis, Integer.MAX_VALUE, recorder);
        while (feed.getTimeMillis() < 0) {
            feed.advanceOneSecond();
        }
        double[] excessBySecond = new double[lastStage.startSeconds() + lastStage.durationSeconds() + 1];
        BitSet assignedCohorts = new BitSet();
        for (Stage stage : stages) {
            feed.startStage(model.createStageScript(stages.indexOf(stage) + 1, stage.canaryCohorts()));
            stage.canaryCohorts().stream()
                    .filter(index -> !assignedCohorts.get(index))
                    .forEach(index -> feed.assignModel(layout.getCohorts().get(index), true));
            assignedCohorts.or(stage.canaryCohorts());
            for (int second = 1; second <= stage.durationSeconds(); second++) {
                feed.advanceOneSecond();
                if (Double.isFinite(feed.getExposure().getHarmOnsetSeconds())) {
                    excessBySecond[stage.startSeconds() + second] = feed.sumExcessIncidents();
                }
            }
        }
        return new PeerTrial(
                new RuleEvaluator(layout, recorder, rollout.metrics()).computeStatistics(rules, stages),
                feed.getExposure().getHarmOnsetSeconds() - warmUpMillis / 1_000.0,
                excessBySecond);
    }

    RunningMaximum getStatistic(Peer.Rule rule) {
        return statistics.getOrDefault(rule, new RunningMaximum());
    }

    /** Any alarm after the onset counts as a detection, and reverts all canaries one second later. */
    Outcome createOutcome(double alarmSeconds) {
        if (alarmSeconds <= harmOnsetSeconds || Double.isInfinite(alarmSeconds)) {
            return Outcome.createMiss(Double.isFinite(alarmSeconds));
        }
        int revertSecond = Math.min((int) alarmSeconds + 1, excessBySecond.length - 1);
        return new Outcome(true, alarmSeconds - harmOnsetSeconds, excessBySecond[revertSecond]);
    }

    /** Returns the logarithm of the excess incidents, which tuning minimizes. */
    double computeLoss(double alarmSeconds) {
        Outcome outcome = createOutcome(alarmSeconds);
        int end = excessBySecond.length - 1;
        double finalRate = (excessBySecond[end] - excessBySecond[end - FINAL_RATE_SECONDS]) / FINAL_RATE_SECONDS;
        return Math.log1p(
                outcome.isMiss() ? excessBySecond[end] + finalRate * MISS_DURATION_SECONDS : outcome.excessIncidents());
    }
}
