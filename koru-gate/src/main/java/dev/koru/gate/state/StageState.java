package dev.koru.gate.state;

import dev.koru.gate.design.StageSchedule;
import dev.koru.gate.experiment.Observations;
import dev.koru.gate.experiment.Observations.Field;
import dev.koru.gate.experiment.Origin;
import dev.koru.gate.proto.BetRecord;
import dev.koru.gate.proto.StageRecord;
import dev.koru.gate.proto.TotalsRecord;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The durable state of the current stage, and the draws of all stages so far. */
public final class StageState {
    private static final String KEY = "stage";
    public static final String ORIGIN_KEY = KEY + Records.ORIGIN_KEY_SUFFIX;

    private final Observations observations;
    private final Records records;
    private final List<Experiment> draws;
    private final Experiment swap;
    private StageRecord record = StageRecord.getDefaultInstance();
    private StageSchedule schedule;
    private @Nullable Origin origin;

    StageState(Observations observations, Records records) {
        this.observations = observations;
        this.records = records;
        draws = IntStream.range(0, observations.getLayout().getSpec().getStagesCount())
                .mapToObj(index -> new Experiment("draw/" + index, observations, records))
                .toList();
        swap = new Experiment("swap", observations, records);
        schedule = new StageSchedule(observations.getLayout(), 0);
    }

    /** Returns -1 before the first stage. */
    public int getIndex() {
        return record.hasStageIndex() ? record.getStageIndex() : -1;
    }

    public StageRecord getRecord() {
        return record;
    }

    public StageSchedule getSchedule() {
        return schedule;
    }

    public boolean isPromoted() {
        return record.hasPromotionMillis();
    }

    public boolean isSwapping() {
        return record.hasSwapMillis();
    }

    /** Returns whether a canary of the current draw has left the rollout, and will therefore never switch. */
    public boolean hasLostCanary(Assignments assignments) {
        return !getExperiment().getPeriod().getDraw().streamCanaryCohorts().allMatch(assignments::isEligible);
    }

    /** Returns whether the stage states a limit, and none of its incident metrics has had an event. */
    public boolean awaitsFirstEvent() {
        return schedule.hasStatedLimit()
                && record.getEventlessMetricsCount() > 0
                && record.getEventlessMetricsCount()
                        == schedule.streamCertifiedMetrics().count();
    }

    public List<BetRecord> listPendingCertifications() {
        return record.getCertificationsList().stream()
                .filter(test -> test.getProgress() < 1)
                .toList();
    }

    /** Returns the time for which the stage has certainly lasted. */
    public long getElapsedMillis() {
        return getIndex() < 0
                ? 0
                : observations.getVerifiedMillisSince(record.getStartMillis(), record.getStartUnverifiedMillis());
    }

    /** Returns the experiments by stage index. */
    public List<Experiment> getDraws() {
        return draws;
    }

    /** Returns the experiment whose arms the stage's cohorts are in now. */
    public Experiment getExperiment() {
        return isSwapping() ? swap : draws.get(record.getStageIndex());
    }

    /** Returns the counts of all cohorts, in order, when the stage began or when they were first published. */
    public Origin getOrigin() {
        return origin == null ? readOrigin() : origin;
    }

    public void setRecord(StageRecord.Builder newRecord) {
        loadRecord(newRecord.build());
        records.writeRecord(KEY, record);
    }

    public void startStage(StageRecord.Builder newRecord) {
        swap.endPeriod();
        setRecord(newRecord);
        saveOrigin();
    }

    /** Reads the origin again if the stage began before its cohorts were published. */
    public void completeOrigin() {
        if (origin == null || origin.isIncomplete()) {
            saveOrigin();
        }
    }

    public void restore(Set<String> changedKeys) {
        if (changedKeys.contains(KEY)) {
            loadRecord(records.readRecord(KEY, StageRecord.parser()).orElseGet(StageRecord::getDefaultInstance));
        }
        if (changedKeys.contains(ORIGIN_KEY)) {
            origin = records.readRecord(ORIGIN_KEY, TotalsRecord.parser())
                    .map(totals -> new Origin(observations, listCohorts(), totals))
                    .orElse(null);
        }
        draws.forEach(draw -> draw.readRecords(changedKeys::contains));
        swap.readRecords(changedKeys::contains);
    }

    private void loadRecord(StageRecord newRecord) {
        record = newRecord;
        schedule = new StageSchedule(observations.getLayout(), record.getStageIndex());
    }

    private void saveOrigin() {
        origin = readOrigin();
        records.writeRecord(ORIGIN_KEY, origin.toRecord());
    }

    private Origin readOrigin() {
        return new Origin(
                observations, listCohorts(), Field.COUNTED, Field.CANDIDATE_COUNTED, Field.RAW, Field.CANDIDATE_RAW);
    }

    private int[] listCohorts() {
        return observations.getLayout().getMembers(observations.getLayout().getFleetScope());
    }
}
