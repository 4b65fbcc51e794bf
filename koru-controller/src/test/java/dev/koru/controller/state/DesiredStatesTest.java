package dev.koru.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.controller.proto.ChangeRollout;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.protocol.wire.DesiredState;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Checks the directives after each command of random histories against the decisions that were saved. */
class DesiredStatesTest {
    private static final int COHORT_COUNT = 8;

    /** A gateway may skip any states, and a robot confirms a withdrawal only if it gets a later directive. */
    @Property(tries = 1000, seed = "2")
    void desiredStateNeverRecursAcrossAWithdrawal(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        StateFixture fixture = new StateFixture();
        int cohortId = random.nextInt(COHORT_COUNT);
        Set<DesiredState> earlierStates = new HashSet<>();
        Set<DesiredState> statesBeforeWithdrawal = new HashSet<>();
        for (int step = 0; step < 60; step++) {
            earlierStates.add(fixture.getDesiredState(cohortId));
            long withdrawalCount = countWithdrawals(fixture.getState(), cohortId);
            applyRandomCommand(fixture, random, step);
            if (countWithdrawals(fixture.getState(), cohortId) > withdrawalCount) {
                statesBeforeWithdrawal.addAll(earlierStates);
            }
            assertThat(statesBeforeWithdrawal).doesNotContain(fixture.getDesiredState(cohortId));
        }
    }

    @Test
    void listsTheHistoryBeforeTheFallbacks() {
        StateFixture fixture = new StateFixture();
        for (String model : List.of("second", "third", "fourth")) {
            fixture.registerModel(model, false);
            fixture.promoteModel(model, model);
        }

        assertThat(fixture.getDesiredState(0).getOlderFallbackDigestsList()).containsExactly("v1");
    }

    private static long countWithdrawals(ControllerState state, int cohortId) {
        return state.getRolloutsList().stream()
                .flatMap(rollout -> Withdrawal.listWithdrawals(state, rollout).stream())
                .filter(withdrawal -> withdrawal.cohortIds().get(cohortId))
                .count();
    }

    private static void applyRandomCommand(StateFixture fixture, SplittableRandom random, int step) {
        List<RolloutRecord> rollouts = fixture.getState().getRolloutsList();
        String anyRollout = rollouts.isEmpty()
                ? "none"
                : rollouts.get(random.nextInt(rollouts.size())).getName();
        String lastRollout =
                rollouts.isEmpty() ? "none" : rollouts.get(rollouts.size() - 1).getName();
        String model = "v" + random.nextInt(1, 4);
        int first = random.nextInt(COHORT_COUNT - 2);
        List<List<Integer>> stages = List.of(List.of(first, first + 1), List.of(first + 2));
        try {
            switch (random.nextInt(30)) {
                case 0, 1, 2, 3, 4, 5 -> fixture.startRollout("start" + step, model, false, stages);
                case 6, 7 -> fixture.startRollout("retry" + step, model, true, stages);
                case 8, 9, 10 -> fixture.rollBack(anyRollout);
                case 11, 12, 13 -> fixture.rollBack(anyRollout, first);
                case 14 -> fixture.recallModel(model);
                case 15, 16 -> fixture.registerModel(model, true);
                case 17 -> fixture.setState(Generations.createRecoveredState(fixture.getState(), Instant.EPOCH));
                default -> fixture.advanceRollout(lastRollout);
            }
        } catch (ApiException rejection) {
            assertThat(rejection.code()).isIn(ErrorCode.CONFLICT, ErrorCode.NOT_FOUND, ErrorCode.INVALID);
        }
    }

    @Test
    void freezeWindowCoversACohortThatCopiedThePromotion() {
        StateFixture fixture = new StateFixture();
        fixture.promoteModel("release", "v2");
        fixture.addSite("c", "pick");

        fixture.changeRollout(
                "release",
                change -> change.setFrozenSites(ChangeRollout.Sites.newBuilder().addSiteIds(2)));

        assertThat(fixture.getDesiredState(8).getFrozen()).isTrue();
        assertThat(fixture.getDesiredState(0).getFrozen()).isFalse();
    }
}
