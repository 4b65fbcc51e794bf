package dev.koru.cli.summary;

import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.api.rollout.Evidence;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.api.rollout.StageSpec;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How one stage ended.
 *
 * @param stage counted from 1
 * @param labels the labels of the cohorts to which {@code percent} refers; empty for all targets
 * @param actor who decided to leave the stage; absent unless it was left
 * @param tests the tests as they stood at that decision
 */
record StageOutcome(
        int stage,
        double percent,
        List<String> labels,
        Result result,
        @Nullable Instant leftAt,
        @Nullable String actor,
        @Nullable String reason,
        List<Evidence> tests) {
    enum Result {
        PASSED,
        OVERRIDDEN,
        /** The rollout is in this stage, or ended in it. */
        NOT_PASSED,
        NOT_REACHED
    }

    static List<StageOutcome> listOutcomes(
            RolloutStatus status, List<Decision> decisions, Predicate<Decision> isOverride) {
        return IntStream.rangeClosed(1, status.stages().size())
                .mapToObj(stage -> {
                    StageSpec spec = status.stages().get(stage - 1);
                    Result pending = stage <= status.stage() ? Result.NOT_PASSED : Result.NOT_REACHED;
                    return decisions.stream()
                            .filter(decision -> leavesStage(decision, stage))
                            .findFirst()
                            .map(decision -> new StageOutcome(
                                    stage,
                                    spec.percent(),
                                    spec.labels(),
                                    isOverride.test(decision) ? Result.OVERRIDDEN : Result.PASSED,
                                    decision.savedAt(),
                                    decision.actor(),
                                    decision.reason(),
                                    decision.evidence()))
                            .orElse(new StageOutcome(
                                    stage, spec.percent(), spec.labels(), pending, null, null, null, List.of()));
                })
                .toList();
    }

    private static boolean leavesStage(Decision decision, int stage) {
        return (decision.kind() == DecisionKind.ADVANCE && decision.stage() == stage + 1)
                || (decision.kind() == DecisionKind.PROMOTE && decision.stage() == stage);
    }

    static boolean isCertified(Evidence test) {
        return test.rateRatioLimit() != null && Objects.requireNonNullElse(test.advanceEvidence(), 0.0) >= 1;
    }
}
