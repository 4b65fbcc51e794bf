package dev.koru.cli.rollout;

import dev.koru.api.ApiException;
import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.ClusterEndpoints;
import dev.koru.api.rollout.RolloutState;
import dev.koru.cli.common.ExitCodes;
import dev.koru.cli.common.OutputOptions;
import dev.koru.cli.common.TextFormats;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Polls a rollout until it reaches a goal. It outlasts controller outages. */
final class RolloutWatcher {
    private static final long POLL_INTERVAL_MILLIS = 500;

    @Option(
            names = "--timeout-seconds",
            paramLabel = "N",
            description = "Stop waiting after N seconds, with exit code 9 (default: no limit).")
    @Nullable
    Long timeoutSeconds;

    private final long startNanos = System.nanoTime();
    private String lastLine = "";

    enum Goal {
        /** The model is promoted, or it is rolled back and every robot has reverted. */
        ENDED,
        /** Every robot of a rolled-back cohort has reverted. */
        REVERTED;

        boolean isReached(RolloutReport report) {
            RolloutState state = report.status().state();
            return (this == REVERTED || state == RolloutState.ROLLED_BACK)
                    ? report.hasNoPendingReverts()
                    : !state.isActive();
        }
    }

    boolean hasTimeout() {
        return timeoutSeconds != null;
    }

    /** Prints each change and the final status, and returns the exit code. */
    int watchRollout(KoruClient client, String rollout, Goal goal, OutputOptions output) throws InterruptedException {

        RolloutReport report = RolloutReport.fetchReport(client, rollout);
        printIfChanged(RolloutText.formatProgressLine(report), output);
        while (!goal.isReached(report) && hasTimeLeft()) {
            Thread.sleep(POLL_INTERVAL_MILLIS);
            Optional<RolloutReport> fetched =
                    tryFetch(() -> RolloutReport.fetchReport(client.withRetryTimeout(Duration.ZERO), rollout), output);
            fetched.ifPresent(current -> printIfChanged(RolloutText.formatProgressLine(current), output));
            report = fetched.orElse(report);
        }
        output.printResult(report, result -> RolloutText.formatReport(result, client));
        if (!goal.isReached(report)) {
            printTimeout(output);
            return ExitCodes.WAIT_TIMEOUT;
        }
        RolloutText.listWarnings(report).forEach(warning -> output.printProgress("warning: " + warning));
        if (goal == Goal.REVERTED) {
            return report.isRevertComplete() ? ExitCodes.SUCCESS : ExitCodes.REVERT_INCOMPLETE;
        }
        return report.status().state() == RolloutState.PROMOTED ? ExitCodes.SUCCESS : ExitCodes.ROLLED_BACK;
    }

    /** Returns false if the timeout passes before the controllers have a majority. */
    boolean awaitMajority(KoruClient client, OutputOptions output) throws InterruptedException {
        while (hasTimeLeft()) {
            Thread.sleep(POLL_INTERVAL_MILLIS);
            if (tryFetch(() -> client.withRetryTimeout(Duration.ZERO).call(ClusterEndpoints.GET_SETTINGS), output)
                    .isPresent()) {
                return true;
            }
        }
        printTimeout(output);
        return false;
    }

    private <R> Optional<R> tryFetch(Supplier<R> request, OutputOptions output) {
        try {
            return Optional.of(request.get());
        } catch (ApiException e) {
            if (!e.code().isRetryable()) {
                throw e;
            }
            printIfChanged("waiting for the controllers: " + e.getMessage(), output);
            return Optional.empty();
        }
    }

    private boolean hasTimeLeft() {
        return timeoutSeconds == null || System.nanoTime() - startNanos < TimeUnit.SECONDS.toNanos(timeoutSeconds);
    }

    private void printTimeout(OutputOptions output) {
        output.printProgress("error: timed out after " + timeoutSeconds + " s");
    }

    private void printIfChanged(String line, OutputOptions output) {
        if (!line.equals(lastLine)) {
            lastLine = line;
            output.printProgress(TextFormats.formatValue(Instant.now()) + "  " + line);
        }
    }
}
