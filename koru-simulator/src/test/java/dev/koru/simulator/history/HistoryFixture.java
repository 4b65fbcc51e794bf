package dev.koru.simulator.history;

import dev.koru.api.report.ReportTotals;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.protocol.wire.Stamp;
import dev.koru.simulator.wire.ReceivedDirective;
import dev.koru.simulator.wire.ReceivedGrant;
import dev.koru.simulator.wire.ReceivedOrder;
import dev.koru.simulator.wire.RobotEvent;
import dev.koru.simulator.wire.RobotHistory;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Builds the history of one robot in cohort 7. The rollout starts at stamp (epoch 1, index 10). */
public final class HistoryFixture {
    public static final long OLD_MODEL = 0x11;
    public static final long CANDIDATE = 0x22;
    static final int COHORT_ID = 7;
    private static final long ROLLOUT_ID = 0x33;

    final List<Decision> decisions = new ArrayList<>();
    final List<History.LogRead> logReads = new ArrayList<>();
    final List<History.OperatorCall> calls = new ArrayList<>();
    private final List<History.ProgressRead> progressReads = new ArrayList<>();
    final Map<String, Long> revocationMillis = new HashMap<>();
    final List<Interval> majorityLosses = new ArrayList<>();
    final List<Interval> clusterOutages = new ArrayList<>();
    final Map<String, ReportTotals.RobotTotals> storedTotals = new HashMap<>();
    final RobotHistory.Builder robot =
            RobotHistory.newBuilder().setRobotName("robot").setInstalledModelId(OLD_MODEL);

    int robotCount = 1;

    public HistoryFixture() {
        saveDecision(0, DecisionKind.START, 1, 10);
    }

    /** Appends a decision, which an operator reads at {@code timeMillis}. Its idempotency key is {@code key-INDEX}. */
    public void saveDecision(long timeMillis, DecisionKind kind, long epoch, long index) {
        saveDecision(timeMillis, kind, epoch, index, COHORT_ID);
    }

    public void saveDecision(long timeMillis, DecisionKind kind, long epoch, long index, int cohortId) {
        saveDecision(timeMillis, kind, epoch, index, cohortId, CANDIDATE);
    }

    void saveDecision(long timeMillis, DecisionKind kind, long epoch, long index, int cohortId, long modelId) {
        HexFormat hex = HexFormat.of();
        decisions.add(new Decision(
                decisions.size() + 1,
                new dev.koru.api.Stamp(1, epoch, index),
                Instant.EPOCH,
                kind,
                "gate",
                "key-" + index,
                hex.toHexDigits(ROLLOUT_ID),
                "release",
                decisions.size() + 1,
                1,
                hex.toHexDigits(modelId).repeat(4),
                List.of(cohortId),
                "",
                List.of(),
                "candidate",
                List.of()));
        readLog(timeMillis);
    }

    void readProgress(long timeMillis, String... unconfirmedRobots) {
        progressReads.add(new History.ProgressRead(
                timeMillis, HexFormat.of().toHexDigits(ROLLOUT_ID), Set.of(unconfirmedRobots)));
    }

    void readLog(long timeMillis) {
        logReads.add(new History.LogRead(new Interval(timeMillis, timeMillis), List.copyOf(decisions)));
    }

    void addCall(long timeMillis, String idempotencyKey, History.Outcome outcome) {
        addCall(timeMillis, DecisionKind.ADVANCE, idempotencyKey, outcome);
    }

    void addCall(long timeMillis, DecisionKind kind, String idempotencyKey, History.Outcome outcome) {
        calls.add(new History.OperatorCall(
                new Interval(timeMillis, timeMillis + 10), kind, "release", idempotencyKey, outcome));
    }

    public RobotEvent.Builder addEvent(long timeMillis) {
        return robot.addEventsBuilder().setTimeMillis(timeMillis);
    }

    static ReceivedDirective.Builder createDirective(long epoch, long index, long candidateModelId) {
        return ReceivedDirective.newBuilder()
                .setStamp(Stamp.newBuilder().setGeneration(1).setEpoch(epoch).setIndex(index))
                .setCohortId(COHORT_ID)
                .setKnownGoodModelId(OLD_MODEL)
                .setCandidateModelId(candidateModelId)
                .setRolloutId(ROLLOUT_ID);
    }

    public void receiveGrant(long nonceSentMillis, long timeMillis) {
        receiveGrant(nonceSentMillis, timeMillis, createDirective(1, 10, CANDIDATE));
    }

    public void receiveGrant(long nonceSentMillis, long timeMillis, ReceivedDirective.Builder directive) {
        addEvent(timeMillis)
                .setGrant(ReceivedGrant.newBuilder()
                        .setModelId(CANDIDATE)
                        .setNonceSentMillis(nonceSentMillis)
                        .setDirective(directive));
    }

    public void receiveOrder(long timeMillis) {
        addEvent(timeMillis)
                .setOrder(ReceivedOrder.newBuilder()
                        .setModelId(CANDIDATE)
                        .setRolloutId(ROLLOUT_ID)
                        .setIdempotencyKey("order"));
    }

    void switchModel(long timeMillis, long modelId) {
        addEvent(timeMillis).setSwitchStartedModelId(modelId);
        addEvent(timeMillis).setSwitchCompletedModelId(modelId);
    }

    public void activateCandidate(long timeMillis) {
        receiveGrant(timeMillis - 20, timeMillis);
        switchModel(timeMillis, CANDIDATE);
    }

    public History createHistory() {
        readLog(1_000_000);
        return new History(
                Collections.nCopies(robotCount, robot.build()),
                calls,
                logReads,
                progressReads,
                revocationMillis,
                majorityLosses,
                clusterOutages,
                storedTotals,
                1_000_000);
    }

    Violations checkHistory() {
        return HistoryChecker.checkHistory(createHistory(), Bounds.withTolerances(0, 0));
    }

    Set<Rule> findBrokenRules() {
        Violations violations = checkHistory();
        return Stream.of(Rule.values())
                .filter(rule -> violations.getCount(rule) > 0)
                .collect(Collectors.toSet());
    }
}
