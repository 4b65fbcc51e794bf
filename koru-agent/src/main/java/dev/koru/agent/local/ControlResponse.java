package dev.koru.agent.local;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.koru.agent.control.ModelAssignment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A line that the agent writes to the control socket. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = ControlResponse.Assignment.class, name = "assignment"),
    @JsonSubTypes.Type(value = ControlResponse.SafeStop.class, name = "safe_stop"),
    @JsonSubTypes.Type(value = ControlResponse.Identified.class, name = "identified"),
    @JsonSubTypes.Type(value = ControlResponse.Saved.class, name = "saved"),
    @JsonSubTypes.Type(value = ControlResponse.Status.class, name = "status"),
    @JsonSubTypes.Type(value = ControlResponse.Held.class, name = "held"),
    @JsonSubTypes.Type(value = ControlResponse.Refusal.class, name = "error")
})
public sealed interface ControlResponse {
    /** A {@link ModelAssignment} whose deadlines are on the client's clock. A model's file is named by its digest. */
    record Assignment(
            String modelDirectory,
            @Nullable String fallbackDigest,
            @Nullable String preloadDigest,
            ModelAssignment.@Nullable Permit permit,
            long revertSequence,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String retainedDigest)
            implements ControlResponse {}

    /** Orders the control process to stop the robot. */
    record SafeStop(String reason) implements ControlResponse {}

    /** Answers {@link ControlRequest.Identify}, and so tells the client that its reports may have a time and a digest. */
    record Identified(boolean acceptsDigests) implements ControlResponse {}

    /** The first {@code reportCount} reports of this connection that requested a confirmation are fsynced. */
    record Saved(long reportCount) implements ControlResponse {}

    /**
     * The state of the agent and of its main component. A model id is the first 16 digits of a digest. A name is absent until the
     * cluster sends it.
     */
    record Status(
            @Nullable String gateway,
            String condition,
            @Nullable String cause,
            String runningModelId,
            @Nullable String runningModel,
            String knownGoodModelId,
            @Nullable String knownGoodModel,
            long unacknowledgedReportCount,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ComponentStatus> components)
            implements ControlResponse {}

    /** The state of a component other than the main one, with fields as in {@link Status}. */
    record ComponentStatus(
            String component,
            String condition,
            @Nullable String cause,
            String runningModelId,
            @Nullable String runningModel,
            String knownGoodModelId,
            @Nullable String knownGoodModel) {}

    /**
     * The robot has a hold.
     *
     * @param reverted false if the robot has no usable fallback, and so keeps the held model
     * @param saved false if the disk has not fsynced the hold in time
     */
    record Held(
            String holdId,
            boolean reverted,
            boolean saved,
            String heldModelId,
            @Nullable String heldModel,
            String fallbackModelId,
            @Nullable String fallbackModel)
            implements ControlResponse {}

    /** The request was invalid and changed nothing. */
    record Refusal(String message) implements ControlResponse {}
}
