package dev.koru.agent.local;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.exc.InvalidTypeIdException;
import dev.koru.agent.storage.SpoolBlock;
import dev.koru.api.Validation;
import dev.koru.api.json.Json;
import dev.koru.api.json.MappingErrors;
import dev.koru.protocol.Components;
import dev.koru.protocol.report.HealthReport;
import java.io.IOException;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A line that a client writes to the control socket. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = ControlRequest.Attach.class, name = "attach"),
    @JsonSubTypes.Type(value = ControlRequest.Detach.class, name = "detach"),
    @JsonSubTypes.Type(value = ControlRequest.SafePoint.class, name = "safe_point"),
    @JsonSubTypes.Type(value = ControlRequest.Loaded.class, name = "loaded"),
    @JsonSubTypes.Type(value = ControlRequest.Running.class, name = "running"),
    @JsonSubTypes.Type(value = ControlRequest.Failed.class, name = "failed"),
    @JsonSubTypes.Type(value = ControlRequest.Identify.class, name = "identify"),
    @JsonSubTypes.Type(value = ControlRequest.Report.class, name = "report"),
    @JsonSubTypes.Type(value = ControlRequest.GapId.class, name = "gap_id"),
    @JsonSubTypes.Type(value = ControlRequest.Gap.class, name = "gap"),
    @JsonSubTypes.Type(value = ControlRequest.PlaceHold.class, name = "hold"),
    @JsonSubTypes.Type(value = ControlRequest.GetStatus.class, name = "get_status")
})
public sealed interface ControlRequest {
    int PROTOCOL_VERSION = 2;

    /** Parses one line, or throws {@link IllegalArgumentException} with the cause. */
    static ControlRequest parse(byte[] line) {
        if (line.length >= SocketClient.MAX_LINE_BYTES) {
            throw new IllegalArgumentException("a line is longer than " + SocketClient.MAX_LINE_BYTES + " bytes");
        }
        try {
            ControlRequest request = Json.MAPPER.readValue(line, ControlRequest.class);
            if (request == null) {
                throw new IllegalArgumentException("the line is null, expected an object");
            }
            return request;
        } catch (InvalidTypeIdException e) {
            throw new IllegalArgumentException(
                    "expected an object whose type is attach, detach, loaded, safe_point, running, failed, identify, report, gap_id, gap, hold or get_status",
                    e);
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException(MappingErrors.describe(e), e);
        } catch (IOException e) {
            throw new IllegalArgumentException("the line is not UTF-8", e);
        }
    }

    /** Returns true if an invalid or truncated line begins as a report that requests a confirmation. */
    static boolean isConfirmedReport(byte[] line) {
        boolean report = false;
        boolean confirm = false;
        try (JsonParser parser = Json.MAPPER.createParser(line)) {
            parser.nextToken();
            while (!(report && confirm) && parser.nextToken() == JsonToken.FIELD_NAME) {
                String name = parser.currentName();
                confirm |= parser.nextToken() == JsonToken.VALUE_TRUE && name.equals("confirm");
                report |= name.equals("type") && "report".equals(parser.getText());
                parser.skipChildren();
            }
            return report && confirm;
        } catch (IOException malformed) {
            return false;
        }
    }

    /** Makes the client the control process of {@code component}, or of the main one. */
    record Attach(int version, @Nullable String component) implements ControlRequest {
        public Attach {
            checkComponent(component);
            if (version < 1 || version > PROTOCOL_VERSION) {
                throw new IllegalArgumentException("version is " + version + ", expected 1 to " + PROTOCOL_VERSION);
            }
        }
    }

    /** Announces an orderly exit, so that the close of the connection does not count as a crash. */
    record Detach() implements ControlRequest {}

    /** See {@link dev.koru.agent.control.ControlProcess.Listener#onSafePoint}. */
    record SafePoint(String digest, @Nullable Long clockMillis) implements ControlRequest {
        public SafePoint {
            Validation.requireRange("clock_millis", clockMillis, 0, 1L << 53);
            checkDigest(digest);
        }
    }

    /** The model is in memory. */
    record Loaded(String digest) implements ControlRequest {
        public Loaded {
            checkDigest(digest);
        }
    }

    /** The running model. No switch that began before the assignment with {@code revertSequence} is in progress. */
    record Running(@Nullable String digest, long revertSequence) implements ControlRequest {
        public Running {
            checkDigest(digest);
        }
    }

    /** See {@link dev.koru.agent.control.ControlProcess.Listener#onModelFailed}. {@code component} defaults to the connection's. */
    record Failed(String digest, @Nullable String component) implements ControlRequest {
        public Failed {
            checkComponent(component);
            checkDigest(digest);
        }
    }

    /**
     * Numbers the connection's gaps and its reports with {@code confirm}, and introduces the clock of their times.
     *
     * @param clientId random for each run of a client
     * @param offset the number of that client's earlier reports that were confirmed, also as gaps
     */
    record Identify(String clientId, Long offset, Long clockMillis) implements ControlRequest {
        public Identify {
            checkNumbering(clientId, offset);
            Validation.requireRange("clock_millis", clockMillis, 0, 1L << 53);
        }
    }

    /**
     * A health report.
     *
     * @param confirm requests a {@link ControlResponse.Saved}
     * @param clockMillis the end of the interval on the clock of {@link Identify}. Without it, the interval ends now
     * @param component that of the sender and of {@code digest}, by default the connection's
     * @param digest the model that runs at the end of the interval
     * @param runningMillis for how long {@code digest} has run, if it has replaced another model in this process
     */
    record Report(
            Integer intervalMillis,
            Boolean working,
            int stuckCount,
            int safetyStopCount,
            int takeoverCount,
            int pickFailureCount,
            int pickAttemptCount,
            boolean confirm,
            @Nullable Long clockMillis,
            @Nullable String component,
            @Nullable String digest,
            @Nullable Long runningMillis,
            @Nullable JsonNode counters,
            @Nullable JsonNode values,

            @JsonAnySetter @JsonSetter(nulls = Nulls.AS_EMPTY)
            Map<String, JsonNode> otherFields)
            implements ControlRequest {
        public Report {
            Validation.requireRange("running_millis", runningMillis, 0, 1L << 53);
            Validation.requireRange("clock_millis", clockMillis, 0, 1L << 53);
        }

        /** Returns null if {@code digest} is absent or invalid, and passes the latter's reason to {@code onOmitted}. */
        @Nullable
        String findDigest(Consumer<String> onOmitted) {
            try {
                checkDigest(digest);
                return digest;
            } catch (IllegalArgumentException e) {
                onOmitted.accept(String.valueOf(e.getMessage()));
                return null;
            }
        }

        /** Omits each invalid metric and unknown field, and passes the reason to {@code onOmitted}. */
        HealthReport toHealthReport(Consumer<String> onOmitted) {
            return new HealthReport(
                    intervalMillis,
                    working,
                    stuckCount,
                    safetyStopCount,
                    takeoverCount,
                    pickFailureCount,
                    pickAttemptCount,
                    new ReadingParser(onOmitted).parseReadings(this));
        }
    }

    /**
     * Identifies the connection's next gap, so that a repetition of it counts once. It is a request of its own, because earlier
     * releases refuse a gap that has further fields.
     *
     * @param clientId random for each run of a client
     * @param offset at least the number of reports in that client's earlier gaps
     */
    record GapId(String clientId, long offset) implements ControlRequest {
        public GapId {
            checkNumbering(clientId, offset);
        }
    }

    /** Declares reports that no agent has confirmed. It is always confirmed, as that many reports. */
    record Gap(int reportCount) implements ControlRequest {
        public Gap {
            Validation.requireRange("report_count", reportCount, 1, SpoolBlock.MAX_GAP_REPORT_COUNT);
        }
    }

    /** Holds the robot off the running model of {@code component}, by default the connection's, and asks for one {@link ControlResponse.Held}. */
    record PlaceHold(
            String reason,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String component) implements ControlRequest {
        public PlaceHold {
            checkComponent(component);
            Validation.require(reason != null && !reason.isBlank(), "reason must not be empty");
        }
    }

    /** Asks for one {@link ControlResponse.Status}. */
    record GetStatus() implements ControlRequest {}

    private static void checkNumbering(@Nullable String clientId, @Nullable Long offset) {
        Validation.require(
                clientId != null && clientId.matches("[0-9a-f]{16}"),
                "client_id must be 16 lowercase hexadecimal digits");
        Validation.requireRange("offset", offset, 0, 1L << 47);
    }

    private static void checkComponent(@Nullable String component) {
        if (component != null && !Components.isValidName(component)) {
            throw new IllegalArgumentException(
                    "component " + Validation.quote(component) + " must have " + Components.NAME_RULE);
        }
    }

    private static void checkDigest(@Nullable String digest) {
        if (digest != null && !digest.isEmpty()) {
            Validation.requireDigest("digest", digest);
        }
    }
}
