package dev.koru.cli.rollout;

import dev.koru.api.ApiException;
import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.ClusterEndpoints;
import dev.koru.api.endpoint.RolloutEndpoints;
import dev.koru.api.rollout.QueuedRollout;
import dev.koru.api.rollout.RolloutState;
import dev.koru.api.rollout.RolloutStatus;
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
            return awaitsRevert(report)
                    ? report.hasNoPendingReverts()
                    : !report.status().state().isActive();
        }

        boolean awaitsRevert(RolloutReport report) {
            return this == REVERTED || report.status().state() == RolloutState.ROLLED_BACK;
        }
    }

    boolean hasTimeout() {
        return timeoutSeconds != null;
    }

    /** Prints each change since {@code initialStatus} and the final status, and returns the exit code. */
    int watchRollout(KoruClient client, RolloutStatus initialStatus, Goal goal, OutputOptions output)
            throws InterruptedException {
        KoruClient pollingClient = client.withRetryTimeout(Duration.ZERO);
        RolloutReport report = refreshReport(pollingClient, new RolloutReport(initialStatus, null), output);
        while (!goal.isReached(report) && hasTimeLeft()) {
            Thread.sleep(POLL_INTERVAL_MILLIS);
            report = refreshReport(pollingClient, report, output);
        }
        output.printResult(report, result -> RolloutText.formatReport(result, pollingClient));
        if (!goal.isReached(report)) {
            printTimeout(output);
            return ExitCodes.WAIT_TIMEOUT;
        }
        RolloutText.listWarnings(report).forEach(warning -> output.printProgress("warning: " + warning));
        if (goal.awaitsRevert(report) && !report.isRevertComplete()) {
            return ExitCodes.REVERT_INCOMPLETE;
        }
        return goal == Goal.REVERTED || report.status().state() == RolloutState.PROMOTED
                ? ExitCodes.SUCCESS
                : ExitCodes.ROLLED_BACK;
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

    /** Returns the status of the queued rollout {@code name} once it has started, or empty if the timeout passes. */
    Optional<RolloutStatus> awaitStart(KoruClient client, String name, OutputOptions output)
            throws InterruptedException {
        KoruClient pollingClient = client.withRetryTimeout(Duration.ZERO);
        do {
            Optional<RolloutStatus> status = tryFetch(() -> findStartedStatus(pollingClient, name, output), output)
                    .flatMap(found -> found);
            if (status.isPresent()) {
                return status;
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        } while (hasTimeLeft());
        printTimeout(output);
        output.printProgress("The rollout stays queued. To remove it: koru rollout dequeue " + name);
        return Optional.empty();
    }

    private Optional<RolloutStatus> findStartedStatus(KoruClient client, String name, OutputOptions output) {
        for (QueuedRollout entry : client.call(RolloutEndpoints.LIST_QUEUE).items()) {
            if (entry.name().equals(name) && entry.failure() != null) {
                throw ApiException.conflict("queued rollout '" + name + "' cannot start: " + entry.failure());
            } else if (entry.name().equals(name)) {
                printIfChanged("queued, " + QueueCommands.formatState(entry), output);
                return Optional.empty();
            }
        }
        return Optional.of(client.rollouts().getRolloutStatus(name));
    }

    /** Returns {@code previous} during an outage. */
    private RolloutReport refreshReport(KoruClient client, RolloutReport previous, OutputOptions output) {
        Optional<RolloutReport> fetched = tryFetch(
                () -> RolloutReport.fetchReport(client, previous.status().id()), output);
        fetched.ifPresent(current -> printIfChanged(RolloutText.formatProgressLine(current), output));
        return fetched.orElse(previous);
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
