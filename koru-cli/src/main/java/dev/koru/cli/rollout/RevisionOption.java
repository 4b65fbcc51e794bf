package dev.koru.cli.rollout;

import dev.koru.api.client.KoruClient;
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
}
