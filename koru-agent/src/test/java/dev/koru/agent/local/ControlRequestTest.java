package dev.koru.agent.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.MetricReading;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ControlRequestTest {
    private static final String REPORT =
            "{\"type\":\"report\",\"interval_millis\":100,\"working\":true,\"takeover_count\":2}";

    @Test
    void absentCountsAreZero() {
        assertThat(((ControlRequest.Report) parseLine(REPORT)).toHealthReport(reason -> {}))
                .isEqualTo(new HealthReport(100, true, 0, 0, 2, 0, 0));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            null                                          | expected an object
            {"type":"restart"}                            | whose type is
            {"type":"attach","version":3}                 | version is 3, expected 1 to 2
            {"type":"report","interval_millis":1}         | working: a value is required
            {"type":"failed","digest":"../x"}             | digest
            {"type":"running","digest":null,"model":"a"}  | model: unknown field
            """)
    void refusalNamesTheCause(String line, String expectedMessage) {
        assertThatThrownBy(() -> parseLine(line))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Property(seed = "1", tries = 3000)
    void mutatedLineIsParsedOrRefused(
            @ForAll @IntRange(max = 60) int offset, @ForAll @Size(max = 6) byte[] replacement) {
        byte[] line = REPORT.getBytes(StandardCharsets.UTF_8);
        System.arraycopy(replacement, 0, line, offset, replacement.length);
        Throwable failure = catchThrowable(() -> ControlRequest.parse(line));
        assertThat(Stream.ofNullable(failure)).allMatch(IllegalArgumentException.class::isInstance);
    }

    private static ControlRequest parseLine(String line) {
        return ControlRequest.parse(line.getBytes(StandardCharsets.UTF_8));
    }

    @Test
    void invalidMetricCostsOnlyItself() {
        List<String> omissions = new ArrayList<>();
        String metrics = """
                ,"collision_count":1,"color":"red","counters":{"Drops":1,"jam_count":-1,"slip_count":2},
                "values":{"cycle_seconds":[4.5,null,6],"load_kilograms":0.5}}""";

        HealthReport report =
                ((ControlRequest.Report) parseLine(REPORT.replace("}", metrics))).toHealthReport(omissions::add);

        assertThat(report.takeoverCount()).isEqualTo(2);
        assertThat(report.readings())
                .containsExactly(
                        MetricReading.ofCount("slip_count", 2),
                        MetricReading.ofCount("collision_count", 1),
                        MetricReading.ofValue("cycle_seconds", 4.5),
                        MetricReading.ofValue("cycle_seconds", 6),
                        MetricReading.ofValue("load_kilograms", 0.5));
        assertThat(String.join("\n", omissions))
                .hasLineCount(4)
                .contains("Drops", "jam_count", "color", "cycle_seconds");
    }
}
