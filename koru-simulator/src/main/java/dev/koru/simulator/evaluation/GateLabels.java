package dev.koru.simulator.evaluation;

import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateStep;
import dev.koru.protocol.wire.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Formats the gate's decisions for the results and the decision log of trials. */
public final class GateLabels {
    private GateLabels() {}

    /** Returns {@code hardware_revision} for {@code KIND_HARDWARE_REVISION}. */
    public static String formatConstant(Enum<?> constant) {
        return constant.name().substring(constant.name().indexOf('_') + 1).toLowerCase(Locale.ROOT);
    }

    static List<String> describeStep(GateStep step) {
        List<String> lines = new ArrayList<>();
        for (GateStep.Notice notice : step.getNoticesList()) {
            lines.add(formatConstant(notice.getKind())
                    + (notice.getPage() ? " (page) " : " ")
                    + describeEvidence(notice.getEvidence()));
        }
        for (GateStep.Rollback rollback : step.getRollbacksList()) {
            lines.add((rollback.getUndecided() ? "left_on_old_model " : "rollback ")
                    + describeEvidence(rollback.getEvidence()));
        }
        if (step.hasAdvance()) {
            lines.add("stage %d adds %d cohorts"
                    .formatted(
                            step.getAdvance().getStageIndex() + 1,
                            step.getAdvance().getAddedCohortIdsCount()));
        }
        if (step.getPromote()) {
            lines.add("promotion");
        }
        return lines;
    }

    private static String describeEvidence(Evidence evidence) {
        Scope scope = evidence.getScope();
        return "%s %s: %s"
                .formatted(
                        formatConstant(scope.getKind()),
                        scope.getName().isEmpty() ? scope.getId() : scope.getName(),
                        describeMeasurement(evidence));
    }

    /** Describes the metric, the rule and both arms, but not the scope. */
    public static String describeMeasurement(Evidence evidence) {
        return "%s is %s on the candidate, and %s on the old model (%s rule)"
                .formatted(
                        evidence.getMetricName(),
                        describeArm(evidence.getCanary()),
                        describeArm(evidence.getControl()),
                        formatConstant(evidence.getRule()));
    }

    private static String describeArm(Evidence.Arm arm) {
        return arm.hasValue()
                ? String.format(Locale.ROOT, "%.4g", arm.getValue())
                : String.format(Locale.ROOT, "%d (%.1f expected)", arm.getEventCount(), arm.getExpectedCount());
    }
}
