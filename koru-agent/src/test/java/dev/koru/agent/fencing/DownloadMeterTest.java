package dev.koru.agent.fencing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DownloadMeterTest {
    @Test
    void resumedDownloadShowsItsStoredShareAtOnce() {
        DownloadMeter meter = new DownloadMeter(1);

        meter.recordProgress(600, 1000, 0);

        assertThat(meter.getStatus().getPercent()).isEqualTo(60);
    }

    @Test
    void pausePublishesTheProgressSinceTheLastUpdate() {
        DownloadMeter meter = new DownloadMeter(1);
        meter.recordProgress(10, 1000, 0);
        meter.recordProgress(380, 1000, 4000);
        assertThat(meter.getStatus().getPercent()).isEqualTo(1);

        meter.recordPause();

        assertThat(meter.getStatus().getPercent()).isEqualTo(38);
    }
}
