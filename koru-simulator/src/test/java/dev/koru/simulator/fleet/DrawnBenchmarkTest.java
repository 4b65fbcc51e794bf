package dev.koru.simulator.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.api.report.HistoryRow;
import dev.koru.simulator.scenario.Disturbance;
import dev.koru.simulator.scenario.ScenarioLoader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DrawnBenchmarkTest {
    @TempDir
    Path directory;

    private static FleetModel createModel(String yaml, long seed) {
        return FleetModel.create(ScenarioLoader.parse(yaml), seed);
    }

    private static List<HistoryRow> generateHistory(String yaml, long seed) {
        return HistoryGenerator.generateRows(createModel(yaml, seed), Instant.EPOCH);
    }

    @Test
    void drawsFleetsWithTheirOwnTasksOfWhichSomeNeverPick() {
        List<List<HistoryRow>> fleets = IntStream.range(0, 10)
                .mapToObj(
                        seed -> generateHistory("{fleet: {robots: 2000, drawn: true}, history: {duration: 1h}}", seed))
                .toList();

        assertThat(fleets.stream()
                        .map(rows ->
                                rows.stream().map(HistoryRow::task).distinct().count())
                        .distinct())
                .hasSizeGreaterThan(3);
        assertThat(fleets.stream().flatMap(List::stream))
                .anyMatch(row -> row.events().takeovers() > 0 && row.events().pickAttempts() == 0);
    }

    @Test
    void drawsHarmInEveryScopeAndStage() {
        FleetModel fleet = createModel(
                "{fleet: {robots: 500}, evaluation: {watch_duration: 7d, drawn_harm: {min_factor: 3, max_factor: 10}}}",
                1);

        List<Disturbance> effects = IntStream.range(0, 200)
                .mapToObj(trial -> DrawnEffect.drawEffect(fleet.deriveTrial(trial))
                        .orElseThrow()
                        .disturbance())
                .toList();

        assertThat(effects).extracting(Disturbance::scope).contains(Disturbance.Scope.values());
        assertThat(effects).extracting(Disturbance::stage).containsOnly(1, 2, 3, 4);
        assertThat(effects)
                .allMatch(effect -> effect.addedPerHour() > 0 || (effect.factor() >= 3 && effect.factor() <= 10))
                .anyMatch(effect -> effect.onset().toHours() > 1);
    }

    @Test
    void drawsUnnamedScopesIndependently() {
        FleetModel model = createModel("effects: [{factor: 2, scope: cohort}, {factor: 2, scope: cohort}]", 1);
        BitSet canaries = new BitSet();
        canaries.set(0, 1_000);

        assertThat(model.createStageScript(1, canaries).getEntries())
                .extracting(StageScript.Entry::robots)
                .hasSize(2)
                .doesNotHaveDuplicates();
    }

    @Test
    void skipsToTheFirstHarmAndKeepsTheLaterIntervals() {
        StageScript script = createModel("effects: [{factor: 2, onset: 17s}, {factor: 3, onset: 20s}]", 1)
                .createStageScript(1, BitSet.valueOf(new long[] {1}))
                .skipToHarm();

        assertThat(script.getEntries())
                .extracting(script::getOnset)
                .containsExactly(Duration.ZERO, Duration.ofSeconds(3));
    }

    @Test
    void appliesAHistoryDisturbanceAcrossDays() {
        List<HistoryRow> rows = generateHistory("""
                fleet: {robots: 100, cohorts: 1}
                nuisance: {enabled: false}
                history: {duration: 3d, disturbances: [{factor: 3, onset: 12h, duration: 36h}]}
                """, 1);

        assertThat(rows)
                .extracting(row -> Math.round((double) row.events().takeovers() / 2_400))
                .containsExactly(2L, 3L, 1L);
    }

    @Test
    void worksEightyHoursAWeekOnASchedule() {
        List<HistoryRow> rows = generateHistory("""
                fleet: {robots: 1}
                nuisance:
                  schedules: {fraction: 1, shutdown: true}
                  idling: {mean_idle: 0s}
                  site_outages: {fraction: 0}
                """, 1);

        assertThat(rows.stream()
                        .mapToDouble(row -> (double) row.workingSeconds() / 3_600)
                        .sum())
                .isBetween(79.0, 80.0);
    }

    @Test
    void replaysARecordedTrace() throws IOException {
        String yaml = "{history: {duration: 1d}, evaluation: {trace: '%s'}}".formatted(directory.resolve("trace"));
        Files.writeString(directory.resolve("trace.cohorts"), "berlin,rev-a,pick,2\n");
        assertThatThrownBy(() -> createModel(yaml, 1)).hasMessageContainingAll("file not found", "trace.bin");
        int hourCount = 12 * 24;
        ByteBuffer rows = ByteBuffer.allocate(hourCount * 36);
        rows.asIntBuffer()
                .put(IntStream.range(0, hourCount)
                        .map(hour -> 3_600 * hour)
                        .flatMap(second -> IntStream.of(second, 1, 4, second + 60, 1, 0, second + 600, 1, 5))
                        .toArray());
        Files.write(directory.resolve("trace.bin"), rows.array());

        HistoryRow day = generateHistory(yaml, 1).get(0);

        assertThat(day.events().takeovers()).isEqualTo(24);
        assertThat(day.workingSeconds()).isBetween(14_399L, 14_402L);
    }
}
