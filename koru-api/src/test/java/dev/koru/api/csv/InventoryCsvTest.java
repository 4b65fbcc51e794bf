package dev.koru.api.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.api.ApiException;
import dev.koru.api.fleet.ImportOptions;
import dev.koru.api.fleet.InventoryRow;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class InventoryCsvTest {
    private static final String HEADER = "robot_id,site,hardware_revision,task\n";
    private static final String CLEAN = HEADER + "007,Köln,rev-a,pick\nr2,Köln,rev-b,tote\n";
    private static final List<InventoryRow> EXPECTED =
            List.of(new InventoryRow("007", "Köln", "rev-a", "pick"), new InventoryRow("r2", "Köln", "rev-b", "tote"));

    @Test
    void writesTheLabelsOfEachCohort() throws IOException {
        List<String> labels = List.of("region=eu", "zone=a", "zone=b=c");
        List<InventoryRow> robots = List.of(
                new InventoryRow("r1", "bonn", "rev-a", "pick", labels),
                new InventoryRow("r2", "bonn", "rev-a", "pick", labels),
                new InventoryRow("r3", "oslo", "rev-a", "pick"));

        assertThat(InventoryCsv.read(new ByteArrayInputStream(InventoryCsv.format(robots))))
                .isEqualTo(robots);
        assertThatThrownBy(() -> InventoryCsv.format(robots.subList(0, 1))).hasMessageContaining("zone=b=c");
    }

    static Stream<String> listEquivalentFiles() {
        return Stream.of(
                CLEAN,
                "\ufeff" + CLEAN,
                CLEAN.strip(),
                CLEAN.replace("\n", "\r\n"),
                CLEAN.replace("\n", "\r"),
                CLEAN.replace(',', ';'),
                CLEAN.replace(',', '\t'),
                CLEAN.replace(",", " , "),
                CLEAN.replace("\n", ",,\n,,,,\n\n"),
                CLEAN.replace("ö", "o\u0308"),
                CLEAN.replaceAll("[^,\n]+", "\"$0\""),
                "sep=;\nFleet export\n\n" + CLEAN.replace(',', ';'),
                "Task,Notes,Robot ID,Hardware Revision,SITE\npick,\"two\nlines\",007,rev-a,Köln\ntote,,r2,rev-b,Köln\n");
    }

    @ParameterizedTest
    @MethodSource("listEquivalentFiles")
    void readsSpreadsheetVariantsLikeTheCleanFile(String text) throws IOException {
        assertThat(readInventory(text.getBytes(UTF_8))).isEqualTo(EXPECTED);
    }

    @Test
    void readsUtf16WithByteOrderMark() throws IOException {
        assertThat(readInventory(("\ufeff" + CLEAN).getBytes(StandardCharsets.UTF_16LE)))
                .isEqualTo(EXPECTED);
    }

    @Test
    void rejectsLegacyEncoding() {
        assertThatThrownBy(() -> readInventory(CLEAN.getBytes(StandardCharsets.ISO_8859_1)))
                .hasMessageContaining("not UTF-8");
    }

    static Stream<Arguments> listInvalidFiles() {
        return Stream.of(
                Arguments.of("", "expected a CSV header"),
                Arguments.of(HEADER, "no rows"),
                Arguments.of("robot_id,site,task\nr1,a,pick\n", "missing: hardware_revision"),
                Arguments.of("site," + CLEAN, "column site more than once"),
                Arguments.of(CLEAN + "\nr2,Bonn,rev-a,pick\n", "line 5: robot_id 'r2' is a duplicate of line 3"),
                Arguments.of(("Title\n" + CLEAN + "r3,Bonn,rev-a\n").replace("\n", "\r\n"), "line 5: task is empty"),
                Arguments.of((CLEAN + "r3,,rev-a,pick\n").replace(',', '\t'), "line 4: site is empty"),
                Arguments.of(CLEAN + "r3,Bonn, West,rev-a,pick\n", "line 4: the row has 5 values"),
                Arguments.of(
                        "robot_id,site,hardware_revision,task,cold\nr1,a,b,c,yes\nr2,d,b,c,Yes\n",
                        "line 3: cold 'Yes' differs from the earlier 'yes'"),
                Arguments.of(
                        "robot_id,site,hardware_revision,task,cold\nr1,a,b,c,#N/A\n",
                        "line 2: cold '#N/A' is a spreadsheet error"),
                Arguments.of(CLEAN + "r3,köln,rev-a,pick\n", "differs from the earlier 'Köln'"),
                Arguments.of(CLEAN + "r3,Köln,rev-a,ｐｉｃｋ.\n", "differs from the earlier 'pick'"),
                Arguments.of(CLEAN + "1.23E+11,Bonn,rev-a,pick\n", "spreadsheet rounded"),
                Arguments.of(CLEAN + "r3,#N/A,rev-a,pick\n", "spreadsheet error value"),
                Arguments.of(CLEAN + "r3,Bo\u200bnn,rev-a,pick\n", "U+200B"),
                Arguments.of(CLEAN + HEADER, "line 4: site 'site' repeats the header"),
                Arguments.of(CLEAN + "r3,\"Bonn,rev-a,pick\n", "line 4: Missing closing quote"),
                Arguments.of(CLEAN + "r".repeat(129) + ",Bonn,rev-a,pick\n", "longer than 128"));
    }

    @ParameterizedTest
    @MethodSource("listInvalidFiles")
    void namesTheCauseOfAnError(String text, String expectedMessage) {
        assertThatThrownBy(() -> readInventory(text.getBytes(UTF_8)))
                .isInstanceOf(ApiException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void enforcesTheRowLimit() throws IOException {
        assertThat(InventoryCsv.readImport(
                                new ByteArrayInputStream(CLEAN.getBytes(UTF_8)), 2, new ImportOptions(false, false))
                        .robots())
                .isEqualTo(EXPECTED);
        assertThatThrownBy(() -> InventoryCsv.readImport(
                        new ByteArrayInputStream(CLEAN.getBytes(UTF_8)), 1, new ImportOptions(false, false)))
                .hasMessageContaining("more than 1 rows");
    }

    @Test
    void stopsReadingAnOversizedCell() {
        ByteArrayInputStream input = new ByteArrayInputStream((HEADER + "x".repeat(4_000_000)).getBytes(UTF_8));
        assertThatThrownBy(() -> InventoryCsv.read(input)).isInstanceOf(ApiException.class);
        assertThat(input.available()).isGreaterThan(3_000_000);
    }

    @Test
    void roundTripsLabelsThatNeedQuotes() throws IOException {
        List<InventoryRow> robots = List.of(new InventoryRow("#1", "Paris, \"Nord\"", "a;b", "=pick"));
        assertThat(readInventory(InventoryCsv.format(robots))).isEqualTo(robots);
    }

    @Property(seed = "1")
    void acceptsOrRejectsArbitraryRowsCleanly(@ForAll @Chars({'a', 'b', ',', '"', '\n', '\r', ' '}) String rows)
            throws IOException {
        try {
            assertThat(readInventory((CLEAN + rows).getBytes(UTF_8))).containsAll(EXPECTED);
        } catch (ApiException e) {
            assertThat(e).hasMessageStartingWith("line ");
        }
    }

    private static List<InventoryRow> readInventory(byte[] content) throws IOException {
        return InventoryCsv.read(new ByteArrayInputStream(content));
    }

    @Test
    void extraColumnsBecomeLabelsUnlessTheyDescribeSingleRobots() throws IOException {
        String csv = IntStream.range(0, 9)
                .mapToObj(index -> "r%d,bonn,rev-a,pick,SN%1$d,%s\n".formatted(index, index == 0 ? "night" : "day"))
                .collect(Collectors.joining("", "robot_id,site,hardware_revision,task,serial,Shift\n", ""));
        assertThat(InventoryCsv.read(new ByteArrayInputStream(csv.getBytes(StandardCharsets.UTF_8))))
                .extracting(InventoryRow::labels)
                .containsOnly(List.of("shift=day", "shift=night"));
    }
}
