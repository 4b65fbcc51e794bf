package dev.koru.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.koru.api.ApiException;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Lineage;
import dev.koru.controller.proto.ModelRecord;
import dev.koru.controller.proto.RegisterModel;
import dev.koru.controller.proto.RollBack;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.SetBaseline;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Restores a backup from the middle of a random history, follows docs/backup.md, and compares the result with the lost state. */
class RestoreHistoryTest {
    @Test
    void recoveryKeepsRevocationsModelsAndRollbacksInRandomHistories() {
        List<String> violations = LongStream.range(0, Long.getLong("koru.historyCount", 300))
                .parallel()
                .boxed()
                .flatMap(seed -> new Recovery(seed).listViolations().stream().map(text -> "seed " + seed + ": " + text))
                .toList();

        assertThat(violations).isEmpty();
    }

    private static final class Recovery {
        private final ControllerState backup;
        private final ControllerState lost;
        private final List<String> violations = new ArrayList<>();
        private ControllerState state;

        Recovery(long seed) {
            OperatorHistory history = new OperatorHistory(seed);
            backup = continueHistory(history, 60, 2);
            lost = continueHistory(history, 10 + (int) (seed % 50), 3);
            SurvivingState survivor = new SurvivingState(lost);
            state = survivor.recoverRevocations(
                    Generations.createRecoveredState(survivor.updateBackup(backup, "node"), Instant.EPOCH),
                    Instant.EPOCH);
        }

        List<String> listViolations() {
            lost.getModelsList().stream()
                    .map(ModelRecord::getManifest)
                    .forEach(manifest -> state = apply(command ->
                            command.setRegisterModel(RegisterModel.newBuilder().setManifest(manifest))));
            BitSet cohortIds = Cohorts.intersect(
                    Cohorts.intersect(
                            Cohorts.findOccupied(backup.getInventory()), Cohorts.findOccupied(lost.getInventory())),
                    Lineages.findCohorts(lost.getLineages(), lineage -> lineage.getPromotionsCount() > 0));
            cohortIds.stream().filter(this::declareBaseline).boxed().toList().forEach(cohortId -> {
                checkRevocations(cohortId);
                checkRollback(cohortId);
            });
            return violations;
        }

        /** The manual exempts a model that the backup lists as rolled back, and that only a lost decision has given the cohort. */
        private boolean declareBaseline(int cohortId) {
            String digest = getKnownGoodDigest(lost, cohortId);
            Lineage saved = getLineage(backup, cohortId);
            if (saved.getRevokedDigestsList().contains(digest)
                    || (!Lineages.hasModel(saved, digest)
                            && Rollouts.findLatest(backup, digest)
                                    .filter(latest -> !Rollouts.isActive(latest)
                                            && latest.getState() != RolloutRecord.State.PROMOTED)
                                    .isPresent())) {
                return false;
            }
            try {
                state = apply(command -> command.setSetBaseline(
                        SetBaseline.newBuilder().setDigest(digest).addCohortIds(cohortId)));
                return true;
            } catch (ApiException refusal) {
                violations.add("cohort " + cohortId + " cannot declare " + digest + ": " + refusal.getMessage());
                return false;
            }
        }

        private void checkRevocations(int cohortId) {
            List<String> revoked = listRevokedDigests(cohortId);
            Lineage actual = getLineage(state, cohortId);
            if (!actual.getRevokedDigestsList().containsAll(revoked)
                    || Lineages.listFallbacks(actual).stream()
                            .filter(revoked::contains)
                            .anyMatch(digest -> !hasKeptBaseline(cohortId)
                                    || !Lineages.listFallbacks(actual)
                                            .equals(List.of(getLineage(lost, cohortId)
                                                    .getPromotions(0)
                                                    .getDigest())))) {
                violations.add("cohort " + cohortId + " has lost one of the revocations " + revoked);
            }
        }

        /** The rollback of the rollout that promoted the cohort's model must move it to another, if the backup has one before. */
        private void checkRollback(int cohortId) {
            String digest = getKnownGoodDigest(lost, cohortId);
            long rolloutId = Lineages.getPromotingRolloutId(getLineage(lost, cohortId));
            List<String> revoked = listRevokedDigests(cohortId);
            boolean hasFallback = getLineage(backup, cohortId).getPromotionsList().stream()
                    .takeWhile(promotion -> promotion.getRolloutId() != rolloutId)
                    .map(Lineage.Promotion::getDigest)
                    .filter(earlier -> !revoked.contains(earlier)
                            && !getLineage(backup, cohortId)
                                    .getRevokedDigestsList()
                                    .contains(earlier))
                    .reduce((earlier, later) -> later)
                    .filter(last -> !last.equals(digest))
                    .isPresent();
            boolean canReturnToBaseline = hasKeptBaseline(cohortId)
                    && getLineage(backup, cohortId).getPromotionsList().stream()
                            .noneMatch(promotion ->
                                    promotion.getDigest().equals(digest) && promotion.getRolloutId() != rolloutId);
            for (RolloutRecord rollout : state.getRolloutsList()) {
                if ((hasFallback || canReturnToBaseline)
                        && rollout.getId() == rolloutId
                        && Rollouts.getMemberCohorts(rollout).get(cohortId)) {
                    String next = getKnownGoodDigest(
                            apply(command ->
                                    command.setRollBack(RollBack.newBuilder().setRollout(rollout.getName()))),
                            cohortId);
                    if (next.isEmpty() || next.equals(digest)) {
                        violations.add("the rollback of " + rollout.getName() + " leaves cohort " + cohortId + " on '"
                                + next + "'");
                    }
                }
            }
        }

        /** Returns whether the lost state has the backup's first baseline as a fallback. A rollback keeps it even if it is revoked. */
        private boolean hasKeptBaseline(int cohortId) {
            Lineage lineage = getLineage(lost, cohortId);
            Lineage.Promotion oldest = lineage.getPromotions(0);
            return oldest.getRolloutId() == 0
                    && Lineages.listFallbacks(lineage).contains(oldest.getDigest())
                    && getLineage(backup, cohortId).getPromotionsList().indexOf(oldest) == 0;
        }

        private List<String> listRevokedDigests(int cohortId) {
            return DesiredStates.getState(DesiredStates.buildAssignments(lost), cohortId)
                    .getRevokedDigestsList();
        }

        private ControllerState apply(UnaryOperator<Command.Builder> body) {
            return Commands.applyCommand(
                    state, body.apply(Commands.createCommand("admin")).build());
        }

        /** Returns the state after further commands, at log index {@code index} and with a gate plan for each monitored rollout. */
        private static ControllerState continueHistory(OperatorHistory history, int commandCount, int index) {
            IntStream.range(0, commandCount).forEach(count -> history.applyRandomCommand());
            ControllerState.Builder state = history.getState().toBuilder();
            state.getStampBuilder().setIndex(index);
            state.getRolloutsBuilderList().stream()
                    .filter(rollout -> Rollouts.isActive(rollout) || Rollouts.isWatched(rollout))
                    .forEach(rollout -> rollout.setGatePlan(ByteString.copyFromUtf8("plan")));
            return state.build();
        }

        private static Lineage getLineage(ControllerState state, int cohortId) {
            return Lineages.getLineage(state.getLineages(), cohortId);
        }

        private static String getKnownGoodDigest(ControllerState state, int cohortId) {
            return Lineages.findKnownGood(getLineage(state, cohortId))
                    .map(Lineage.Promotion::getDigest)
                    .orElse("");
        }
    }
}
