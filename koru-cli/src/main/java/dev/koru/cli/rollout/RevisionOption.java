package dev.koru.cli.rollout;

import dev.koru.api.client.KoruClient;
import dev.koru.api.client.RevisionRetries;
import dev.koru.api.rollout.RolloutStatus;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --expected-revision} mixin. */
final class RevisionOption {
    @Option(
            names = "--expected-revision",
            paramLabel = "N",
            description = "Refuse unless the rollout has this revision (default: the current one).")
    @Nullable
    Long expectedRevision;

    long resolveRevision(KoruClient client, String rollout) {
        return expectedRevision != null
                ? expectedRevision
                : client.rollouts().getRolloutStatus(rollout).revision();
    }

    /** Calls {@code decision} with the revision of the option, or else with the latest one of the rollout's current stage. */
    RolloutStatus sendStageDecision(KoruClient client, String rollout, LongFunction<RolloutStatus> decision) {
        return expectedRevision != null
                ? decision.apply(expectedRevision)
                : RevisionRetries.sendDecision(() -> client.rollouts().getRolloutStatus(rollout), decision);
    }
}
