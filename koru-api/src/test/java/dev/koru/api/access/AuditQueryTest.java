package dev.koru.api.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.Stamp;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuditQueryTest {
    @ParameterizedTest
    @CsvSource({"robot-1, true", "robot-22, true", "robot-2, false"})
    void targetMatchesEachRobotOfARetirement(String target, boolean expected) {
        String robotIds = "robot-1, robot-22";
        AuditEntry entry =
                new AuditEntry(1, new Stamp(1, 1, 1), Instant.EPOCH, "admin", "fleet.retire", robotIds, "", robotIds);

        assertThat(new AuditQuery(0, null, null, null, null, null, target, null, false).matches(entry))
                .isEqualTo(expected);
    }
}
