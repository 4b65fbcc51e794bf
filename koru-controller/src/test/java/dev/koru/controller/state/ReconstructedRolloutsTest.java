package dev.koru.controller.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.StoredSelector;
import dev.koru.controller.proto.StoredSpec;
import java.time.Instant;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Site a has the cohorts 0 to 3, and site b has 4 to 7. */
class ReconstructedRolloutsTest {
    private final StateFixture fixture = new StateFixture();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void eachSiteGetsTheSettingsOfItsReturnedRollout(boolean hasOneBaseline) {
        ControllerState backup = fixture.getState();
        fixture.promoteWatchedModel("first", "v2", spec -> selectSite(spec, "a").setShadow(true));
        fixture.promoteWatchedModel("second", "v2", spec -> selectSite(spec, "b"));
        restoreWithView(backup);

        if (hasOneBaseline) {
            fixture.setBaseline("v2", 0, 1, 4, 5);
        } else {
            Stream.of(0, 4, 1, 5).forEach(cohortId -> fixture.setBaseline("v2", cohortId));
        }

        assertThat(Rollouts.listMonitored(fixture.getState()))
                .extracting(RolloutRecord::getName, rollout -> rollout.getSpec().getShadow())
                .containsExactlyInAnyOrder(tuple("first", true), tuple("second", false));
        fixture.rollBack("second");
        assertThat(fixture.formatDesiredModels()).isEqualTo("v2 v2 - - v1 v1 - -");
    }

    @Test
    void promotionThatAViewShowsWithoutAWatchGetsNone() {
        ControllerState backup = fixture.getState();
        fixture.promoteWatchedModel("first", "v2", spec -> selectSite(spec, "a").setWatchSeconds(0));
        fixture.promoteWatchedModel("second", "v2", spec -> selectSite(spec, "b"));
        restoreWithView(backup);

        fixture.setBaseline("v2", 0, 4);

        assertThat(fixture.getState().getRolloutsList())
                .extracting(RolloutRecord::getName, RolloutRecord::getTargetCohortIdsList)
                .containsExactly(tuple("second", List.of(4)));
    }

    @Test
    void returnedRolloutOutlastsASecondRestoreOnTheSameNode() {
        ControllerState backup = fixture.getState();
        fixture.promoteWatchedModel("release", "v2", spec -> spec.setWarmUpSeconds(30));
        restoreWithView(backup);
        restoreWithView(backup);

        fixture.setBaseline("v2", 0);

        assertThat(fixture.getRollout("release").getSpec().getWarmUpSeconds()).isEqualTo(30);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void rolloutThatNoNodeReturnsGetsTheSettingsOfTheLatestOne(boolean shadow) {
        fixture.promoteWatchedModel("earlier", "v2", spec -> spec.setShadow(shadow));
        fixture.setState(Generations.createRecoveredState(fixture.getState(), Instant.EPOCH));

        fixture.setBaseline("v3", 0, 1, 2, 3, 4, 5, 6, 7);

        assertThat(Rollouts.listMonitored(fixture.getState()))
                .extracting(RolloutRecord::getName, rollout -> rollout.getSpec().getShadow())
                .containsExactly(tuple("restored-2", shadow));
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void firstRolloutThatNoNodeReturnsStaysInShadowMode() {
        ControllerState backup = fixture.getState();
        fixture.promoteWatchedModel("release", "v2", spec -> spec.setShadow(true));
        fixture.setState(Generations.createRecoveredState(backup, Instant.EPOCH));

        fixture.setBaseline("v2", 0);

        StoredSpec spec = fixture.getRollout("restored-1").getSpec();
        assertAll(() -> assertThat(spec.getShadow()).isTrue());
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void downgradeThatOnlyAViewReturnsIsWatched() {
        fixture.promoteWatchedModel("release", "v2", UnaryOperator.identity());
        ControllerState backup = fixture.getState();
        fixture.promoteWatchedModel("downgrade", "v1", UnaryOperator.identity());
        restoreWithView(backup);

        fixture.setBaseline("v1", 0);

        assertAll(() -> assertThat(Rollouts.listMonitored(fixture.getState()))
                .extracting(RolloutRecord::getName)
                .contains("downgrade"));
    }

    @Test
    void baselineOfAModelFromTheHistoryAddsNoRollout() {
        fixture.setState(Generations.createRecoveredState(fixture.getState(), Instant.EPOCH));

        fixture.setBaseline("v1", 0, 1);

        assertThat(fixture.getState().getRolloutsList()).isEmpty();
    }

    /** Restores {@code backup} with only what a view of the present state has. */
    private void restoreWithView(ControllerState backup) {
        ControllerState survivor = fixture.getState().toBuilder()
                .setStamp(fixture.getState().getStamp().toBuilder().setIndex(9))
                .build();
        ControllerState restored = Generations.createRecoveredState(
                backup, Instant.EPOCH, survivor.getStamp().getGeneration() + 1);
        fixture.setState(new SurvivingState(survivor).recoverRevocations(restored, Instant.EPOCH));
    }

    private static StoredSpec.Builder selectSite(StoredSpec.Builder spec, String site) {
        return spec.setSelector(StoredSelector.newBuilder().addSites(site));
    }
}
