package dev.koru.controller.api;

import dev.koru.api.json.Json;
import dev.koru.api.robot.LiveRobot;
import dev.koru.api.robot.LiveState;
import dev.koru.api.robot.WorstRobot;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.state.ComponentStates;
import dev.koru.controller.state.DesiredStates;
import dev.koru.controller.state.Enrollments;
import dev.koru.controller.state.Models;
import dev.koru.controller.state.Pins;
import dev.koru.protocol.Components;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.Releases;
import dev.koru.protocol.report.RobotConditions;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.RobotStatusPage;
import dev.koru.protocol.wire.WorstRobots;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Adds names to the robot states that partitions return. */
final class RobotDescriber {
    private static final String DUPLICATE_CAUSE = "several agents report under this robot id";
    private static final Pattern LEVEL_6_REJECTION =
            Pattern.compile("model (\\S+) is rejected: it does not have a valid signature of the operator");

    private final ControllerState state;
    private final FleetTable table;
    private final Assignments assignments;
    /** The components that a description of "main" includes. */
    private final SortedMap<String, Assignments> otherAssignments = new TreeMap<>();

    private final Map<Integer, ModelManifest> pinnedModels = new HashMap<>();
    private final ModelNames models;
    private final Set<String> revokedNames;

    RobotDescriber(ControllerState state) {
        this.state = state;
        table = state.getInventory().getTable();
        assignments = DesiredStates.buildAssignments(state);
        if (state.getSelectedComponent().equals(Components.MAIN)) {
            state.getOtherComponentsMap()
                    .keySet()
                    .forEach(component -> otherAssignments.put(
                            component,
                            DesiredStates.buildAssignments(ComponentStates.selectComponent(state, component))));
        }
        Pins.describePins(state).forEach(pin -> pinnedModels.put(pin.getRobotId(), pin.getModel()));
        models = new ModelNames(state);
        revokedNames = Set.copyOf(state.getRevocations().getRobotNamesList());
    }

    LiveRobot describeRobot(RobotStatusPage.Robot robot) {
        FleetTable.Cohort cohort = table.getCohorts(robot.getCohortId());
        RobotStatus status = robot.getStatus();
        long expirySeconds = status.getCertificateExpiryEpochSeconds();
        return new LiveRobot(
                getRobotName(robot.getRobotId()),
                table.getSites(cohort.getSiteId()).getName(),
                cohort.getHardwareRevision(),
                cohort.getTask(),
                robot.getCohortId(),
                getState(robot),
                robot.hasStatus() ? models.getName(status.getRunningModelId()) : null,
                findDesiredName(state.getSelectedComponent(), assignments, robot),
                robot.hasStatus() ? formatCondition(status) : null,
                findCause(robot),
                robot.hasLastSeenAgeMillis() ? robot.getLastSeenAgeMillis() : null,
                toNullIfEmpty(status.getAgentVersion()),
                expirySeconds > 0 && expirySeconds < Instant.MAX.getEpochSecond()
                        ? Instant.ofEpochSecond(expirySeconds)
                        : null,
                otherAssignments.entrySet().stream()
                        .map(entry -> describeComponent(robot, entry.getKey(), entry.getValue()))
                        .filter(other -> other.model() != null || other.desiredModel() != null)
                        .toList());
    }

    private LiveRobot.OtherComponent describeComponent(RobotStatusPage.Robot robot, String component, Assignments own) {
        Optional<RobotStatus> status = Components.findStatus(robot.getStatus(), component);
        return new LiveRobot.OtherComponent(
                component,
                status.filter(found -> found.getRunningModelId() != 0)
                        .map(found -> models.getName(found.getRunningModelId()))
                        .orElse(null),
                findDesiredName(component, own, robot),
                status.map(RobotDescriber::formatCondition).orElse(null),
                robot.hasStatus() && !robot.getStatus().getSupportsComponents()
                        ? "upgrade the agent: it predates components"
                        : status.map(found -> toNullIfEmpty(found.getCause())).orElse(null));
    }

    private @Nullable String findDesiredName(String component, Assignments own, RobotStatusPage.Robot robot) {
        return Optional.ofNullable(pinnedModels.get(robot.getRobotId()))
                .filter(model -> model.getComponent().equals(component))
                .map(ModelManifest::getDigest)
                .or(() -> DesiredStates.findDesiredDigest(DesiredStates.getState(own, robot.getCohortId())))
                .map(digest -> models.getName(ModelDigests.toModelId(digest)))
                .orElse(null);
    }

    private static String formatCondition(RobotStatus status) {
        return Json.formatEnum(status.getCondition()).replace("condition_", "");
    }

    WorstRobot describeWorstRobot(WorstRobots.Robot robot, String metric) {
        FleetTable.Cohort cohort = table.getCohorts(robot.getCohortId());
        return new WorstRobot(
                getRobotName(robot.getRobotId()),
                table.getSites(cohort.getSiteId()).getName(),
                cohort.getHardwareRevision(),
                cohort.getTask(),
                metric,
                robot.getEventCount());
    }

    private @Nullable String findCause(RobotStatusPage.Robot robot) {
        if (revokedNames.contains(getRobotName(robot.getRobotId()))) {
            return "revoked; enroll the machine under a new robot id";
        }
        if (!robot.getConnected() && Enrollments.isWithdrawn(state, robot.getRobotId())) {
            return "its enrollment was reset; enroll it again";
        }
        if (!robot.hasStatus() && !Enrollments.isEnrolled(state, robot.getRobotId())) {
            return "not yet enrolled";
        }
        if (!robot.hasStatus()
                && state.getSettings().getSiteCachesList().stream()
                        .anyMatch(cache -> cache.getRobotName().equals(getRobotName(robot.getRobotId())))) {
            return "a site cache, which sends no status";
        }
        return robot.getDuplicated()
                ? DUPLICATE_CAUSE
                : toNullIfEmpty(explainCause(robot.getStatus().getCause()));
    }

    /** An agent of feature level 6 takes the manifest of a release with a listing file for a forged one. */
    private String explainCause(String cause) {
        return Optional.of(LEVEL_6_REJECTION.matcher(cause))
                .filter(Matcher::matches)
                .map(rejection -> rejection.group(1))
                .filter(name -> Models.findIndex(state, name).stream()
                        .anyMatch(index ->
                                Releases.hasListingFile(state.getModels(index).getManifest())))
                .map(name -> "upgrade the agent: it cannot download release " + name
                        + ", which has an empty file or a listing above 8 KiB")
                .orElse(cause);
    }

    /** The partition may have applied an import that is newer than the state. */
    private String getRobotName(int robotId) {
        return robotId < table.getRobotNamesCount() ? table.getRobotNames(robotId) : "#" + robotId;
    }

    private static LiveState getState(RobotStatusPage.Robot robot) {
        if (robot.getConnected()) {
            return RobotConditions.STUCK.contains(robot.getStatus().getCondition())
                    ? LiveState.STUCK
                    : LiveState.CONNECTED;
        }
        return robot.hasStatus() ? LiveState.OFFLINE : LiveState.NEVER_CONNECTED;
    }

    private static @Nullable String toNullIfEmpty(String text) {
        return text.isEmpty() ? null : text;
    }
}
