package dev.koru.controller.state;

import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.RollBack;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.protocol.StableIds;
import dev.koru.protocol.Stamps;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.PromotionReport;
import dev.koru.protocol.wire.PromotionReports;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.Stamp;
import dev.koru.protocol.wire.ViewUpdate;
import java.util.BitSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The promotions that a restore has lost and that robots or gateways have reported, at most one per cohort. They assign no model. They
 * only keep an earlier order from undoing the retry that followed it.
 */
public final class ReportedPromotions {
    private ReportedPromotions() {}

    /** Returns the command that saves {@code reports}, unless {@code state} needs none of them. */
    public static Optional<Command> createCommand(ControllerState state, PromotionReports reports) {
        PromotionReports.Builder newReports = PromotionReports.newBuilder();
        ComponentStates.selectEach(state).forEach(scoped -> newReports.mergeFrom(selectNewReports(scoped, reports)));
        return Optional.of(newReports.build())
                .filter(selected -> selected.getReportsCount() > 0)
                .map(selected -> Commands.createCommand(Commands.SYSTEM_ACTOR)
                        .setRecordPromotions(selected)
                        .build());
    }

    static void recordReports(ControllerState.Builder state, PromotionReports reports) {
        selectNewReports(state, reports)
                .getReportsList()
                .forEach(report -> state.putReportedPromotions(report.getStableCohortId(), report));
    }

    /** Records the promotions of a returned view. {@code earlierIds} has each cohort's id in that view, or -1. */
    static void recordView(ControllerState.Builder state, ViewUpdate superseded, int[] earlierIds) {
        PromotionReports.Builder reports = PromotionReports.newBuilder();
        for (int cohortId = 0; cohortId < earlierIds.length; cohortId++) {
            DesiredState earlier = earlierIds[cohortId] < 0
                    ? DesiredState.getDefaultInstance()
                    : DesiredStates.getState(superseded.getAssignments(), earlierIds[cohortId]);
            if (earlier.getKnownGoodRolloutId() != 0) {
                reports.addReportsBuilder()
                        .setStableCohortId(
                                StableIds.getStableCohortId(state.getInventory().getTable(), cohortId))
                        .setDigest(earlier.getKnownGood().getDigest())
                        .setRolloutId(earlier.getKnownGoodRolloutId())
                        .setStamp(superseded.getStamp())
                        .setComponent(state.getSelectedComponent());
            }
        }
        recordReports(state, reports.build());
    }

    /** Returns whether one of {@code rolloutIds} was reported to have promoted {@code digest} in the cohort. */
    static boolean hasPromotion(ControllerStateOrBuilder state, int cohortId, String digest, Set<Long> rolloutIds) {
        PromotionReport report = state.getReportedPromotionsOrDefault(
                StableIds.getStableCohortId(state.getInventory().getTable(), cohortId),
                PromotionReport.getDefaultInstance());
        return report.getDigest().equals(digest) && rolloutIds.contains(report.getRolloutId());
    }

    /** Returns the cohorts in which a promotion of {@code digest} was reported. */
    static BitSet findCohorts(ControllerStateOrBuilder state, String digest) {
        return Cohorts.toSet(StableIds.findCohortIds(
                state.getInventory().getTable(),
                streamReports(state, digest)
                        .map(PromotionReport::getStableCohortId)
                        .toList()));
    }

    /** Returns whether {@code digest} was reported as a known-good model at a later stamp than {@code stamp}. */
    static boolean hasModelAfter(ControllerStateOrBuilder state, String digest, Stamp stamp) {
        return streamReports(state, digest).anyMatch(report -> Stamps.isOlder(stamp, report.getStamp()));
    }

    /** Returns the cohorts that had the model of the rollback {@code order} from another rollout, after the order was issued. */
    static BitSet findRetriedCohorts(ControllerStateOrBuilder state, RevertOrder order) {
        if (order.getRolloutId() == 0) {
            return new BitSet();
        }
        // A suspension has no issue_index, but a returned view that had settled an order follows it.
        boolean precedesView = state.getRecoveredOrderIdsList().contains(order.getOrderId());
        return Cohorts.toSet(StableIds.findCohortIds(
                state.getInventory().getTable(),
                streamReports(state, order.getDigest())
                        .filter(report -> report.getRolloutId() != order.getRolloutId()
                                && (precedesView || followsOrder(report.getStamp(), order)))
                        .map(PromotionReport::getStableCohortId)
                        .toList()));
    }

    /** Returns {@code rollback} without the retried cohorts of its {@code order}, or empty if it has no others. */
    static Optional<RollBack> omitRetriedCohorts(ControllerState state, RollBack rollback, RevertOrder order) {
        BitSet retried = findRetriedCohorts(state, order);
        if (retried.isEmpty()) {
            return Optional.of(rollback);
        }
        BitSet requested = rollback.getCohortIdsCount() == 0
                ? RollbackControl.findReceivingCohorts(state, Rollouts.getRollout(state, rollback.getRollout()))
                : Cohorts.toSet(rollback.getCohortIdsList());
        return requested.intersects(retried)
                ? RollbackScope.replaceCohorts(rollback, Cohorts.toList(Cohorts.subtract(requested, retried)))
                : Optional.of(rollback);
    }

    private static Stream<PromotionReport> streamReports(ControllerStateOrBuilder state, String digest) {
        return state.getReportedPromotionsMap().values().stream()
                .filter(report -> report.getDigest().equals(digest));
    }

    private static boolean followsOrder(Stamp stamp, RevertOrder order) {
        return order.getIssueIndex() != 0
                && stamp.getGeneration() == order.getGeneration()
                && stamp.getIndex() > order.getIssueIndex();
    }

    private static PromotionReports selectNewReports(ControllerStateOrBuilder state, PromotionReports reports) {
        Set<Long> knownRolloutIds =
                state.getRolloutsList().stream().map(RolloutRecord::getId).collect(Collectors.toSet());
        return PromotionReports.newBuilder()
                .addAllReports(reports.getReportsList().stream()
                        .filter(report -> report.getComponent().equals(state.getSelectedComponent())
                                && !knownRolloutIds.contains(report.getRolloutId())
                                && report.getStamp().getGeneration()
                                        < state.getStamp().getGeneration()
                                && Stamps.isOlder(
                                        state.getReportedPromotionsOrDefault(
                                                        report.getStableCohortId(),
                                                        PromotionReport.getDefaultInstance())
                                                .getStamp(),
                                        report.getStamp()))
                        .toList())
                .build();
    }
}
