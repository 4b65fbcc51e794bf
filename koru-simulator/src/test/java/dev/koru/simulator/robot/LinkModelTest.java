package dev.koru.simulator.robot;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LinkModelTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void opensAConnectionAfterTwoRoundTrips() {
        LinkModel link = new LinkModel(Duration.ofMillis(200), Map.of(), 0, List.of(), null);

        assertThat(link.drawDialMillis(random) + link.drawOneWayMillis(random)).isEqualTo(400);
    }

    @Test
    void addsTheDistanceOfEachGateway() {
        LinkModel link =
                new LinkModel(Duration.ofMillis(20), Map.of("far", Duration.ofMillis(200)), 0, List.of(), null);

        assertThat(link.selectGateway("far").drawOneWayMillis(random)).isEqualTo(110);
        assertThat(link.selectGateway("near").drawOneWayMillis(random)).isEqualTo(10);
    }

    @Test
    void delaysALostMessageByDoublingTimeouts() {
        LinkModel link = new LinkModel(Duration.ofMillis(200), Map.of(), 0.05, List.of(), null);

        long[] delays = LongStream.generate(() -> link.drawOneWayMillis(random))
                .limit(100_000)
                .sorted()
                .toArray();

        assertThat(List.of(delays[94_000], delays[96_000], delays[99_900])).containsExactly(100L, 500L, 1_300L);
    }

    @Test
    void queuesDownloadsButLetsSmallMessagesPass() {
        Bottleneck link = new Bottleneck(8, Duration.ofMillis(100), () -> 0);

        assertThat(link.reserveBytes(1_000_000)).isEqualTo(1_000);
        assertThat(link.reserveBytes(1_000_000)).isEqualTo(2_000);
        assertThat(link.reserveBytes(1_000)).isEqualTo(101);
    }
}
