package dev.koru.protocol.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.protocol.wire.ReportFrame;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FrameEncoderTest {
    /** Both sides start at time 0, and the gateway sends an acknowledgement at 1 s and another at 3 s. */
    @ParameterizedTest
    @CsvSource({"0, 0, 0", "0, 5000, 0", "1900, 0, 0", "0, 5000, 4000", "0, 0, 4000"})
    void addsTheTransitOfAFrameToItsAgesButNotThatOfOneAcknowledgement(
            long firstDelayMillis, long secondDelayMillis, long transitMillis) {
        FrameEncoder encoder = new FrameEncoder(0);
        encoder.onAcknowledgement(createAcknowledgement(1000), 1000 + firstDelayMillis);
        encoder.onAcknowledgement(createAcknowledgement(3000), 3000 + secondDelayMillis);

        ReportFrame frame = encoder.finishFrame(
                        ReportFrame.newBuilder()
                                .addBlocks(ReportBlock.newBuilder().setAgeMillis(6000)),
                        8000)
                .build();

        assertThat(new FrameDecoder(0)
                        .decodeFrame(frame, 8000 + transitMillis)
                        .getBlocks(0)
                        .getAgeMillis())
                .isBetween(6000 + transitMillis, 6010 + transitMillis);
    }

    private static Acknowledgement createAcknowledgement(long sessionMillis) {
        return Acknowledgement.newBuilder().setSessionMillis(sessionMillis).build();
    }
}
