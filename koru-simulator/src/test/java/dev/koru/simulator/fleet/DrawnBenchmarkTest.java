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
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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

        assertThat(effects)
                .extracting(Disturbance::scope)
                .containsAll(EnumSet.complementOf(EnumSet.of(Disturbance.Scope.LABEL)));
        assertThat(effects).extracting(Disturbance::stage).containsOnly(1, 2, 3, 4);
        assertThat(effects)
                .allMatch(effect -> effect.addedPerHour() > 0 || (effect.factor() >= 3 && effect.factor() <= 10))
                .anyMatch(effect -> effect.onset().toHours() > 1);
    }

    @Test
    void drawsSeveralMetricsWithoutChangingTheScopeOrOnset() {
        String yaml = "{fleet: {robots: 500}, evaluation: {drawn_harm: {min_factor: 3, max_factor: 10%s}}}";
        FleetModel single = createModel(yaml.formatted(""), 1);
        FleetModel several = createModel(yaml.formatted(", min_metrics: 2, max_metrics: 4"), 1);
        Set<Integer> metricCounts = new HashSet<>();

        for (int trial = 0; trial < 50; trial++) {
            DrawnEffect expected =
                    DrawnEffect.drawEffect(single.deriveTrial(trial)).orElseThrow();
            DrawnEffect actual =
                    DrawnEffect.drawEffect(several.deriveTrial(trial)).orElseThrow();
            assertThat(actual.cohorts()).isEqualTo(expected.cohorts());
            assertThat(actual.disturbance().onset())
                    .isEqualTo(expected.disturbance().onset());
            assertThat(actual.disturbance().metrics())
                    .doesNotHaveDuplicates()
                    .containsAll(expected.disturbance().metrics());
            metricCounts.add(actual.disturbance().metrics().size());
        }

        assertThat(metricCounts).containsOnly(2, 3, 4);
    }

    @Test
    void harmsExactlyTheCohortsWithALabel() {
        FleetModel model = createModel("""
                fleet: {robots: 2000, sites: 20, labels: [{name: climate, shares: {ambient: 5, cold: 1}}]}
                effects: [{factor: 3, scope: label, name: climate=cold}]
                """, 1);
        FleetLayout layout = model.getLayout();

        BitSet harmedRobots =
                model.createStageScript(1, BitSet.valueOf(new long[] {1})).getHarmedRobots();

        assertThat(harmedRobots.stream()
                        .map(robot -> layout.getCohortOfRobot(robot).siteIndex())
                        .distinct())
                .hasSize(4);
        assertThat(IntStream.range(0, 2_000))
                .allMatch(robot -> harmedRobots.get(robot)
                        == layout.getLabels(layout.getCohortOfRobot(robot)).equals(List.of("climate=cold")));
        assertThat(layout.getCohorts())
                .isEqualTo(createModel("fleet: {robots: 2000, sites: 20}", 1)
                        .getLayout()
                        .getCohorts());
        assertThatThrownBy(() -> createModel("effects: [{factor: 3, scope: label, name: climate=cold}]", 1))
                .hasMessageContaining("effects[0].name must be one of the labels []");
    }

    @Test
    void startsOfflineHarmInTheWatchAfterItsSitesUplinkHasFailed() {
        FleetModel model = createModel("""
                fleet: {robots: 2000}
                evaluation: {watch_duration: 2d, drawn_harm: {min_factor: 3, max_factor: 10, scopes: [site], offline_for: 4h}}
                """, 1);

        List<StageScript.Entry> entries =
                model.createStageScript(4, BitSet.valueOf(new long[] {1})).getEntries();

        assertThat(entries).hasSize(2);
        assertThat(entries.get(1).disturbance().kind()).isEqualTo(Disturbance.Kind.OUTAGE);
        assertThat(entries.get(1).robots()).isEqualTo(entries.get(0).robots());
        assertThat(entries.get(1).disturbance().onset())
                .isPositive()
                .isLessThan(entries.get(0).disturbance().onset());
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
