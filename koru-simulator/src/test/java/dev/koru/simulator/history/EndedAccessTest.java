package dev.koru.simulator.history;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EndedAccessTest {
    private final HistoryFixture history = new HistoryFixture();

    @Test
    void acceptsContactUntilTheRevocation() {
        history.revocationMillis.put("robot", 5_000L);
        history.addEvent(9_000).setContactLostSinceMillis(4_900);

        assertThat(history.findBrokenRules()).isEmpty();
    }

    @Test
    void rejectsALaterLeaseRenewal() {
        history.revocationMillis.put("robot", 5_000L);
        history.addEvent(9_000).setContactLostSinceMillis(5_100);

        assertThat(history.findBrokenRules()).containsExactlyInAnyOrder(Rule.REVOKED_ROBOT_SERVED);
    }

    @Test
    void rejectsALaterGrant() {
        history.revocationMillis.put("robot", 5_000L);
        history.receiveGrant(5_100, 5_120);

        assertThat(history.findBrokenRules()).containsExactlyInAnyOrder(Rule.REVOKED_ROBOT_SERVED);
    }
}
