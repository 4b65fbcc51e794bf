package dev.koru.gate.experiment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.koru.count.history.FleetHistory;
import dev.koru.gate.design.GateCohort;
import dev.koru.gate.design.Layout;
import dev.koru.gate.design.Planner;
import dev.koru.gate.proto.GateSpec;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DrawTest {
    private static final int DRAW_COUNT = 4000;

    private final RandomGenerator random = new SplittableRandom(1);
    private final Layout layout = new Layout(Planner.createPlan(
            GateSpec.getDefaultInstance(),
            IntStream.range(0, 41)
                    .mapToObj(id -> new GateCohort(id, id * id / 200, "a", "pick", 10))
                    .toList(),
            FleetHistory.EMPTY,
            0));
    private final int[] cohorts = layout.streamCohorts().toArray();

    @ParameterizedTest
    @ValueSource(doubles = {0.1, 0.5, 0.8})
    void givesExactPValuesForHeavyTailedScores(double share) {
        int[] scores = IntStream.generate(() -> (int) Math.min(300, 10 * Math.exp(random.nextGaussian())))
                .limit(cohorts.length)
                .toArray();
        long significantCount = Stream.generate(() -> Draw.drawShare(layout, cohorts, share, random))
                .limit(DRAW_COUNT)
                .filter(draw -> draw.computeUpperTail(Arrays.stream(draw.getCohorts())
                                .map(cohort -> scores[cohort])
                                .toArray())
                        <= 0.1)
                .count();
        assertThat((double) significantCount / DRAW_COUNT).isCloseTo(0.1, within(0.015));
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.1, 0.5, 0.8})
    void paysOneOnAverageIfTheLikelihoodsIgnoreTheDraw(double share) {
        double[] logLikelihoods = random.doubles(cohorts.length, 0, 0.7).toArray();
        double meanPayoff = Stream.generate(() -> Draw.drawShare(layout, cohorts, share, random))
                .limit(DRAW_COUNT)
                .mapToDouble(draw -> Math.exp(draw.computeLogPayoff(Arrays.stream(draw.getCohorts())
                        .mapToDouble(cohort -> logLikelihoods[cohort])
                        .toArray())))
                .average()
                .orElseThrow();
        assertThat(meanPayoff).isCloseTo(1, within(0.04));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 6})
    void drawsAThirdOfAFewCohortsWithFairPayoffs(int cohortCount) {
        List<Draw> draws = Stream.generate(
                        () -> Draw.fromRecord(Draw.drawThird(layout, Arrays.copyOf(cohorts, cohortCount), random)
                                .toRecord()
                                .build()))
                .limit(DRAW_COUNT)
                .toList();

        assertThat(draws.stream()
                        .mapToDouble(draw -> (double) draw.streamCanaryCohorts().count() / cohortCount)
                        .average()
                        .orElseThrow())
                .isCloseTo(1.0 / 3, within(0.03));
        assertThat(draws.stream()
                        .mapToDouble(draw -> Math.exp(draw.computeLogPayoff(Arrays.stream(draw.getCohorts())
                                .mapToDouble(cohort -> cohort == cohorts[0] ? 1 : 0)
                                .toArray())))
                        .average()
                        .orElseThrow())
                .isCloseTo(1, within(0.04));
    }

    @ParameterizedTest
    @CsvSource({"0.1, false", "0.5, false", "0.8, false", "0.1, true", "0.8, true"})
    void paysOneOnAverageAtAStoppingTimeIfTheEventsIgnoreTheDraw(double share, boolean omitsControls) {
        // Some cohorts have most of the events.
        int[] eventCohorts = random.doubles(60)
                .mapToInt(value -> (int) (value * value * cohorts.length))
                .toArray();
        double payoffSum = 0;
        for (int index = 0; index < 4 * DRAW_COUNT; index++) {
            Draw draw = Draw.drawShare(layout, cohorts, share, random);
            List<Integer> drawCohorts = Arrays.stream(draw.getCohorts()).boxed().toList();
            BitSet omittedRows = new BitSet();
            IntStream.range(0, draw.getDrawnCount())
                    .filter(row -> omitsControls && !draw.isCanary(row) && random.nextInt(4) == 0)
                    .forEach(omittedRows::set);
            FirstEventBet bet = new FirstEventBet(draw, omittedRows, 2);
            double logPayoff = 0;
            for (int event = 0; event < eventCohorts.length && logPayoff < 1; event++) {
                logPayoff = bet.addEvent(drawCohorts.indexOf(eventCohorts[event]));
            }
            payoffSum += Math.exp(logPayoff);
        }
        assertThat(payoffSum / (4 * DRAW_COUNT)).isCloseTo(1, within(0.03));
    }

    @Test
    void staysExactOnASampleOfItsRows() {
        int[] scores = IntStream.range(0, cohorts.length)
                .map(cohort -> 7 * cohort + random.nextInt(20))
                .toArray();
        List<Draw> samples = Stream.generate(
                        () -> Draw.drawShare(layout, cohorts, 0.1, random).sampleRows(20, random))
                .limit(DRAW_COUNT)
                .toList();
        assertThat(samples).allMatch(draw -> draw.getDrawnCount() == 20);
        long significantCount = samples.stream()
                .filter(draw -> draw.computeUpperTail(Arrays.stream(draw.getCohorts())
                                .map(cohort -> scores[cohort])
                                .toArray())
                        <= 0.1)
                .count();
        assertThat((double) significantCount / DRAW_COUNT).isCloseTo(0.1, within(0.015));
    }

    @Test
    void givesALoneCohortEitherModel() {
        long canaryCount = Stream.generate(() -> Draw.drawShare(layout, new int[] {3}, 0.5, random))
                .limit(DRAW_COUNT)
                .filter(draw -> draw.isCanary(0))
                .count();
        assertThat((double) canaryCount / DRAW_COUNT).isCloseTo(0.5, within(0.03));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 10, 100})
    void approximatesSmallTailsFromAbove(int blockSize) {
        ScoreDistribution distribution = new ScoreDistribution();
        for (int block = 0; block < 160; block++) {
            int[] scores = IntStream.generate(() -> (int) (4 * random.nextExponential()))
                    .limit(blockSize)
                    .toArray();
            scores[0] += blockSize == 2 ? 3 : 2;
            distribution.addBlock(scores, 0);
        }
        assertThat(distribution.convolveUpperTail()).isLessThan(1e-3);
        assertThat(distribution.approximateUpperTail() / distribution.convolveUpperTail())
                .isBetween(1.0, 1.15);
    }
}
