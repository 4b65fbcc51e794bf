package dev.koru.agent;

import static dev.koru.agent.FakeCluster.MODEL_A;
import static dev.koru.agent.FakeCluster.createCanaryState;
import static dev.koru.agent.FakeCluster.createStableState;
import static dev.koru.agent.SimulatedRobot.NORMAL_REPORT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.report.ReportCodec;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.protocol.wire.ReportFrame;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random decisions, crashes, torn writes, clock jumps and outages, and then a phase without faults. */
class AgentFaultTest {
    private static final List<ModelManifest> MODELS = IntStream.range(0, 200)
            .mapToObj(index -> FakeCluster.createManifest(new byte[index]))
            .toList();
    private static final long GRANT_TTL_NANOS = 1_000_000_000;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("koru.agent.seeds", 300));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsFencingAndReportInvariants(long seed) {
        new Trial(seed).run();
    }

    private record ReportId(long bootId, long sequence) {}

    private static final class Trial {
        private final FakeCluster cluster;
        private final SimulatedRobot robot;
        private final SplittableRandom random;
        private final Deque<ModelManifest> promotedModels = new ArrayDeque<>(List.of(MODEL_A));
        private final Set<String> everPromotedDigests = new HashSet<>(Set.of(MODEL_A.getDigest()));
        private final Map<String, Long> revocationNanos = new LinkedHashMap<>();
        private final Set<Long> confirmedRecallIds = new HashSet<>();
        private final Set<ReportId> durableReports = new HashSet<>();
        private final Map<ReportId, Long> submissionNanos = new HashMap<>();
        private ModelManifest candidate;
        private int rolloutCount;
        private long lastSequence;
        private long reportedKnownGoodId;
        private int readFrameCount;

        Trial(long seed) {
            cluster = new FakeCluster(seed);
            robot = new SimulatedRobot(cluster, "robot");
            random = cluster.simulation.getRandom().split();
            robot.switchObserver = this::checkSwitch;
        }

        void run() {
            robot.disconnect();
            robot.start();
            for (int step = 0; step < MODELS.size() - 1; step++) {
                submitReport();
                if (random.nextInt(4) == 0) {
                    makeDecision();
                }
                injectFault();
                cluster.simulation.tryRunUntil(
                        () -> !robot.machine.isRunning(), Duration.ofMillis(1L << random.nextInt(14)));
                if (!robot.machine.isRunning()) {
                    restartRobot();
                }
            }
            removeFaults();
            assertThat(robot.control.getRunningDigest()).isEqualTo(candidate.getDigest());
            checkReports();
        }

        private void submitReport() {
            robot.agent.submitReport(NORMAL_REPORT);
            submissionNanos.put(
                    new ReportId(robot.agent.getBootId(), ++lastSequence), cluster.simulation.getNanoTime());
        }

        private void makeDecision() {
            readStatuses();
            if (candidate == null && promotedModels.size() > 1 && random.nextInt(3) == 0) {
                revocationNanos.put(promotedModels.removeLast().getDigest(), cluster.simulation.getNanoTime());
            } else if (candidate == null) {
                candidate = MODELS.get(rolloutCount++);
            } else if (random.nextBoolean()) {
                revocationNanos.put(candidate.getDigest(), cluster.simulation.getNanoTime());
                candidate = null;
            } else {
                promotedModels.add(candidate);
                everPromotedDigests.add(candidate.getDigest());
                candidate = null;
            }
            publishState();
        }

        private void publishState() {
            DesiredState desired = candidate == null
                    ? createStableState(promotedModels.getLast())
                    : createCanaryState(promotedModels.getLast(), candidate, rolloutCount);
            cluster.publishState(desired.toBuilder()
                    .addAllRevokedDigests(revocationNanos.keySet())
                    .build());
        }

        private void injectFault() {
            switch (random.nextInt(24)) {
                case 0 -> robot.machine.kill();
                case 1 -> robot.machine.losePower();
                case 2, 3 -> robot.machine.getDisk().losePowerAfter(random.nextInt(12));
                case 4 -> robot.disconnect();
                case 5, 6, 7, 8 -> cluster.simulation.getNetwork().heal();
                case 9 -> cluster.simulation.getNetwork().resetConnections("robot");
                case 10 -> robot.machine.setWallClockOffset(Duration.ofDays(random.nextInt(-9999, 9999)));
                case 11 -> cluster.grantDelay = Duration.ofMillis(random.nextInt(1300));
                case 12 -> robot.switchTime = Duration.ofMillis(random.nextInt(2000));
                case 13 -> cluster.acknowledging = random.nextBoolean();
                case 14, 15 ->
                    cluster.publishDirective(cluster.directive.toBuilder()
                            .setStableSiteId(random.nextInt(4))
                            .setStableCohortId(random.nextInt(4)));
                default -> {}
            }
        }

        private void restartRobot() {
            long durableBeforeNanos =
                    cluster.simulation.getNanoTime() - Duration.ofMillis(10).toNanos();
            submissionNanos.forEach((report, timeNanos) -> {
                if (timeNanos < durableBeforeNanos) {
                    durableReports.add(report);
                }
            });
            submissionNanos.clear();
            lastSequence = 0;
            robot.start();
        }

        private void removeFaults() {
            robot.machine.losePower();
            restartRobot();
            cluster.simulation.getNetwork().heal();
            cluster.grantDelay = Duration.ZERO;
            cluster.acknowledging = true;
            candidate = MODELS.get(rolloutCount++);
            publishState();
            cluster.runSeconds(30);
        }

        private void checkSwitch(String digest) {
            readStatuses();
            if (revocationNanos.containsKey(digest)) {
                assertThat(confirmedRecallIds).doesNotContain(ModelDigests.toModelId(digest));
                if (!everPromotedDigests.contains(digest)) {
                    assertThat(cluster.simulation.getNanoTime() - revocationNanos.get(digest))
                            .isLessThan(GRANT_TTL_NANOS);
                }
            }
        }

        /** A robot confirms a recall by reporting an older known-good model than before. */
        private void readStatuses() {
            for (ReportFrame frame : cluster.frames.subList(readFrameCount, cluster.frames.size())) {
                if (frame.hasStatus() && frame.getStatus().getKnownGoodModelId() != reportedKnownGoodId) {
                    if (findModelIndex(frame.getStatus().getKnownGoodModelId()) < findModelIndex(reportedKnownGoodId)) {
                        confirmedRecallIds.add(reportedKnownGoodId);
                    }
                    reportedKnownGoodId = frame.getStatus().getKnownGoodModelId();
                }
            }
            readFrameCount = cluster.frames.size();
        }

        private static int findModelIndex(long modelId) {
            return MODELS.stream()
                    .map(model -> ModelDigests.toModelId(model.getDigest()))
                    .toList()
                    .indexOf(modelId);
        }

        private void checkReports() {
            Map<ReportId, Integer> siteIds = new HashMap<>();
            for (ReportBlock block : cluster.listBlocks()) {
                assertThat(block.getSiteId()).isBetween(0, 3);
                assertThat(block.getReports())
                        .isEqualTo(ReportCodec.encode(Collections.nCopies(block.getReportCount(), NORMAL_REPORT)));
                for (int index = 0; index < block.getReportCount(); index++) {
                    ReportId report = new ReportId(block.getBootId(), block.getFirstSequence() + index);
                    assertThat(siteIds.computeIfAbsent(report, key -> block.getSiteId()))
                            .isEqualTo(block.getSiteId());
                }
            }
            assertThat(durableReports).isNotEmpty().allMatch(siteIds::containsKey);
        }
    }
}
