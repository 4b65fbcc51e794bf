package dev.koru.count.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.koru.count.proto.CohortDay;
import dev.koru.count.proto.CohortHistory;
import dev.koru.count.proto.History;
import dev.koru.protocol.BuiltInMetrics;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FleetHistoryTest {
    private static final long HOUR_MILLIS = 3_600_000;

    @Test
    void rowsAreSummedByDayBackFromTheNewestAndOldOnesAreIgnored() {
        FleetHistory history = FleetHistory.fromRows(IntStream.range(0, 240)
                .mapToObj(hour -> createRow(3, hour * HOUR_MILLIS, 2))
                .toList());

        assertThat(history.getDays(3)).hasSize(8).allSatisfy(day -> {
            assertThat(day.getEventCounts(BuiltInMetrics.TAKEOVER)).isEqualTo(48);
            assertThat(day.getWorkingSeconds()).isEqualTo(2400);
        });
        assertThat(FleetHistory.fromBytes(history.toBytes()).getDays(3)).isEqualTo(history.getDays(3));
    }

    @Test
    void lastHistoryWinsInAMerge() {
        FleetHistory merged = FleetHistory.merge(List.of(
                FleetHistory.fromRows(List.of(createRow(1, 0, 5), createRow(2, 0, 5))),
                FleetHistory.fromRows(List.of(createRow(2, 0, 7)))));

        assertThat(merged.getDays(1).get(0).getEventCounts(BuiltInMetrics.TAKEOVER))
                .isEqualTo(5);
        assertThat(merged.getDays(2).get(0).getEventCounts(BuiltInMetrics.TAKEOVER))
                .isEqualTo(7);
    }

    @Test
    void invalidInputIsRefused() {
        byte[] dayWithoutCounts = History.newBuilder()
                .setFormatVersion(FleetHistory.FORMAT_VERSION)
                .addCohorts(CohortHistory.newBuilder().setCohortId(4).addDays(CohortDay.getDefaultInstance()))
                .build()
                .toByteArray();

        assertThatIllegalArgumentException()
                .isThrownBy(() -> FleetHistory.fromBytes(dayWithoutCounts))
                .withMessageContaining("cohort 4");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> FleetHistory.fromBytes(new byte[] {-1}))
                .withMessageContaining("Malformed history");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> createRow(1, 0, -1))
                .withMessageContaining("takeoverCount");
    }

    private static HistoryRow createRow(int cohortId, long startMillis, long takeoverCount) {
        return new HistoryRow(cohortId, startMillis, 100, takeoverCount, 0, 0, 0, 0, 0);
    }
}
