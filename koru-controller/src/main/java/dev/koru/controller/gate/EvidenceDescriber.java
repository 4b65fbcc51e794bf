package dev.koru.controller.gate;

import dev.koru.api.rollout.Evidence;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.EvidenceRecord;
import dev.koru.controller.state.Cohorts;
import dev.koru.protocol.wire.Evidence.Arm;
import dev.koru.protocol.wire.Evidence.Contribution;
import dev.koru.protocol.wire.Evidence.Point;
import dev.koru.protocol.wire.Evidence.Rule;
import dev.koru.protocol.wire.EvidenceOrBuilder;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.Scope;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts stored evidence to the API's, with the names of {@code table} in place of ids. */
public record EvidenceDescriber(FleetTable table) {
    public List<Evidence> describeDecision(DecisionRecord decision) {
        return Stream.concat(
                        decision.getEvidenceList().stream().map(EvidenceDescriber::describeFirstLevelRecord),
                        decision.getGateEvidenceList().stream().map(this::describeEvidence))
                .toList();
    }

    Evidence describeEvidence(EvidenceOrBuilder evidence) {
        Arm canary = evidence.getCanary();
        Arm control = evidence.getControl();
        boolean isMeasured = canary.hasValue() || canary.getEventCount() + control.getEventCount() > 0;
        return new Evidence(
                evidence.getMetricName(),
                convertKind(evidence.getScope()),
                formatScope(evidence.getScope()),
                evidence.getRule() == Rule.RULE_NONE
                        ? null
                        : evidence.getRule().name().substring("RULE_".length()).toLowerCase(Locale.ROOT),
                canary.getEventCount(),
                canary.getRawEventCount(),
                canary.getWorkingSeconds(),
                canary.hasValue() ? canary.getValue() : null,
                findBaseline(canary),
                control.getEventCount(),
                control.getRawEventCount(),
                control.getWorkingSeconds(),
                control.hasValue() ? control.getValue() : null,
                findBaseline(control),
                evidence.hasRatio() && isMeasured ? evidence.getRatio() : null,
                evidence.hasRatioLowerBound() ? evidence.getRatioLowerBound() : null,
                evidence.hasRatioUpperBound() ? evidence.getRatioUpperBound() : null,
                evidence.getHarmProgress(),
                evidence.hasCertificationProgress() ? evidence.getCertificationProgress() : null,
                evidence.hasRatioLimit() ? evidence.getRatioLimit() : null,
                evidence.hasOnsetMillis() ? Instant.ofEpochMilli(evidence.getOnsetMillis()) : null,
                evidence.hasRatioSinceOnset() ? evidence.getRatioSinceOnset() : null,
                evidence.getWorstSitesList().stream()
                        .map(this::describeContribution)
                        .toList(),
                evidence.getWorstCohortsList().stream()
                        .map(this::describeContribution)
                        .toList(),
                evidence.getSeriesList().stream()
                        .map(EvidenceDescriber::describePoint)
                        .toList(),
                List.copyOf(evidence.getNotesList()));
    }

    private static @Nullable Double findBaseline(Arm arm) {
        double baseline = arm.hasValue() ? arm.getBaselineValue() : arm.getExpectedCount();
        return baseline > 0 ? baseline : null;
    }

    /** A label is the part of the fleet that its name gives, because released clients refuse any further constant. */
    static Evidence.Scope convertKind(Scope scope) {
        return scope.getKind() == Scope.Kind.KIND_LABEL
                ? Evidence.Scope.FLEET
                : Evidence.Scope.valueOf(scope.getKind().name().substring("KIND_".length()));
    }

    private String formatScope(Scope scope) {
        return switch (scope.getKind()) {
            case KIND_COHORT -> Cohorts.formatName(table, scope.getId());
            case KIND_SITE -> table.getSites(scope.getId()).getName();
            default -> scope.getName();
        };
    }

    private Evidence.Contribution describeContribution(Contribution contribution) {
        Scope scope = contribution.getScope();
        return new Evidence.Contribution(
                formatScope(scope),
                scope.getKind() == Scope.Kind.KIND_COHORT ? scope.getId() : null,
                contribution.getEventCount(),
                contribution.getExpectedCount(),
                contribution.getRatio());
    }

    private static Evidence.Point describePoint(Point point) {
        return new Evidence.Point(
                Instant.ofEpochMilli(point.getStartMillis()),
                Instant.ofEpochMilli(point.getEndMillis()),
                point.hasCanaryRatio() ? (double) point.getCanaryRatio() : null,
                point.hasControlRatio() ? (double) point.getControlRatio() : null,
                point.getCanaryEventCount(),
                point.getControlEventCount());
    }

    private static Evidence describeFirstLevelRecord(EvidenceRecord record) {
        return new Evidence(
                record.getMetric(),
                Evidence.Scope.valueOf(record.getScope()),
                record.getScopeName(),
                null,
                record.getCanaryEventCount(),
                null,
                record.getCanaryExposureSeconds(),
                null,
                null,
                record.getControlEventCount(),
                null,
                record.getControlExposureSeconds(),
                null,
                null,
                record.hasRateRatio() ? record.getRateRatio() : null,
                record.hasRateRatioLower() ? record.getRateRatioLower() : null,
                record.hasRateRatioUpper() ? record.getRateRatioUpper() : null,
                record.getRollbackEvidence(),
                record.hasAdvanceEvidence() ? record.getAdvanceEvidence() : null,
                null,
                null,
                null,
                List.of(),
                List.of(),
                List.of(),
                List.of());
    }
}
