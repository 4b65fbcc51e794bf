package dev.koru.agent.report;

import org.jspecify.annotations.Nullable;

/**
 * What is known about a report besides its content. Times are on the agent's clock.
 *
 * @param startMillis the start of its interval, or the end of its sender's previous report if that is later
 * @param digest the model that the report names as running at its end
 * @param switchMillis when the robot switched to {@code digest} from another model, if the report says so
 * @param switching whether a hook may have switched the model without having said so yet
 */
public record ReportContext(
        long startMillis,
        long endMillis,
        @Nullable String digest,
        @Nullable Long switchMillis,
        boolean switching) {}
