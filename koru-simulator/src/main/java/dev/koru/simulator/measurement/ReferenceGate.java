package dev.koru.simulator.measurement;

import static java.util.Objects.requireNonNull;

import dev.koru.api.report.HistoryRow;
import dev.koru.cluster.ClusterView;
import dev.koru.controller.gate.GateConversions;
import dev.koru.gate.Metric;
import dev.koru.gate.decision.DataFreshness;
import dev.koru.gate.decision.Evidence;
import dev.koru.gate.decision.RolloutGate;
import dev.koru.gate.decision.Verdict;
import dev.koru.gate.history.FleetHistory;
import dev.koru.gate.monitor.EventMonitor;
import dev.koru.gate.monitor.MonitoredCohort;
import dev.koru.gate.monitor.MonitoredRollout;
import dev.koru.gate.plan.GatePlan;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.simulator.fleet.FleetLayout;
import dev.koru.simulator.wire.HealthSignal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The production gate with no pipeline in front of it: it has the cluster's plan, and gets each report at the moment at
 * which its robot could first send it. Not thread-safe.
 */
public final class ReferenceGate {
    private static final long REFRESH_PERIOD_MILLIS = 1_000;

    /** Receives the first alarm of each rollout. */
    public interface Listener {
        void onAlarm(String rolloutName, long timeMillis, String evidenceSummary);
    }

    private record QueuedSignal(HealthSignal signal, long arrivalIndex) {}

    private final Map<String, Integer> robotIndexes = new HashMap<>();
    private final Listener listener;
    private final EventMonitor monitor = new EventMonitor();
    private final PriorityQueue<QueuedSignal> signals = new PriorityQueue<>(
            Comparator.<QueuedSignal>comparingLong(queued -> queued.signal().getTimeMillis())
                    .thenComparingLong(QueuedSignal::arrivalIndex));
    private ClusterView view = ClusterView.EMPTY;
    private @Nullable WatchedRollout rollout;
    private List<HistoryRow> pendingHistory;
    private long arrivalCount;
    private long nextRefreshMillis;

    /** {@code history} is what the cluster imported, because the debounce times depend on it. */
    public ReferenceGate(FleetLayout layout, List<HistoryRow> history, Listener listener) {
        pendingHistory = history;
        this.listener = listener;
        IntStream.range(0, layout.getRobotCount())
                .forEach(index -> robotIndexes.put(layout.getRobotName(index), index));
    }

    /** Follows the cluster's decisions. A rollout stays configured after its end, because the reference may alarm later. */
    public void applyView(ClusterView next) {
        boolean unchanged = next.fleet().equals(view.fleet())
                && next.assignments().equals(view.assignments())
                && next.rollouts().equals(view.rollouts());
        if (unchanged || (rollout != null && next.rollouts().getRolloutsCount() == 0)) {
            return;
        }
        view = next;
        List<MonitoredRollout> monitored = new ArrayList<>();
        for (var active : next.rollouts().getRolloutsList()) {
            if (rollout == null || rollout.id != active.getRolloutId()) {
                rollout = new WatchedRollout(
                        active.getRolloutId(),
                        active.getName(),
                        GatePlan.fromBytes(active.getGatePlan().toByteArray()));
            }
            Set<Integer> rolledBack = new TreeSet<>(active.getRolledBackCohortIdsList());
            rollout.gate.configure(active.getStageIndex(), rolledBack);
            monitored.add(new MonitoredRollout(
                    rollout.id, rollout.plan, active.getCandidateModelId(), active.getStageIndex(), rolledBack));
        }
        monitor.configure(listCohorts(), monitored);
        if (!pendingHistory.isEmpty() && next.fleet().getCohortsCount() > 0) {
            importHistory(next.fleet());
        }
    }

    /** Queues {@code newSignals}, and scores all signals up to {@code watermarkMillis} in time order. */
    public void addSignals(List<HealthSignal> newSignals, long watermarkMillis) {
        newSignals.forEach(signal -> signals.add(new QueuedSignal(signal, arrivalCount++)));
        while (!signals.isEmpty() && signals.element().signal().getTimeMillis() <= watermarkMillis) {
            HealthSignal signal = signals.remove().signal();
            monitor.advanceTime(signal.getTimeMillis());
            applySignal(signal);
            if (signal.getTimeMillis() >= nextRefreshMillis) {
                nextRefreshMillis = signal.getTimeMillis() + REFRESH_PERIOD_MILLIS;
                monitor.refreshTotals();
            }
            boolean lastOfInstant =
                    signals.isEmpty() || signals.element().signal().getTimeMillis() > signal.getTimeMillis();
            if (rollout != null && lastOfInstant) {
                rollout.checkAlarm(signal.getTimeMillis());
            }
        }
    }

    private void importHistory(FleetTable fleet) {
        Map<List<String>, Integer> cohortIds = new HashMap<>();
        for (FleetTable.Cohort cohort : fleet.getCohortsList()) {
            cohortIds.put(
                    List.of(
                            fleet.getSites(cohort.getSiteId()).getName(),
                            cohort.getHardwareRevision(),
                            cohort.getTask()),
                    cohortIds.size());
        }
        monitor.importHistory(FleetHistory.fromRows(pendingHistory.stream()
                .map(row -> GateConversions.toGateRow(
                        row, requireNonNull(cohortIds.get(List.of(row.site(), row.hardwareRevision(), row.task())))))
                .toList()));
        pendingHistory = List.of();
    }

    private void applySignal(HealthSignal signal) {
        int robotIndex = signal.getRobotIndex();
        if (signal.getSilent()) {
            monitor.markSilent(robotIndex);
            return;
        }
        monitor.setRobotState(robotIndex, signal.getWorking() || signal.getMetrics() != 0, signal.getModelId());
        for (Metric metric : Metric.ALL) {
            if ((signal.getMetrics() & (1 << metric.ordinal())) != 0) {
                monitor.addEvent(robotIndex, metric);
            }
        }
        monitor.addPickAttempts(robotIndex, signal.getPickAttemptCount());
        monitor.setRobotState(robotIndex, signal.getWorking(), signal.getModelId());
    }

    /** Layout indexes serve as robot ids. */
    private List<MonitoredCohort> listCohorts() {
        FleetTable fleet = view.fleet();
        List<MonitoredCohort> cohorts = new ArrayList<>();
        for (int cohortId = 0; cohortId < fleet.getCohortsCount(); cohortId++) {
            DesiredState desired = view.getDesiredState(cohortId);
            String digest = (desired.hasCandidate() ? desired.getCandidate() : desired.getKnownGood()).getDigest();
            cohorts.add(new MonitoredCohort(
                    cohortId,
                    fleet.getCohorts(cohortId).getSiteId(),
                    ModelDigests.toModelId(digest),
                    new ArrayList<>()));
        }
        for (int robotId = 0; robotId < fleet.getRobotNamesCount(); robotId++) {
            Integer robotIndex = robotIndexes.get(fleet.getRobotNames(robotId));
            if (robotIndex != null && fleet.getRobotCohortIds(robotId) >= 0) {
                cohorts.get(fleet.getRobotCohortIds(robotId)).robotIds().add(robotIndex);
            }
        }
        return cohorts;
    }

    private final class WatchedRollout {
        private final long id;
        private final String name;
        private final GatePlan plan;
        private final RolloutGate gate;
        private long scoredVersion;
        private boolean alarmed;

        WatchedRollout(long id, String name, GatePlan plan) {
            this.id = id;
            this.name = name;
            this.plan = plan;
            gate = new RolloutGate(plan);
        }

        void checkAlarm(long timeMillis) {
            if (!alarmed && monitor.getEvidenceVersion() != scoredVersion) {
                scoredVersion = monitor.getEvidenceVersion();
                gate.acceptScores(0, scoredVersion, monitor.getScores(id));
                alarmed = gate.hasAlarm();
                if (alarmed) {
                    Verdict verdict = gate.evaluate(new DataFreshness(1, 0));
                    Evidence evidence = verdict instanceof Verdict.RollBackCohort cohortAlarm
                            ? cohortAlarm.evidence()
                            : ((Verdict.RollBack) verdict).evidence();
                    listener.onAlarm(name, timeMillis, evidence.summary());
                }
            }
        }
    }
}
