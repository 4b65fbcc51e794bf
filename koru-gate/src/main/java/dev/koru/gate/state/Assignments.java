package dev.koru.gate.state;

import dev.koru.count.CohortCounts;
import dev.koru.count.ModelCounts;
import dev.koru.count.RobotGauge;
import dev.koru.gate.design.Layout;
import dev.koru.gate.experiment.Observations;
import dev.koru.gate.proto.AssignmentsRecord;
import dev.koru.protocol.wire.GateStep;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Which model each cohort is assigned, and when it switched. A probe's arm overrides a swap's, and that the stage. */
public final class Assignments {
    private static final String KEY_PREFIX = "cohorts/";
    private static final int COHORTS_PER_RECORD = 32;
    private static final long SWITCH_WINDOW_MILLIS = Duration.ofDays(7).toMillis();

    /** For this long after a switch, each robot that starts the candidate restarts its cohort's washout. */
    static final long MAX_SWITCH_MILLIS = Duration.ofHours(1).toMillis();

    private static final long MIN_PROBE_WASHOUT_MILLIS = 60_000;

    /** Ordinals are part of the stored format. */
    public enum Arm {
        NONE,
        OLD,
        CANDIDATE;

        public static Arm ofModel(boolean candidate) {
            return candidate ? CANDIDATE : OLD;
        }
    }

    private static final class State {
        Arm swapArm = Arm.NONE;
        Arm probeArm = Arm.NONE;
        Arm savedArm = Arm.NONE;
        long[] switchMillis = new long[0];
        boolean canary;
        boolean revertedByGate;
        boolean rolledBack;
        boolean excluded;
        boolean onCandidate;
        boolean switchedByProbe;
        long switchUnverifiedMillis;
        long washoutEndMillis;
        int peakCandidateRobotCount;

        /** Whether the assignment comes from the saved state, and no robot of the cohort has been seen to report since. */
        boolean robotsUnread;

        boolean isEligible() {
            return !revertedByGate && !rolledBack && !excluded;
        }

        Arm getArm() {
            return probeArm == Arm.NONE ? swapArm : probeArm;
        }

        boolean assignsCandidate(Arm arm) {
            return isEligible() && (arm == Arm.NONE ? canary : arm == Arm.CANDIDATE);
        }
    }

    private final Layout layout;
    private final Observations observations;
    private final Records records;
    private final State[] states;
    private final WarmUpTracker warmUps;
    private final BitSet changedCohorts = new BitSet();
    private BitSet destinationCohortIds = new BitSet();
    private long rolloutId;
    private IntConsumer listener = cohort -> {};

    Assignments(Observations observations, Records records) {
        layout = observations.getLayout();
        this.observations = observations;
        this.records = records;
        warmUps = new WarmUpTracker(observations);
        states = layout.streamCohorts().mapToObj(cohort -> new State()).toArray(State[]::new);
    }

    /** See {@link SavedRollout#rolloutId}. */
    public long getRolloutId() {
        return rolloutId;
    }

    /** See {@link SavedRollout#destinationCohortIds}. */
    public BitSet getDestinationCohortIds() {
        return destinationCohortIds;
    }

    /** Sets the receiver of each cohort whose assignment changes. */
    public void setListener(IntConsumer newListener) {
        listener = newListener;
    }

    public boolean isCanary(int cohort) {
        return states[cohort].canary;
    }

    /** Returns whether the rollout may still assign the candidate to {@code cohort}. */
    public boolean isEligible(int cohort) {
        return states[cohort].isEligible();
    }

    public boolean isExcluded(int cohort) {
        return states[cohort].excluded;
    }

    public boolean isRevertedByGate(int cohort) {
        return states[cohort].revertedByGate;
    }

    public boolean isOnCandidate(int cohort) {
        return states[cohort].onCandidate;
    }

    public boolean isProbed(int cohort) {
        return states[cohort].probeArm != Arm.NONE;
    }

    public boolean isSwapped(int cohort) {
        return states[cohort].swapArm != Arm.NONE;
    }

    /** Returns whether the end of its probe would move {@code cohort} to the candidate. */
    public boolean isHeldBackByProbe(int cohort) {
        return !isOnCandidate(cohort) && states[cohort].assignsCandidate(states[cohort].swapArm);
    }

    public boolean isInWashout(int cohort) {
        return observations.getTimeMillis() < states[cohort].washoutEndMillis || isWarmingUp(cohort);
    }

    /** Probed cohorts are no controls, because they were selected for their events. Ineligible ones may run the model of another rollout. */
    public boolean isControl(int cohort) {
        return isEligible(cohort) && !isOnCandidate(cohort) && !isProbed(cohort);
    }

    /** Returns whether {@code cohort} is in the part of its washout that the rollout's spec declares. */
    public boolean isInDeclaredWarmUp(int cohort) {
        State state = states[cohort];
        return isWarmingUp(cohort)
                || observations.getTimeMillis()
                        < state.washoutEndMillis
                                - getWashoutMillis(state)
                                + layout.getSpec().getWarmUpMillis();
    }

    /** Returns whether robots of {@code cohort} have just started the candidate, whatever its assignment. */
    public boolean isWarmingUp(int cohort) {
        return warmUps.isWarmingUp(cohort);
    }

    /** Returns the end of the washout that follows the last switch of {@code cohort}. Robots that switch late postpone it. */
    public long getWashoutEndMillis(int cohort) {
        return states[cohort].washoutEndMillis;
    }

    public long getProbeWashoutMillis() {
        return Math.max(MIN_PROBE_WASHOUT_MILLIS, layout.getSpec().getWarmUpMillis());
    }

    /** Returns the time since the gate last switched {@code cohort}; {@link Long#MAX_VALUE} if it never has. */
    public long getMillisSinceSwitch(int cohort) {
        long[] times = states[cohort].switchMillis;
        return times.length == 0 ? Long.MAX_VALUE : observations.getTimeMillis() - times[times.length - 1];
    }

    /** Returns the time of the first switch of {@code cohort} in the last 7 days; {@link Long#MAX_VALUE} if it had none. */
    public long getFirstSwitchMillis(int cohort) {
        return streamRecentSwitches(states[cohort]).findFirst().orElse(Long.MAX_VALUE);
    }

    /** Returns the times of the switches of {@code cohort} after {@code startMillis}, oldest first. */
    public long[] listSwitchMillis(int cohort, long startMillis) {
        return Arrays.stream(states[cohort].switchMillis)
                .filter(millis -> millis > startMillis)
                .toArray();
    }

    /** Returns the time for which {@code cohort} has been assigned the candidate since {@code sinceMillis}. */
    public long sumCandidateMillis(int cohort, long sinceMillis) {
        long[] times = states[cohort].switchMillis;
        boolean onCandidate = states[cohort].onCandidate;
        long endMillis = observations.getTimeMillis();
        long sum = 0;
        for (int index = times.length - 1; endMillis > sinceMillis; index--) {
            long startMillis = index < 0 ? sinceMillis : Math.max(sinceMillis, times[index]);
            sum += onCandidate ? endMillis - startMillis : 0;
            onCandidate = !onCandidate;
            endMillis = startMillis;
        }
        return sum;
    }

    public int countRemainingSwitches(int cohort) {
        int count = layout.getSpec().getSwitchLimit();
        for (long millis : states[cohort].switchMillis) {
            count -= isRecentSwitch(millis) ? 1 : 0;
        }
        return count;
    }

    public void addCanary(int cohort) {
        states[cohort].canary = true;
        applyChange(cohort, false);
    }

    public void setSwapArm(int cohort, Arm arm) {
        if (states[cohort].swapArm != arm) {
            states[cohort].swapArm = arm;
            applyChange(cohort, false);
        }
    }

    public void setProbeArm(int cohort, Arm arm) {
        setProbeArm(cohort, arm, true);
    }

    /** Without {@code probeWashout}, only the declared warm-up follows a switch. */
    public void setProbeArm(int cohort, Arm arm, boolean probeWashout) {
        if (states[cohort].probeArm != arm) {
            states[cohort].probeArm = arm;
            applyChange(cohort, probeWashout);
        }
    }

    /** Puts {@code cohort}, which a later rollout has just released, back into a probe's old arm without recording a switch. */
    public void resumeOldArm(int cohort) {
        states[cohort].probeArm = Arm.OLD;
        if (states[cohort].onCandidate) {
            startWashout(cohort);
        }
        applyChange(cohort, true);
    }

    /** Puts {@code cohort} on the old model for good. */
    public void revertCohort(int cohort) {
        states[cohort].revertedByGate = true;
        clearArms(cohort);
    }

    /** Returns whether the next step changes the arm of {@code cohort}. */
    public boolean hasUnsavedArm(int cohort) {
        return states[cohort].getArm() != states[cohort].savedArm;
    }

    public boolean hasChanges() {
        return !changedCohorts.isEmpty();
    }

    /** Adds the changes of arms to {@code step}, and writes the changed records. */
    public void moveChanges(GateStep.Builder step) {
        changedCohorts.stream().filter(this::hasUnsavedArm).forEach(cohort -> {
            states[cohort].savedArm = states[cohort].getArm();
            switch (states[cohort].savedArm) {
                case NONE -> step.addClearedArmCohortIds(layout.getCohortId(cohort));
                case OLD -> step.addOldArmCohortIds(layout.getCohortId(cohort));
                case CANDIDATE -> step.addCandidateArmCohortIds(layout.getCohortId(cohort));
            }
        });
        changedCohorts.stream()
                .map(cohort -> cohort / COHORTS_PER_RECORD)
                .distinct()
                .forEach(this::writeRecord);
        changedCohorts.clear();
    }

    public void restore(SavedRollout saved, Set<String> changedKeys) {
        destinationCohortIds = saved.destinationCohortIds();
        rolloutId = saved.rolloutId();
        BitSet reloadedRecords = new BitSet();
        IntStream.concat(
                        Records.streamKeyNumbers(changedKeys, KEY_PREFIX),
                        changedCohorts.stream().map(cohort -> cohort / COHORTS_PER_RECORD))
                .forEach(reloadedRecords::set);
        reloadedRecords.stream().forEach(this::readRecord);
        changedCohorts.clear();
        for (int cohort = 0; cohort < states.length; cohort++) {
            State state = states[cohort];
            int cohortId = layout.getCohortId(cohort);
            state.canary = saved.canaryCohortIds().get(cohortId);
            state.rolledBack = saved.rolledBackCohortIds().get(cohortId);
            state.excluded = saved.excludedCohortIds().get(cohortId);
            boolean switched = state.onCandidate != state.assignsCandidate(state.getArm());
            if (switched) {
                startWashout(cohort);
                state.robotsUnread = true;
                readSwitchedRobots(cohort);
            }
            if (!state.isEligible() && state.getArm() != Arm.NONE) {
                clearArms(cohort);
            } else if (switched || reloadedRecords.get(cohort / COHORTS_PER_RECORD)) {
                listener.accept(cohort);
            }
            if (state.isEligible()
                    && state.savedArm != Arm.NONE
                    && saved.armlessCohortIds().get(cohortId)) {
                // The next step assigns the arm again.
                state.savedArm = Arm.NONE;
                changedCohorts.set(cohort);
            }
        }
    }

    /** Makes the washout follow the robots, which may switch long after the decision. */
    public void extendWashout(int cohort) {
        warmUps.updateCohort(cohort);
        readSwitchedRobots(cohort);
        State state = states[cohort];
        if (!state.robotsUnread && isSwitchingToCandidate(state)) {
            int robotCount = observations.getCandidate(cohort).getRobotCount(RobotGauge.REPORTING);
            if (robotCount > state.peakCandidateRobotCount) {
                state.peakCandidateRobotCount = robotCount;
                state.washoutEndMillis = observations.getTimeMillis() + getWashoutMillis(state);
            }
        }
    }

    /** Robots that already run the candidate when this replica learns of the switch get only the rest of their washout. */
    private void readSwitchedRobots(int cohort) {
        State state = states[cohort];
        CohortCounts counts = observations.getCohort(cohort);
        if (!state.robotsUnread || !counts.isKnown() || counts.getRobotCount(RobotGauge.REPORTING) == 0) {
            return;
        }
        state.robotsUnread = false;
        ModelCounts candidate = observations.getCandidate(cohort);
        state.peakCandidateRobotCount = candidate.getRobotCount(RobotGauge.REPORTING);
        if (state.peakCandidateRobotCount > 0 && isSwitchingToCandidate(state)) {
            long workedMillis = Math.round(1000 * candidate.getWorkingSeconds() / state.peakCandidateRobotCount);
            state.washoutEndMillis = Math.max(
                    state.washoutEndMillis, observations.getTimeMillis() + getWashoutMillis(state) - workedMillis);
        }
    }

    private boolean isSwitchingToCandidate(State state) {
        return state.onCandidate && getVerifiedMillisSinceSwitch(state) < MAX_SWITCH_MILLIS;
    }

    private void clearArms(int cohort) {
        states[cohort].swapArm = Arm.NONE;
        states[cohort].probeArm = Arm.NONE;
        applyChange(cohort, false);
    }

    private void applyChange(int cohort, boolean byProbe) {
        State state = states[cohort];
        if (state.onCandidate != state.assignsCandidate(state.getArm())) {
            state.switchMillis = LongStream.concat(
                            streamRecentSwitches(state), LongStream.of(observations.getTimeMillis()))
                    .toArray();
            state.switchedByProbe = byProbe;
            state.switchUnverifiedMillis = observations.getUnverifiedMillis();
            startWashout(cohort);
        }
        changedCohorts.set(cohort);
        listener.accept(cohort);
    }

    private void startWashout(int cohort) {
        State state = states[cohort];
        state.onCandidate = !state.onCandidate;
        state.peakCandidateRobotCount = 0;
        state.robotsUnread = false;
        state.washoutEndMillis = observations.getTimeMillis()
                + Math.max(0, getWashoutMillis(state) - getVerifiedMillisSinceSwitch(state));
    }

    private long getVerifiedMillisSinceSwitch(State state) {
        return state.switchMillis.length == 0
                ? Long.MAX_VALUE
                : observations.getVerifiedMillisSince(
                        state.switchMillis[state.switchMillis.length - 1], state.switchUnverifiedMillis);
    }

    private long getWashoutMillis(State state) {
        return state.switchedByProbe
                ? getProbeWashoutMillis()
                : layout.getSpec().getWarmUpMillis();
    }

    private LongStream streamRecentSwitches(State state) {
        return Arrays.stream(state.switchMillis).filter(this::isRecentSwitch);
    }

    private boolean isRecentSwitch(long millis) {
        return observations.getTimeMillis() - millis < SWITCH_WINDOW_MILLIS;
    }

    private List<State> listRecordStates(int recordNumber) {
        return Arrays.asList(states)
                .subList(
                        recordNumber * COHORTS_PER_RECORD,
                        Math.min(states.length, (recordNumber + 1) * COHORTS_PER_RECORD));
    }

    private void writeRecord(int recordNumber) {
        AssignmentsRecord.Builder record = AssignmentsRecord.newBuilder();
        for (State state : listRecordStates(recordNumber)) {
            AssignmentsRecord.Cohort.Builder cohort = AssignmentsRecord.Cohort.newBuilder()
                    .setSwapArm(state.swapArm.ordinal())
                    .setProbeArm(state.probeArm.ordinal())
                    .setReverted(state.revertedByGate)
                    .setSwitchUnverifiedMillis(state.switchUnverifiedMillis)
                    .setSwitchedByProbe(state.switchedByProbe);
            for (long millis : state.switchMillis) {
                cohort.addSwitchMillis(millis);
            }
            record.addCohorts(cohort);
        }
        records.writeRecord(KEY_PREFIX + recordNumber, record.build());
    }

    private void readRecord(int recordNumber) {
        Iterator<AssignmentsRecord.Cohort> cohorts = records.readRecord(
                        KEY_PREFIX + recordNumber, AssignmentsRecord.parser())
                .orElseGet(AssignmentsRecord::getDefaultInstance)
                .getCohortsList()
                .iterator();
        for (State state : listRecordStates(recordNumber)) {
            AssignmentsRecord.Cohort cohort =
                    cohorts.hasNext() ? cohorts.next() : AssignmentsRecord.Cohort.getDefaultInstance();
            state.swapArm = Arm.values()[cohort.getSwapArm()];
            state.probeArm = Arm.values()[cohort.getProbeArm()];
            state.savedArm = state.getArm();
            state.revertedByGate = cohort.getReverted();
            state.switchUnverifiedMillis = cohort.getSwitchUnverifiedMillis();
            state.switchedByProbe = cohort.getSwitchedByProbe();
            state.switchMillis = cohort.getSwitchMillisList().stream()
                    .mapToLong(Long::longValue)
                    .toArray();
        }
    }
}
