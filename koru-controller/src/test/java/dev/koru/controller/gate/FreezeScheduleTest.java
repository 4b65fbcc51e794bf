package dev.koru.controller.gate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.rollout.FreezeWindow;
import dev.koru.protocol.wire.FleetTable;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.AbstractList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FreezeScheduleTest {
    private static final ZoneId ZONE = ZoneId.of("Europe/Berlin");
    private static final Instant START = Instant.parse("2027-03-26T00:00:00Z");

    @Test
    void agreesWithTheWindowsWhileTheClockStepsInBothDirections() {
        Random random = new Random(1);
        FleetTable table = createTable(4);
        List<FreezeWindow> windows = IntStream.range(0, 6)
                .mapToObj(index -> new FreezeWindow(
                        index == 5 ? List.of() : List.of("site-" + index % 4),
                        ZONE,
                        List.of(DayOfWeek.of(1 + random.nextInt(7)), DayOfWeek.SUNDAY),
                        LocalTime.ofSecondOfDay(60L * random.nextInt(1440)),
                        LocalTime.ofSecondOfDay(60L * random.nextInt(1440))))
                .toList();
        FreezeSchedule schedule = new FreezeSchedule(windows);

        for (int minute = 0; minute < 10_000; minute++) {
            Instant time = START.plusSeconds(60L * (minute - (minute % 97 == 0 ? 200 : 0)));
            assertThat(schedule.listFrozenSites(table, time))
                    .as("at %s", time)
                    .isEqualTo(IntStream.range(0, 4)
                            .filter(siteId ->
                                    windows.stream().anyMatch(window -> window.isActive("site-" + siteId, time)))
                            .boxed()
                            .toList());
        }
    }

    @Test
    void readsEachWindowOnceBetweenTwoChanges() {
        FreezeWindow window = new FreezeWindow(List.of(), ZONE, List.of(), "22:00", "23:00");
        AtomicInteger readCount = new AtomicInteger();
        FreezeSchedule schedule = new FreezeSchedule(new AbstractList<>() {
            @Override
            public FreezeWindow get(int index) {
                readCount.incrementAndGet();
                return window;
            }

            @Override
            public int size() {
                return 100;
            }
        });
        FleetTable table = createTable(310);
        readCount.set(0);

        IntStream.range(0, 600).forEach(second -> schedule.listFrozenSites(table, START.plusSeconds(second)));

        assertThat(readCount).hasValue(100);
    }

    private static FleetTable createTable(int siteCount) {
        FleetTable.Builder table = FleetTable.newBuilder();
        IntStream.range(0, siteCount).forEach(siteId -> table.addSitesBuilder().setName("site-" + siteId));
        return table.build();
    }
}
