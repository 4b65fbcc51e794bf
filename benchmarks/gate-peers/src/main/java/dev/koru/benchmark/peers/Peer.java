package dev.koru.benchmark.peers;

import dev.koru.benchmark.peers.Detector.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A family of decision rules, with the parameter grid that tuning searches. */
enum Peer {
    INTERVAL_THRESHOLD,
    MANN_WHITNEY_JUDGE,
    MIXTURE_SPRT;

    /**
     * One rule of a peer, without its threshold.
     *
     * @param debounceSeconds the minimum time between two counted takeovers of one robot
     */
    record Rule(Peer peer, Pooling pooling, int debounceSeconds, Detector detector) {}

    List<Rule> listRules() {
        List<Rule> rules = new ArrayList<>();
        for (Pooling pooling : Pooling.values()) {
            for (int debounceSeconds : SeriesRecorder.DEBOUNCE_SECONDS) {
                listDetectors(pooling.getResolutionSeconds())
                        .forEach(detector -> rules.add(new Rule(this, pooling, debounceSeconds, detector)));
            }
        }
        return rules;
    }

    private Stream<Detector> listDetectors(int resolutionSeconds) {
        return switch (this) {
            case INTERVAL_THRESHOLD ->
                Stream.of(Reference.values())
                        .flatMap(reference -> Stream.of(10, 20, 40, 100, 200, 400, 1_000, 2_000)
                                .flatMap(window -> Stream.of(1, 5)
                                        .map(failureLimit -> new IntervalThreshold(
                                                reference,
                                                window * resolutionSeconds,
                                                Math.max(1, window / 40) * resolutionSeconds,
                                                failureLimit))));
            case MANN_WHITNEY_JUDGE ->
                Stream.of(3, 10, 30, 100)
                        .flatMap(step -> Stream.of(8, 20, 50)
                                .map(sampleCount -> new MannWhitneyJudge(step * resolutionSeconds, sampleCount)));
            case MIXTURE_SPRT ->
                Stream.of(Reference.values())
                        .flatMap(reference -> Stream.of(1.0, 1.2, 1.5, 2.0, 3.0, 4.5)
                                .map(margin -> new MixtureSprt(reference, margin)));
        };
    }
}
