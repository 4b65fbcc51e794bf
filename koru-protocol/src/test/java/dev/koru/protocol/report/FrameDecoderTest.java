package dev.koru.protocol.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.SummaryBatch;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FrameDecoderTest {
    @ParameterizedTest
    @CsvSource({"900, 0", "15000, 14000"})
    void passesAnUnusualTimeInTransitOnWithTheStatus(long transitMillis, int expectedDelayMillis) throws IOException {
        ReportFrame frame = ReportFrame.newBuilder()
                .setStatus(RobotStatus.getDefaultInstance())
                .setSessionMillis(5000)
                .setStatusDelayMillis(77)
                .build();
        SummaryBatchWriter writer = new SummaryBatchWriter(1);

        writer.addFrame(0, 1, 0, new FrameDecoder(0).decodeFrame(frame, 5000 + transitMillis));

        assertThat(SummaryBatch.parseFrom(writer.finishBatch()).getChanges(0).getStatusDelayMillis())
                .isEqualTo(expectedDelayMillis);
    }
}
