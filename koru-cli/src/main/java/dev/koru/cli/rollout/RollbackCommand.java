package dev.koru.cli.rollout;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.ErrorResponse;
import dev.koru.api.client.KoruClient;
import dev.koru.api.rollout.RollbackRequest;
import dev.koru.api.rollout.RolloutState;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.cli.common.ExitCodes;
import dev.koru.cli.common.FleetNames;
import dev.koru.cli.common.SelectorOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "rollback", description = "Return a rollout, or some of its cohorts, to the known-good model.")
final class RollbackCommand extends DecisionCommand {
    @Option(
            names = "--cohort",
            paramLabel = "COHORT",
            description = "Roll back only these cohorts: SITE/HARDWARE/TASK or ids. Comma-separated or repeated.")
    List<String> cohortLists = new ArrayList<>();

    @Mixin
    SelectorOptions selector;

    @Mixin
    WaitOptions wait;

    @Override
    protected void execute(KoruClient client) throws InterruptedException {
        List<String> cohorts = cohortLists.stream()
                .flatMap(list -> FleetNames.splitCohortList(list).stream())
                .toList();
        // The controller resolves the names, because listing the cohorts needs a majority.
        RollbackRequest body = new RollbackRequest(
                cohorts.stream()
                        .filter(FleetNames::isCohortId)
                        .map(Integer::valueOf)
                        .toList(),
                reason.getText(),
                cohorts.stream()
                        .filter(cohort -> !FleetNames.isCohortId(cohort))
                        .toList(),
                selector.findSelector().orElse(null));
        if (!wait.isEnabled()) {
            RolloutStatus status = client.rollouts().rollBack(rollout, body);
            output.printResult(status, RolloutText::formatStatus);
            checkCoverage(status);
            return;
        }
        Optional<RolloutStatus> saved = awaitSavedRollback(client, body);
        setExitCode(
                saved.isEmpty()
                        ? ExitCodes.WAIT_TIMEOUT
                        : wait.reportRollout(client, saved.get(), RolloutWatcher.Goal.REVERTED, output));
        saved.ifPresent(this::checkCoverage);
    }

    /** Repeats a rollback that may be in force until a majority has saved it. Returns empty if the timeout passes. */
    private Optional<RolloutStatus> awaitSavedRollback(KoruClient client, RollbackRequest body)
            throws InterruptedException {
        ApiException unsaved = null;
        try {
            do {
                try {
                    return Optional.of(client.rollouts().rollBack(rollout, body));
                } catch (ApiException e) {
                    if (e.code() == ErrorCode.REVERTING || e.code() == ErrorCode.OUTCOME_UNKNOWN) {
                        unsaved = e;
                    } else if (unsaved == null || !e.code().isRetryable()) {
                        throw e;
                    }
                    output.printProgress(e.getMessage());
                }
            } while (wait.watcher.awaitMajority(client, output));
        } catch (ApiException e) {
            throw unsaved == null ? e : e.withEarlierEffect("an earlier attempt may have reverted robots");
        }
        output.printResult(ErrorResponse.of(unsaved), ErrorResponse::message);
        return Optional.empty();
    }

    /** A rollback omits the cohorts that it would leave without a model. */
    private void checkCoverage(RolloutStatus status) {
        List<String> omitted = status.omittedCohorts();
        boolean wholeRollout = cohortLists.isEmpty() && selector.findSelector().isEmpty();
        if (!omitted.isEmpty() || (wholeRollout && status.state() != RolloutState.ROLLED_BACK)) {
            output.printProgress(
                    "error: cohorts without a fallback%2$s keep model %1$s%3$s. Roll out another model, or stop them with: koru model recall %1$s --confirm"
                            .formatted(
                                    status.modelName(),
                                    wholeRollout ? "" : ", or to which another decision assigns it,",
                                    omitted.isEmpty()
                                            ? ""
                                            : " (%d, such as %s)".formatted(omitted.size(), omitted.get(0))));
            setExitCode(ExitCodes.REVERT_INCOMPLETE);
        }
    }
}
