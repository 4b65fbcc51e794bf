package dev.koru.cli.summary;

import static dev.koru.cli.common.TextFormats.formatCount;
import static dev.koru.cli.common.TextFormats.formatValue;

import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.api.rollout.RolloutStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** States a rollout's outcome, and everything that qualifies it, in plain sentences. */
final class Conclusion {
    private Conclusion() {}

    static List<String> listSentences(RolloutSummary summary) {
        RolloutStatus status = summary.status();
        List<String> sentences = new ArrayList<>(List.of(describeOutcome(summary)));
        if (status.shadow()) {
            sentences.add("The rollout ran in shadow mode, so the gate could neither advance it nor roll it back.");
        }
        summary.stages().stream()
                .filter(stage -> stage.result() == StageOutcome.Result.OVERRIDDEN)
                .forEach(stage -> sentences.add("%s overrode the gate in stage %d. Reason: %s"
                        .formatted(stage.actor(), stage.stage(), stage.reason())));
        sentences.add(describeCertification(summary));
        findLastDecision(summary, DecisionKind.COHORT_ROLLBACK)
                .ifPresent(decision -> sentences.add("Some cohorts were rolled back separately, last at %s. %s"
                        .formatted(formatValue(decision.savedAt()), decision.reason())));
        if (status.excludedCohortCount() > 0) {
            sentences.add(formatCount(status.excludedCohortCount(), "cohort") + " left the rollout without a verdict.");
        }
        if (summary.holds().robotCount() > 0) {
            sentences.add("The model is held on " + formatCount(summary.holds().robotCount(), "robot") + ".");
        }
        if (summary.model().recalled()) {
            sentences.add("The model has been recalled.");
        }
        return sentences;
    }

    private static String describeOutcome(RolloutSummary summary) {
        RolloutStatus status = summary.status();
        String subject = "Model " + status.modelName();
        Optional<Decision> promotion = findLastDecision(summary, DecisionKind.PROMOTE);
        String stage =
                "in stage %d of %d".formatted(status.stage(), status.stages().size());
        return switch (status.state()) {
            case RUNNING, PAUSED ->
                "%s has no verdict yet: its rollout is %s %s.".formatted(subject, formatValue(status.state()), stage);
            case CANCELLED -> "%s has no verdict: its rollout was cancelled %s.".formatted(subject, stage);
            case PROMOTED ->
                subject + " was promoted"
                        + promotion.map(Conclusion::describeOrigin).orElse("") + ". " + describeWatch(summary);
            case ROLLED_BACK ->
                subject + " was rolled back " + (promotion.isPresent() ? "after its promotion" : stage)
                        + findLastDecision(summary, DecisionKind.ROLLBACK, DecisionKind.SUSPEND, DecisionKind.RECALL)
                                .map(decision -> describeOrigin(decision) + ". " + decision.reason())
                                .orElse(".");
        };
    }

    private static String describeWatch(RolloutSummary summary) {
        return summary.status().watchedUntil() != null
                ? "The gate watches it until " + formatValue(summary.status().watchedUntil()) + "."
                : findLastDecision(summary, DecisionKind.WATCH_END)
                        .map(end -> "The gate's watch ended at " + formatValue(end.savedAt())
                                + ". The reason at that time: " + end.reason())
                        .orElse("The gate does not watch it.");
    }

    private static String describeCertification(RolloutSummary summary) {
        long certifiedCount = summary.stages().stream()
                .flatMap(stage -> stage.tests().stream())
                .filter(StageOutcome::isCertified)
                .count();
        return (certifiedCount == 0
                        ? "No stage certified a limit, so the absence of harm is not shown."
                        : "The stages certified " + formatCount(certifiedCount, "limit")
                                + ". Harm within a limit, or in a single site or cohort, is not excluded.")
                + (summary.testsLeftToWatch().isEmpty()
                        ? ""
                        : " The plan had too few events for "
                                + formatCount(summary.testsLeftToWatch().size(), "test") + ".");
    }

    private static String describeOrigin(Decision decision) {
        return " by " + (decision.actor().equals(Decision.GATE_ACTOR) ? "the gate" : decision.actor()) + " at "
                + formatValue(decision.savedAt());
    }

    private static Optional<Decision> findLastDecision(RolloutSummary summary, DecisionKind... kinds) {
        return summary.decisions().stream()
                .filter(decision -> List.of(kinds).contains(decision.kind()))
                .reduce((earlier, later) -> later);
    }
}
