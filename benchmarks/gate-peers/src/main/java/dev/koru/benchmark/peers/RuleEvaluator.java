package dev.koru.benchmark.peers;

import static java.util.stream.Collectors.groupingBy;

import dev.koru.benchmark.peers.Detector.Reference;
import dev.koru.benchmark.peers.PeerRollout.Stage;
import dev.koru.benchmark.peers.SeriesRecorder.Grid;
import dev.koru.simulator.fleet.FleetLayout;
import dev.koru.simulator.fleet.FleetLayout.Cohort;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Applies peer rules to a finished recording. Each stage is a new test of all canaries so far. */
record RuleEvaluator(FleetLayout layout, SeriesRecorder recorder, List<Integer> metrics) {

    /** Returns each rule's statistic: the maximum over its stages, groups of canaries and metrics. */
    Map<Peer.Rule, RunningMaximum> computeStatistics(Collection<Peer.Rule> rules, List<Stage> stages) {
        Map<Peer.Rule, RunningMaximum> statistics = new HashMap<>();
        for (Stage stage : stages) {
            rules.stream()
                    .filter(rule -> stage.startSeconds() == 0 || !rule.firstStageOnly())
                    .collect(groupingBy(rule -> List.of(rule.pooling(), rule.debounceSeconds())))
                    .values()
                    .forEach(batch -> applyRules(batch, stage, statistics));
        }
        return statistics;
    }

    /** {@code rules} have the same pooling and debounce, and therefore read the same series. */
    private void applyRules(List<Peer.Rule> rules, Stage stage, Map<Peer.Rule, RunningMaximum> statistics) {
        List<RunningMaximum> maxima = rules.stream()
                .map(rule -> statistics.computeIfAbsent(rule, key -> new RunningMaximum()))
                .toList();
        for (CountSeries series : listSeries(rules.get(0), stage)) {
            for (int index = 0; index < rules.size(); index++) {
                Detector detector = rules.get(index).detector();
                if (detector.reference() == Reference.HISTORY || series.hasControls()) {
                    maxima.get(index).addAll(detector.computeStatistic(series), stage.startSeconds());
                }
            }
        }
    }

    private List<CountSeries> listSeries(Peer.Rule rule, Stage stage) {
        int resolutionSeconds = rule.pooling().getResolutionSeconds();
        Grid grid = new Grid(stage.startSeconds(), resolutionSeconds, stage.durationSeconds() / resolutionSeconds);
        List<CountSeries> series = new ArrayList<>();
        rule.pooling().listScopes().stream()
                .flatMap(scope -> stage.canaryCohorts().stream()
                        .mapToObj(layout.getCohorts()::get)
                        .collect(groupingBy(cohort -> cohort.getScopeName(scope)))
                        .values()
                        .stream())
                .collect(groupingBy(canaries ->
                        canaries.stream().map(Cohort::siteIndex).distinct().toList()))
                .forEach((siteIndexes, groups) -> {
                    List<Cohort> controls = siteIndexes.stream()
                            .flatMap(index -> layout.getSites().get(index).cohorts().stream())
                            .filter(cohort -> !stage.canaryCohorts().get(cohort.index()))
                            .toList();
                    for (int metric : metrics) {
                        double[] controlCounts = recorder.sumCounts(controls, metric, rule.debounceSeconds(), grid);
                        double[] controlExpected = recorder.sumExpected(controls, metric, grid);
                        groups.forEach(canaries -> series.add(new CountSeries(
                                resolutionSeconds,
                                recorder.sumCounts(canaries, metric, rule.debounceSeconds(), grid),
                                recorder.sumExpected(canaries, metric, grid),
                                controlCounts,
                                controlExpected)));
                    }
                });
        return series;
    }
}
