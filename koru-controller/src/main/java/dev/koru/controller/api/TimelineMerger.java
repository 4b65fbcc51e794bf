package dev.koru.controller.api;

import dev.koru.protocol.wire.RobotStatusPage;
import dev.koru.protocol.wire.RobotStatusPage.ModelChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Merges the model changes that several partitions have of one robot. */
final class TimelineMerger {
    /** The times of a status and of the reports around it can differ by this much. */
    private static final long MAX_SKEW_SECONDS = 5;

    private static final int NO_COHORT = -1;

    /** A change, and the time of the last evidence of its model. */
    private record Run(ModelChange change, long lastSeconds) {
        long getStartSeconds() {
            return change.getEpochSeconds();
        }

        Run withStart(long seconds) {
            return new Run(change.toBuilder().setEpochSeconds(seconds).build(), lastSeconds);
        }
    }

    private TimelineMerger() {}

    /** Each partition records the model with which the robot arrives, which need not be a change. */
    static List<ModelChange> mergeChanges(List<RobotStatusPage.Robot> records) {
        List<Run> runs = listRuns(records, false);
        List<Run> spooledRuns = listRuns(records, true);
        List<Run> allRuns = Stream.concat(runs.stream(), spooledRuns.stream()).toList();
        runs.replaceAll(run -> postponeInferredStart(run, allRuns));
        // Of the runs that start in one second, the one with later evidence has outlasted the others.
        runs.sort(Comparator.comparingLong(Run::getStartSeconds).thenComparingLong(Run::lastSeconds));
        spooledRuns.forEach(spooled -> insertSpooledRun(runs, spooled));
        return IntStream.range(0, runs.size())
                .filter(index -> index == 0
                        || runs.get(index).change.getModelId()
                                != runs.get(index - 1).change.getModelId())
                .mapToObj(index -> runs.get(index).change)
                .toList();
    }

    /** A partition has only spooled reports of a robot that had left its site before a split. */
    private static List<Run> listRuns(List<RobotStatusPage.Robot> records, boolean spooled) {
        List<Run> runs = new ArrayList<>();
        for (RobotStatusPage.Robot record : records) {
            if (spooled == (record.getCohortId() == NO_COHORT && !record.hasStatus())) {
                for (int index = 0; index < record.getModelChangesCount(); index++) {
                    ModelChange change = record.getModelChanges(index);
                    boolean hasEnd = index < record.getLastEvidenceEpochSecondsCount();
                    runs.add(new Run(
                            change, hasEnd ? record.getLastEvidenceEpochSeconds(index) : change.getEpochSeconds()));
                }
            }
        }
        runs.sort(Comparator.comparingLong(Run::getStartSeconds));
        return runs;
    }

    /** A partition dates a fallback by its last evidence of the candidate, of which another one can have later reports. */
    private static Run postponeInferredStart(Run run, List<Run> allRuns) {
        return run.withStart(allRuns.stream()
                .filter(other -> other.change.getModelId() != run.change.getModelId()
                        && other.getStartSeconds() <= run.getStartSeconds()
                        && other.lastSeconds < run.getStartSeconds() + run.change.getUnobservedSeconds())
                .mapToLong(other -> other.lastSeconds + 1)
                .reduce(run.getStartSeconds(), Math::max));
    }

    /** {@code spooled} overrides a change at about its start. The interrupted run resumes if it has later evidence. */
    private static void insertSpooledRun(List<Run> runs, Run spooled) {
        long resumeSeconds = spooled.lastSeconds + 1;
        Optional<Run> resumed = runs.stream()
                .takeWhile(run -> run.getStartSeconds() <= resumeSeconds)
                .reduce((earlier, later) -> later)
                .filter(run -> run.lastSeconds >= spooled.lastSeconds)
                .map(run -> run.withStart(resumeSeconds));
        runs.removeIf(run -> run.getStartSeconds() >= spooled.getStartSeconds()
                && run.getStartSeconds() <= spooled.getStartSeconds() + MAX_SKEW_SECONDS
                && run.getStartSeconds() < spooled.lastSeconds - MAX_SKEW_SECONDS);
        runs.add(spooled);
        resumed.ifPresent(runs::add);
        runs.sort(Comparator.comparingLong(Run::getStartSeconds));
    }
}
