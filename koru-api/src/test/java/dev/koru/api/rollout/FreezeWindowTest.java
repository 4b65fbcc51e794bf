package dev.koru.api.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.json.Json;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FreezeWindowTest {
    @ParameterizedTest
    @CsvSource({
        "22:00, 06:00, 2027-01-08T20:59:59Z, false", "22:00, 06:00, 2027-01-08T21:00:00Z, true",
                "22:00, 06:00, 2027-01-09T04:59:59Z, true", "22:00, 06:00, 2027-01-09T05:00:00Z, false",
        "22:00, 06:00, 2027-01-08T04:00:00Z, false", "22:00, 06:00, 2027-07-09T20:00:00Z, true",
                "08:00, 12:00, 2027-01-08T07:00:00Z, true", "08:00, 12:00, 2027-01-09T07:00:00Z, false",
        "00:00, 00:00, 2027-01-08T22:59:59Z, true", "00:00, 00:00, 2027-01-08T23:00:00Z, false"
    })
    void followsLocalTimeFromItsStartDay(String start, String end, Instant time, boolean expected) {
        FreezeWindow window =
                new FreezeWindow(List.of("Bonn"), ZoneId.of("Europe/Berlin"), List.of(DayOfWeek.FRIDAY), start, end);
        assertThat(window.isActive("Bonn", time)).isEqualTo(expected);
        assertThat(window.isActive("Lyon", time)).isFalse();
    }

    /** Berlin repeats 02:00 to 03:00 at 01:00 UTC on 2027-10-31, and skips that hour at 01:00 UTC on 2027-03-28. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            22:00,            02:30,            2027-10-30T20:00:00Z, 2027-10-31T01:30:00Z
            02:30,            06:00,            2027-10-31T00:30:00Z, 2027-10-31T05:00:00Z
            02:30,            06:00,            2027-03-28T01:00:00Z, 2027-03-28T04:00:00Z
            22:00:00,         02:30:00,         2027-03-27T21:00:00Z, 2027-03-28T01:00:00Z
            2027-12-20,       2028-01-06,       2027-12-19T23:00:00Z, 2028-01-06T23:00:00Z
            2027-12-24,       2027-12-24,       2027-12-23T23:00:00Z, 2027-12-24T23:00:00Z
            2027-11-25T22:00, 2027-11-30 06:00, 2027-11-25T21:00:00Z, 2027-11-30T05:00:00Z
            """)
    void isActiveWithoutInterruption(String start, String end, Instant expectedStart, Instant expectedEnd) {
        FreezeWindow window = new FreezeWindow(List.of(), ZoneId.of("Europe/Berlin"), List.of(), start, end);

        assertThat(Stream.iterate(expectedStart, expectedEnd::isAfter, time -> time.plusSeconds(60)))
                .allMatch(window::isActiveAt);
        assertThat(List.of(expectedStart.minusSeconds(1), expectedEnd)).noneMatch(window::isActiveAt);
    }

    @ParameterizedTest
    @CsvSource({
        "2030-12-23T05:59:59Z, false",
        "2030-12-23T06:00:00Z, true",
        "2030-12-27T17:59:59Z, true",
        "2030-12-27T18:00:00Z, false"
    })
    void storedWindowWithUnknownZoneIsActiveAtEveryOffset(Instant time, boolean expected) {
        FreezeWindow window = Json.MAPPER.convertValue(
                Map.of("time_zone", "America/Atlantis", "start", "2030-12-24", "end", "2030-12-26"),
                FreezeWindow.class);

        assertThat(window.isActiveAt(time)).isEqualTo(expected);
    }
}
