package dev.koru.protocol.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockTotalsTest {
    private static final ByteString REPORTS = ReportCodec.encode(List.of(
            new HealthReport(300, true, 1, 2, 3, 4, 5), new HealthReport(1000, false, 10, 20, 30, 40, 100_000)));

    @Test
    void sumsEachField() {
        assertThat(BlockTotals.sumReports(new ReportCursor(REPORTS), 2))
                .isEqualTo(new BlockTotals(1000, 300, 11, 22, 33, 44, 100_005));
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 1, 3})
    void refusesWrongReportCount(int reportCount) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> BlockTotals.sumReports(new ReportCursor(REPORTS), reportCount));
    }
}
