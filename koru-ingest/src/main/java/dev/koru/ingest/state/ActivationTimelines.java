package dev.koru.ingest.state;

import dev.koru.protocol.Components;
import dev.koru.protocol.report.ActivationLimits;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.ActivationLog;
import dev.koru.protocol.wire.RobotStatus;
import java.util.Optional;

/** Adds what an agent has recorded of its models to the timelines of its components. */
final class ActivationTimelines {
    private ActivationTimelines() {}

    /** Adds the models of the components other than "main" from a status that the robot sent at {@code sendMillis} on the log clock. */
    static void addComponentStatuses(
            PartitionState state,
            RobotState robot,
            TimelineEditor editor,
            long bootId,
            RobotStatus status,
            long sendMillis) {
        for (ComponentCounters.Component component : state.components.listOthers()) {
            Components.findStatus(status, component.name())
                    .ifPresent(own -> editor.openRuns(component.name())
                            .addOrderedStatus(
                                    bootId,
                                    own,
                                    state.toEpochSeconds(sendMillis),
                                    state.toEpochSeconds(state.clockMillis),
                                    robot.cohortId,
                                    false));
        }
    }

    /** Adds the log of such a status. */
    static void addLog(
            PartitionState state, RobotState robot, TimelineEditor editor, ActivationLog log, long sendMillis) {
        long sendSeconds = state.toEpochSeconds(sendMillis);
        for (ActivationLog.Period period : log.getPeriodsList()) {
            if (state.components.findComponent(period.getComponent()) == null) {
                continue;
            }
            long startMillis = sendMillis - period.getAgeMillis();
            long firstSeconds = state.toEpochSeconds(startMillis);
            long lastSeconds = state.toEpochSeconds(startMillis + period.getDurationMillis());
            Optional<RobotState.Contact> contact = period.hasContact()
                    ? robot.findLastContact(period.getContact().getBootId())
                    : Optional.empty();
            Optional<Long> contactEpochMillis = contact.flatMap(last -> state.findPastEpochMillis(last.clockMillis()));
            if (contactEpochMillis.isPresent()) {
                long laterCount = contact.orElseThrow().summarySequence()
                        - period.getContact().getSummarySequence();
                if (laterCount >= 0 && laterCount <= ActivationLimits.MAX_LATER_SUMMARY_COUNT) {
                    long startEpochMillis = contactEpochMillis.get()
                            - getLaterDelayMillis(period.getContact(), (int) laterCount)
                            + period.getContact().getDelayMillis();
                    firstSeconds = Math.floorDiv(startEpochMillis, 1000);
                    lastSeconds = Math.floorDiv(startEpochMillis + period.getDurationMillis(), 1000);
                } else if (laterCount > 0) {
                    // The statuses of those frames have dated all that precedes them.
                    firstSeconds = Math.max(firstSeconds, Math.floorDiv(contactEpochMillis.get(), 1000));
                }
            }
            addPeriod(robot, editor, period, firstSeconds, Math.min(lastSeconds, sendSeconds));
        }
    }

    /** Returns the time from {@code contact} to {@code laterCount} summaries after it. Each that it does not list counts as one period. */
    private static long getLaterDelayMillis(ActivationLog.Contact contact, int laterCount) {
        int listedCount = Math.min(laterCount, contact.getLaterDelaysMillisCount());
        return (listedCount == 0 ? 0 : Integer.toUnsignedLong(contact.getLaterDelaysMillis(listedCount - 1)))
                + (long) RobotLimits.SUMMARY_PERIOD_MILLIS * (laterCount - listedCount);
    }

    private static void addPeriod(
            RobotState robot, TimelineEditor editor, ActivationLog.Period period, long firstSeconds, long lastSeconds) {
        if (firstSeconds > lastSeconds) {
            return;
        }
        int cohortId = period.getCohortNumber() == 0 ? robot.cohortId : period.getCohortNumber() - 1;
        ModelRuns runs = editor.openRuns(period.getComponent());
        runs.addReports(firstSeconds, lastSeconds, period.getModelId(), cohortId, true);
        runs.postponeRunWithoutModel(lastSeconds);
        if (period.getOpen()) {
            runs.restoreRunningModel(lastSeconds, period.getModelId(), cohortId);
        }
    }
}
