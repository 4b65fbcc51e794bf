package dev.koru.agent.fencing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DownloadMeterTest {
    @Test
    void pausePublishesTheProgressSinceTheLastUpdate() {
        DownloadMeter meter = new DownloadMeter(1);
        meter.recordProgress(10, 1000, 0);
        meter.recordProgress(380, 1000, 4000);
        assertThat(meter.getStatus().getPercent()).isZero();

        meter.recordPause();

        assertThat(meter.getStatus().getPercent()).isEqualTo(38);
    }
}
