package dev.koru.benchmark.peers;

import dev.koru.simulator.fleet.FleetLayout.Cohort;
import dev.koru.simulator.fleet.FleetModel;
import dev.koru.simulator.fleet.Sampling;
import dev.koru.simulator.scenario.MetricTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;

/**
 * How the peers roll a model out: on a fixed schedule, which ends their analysis.
 *
 * @param stageDurations the lengths of the scenario's first stages
 * @param metrics the indexes of the incident metrics that the peers test
 */
record PeerRollout(List<Duration> stageDurations, List<Integer> metrics) {
    /** A stage, with all canaries so far. */
    record Stage(int startSeconds, int durationSeconds, BitSet canaryCohorts) {}

    /** Draws nested canaries. As in the gate, the first come from the three quarters of the cohorts with the most takeovers. */
    List<Stage> drawStages(FleetModel model) {
        Random random = new Random(Sampling.deriveSeed(model.getRunSeed(), "peer canaries", 0));
        List<Cohort> cohorts = new ArrayList<>(model.getLayout().getCohorts());
        double[] takeoverRates = cohorts.stream()
                .mapToDouble(cohort -> cohort.robotCount() * model.computeMeanRate(cohort, MetricTable.TAKEOVER))
                .toArray();
        cohorts.sort(Comparator.comparingDouble(cohort -> -takeoverRates[cohort.index()]));
        Collections.shuffle(cohorts.subList(0, (3 * cohorts.size() + 3) / 4), random);
        List<Stage> stages = new ArrayList<>();
        int startSeconds = 0;
        for (Duration duration : stageDurations) {
            double percent =
                    model.getScenario().rollout().stages().get(stages.size()).percent();
            int canaryCount = (int) Math.ceil(cohorts.size() * percent / 100);
            BitSet canaryCohorts = new BitSet();
            cohorts.subList(0, canaryCount).forEach(cohort -> canaryCohorts.set(cohort.index()));
            Collections.shuffle(cohorts.subList(canaryCount, cohorts.size()), random);
            stages.add(new Stage(startSeconds, (int) duration.toSeconds(), canaryCohorts));
            startSeconds += (int) duration.toSeconds();
        }
        return stages;
    }
}
