package dev.koru.benchmark.peers;

import dev.koru.gate.count.PartitionCounter;
import dev.koru.simulator.fleet.FleetLayout;
import dev.koru.simulator.fleet.FleetLayout.Cohort;
import dev.koru.simulator.fleet.HealthSink;
import dev.koru.simulator.scenario.MetricTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Records the takeovers and working time of a stage that starts at time 0, as the {@link CountSeries} that peer rules read. */
final class SeriesRecorder implements HealthSink {
    static final List<Integer> DEBOUNCE_SECONDS = List.of(0, 120, 900);
    /** Rates are summed as integers, so that a group with no working robot expects exactly zero. */
    private static final double RATE_SCALE = 1e12;

    /** Debouncing starts this long before the stage, so that repeats of an earlier incident do not count. */
    private static final int REPEAT_SECONDS = 10;

    private final FleetLayout layout;
    private final long[] scaledRates;
    private final int durationSeconds;
    private final Map<String, Group> groups = new LinkedHashMap<>();
    private final Map<Integer, List<Arm>> armsByCohort = new HashMap<>();
    private final Map<Peer.Rule, List<RunningMaximum>> statisticsByRule = new HashMap<>();
    private final BitSet working = new BitSet();
    private final int[][] nextCountableSeconds;
    private int nowSeconds;

    private record Group(Pooling pooling, Arm canaries, Arm controls) {}

    private static final class Arm {
        final double[][] counts;
        final double[] expected;
        final int resolutionSeconds;
        long scaledRate;
        int currentIndex;
        int remainingSeconds;

        Arm(Pooling pooling, int durationSeconds) {
            resolutionSeconds = pooling.getResolutionSeconds();
            int length = (durationSeconds - 1) / resolutionSeconds + 2;
            counts = new double[DEBOUNCE_SECONDS.size()][length];
            expected = new double[length];
        }

        void startSecond() {
            if (remainingSeconds == 0) {
                remainingSeconds = resolutionSeconds;
                currentIndex++;
                expected[currentIndex] = expected[currentIndex - 1];
                for (double[] series : counts) {
                    series[currentIndex] = series[currentIndex - 1];
                }
            }
            remainingSeconds--;
            expected[currentIndex] += scaledRate / RATE_SCALE;
        }
    }

    /** {@code baselineRates} holds each cohort's takeovers per working robot-second. */
    SeriesRecorder(FleetLayout layout, BitSet canaryCohorts, double[] baselineRates, int durationSeconds) {
        this.layout = layout;
        this.scaledRates = Arrays.stream(baselineRates)
                .mapToLong(rate -> Math.round(rate * RATE_SCALE))
                .toArray();
        this.durationSeconds = durationSeconds;
        nextCountableSeconds = new int[DEBOUNCE_SECONDS.size()][layout.getRobotCount()];
        canaryCohorts.stream().mapToObj(layout.getCohorts()::get).forEach(canary -> {
            addCanary("fleet", Pooling.FLEET, canary, canaryCohorts);
            addCanary("hardware " + canary.hardwareRevision(), Pooling.CLASS, canary, canaryCohorts);
            addCanary("task " + canary.task(), Pooling.CLASS, canary, canaryCohorts);
            addCanary("cohort " + canary.index(), Pooling.COHORT, canary, canaryCohorts);
        });
    }

    /** Returns the statistic of {@code rule} for each group of its pooling. The recording must have ended. */
    List<RunningMaximum> applyRule(Peer.Rule rule) {
        return statisticsByRule.computeIfAbsent(rule, this::computeStatistics);
    }

    private List<RunningMaximum> computeStatistics(Peer.Rule rule) {
        int debounceIndex = DEBOUNCE_SECONDS.indexOf(rule.debounceSeconds());
        return groups.values().stream()
                .filter(group -> group.pooling() == rule.pooling())
                .map(group -> new CountSeries(
                        group.pooling().getResolutionSeconds(),
                        group.canaries().counts[debounceIndex],
                        group.canaries().expected,
                        group.controls().counts[debounceIndex],
                        group.controls().expected))
                .map(rule.detector()::computeStatistic)
                .toList();
    }

    @Override
    public void advanceTime(long timeMillis) {
        nowSeconds = (int) (timeMillis / 1_000);
        if (nowSeconds > 0) {
            for (Group group : groups.values()) {
                group.canaries().startSecond();
                group.controls().startSecond();
            }
        }
    }

    @Override
    public void setRobotState(int robotIndex, boolean isWorking, boolean onCandidate) {
        if (working.get(robotIndex) != isWorking) {
            working.set(robotIndex, isWorking);
            long scaledRate = scaledRates[layout.getCohortOfRobot(robotIndex).index()];
            getArms(robotIndex).forEach(arm -> arm.scaledRate += isWorking ? scaledRate : -scaledRate);
        }
    }

    @Override
    public void markSilent(int robotIndex, boolean orderly) {
        setRobotState(robotIndex, false, false);
    }

    @Override
    public void addIncident(int robotIndex, int metric, boolean onCandidate, int ageSeconds) {
        // A silent robot has no working time in the series, so its incidents would bias them.
        if (metric != MetricTable.TAKEOVER
                || nowSeconds < -REPEAT_SECONDS
                || ageSeconds * 1_000L >= PartitionCounter.SILENCE_TIMEOUT_MILLIS) {
            return;
        }
        for (int debounceIndex = 0; debounceIndex < nextCountableSeconds.length; debounceIndex++) {
            if (nowSeconds >= nextCountableSeconds[debounceIndex][robotIndex]) {
                nextCountableSeconds[debounceIndex][robotIndex] = nowSeconds + DEBOUNCE_SECONDS.get(debounceIndex);
                for (Arm arm : getArms(robotIndex)) {
                    arm.counts[debounceIndex][arm.currentIndex] += nowSeconds > 0 ? 1 : 0;
                }
            }
        }
    }

    private List<Arm> getArms(int robotIndex) {
        return armsByCohort.getOrDefault(layout.getCohortOfRobot(robotIndex).index(), List.of());
    }

    private void addCanary(String groupName, Pooling pooling, Cohort canary, BitSet canaryCohorts) {
        Group group = groups.computeIfAbsent(
                groupName,
                name -> new Group(pooling, new Arm(pooling, durationSeconds), new Arm(pooling, durationSeconds)));
        for (Cohort cohort : layout.getSites().get(canary.siteIndex()).cohorts()) {
            List<Arm> arms = armsByCohort.computeIfAbsent(cohort.index(), index -> new ArrayList<>());
            if (cohort.equals(canary)) {
                arms.add(group.canaries());
            } else if (!canaryCohorts.get(cohort.index()) && !arms.contains(group.controls())) {
                arms.add(group.controls());
            }
        }
    }
}
