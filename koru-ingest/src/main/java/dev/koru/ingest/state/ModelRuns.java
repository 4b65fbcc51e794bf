package dev.koru.ingest.state;

import dev.koru.ingest.proto.StoredModelChanges;
import dev.koru.ingest.proto.StoredModelChanges.Kind;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.RobotStatusPage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongToIntFunction;

/**
 * The periods in which a robot is known to have run each model, in time order. Statuses and reports can be added in any
 * order: each widens the run of its model, or splits the run of another one. Not thread-safe.
 */
final class ModelRuns {
    private final List<Run> runs = new ArrayList<>();
    private final RecentEvidence recent;

    /** The first and the last evidence of a model, in seconds since the epoch. */
    private static final class Run {
        final long modelId;
        final int cohortId;
        Kind kind = Kind.OBSERVED;
        long firstSeconds;
        long lastSeconds;

        Run(long modelId, int cohortId, long firstSeconds, long lastSeconds) {
            this.modelId = modelId;
            this.cohortId = cohortId;
            this.firstSeconds = firstSeconds;
            this.lastSeconds = lastSeconds;
        }

        Run withKind(Kind newKind) {
            kind = newKind;
            return this;
        }
    }

    ModelRuns(StoredModelChanges stored) {
        recent = new RecentEvidence(stored);
        long seconds = 0;
        for (int index = 0; index < stored.getElapsedSecondsCount(); index++) {
            seconds += stored.getElapsedSeconds(index);
            boolean hasDuration = index < stored.getDurationSecondsCount();
            runs.add(new Run(
                            stored.getModelIds(stored.getModelIndexes(index)),
                            stored.getCohortIds(index),
                            seconds,
                            seconds + (hasDuration ? stored.getDurationSeconds(index) : 0))
                    .withKind(hasDuration ? stored.getKinds(index) : Kind.OBSERVED));
        }
    }

    /**
     * The candidate of an agent that ended without a stop lasts up to {@code fallbackDelaySeconds} beyond its last evidence. An
     * observed change to a model of a lower {@code priority} is rounded up to the next second, instead of down.
     */
    List<RobotStatusPage.ModelChange> listChanges(long fallbackDelaySeconds, LongToIntFunction priority) {
        List<RobotStatusPage.ModelChange> changes = new ArrayList<>();
        for (int index = 0; index < runs.size(); index++) {
            Run run = runs.get(index);
            long delaySeconds = run.kind == Kind.FALLBACK ? fallbackDelaySeconds : 0;
            long startSeconds = (run.kind == Kind.RESUMED || run.kind == Kind.FALLBACK) && index > 0
                    ? Math.min(run.firstSeconds, runs.get(index - 1).lastSeconds + 1 + delaySeconds)
                    : run.firstSeconds;
            if (run.kind == Kind.OBSERVED
                    && index > 0
                    && runs.get(index - 1).kind != Kind.RETURN
                    && priority.applyAsInt(run.modelId) < priority.applyAsInt(runs.get(index - 1).modelId)) {
                startSeconds++;
            }
            if (run.kind != Kind.RETURN) {
                changes.add(ModelTimeline.createChange(startSeconds, run.modelId, run.cohortId).toBuilder()
                        .setUnobservedSeconds(Math.max(0, run.firstSeconds - startSeconds))
                        .build());
            }
        }
        return changes;
    }

    List<Long> listLastSeconds() {
        return runs.stream()
                .filter(run -> run.kind != Kind.RETURN)
                .map(run -> run.lastSeconds)
                .toList();
    }

    boolean isObserved(long seconds) {
        int index = findRunIndex(seconds);
        return index >= 0 && runs.get(index).lastSeconds >= seconds;
    }

    /**
     * Adds a status. It does not precede an earlier status of its boot, and the reports that have
     * overtaken it are added again, so that they date the return of their model.
     */
    void addOrderedStatus(
            long bootId, RobotStatus status, long sendSeconds, long nowSeconds, int cohortId, boolean retainsBacklog) {
        long seconds = recent.recordStatus(bootId, sendSeconds, nowSeconds, retainsBacklog);
        addStatus(seconds, nowSeconds, status.getRunningModelId(), cohortId, true);
        restoreLaterReports(seconds, status.getRunningModelId(), cohortId);
    }

    /** Adds the recent reports again that follow the evidence of {@code modelId} at {@code seconds}, which has split their run. */
    private void restoreLaterReports(long seconds, long modelId, int cohortId) {
        for (StoredModelChanges.ReportPeriod period : recent.listReportPeriods()) {
            if (period.getModelId() != modelId && period.getLastSeconds() > seconds + ModelTimeline.MAX_SKEW_SECONDS) {
                insertReports(
                        Math.max(period.getFirstSeconds(), seconds + 1),
                        period.getLastSeconds(),
                        period.getModelId(),
                        cohortId);
            }
        }
    }

    /** Returns true if the robot leaves its running model without its agent, or without contact. */
    static boolean needsLease(RobotStatus status) {
        return status.getRunningModelId() != 0 && status.getRunningModelId() != status.getKnownGoodModelId();
    }

    /**
     * Returns to the known-good model of {@code status}, whose agent had its last contact at {@code contactSeconds}, and had
     * ended by {@code endSeconds}. Its spooled reports can delay the return.
     */
    void addFallback(RobotStatus status, long contactSeconds, long endSeconds, int cohortId) {
        if (needsLease(status) && hasModel(runs.size() - 1, status.getRunningModelId())) {
            Run last = runs.get(runs.size() - 1);
            last.lastSeconds = Math.max(last.lastSeconds, Math.min(contactSeconds, endSeconds));
            if (last.lastSeconds < endSeconds) {
                runs.add(new Run(status.getKnownGoodModelId(), cohortId, endSeconds, endSeconds)
                        .withKind(Kind.FALLBACK));
            }
        }
    }

    /** Adds a status that arrived at {@code arrivalSeconds}. {@code nowSeconds} is the time of its log entry. */
    void addStatus(
            long arrivalSeconds, long nowSeconds, long modelId, int cohortId, boolean precedesOvertakingReports) {
        long seconds = arrivalSeconds;
        if (!runs.isEmpty()) {
            correctFutureRuns(arrivalSeconds, nowSeconds);
            Run last = runs.get(runs.size() - 1);
            // The status is the latest evidence, even if the wall clock has stepped back or its frame waited.
            if (last.kind == Kind.RETURN || last.lastSeconds > nowSeconds) {
                seconds = Math.max(seconds, last.lastSeconds);
            }
        }
        int index = findRunIndex(seconds);
        if (precedesOvertakingReports
                && index >= 0
                && !hasModel(index, modelId)
                && isOvertakenBy(runs.get(index), seconds)) {
            seconds = runs.get(index).firstSeconds - 1;
        }
        insertRun(new Run(modelId, cohortId, seconds, seconds), ModelTimeline.MAX_SKEW_SECONDS);
    }

    /** A status is dated by its arrival, so one from just before a switch can have the time of the first report after it. */
    private static boolean isOvertakenBy(Run run, long statusSeconds) {
        return run.kind == Kind.OBSERVED
                && statusSeconds - run.firstSeconds <= 1
                && run.lastSeconds > statusSeconds + ModelTimeline.MAX_SKEW_SECONDS;
    }

    /** Adds consecutive reports, of which the first and the last ended at the given times. */
    void addReports(long firstSeconds, long lastSeconds, long modelId, int cohortId, boolean ordersEvidence) {
        long startSeconds = firstSeconds;
        if (ordersEvidence) {
            recent.recordReports(firstSeconds, lastSeconds, modelId);
            // A status of another model that is dated just after the first report would end the run.
            long statusSeconds = Long.MIN_VALUE;
            for (Run run : runs) {
                if (run.modelId != modelId
                        && run.firstSeconds > firstSeconds
                        && run.lastSeconds <= firstSeconds + ModelTimeline.MAX_SKEW_SECONDS
                        && run.lastSeconds + ModelTimeline.MAX_SKEW_SECONDS < lastSeconds) {
                    statusSeconds = Math.max(statusSeconds, run.lastSeconds);
                }
            }
            startSeconds = statusSeconds == Long.MIN_VALUE ? firstSeconds : statusSeconds;
        }
        insertReports(startSeconds, lastSeconds, modelId, cohortId);
        restoreLaterReports(lastSeconds, modelId, cohortId);
    }

    /**
     * Applies to reports that have the model of the robot's latest status. A short run of another model,
     * which only its reports showed, must not remain the last one, because prompt reports add no further evidence.
     */
    void restoreRunningModel(long lastSeconds, long modelId, int cohortId) {
        Run last = runs.get(runs.size() - 1);
        if (last.kind == Kind.OBSERVED && last.modelId != modelId && last.lastSeconds <= lastSeconds + 1) {
            long seconds = Math.max(lastSeconds, last.lastSeconds);
            runs.add(new Run(modelId, cohortId, seconds, seconds).withKind(Kind.RESUMED));
        }
    }

    /**
     * Two starts of an agent, each before its model has loaded, give one run without a model. A period that splits it can have lasted until the
     * second start, because an agent saves that of a known-good model only once. {@code lastSeconds} is that period's last evidence.
     */
    void postponeRunWithoutModel(long lastSeconds) {
        int nextIndex = findRunIndex(lastSeconds) + 1;
        if (hasModel(nextIndex, 0) && runs.get(nextIndex).kind == Kind.RESUMED) {
            runs.get(nextIndex).kind = Kind.OBSERVED;
        }
    }

    private void insertReports(long firstSeconds, long lastSeconds, long modelId, int cohortId) {
        int index = findRunIndex(firstSeconds);
        boolean overlapsSwitch = hasModel(index - 1, modelId)
                && lastSeconds - runs.get(index).firstSeconds <= ModelTimeline.MAX_SKEW_SECONDS;
        if (!overlapsSwitch) {
            insertRun(new Run(modelId, cohortId, firstSeconds, lastSeconds), 0);
        }
    }

    /** Keeps later evidence from extending the runs before the robot's stay in another partition. */
    void addReturn(long seconds) {
        if (!runs.isEmpty() && runs.get(runs.size() - 1).kind != Kind.RETURN) {
            long returnSeconds = Math.max(seconds, runs.get(runs.size() - 1).lastSeconds);
            runs.add(new Run(runs.get(0).modelId, RobotState.NO_COHORT, returnSeconds, returnSeconds)
                    .withKind(Kind.RETURN));
        }
    }

    /** Keeps the last {@link ModelTimeline#MAX_CHANGE_COUNT} runs. */
    void removeOldestRuns() {
        while (runs.size() > ModelTimeline.MAX_CHANGE_COUNT
                && runs.stream().filter(run -> run.kind != Kind.RETURN).count() > ModelTimeline.MAX_CHANGE_COUNT) {
            runs.remove(0);
        }
    }

    /** Calls {@link #removeOldestRuns} first. */
    StoredModelChanges toStored() {
        removeOldestRuns();
        StoredModelChanges.Builder stored = StoredModelChanges.newBuilder();
        long previousSeconds = 0;
        for (Run run : runs) {
            ModelTimeline.appendChange(stored, run.firstSeconds - previousSeconds, run.modelId, run.cohortId);
            stored.addDurationSeconds(run.lastSeconds - run.firstSeconds).addKinds(run.kind);
            previousSeconds = run.firstSeconds;
        }
        recent.writeTo(stored);
        return stored.build();
    }

    /** A wall clock that was ahead has dated runs in the future, where they would precede no later status. */
    private void correctFutureRuns(long arrivalSeconds, long nowSeconds) {

        if (runs.get(runs.size() - 1).lastSeconds > nowSeconds + PartitionState.MAX_CLOCK_SKEW_MILLIS / 1000) {
            for (Run run : runs) {
                run.firstSeconds = Math.min(run.firstSeconds, arrivalSeconds);
                run.lastSeconds = Math.min(run.lastSeconds, arrivalSeconds);
            }
        }
    }

    /** An enclosing run resumes after {@code added} if it has evidence over {@code skewSeconds} later. */
    private void insertRun(Run added, long skewSeconds) {
        int index = findRunIndex(added.firstSeconds);
        if (isAfterCandidate(index, added)) {
            runs.get(++index).firstSeconds = added.firstSeconds;
        }
        long nextSeconds = index + 1 < runs.size() ? runs.get(index + 1).firstSeconds : Long.MAX_VALUE;
        added.lastSeconds = Math.min(added.lastSeconds, nextSeconds);
        if (hasModel(index, added.modelId)) {
            runs.get(index).lastSeconds = Math.max(runs.get(index).lastSeconds, added.lastSeconds);
            return;
        }
        if (index >= 0) {
            Run previous = runs.get(index);
            boolean precedesOwnRun = hasModel(index + 1, added.modelId)
                    && nextSeconds - added.lastSeconds <= ModelTimeline.MAX_SKEW_SECONDS;
            if (previous.lastSeconds > added.lastSeconds + skewSeconds && !precedesOwnRun) {
                runs.add(
                        index + 1,
                        new Run(previous.modelId, added.cohortId, previous.lastSeconds, previous.lastSeconds)
                                .withKind(Kind.RESUMED));
            }
            previous.lastSeconds = Math.min(previous.lastSeconds, added.firstSeconds);
        }
        if (hasModel(index + 1, added.modelId)) {
            added.lastSeconds = runs.remove(index + 1).lastSeconds;
        }
        runs.add(index + 1, added);
    }

    /** Returns true if {@code added} is evidence of another model, between the run at {@code index} and its fallback. */
    private boolean isAfterCandidate(int index, Run added) {
        return index >= 0
                && index + 1 < runs.size()
                && runs.get(index + 1).kind == Kind.FALLBACK
                && !hasModel(index, added.modelId)
                && added.firstSeconds > runs.get(index).lastSeconds;
    }

    /** Returns the index of the last run that has begun by {@code seconds}, or -1. */
    private int findRunIndex(long seconds) {
        int count = 0;
        while (count < runs.size() && runs.get(count).firstSeconds <= seconds) {
            count++;
        }
        return count - 1;
    }

    private boolean hasModel(int index, long modelId) {
        return index >= 0
                && index < runs.size()
                && runs.get(index).modelId == modelId
                && runs.get(index).kind != Kind.RETURN;
    }
}
