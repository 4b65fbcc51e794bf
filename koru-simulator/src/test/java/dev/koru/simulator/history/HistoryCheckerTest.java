package dev.koru.simulator.history;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HistoryCheckerTest {
    @Test
    void countsEveryViolationOfAFleetThatIsCheckedInParallel() {
        HistoryFixture history = new HistoryFixture();
        history.robotCount = 50_000;
        history.switchModel(100, HistoryFixture.CANDIDATE);

        assertThat(history.checkHistory().getCount(Rule.STALE_ACTIVATION)).isEqualTo(50_000);
    }
}
