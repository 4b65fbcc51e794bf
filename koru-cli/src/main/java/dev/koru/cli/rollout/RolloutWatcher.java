package dev.koru.cli.rollout;

import dev.koru.api.ApiException;
import dev.koru.api.client.KoruClient;
import dev.koru.api.rollout.RolloutState;
import dev.koru.cli.common.ExitCodes;
import dev.koru.cli.common.OutputOptions;
import dev.koru.cli.common.TextFormats;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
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
        long startNanos = System.nanoTime();
        RolloutReport report = RolloutReport.fetch(client, rollout);
        printIfChanged(RolloutText.formatProgressLine(report), output);
        while (!goal.isReached(report)
                && (timeoutSeconds == null
                        || System.nanoTime() - startNanos < TimeUnit.SECONDS.toNanos(timeoutSeconds))) {
            Thread.sleep(POLL_INTERVAL_MILLIS);
            try {
                report = RolloutReport.fetch(client.withRetryTimeout(Duration.ZERO), rollout);
                printIfChanged(RolloutText.formatProgressLine(report), output);
            } catch (ApiException e) {
                if (!e.code().isRetryable()) {
                    throw e;
                }
                printIfChanged("waiting for the controllers: " + e.getMessage(), output);
            }
        }
        output.printResult(report, RolloutText::formatReport);
        if (!goal.isReached(report)) {
            output.printProgress("error: timed out after " + timeoutSeconds + " s");
            return ExitCodes.WAIT_TIMEOUT;
        }
        return (goal == Goal.REVERTED || report.status().state() == RolloutState.PROMOTED)
                ? ExitCodes.SUCCESS
                : ExitCodes.ROLLED_BACK;
    }

    private void printIfChanged(String line, OutputOptions output) {
        if (!line.equals(lastLine)) {
            lastLine = line;
            output.printProgress(TextFormats.formatValue(Instant.now()) + "  " + line);
        }
    }
}
