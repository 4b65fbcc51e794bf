package dev.koru.controller.policy;

import static dev.koru.controller.policy.PolicyFixture.ADMIN;
import static dev.koru.controller.policy.PolicyFixture.LOCAL;
import static dev.koru.controller.policy.PolicyFixture.createRows;
import static dev.koru.controller.policy.PolicyFixture.selectSite;
import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ErrorCode;
import dev.koru.api.fleet.Selector;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenScopeTest {
    private final PolicyFixture fixture = new PolicyFixture();

    @Test
    void refusesTheRecallOfAModelThatNoCohortHas() {
        assertFails(ErrorCode.FORBIDDEN, "no cohort has model 'v2'", () -> fixture.recallModel(LOCAL, "v2"));
    }

    @Test
    void refusesTheRecallOfAModelThatAnotherSiteMayHaveInstalled() {
        fixture.startRollout(ADMIN, "local", "v2", selectSite(LOCAL), 50);
        fixture.importRows(ADMIN, createRows(400, 1, "site-1", "rev-new", "pick"));
        assertFails(ErrorCode.FORBIDDEN, "site-1/rev-new/pick", () -> fixture.recallModel(LOCAL, "v2"));

        fixture.setBaseline(ADMIN, "v1", Selector.ALL);
        fixture.recallModel(LOCAL, "v2");
        assertThat(fixture.countRobots("v2")).isZero();
    }

    @Test
    void refusesTheRecallOfAModelThatAWiderRolloutRejected() {
        fixture.startRollout(ADMIN, "wide", "v2", Selector.ALL, 50);
        fixture.rollBack(ADMIN, "wide", null);

        assertFails(ErrorCode.FORBIDDEN, "which excludes", () -> fixture.recallModel(LOCAL, "v2"));
    }

    @ParameterizedTest
    @ValueSource(strings = {ADMIN, LOCAL})
    void rollsBackNoSiteThatCopiedThePromotion(String starter) {
        fixture.startRollout(starter, "local", "v2", selectSite(LOCAL), 50);
        fixture.promoteRollout("local");
        fixture.importRows(ADMIN, createRows(0, 5, "annex", "rev-0", "pick"));
        // The gate adds the copy to the targets.
        fixture.cluster.runSeconds(5);

        assertFails(ErrorCode.FORBIDDEN, "annex/rev-0/pick", () -> fixture.rollBack(LOCAL, "local", null));
        assertFails(ErrorCode.FORBIDDEN, "annex", () -> fixture.rollBack(LOCAL, "local", selectSite("annex")));
        fixture.rollBack(LOCAL, "local", selectSite(LOCAL));
        assertThat(fixture.countRobots("v2")).isEqualTo(5);
    }
}
