package dev.koru.simulator.replay;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.api.fleet.Selector;
import dev.koru.simulator.replay.Recording.Report;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** A {@link ReplayPlan} with its defaults filled in from the recording. Times are Unix milliseconds. */
record ReplayedStage(long startMillis, long endMillis, Set<Integer> canaryCohortIds) {

    static ReplayedStage resolveStage(ReplayPlan plan, ReplayInventory inventory, Recording recording) {
        long earliestMillis =
                plan.startTime() == null ? Long.MIN_VALUE : plan.startTime().toEpochMilli();
        long endMillis =
                plan.endTime() == null ? Long.MAX_VALUE : plan.endTime().toEpochMilli();
        long modelId = plan.getModelId();
        List<Report> candidateReports = recording.reports().stream()
                .filter(report -> report.modelId() == modelId && !report.late() && !report.posted())
                .filter(report -> report.receivedMillis() >= earliestMillis && report.receivedMillis() <= endMillis)
                .toList();
        if (candidateReports.isEmpty()) {
            throw ApiException.invalid("no timely report in the plan's period has model_id %016x".formatted(modelId));
        }
        Set<Integer> canaryCohortIds = new TreeSet<>();
        for (Selector selector : plan.canaries()) {
            List<Integer> matches = inventory.getCohorts().stream()
                    .filter(cohort -> selector.matches(cohort.site(), cohort.hardwareRevision(), cohort.task()))
                    .map(ReplayInventory.Cohort::id)
                    .toList();
            Validation.require(
                    !matches.isEmpty(),
                    "canaries[" + plan.canaries().indexOf(selector) + "] matches no cohort of the inventory");
            canaryCohortIds.addAll(matches);
        }
        if (plan.canaries().isEmpty()) {
            candidateReports.forEach(report -> canaryCohortIds.add(
                    inventory.getCohortOfRobot(report.robotId()).id()));
        }
        return new ReplayedStage(
                plan.startTime() == null ? candidateReports.get(0).receivedMillis() : earliestMillis,
                endMillis,
                canaryCohortIds);
    }

    boolean contains(Report report) {
        return report.receivedMillis() >= startMillis && report.receivedMillis() <= endMillis;
    }
}
