package dev.koru.simulator.live;

import dev.koru.api.json.Json;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.simulator.measurement.ActionRecord;
import dev.koru.simulator.measurement.RolloutRecord;
import dev.koru.simulator.measurement.RolloutResult;
import dev.koru.simulator.scenario.Action;
import dev.koru.simulator.scenario.LiveRun;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Checks that a rollout ended as its scenario expects, and that its scripted actions took place. */
final class Expectations {
    private Expectations() {}

    static List<String> listUnmet(LiveRun settings, RolloutRecord rollout, RolloutResult result) {
        List<String> unmet = new ArrayList<>();
        List<LiveRun.Outcome> expected = rollout.release() != LiveRun.Release.HARMLESS
                ? settings.expectedOutcomes()
                : List.of(LiveRun.Outcome.PROMOTED);
        if (!expected.isEmpty() && !expected.contains(rollout.outcome())) {
            unmet.add("%s ended as %s, expected %s"
                    .formatted(
                            rollout.name(),
                            Json.formatEnum(rollout.outcome()),
                            expected.stream().map(Json::formatEnum).collect(Collectors.joining(" or "))));
        }
        for (ActionRecord record : rollout.actions()) {
            findActionProblem(record, rollout, result)
                    .ifPresent(problem -> unmet.add("%s: action %s at %s %s"
                            .formatted(
                                    rollout.name(),
                                    Json.formatEnum(record.action().kind()),
                                    Json.formatEnum(record.action().at()),
                                    problem)));
        }
        return unmet;
    }

    static List<DecisionKind> listMissingDecisions(
            LiveRun settings, LiveRun.Release release, List<Decision> decisions) {
        return settings.expectedDecisions().stream()
                .filter(kind -> release != LiveRun.Release.HARMLESS
                        && decisions.stream().noneMatch(decision -> decision.kind() == kind))
                .toList();
    }

    /** The cluster can alarm before the reference gate, whose alarm then comes late or never. */
    private static Optional<String> findActionProblem(
            ActionRecord record, RolloutRecord rollout, RolloutResult result) {
        Long startMillis = record.startMillis();
        if (startMillis == null) {
            return Optional.of("did not run, because the rollout ended before its trigger");
        }
        Long evidenceMillis = rollout.evidenceMillis();
        if (record.action().at() != Action.Trigger.EVIDENCE
                || evidenceMillis == null
                || result.revertedRobotCount() == 0) {
            return Optional.empty();
        }
        Long revertDelayMillis = result.evidenceToRevertMs();
        long triggerLagMillis = startMillis - record.action().delay().toMillis() - evidenceMillis;
        return revertDelayMillis == null || triggerLagMillis > revertDelayMillis
                ? Optional.of("was triggered after the last revert")
                : Optional.empty();
    }
}
