package dev.koru.benchmark.peers;

import dev.koru.benchmark.peers.Detector.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A family of decision rules, with the parameter grid that tuning searches. */
enum Peer {
    INTERVAL_THRESHOLD,
    MANN_WHITNEY_JUDGE,
    MIXTURE_SPRT,
    PAGE_CUSUM;

    /**
     * One rule of a peer, without its threshold.
     *
     * @param debounceSeconds the minimum time between two counted incidents of one robot and metric
     * @param firstStageOnly whether the rule stops after stage 1, which allows a lower threshold
     */
    record Rule(Peer peer, Pooling pooling, int debounceSeconds, Detector detector, boolean firstStageOnly) {}

    List<Rule> listRules(int stageCount) {
        List<Rule> rules = new ArrayList<>();
        for (Pooling pooling : Pooling.values()) {
            for (int debounceSeconds : SeriesRecorder.DEBOUNCE_SECONDS) {
                listDetectors(pooling.getResolutionSeconds()).forEach(detector -> {
                    rules.add(new Rule(this, pooling, debounceSeconds, detector, true));
                    if (stageCount > 1) {
                        rules.add(new Rule(this, pooling, debounceSeconds, detector, false));
                    }
                });
            }
        }
        return rules;
    }

    private Stream<Detector> listDetectors(int resolutionSeconds) {
        return switch (this) {
            case INTERVAL_THRESHOLD ->
                Stream.of(Reference.values())
                        .flatMap(reference -> Stream.of(5, 10, 30, 100, 300, 1_000)
                                .filter(window -> window * resolutionSeconds <= 7_200)
                                .flatMap(window -> Stream.of(1, 5)
                                        .map(failureLimit -> new IntervalThreshold(
                                                reference,
                                                window * resolutionSeconds,
                                                Math.max(1, window / 30) * resolutionSeconds,
                                                failureLimit))));
            case MANN_WHITNEY_JUDGE ->
                Stream.of(1, 3, 10, 30)
                        .flatMap(step -> Stream.of(8, 20, 50)
                                .map(sampleCount -> new MannWhitneyJudge(step * resolutionSeconds, sampleCount)));
            case MIXTURE_SPRT ->
                Stream.of(Reference.values())
                        .flatMap(reference ->
                                Stream.of(1.0, 1.3, 1.8, 2.5, 4.5).map(margin -> new MixtureSprt(reference, margin)));
            case PAGE_CUSUM ->
                Stream.of(Reference.values())
                        .flatMap(reference -> Stream.of(1.0, 1.5, 3.0)
                                .flatMap(margin ->
                                        Stream.of(2.5, 6.0).map(factor -> new PageCusum(reference, margin, factor))));
        };
    }
}
