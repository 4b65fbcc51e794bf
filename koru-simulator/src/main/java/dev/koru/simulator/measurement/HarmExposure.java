package dev.koru.simulator.measurement;

import dev.koru.simulator.history.Activation;
import dev.koru.simulator.history.RobotTimeline;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * How long the harmed robots ran the candidate after the onset, whether a probe, a lease or a rollback ended that.
 *
 * @param onsetToFirstRevertMs until each reachable harmed robot first began to leave the candidate
 * @param evidenceToFirstRevertMs the same from the reference gate's withdrawal of the robot's cohort, where that came first
 * @param returnedRobotCount the harmed robots that activated it again after that
 * @param maxReturnMs the longest time that one robot's returns added
 */
public record HarmExposure(
        Distribution onsetToFirstRevertMs,
        @Nullable Distribution evidenceToFirstRevertMs,
        int returnedRobotCount,
        long maxReturnMs,
        long robotSeconds) {

    /** Sums the activations of the harmed robots. Thread-safe. */
    static final class Collector {
        private final long scriptedOnsetMillis;
        private final long endMillis;
        private final LongStream.Builder firstRevertMillis = LongStream.builder();
        private final LongStream.Builder evidenceDelays = LongStream.builder();
        private int returnedRobotCount;
        private long maxReturnMillis;
        private long robotMillis;

        Collector(long scriptedOnsetMillis, long endMillis) {
            this.scriptedOnsetMillis = scriptedOnsetMillis;
            this.endMillis = endMillis;
        }

        /** {@code activations} are those of the candidate, in time order. */
        void addRobot(RobotTimeline robot, List<Activation> activations, long withdrawalMillis) {
            List<Activation> harmful = activations.stream()
                    .filter(activation -> activation.revertStartMillis() > scriptedOnsetMillis)
                    .toList();
            if (harmful.isEmpty() || scriptedOnsetMillis >= endMillis) {
                return;
            }
            // A robot that a probe had withdrawn before the onset has only returns.
            boolean withdrawn =
                    harmful.size() < activations.size() && harmful.get(0).startMillis() > scriptedOnsetMillis;
            List<Activation> returns = withdrawn ? harmful : harmful.subList(1, harmful.size());
            long revertMillis = Math.min(harmful.get(0).revertStartMillis(), endMillis);
            boolean timed = !withdrawn && robot.isReachable(scriptedOnsetMillis, revertMillis);
            long returnMillis =
                    returns.stream().mapToLong(this::computeHarmMillis).sum();
            synchronized (this) {
                if (timed) {
                    firstRevertMillis.accept(revertMillis);
                }
                if (timed && withdrawalMillis <= revertMillis) {
                    evidenceDelays.accept(revertMillis - withdrawalMillis);
                }
                returnedRobotCount += returns.isEmpty() ? 0 : 1;
                maxReturnMillis = Math.max(maxReturnMillis, returnMillis);
                robotMillis +=
                        harmful.stream().mapToLong(this::computeHarmMillis).sum();
            }
        }

        /** Returns null if no reachable robot was harmed. Must be called at most once. */
        synchronized @Nullable HarmExposure createExposure(long onsetMillis) {
            Distribution delays =
                    Distribution.summarizeValues(firstRevertMillis.build().map(millis -> millis - onsetMillis));
            return delays == null
                    ? null
                    : new HarmExposure(
                            delays,
                            Distribution.summarizeValues(evidenceDelays.build()),
                            returnedRobotCount,
                            maxReturnMillis,
                            robotMillis / 1_000);
        }

        private long computeHarmMillis(Activation activation) {
            return Math.max(
                    0,
                    Math.min(activation.endMillis(), endMillis)
                            - Math.max(activation.startMillis(), scriptedOnsetMillis));
        }
    }
}
