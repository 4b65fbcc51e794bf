package dev.koru.gate.experiment;

import dev.koru.gate.design.Tolerances;
import dev.koru.gate.proto.ArmSums;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.MetricDefinition;
import java.util.OptionalDouble;

/** Operations on the sums of one dense metric in the two arms of an experiment. */
public final class DenseArms {
    private DenseArms() {}

    public static ArmSums addSums(ArmSums first, ArmSums second) {
        return ArmSums.newBuilder()
                .setNumerator(first.getNumerator() + second.getNumerator())
                .setDenominator(first.getDenominator() + second.getDenominator())
                .setExpectedNumerator(first.getExpectedNumerator() + second.getExpectedNumerator())
                .build();
    }

    /** Returns the canaries' change over the controls'; empty without canaries. */
    public static OptionalDouble estimateRatio(ArmSums canary, ArmSums control) {
        double controlLevel = control.getNumerator() > 0 ? control.getNumerator() / control.getExpectedNumerator() : 1;
        return canary.getExpectedNumerator() > 0
                ? OptionalDouble.of(canary.getNumerator() / canary.getExpectedNumerator() / controlLevel)
                : OptionalDouble.empty();
    }

    public static void describeArms(
            Evidence.Builder evidence, MetricDefinition metric, ArmSums canary, ArmSums control) {
        evidence.setCanary(describeArm(metric, canary)).setControl(describeArm(metric, control));
        estimateRatio(canary, control).ifPresent(evidence::setRatio);
    }

    public static Evidence.Arm describeArm(MetricDefinition metric, ArmSums sums) {
        boolean completions = metric.getKind() == MetricDefinition.Kind.KIND_COMPLETIONS;
        long count = Math.round(isMean(metric) ? sums.getDenominator() : sums.getNumerator());
        Evidence.Arm.Builder arm = Evidence.Arm.newBuilder()
                .setEventCount(count)
                .setRawEventCount(count)
                .setExpectedCount(isMean(metric) ? sums.getDenominator() : sums.getExpectedNumerator())
                .setWorkingSeconds(completions ? sums.getDenominator() : 0);
        if (sums.getDenominator() > 0) {
            double scale = completions ? 3600 : 1;
            arm.setValue(scale * sums.getNumerator() / sums.getDenominator())
                    .setBaselineValue(scale * sums.getExpectedNumerator() / sums.getDenominator());
        }
        return arm.build();
    }

    /** Returns how many events the sums are worth: values for a mean, reported seconds for the working share, and otherwise expected events. */
    public static double countEvents(MetricDefinition metric, double denominator, double expectedNumerator) {
        return isMean(metric) || metric.getId() == BuiltInMetrics.WORKING_SHARE ? denominator : expectedNumerator;
    }

    public static boolean isMean(MetricDefinition metric) {
        return metric.getKind() == MetricDefinition.Kind.KIND_VALUES && !Tolerances.isShare(metric);
    }
}
