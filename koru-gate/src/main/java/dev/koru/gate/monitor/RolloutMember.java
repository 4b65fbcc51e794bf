package dev.koru.gate.monitor;

import dev.koru.gate.Metric;
import dev.koru.gate.plan.GatePlan;
import dev.koru.gate.plan.StageDesign;
import dev.koru.gate.proto.CohortScore;
import dev.koru.gate.proto.Counters;
import dev.koru.gate.proto.PlannedCohort;
import dev.koru.gate.proto.RolloutSnapshot;
import dev.koru.gate.stats.Bets;
import dev.koru.gate.stats.ChangeDetector;
import dev.koru.gate.stats.EventHistogram;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** One cohort's role in one rollout, and its own tests if it is a canary. */
final class RolloutMember {
    private static final long NOT_LOST = -1;
    /** Longer than the robots of a site take to reconnect after an outage. */
    private static final long LOSS_CONFIRMATION_MILLIS = 20_000;
    /** Longer than the outage of an access point. */
    private static final long LOSS_ALARM_MILLIS = 600_000;
    /** Shows that the controls did not crash too. */
    private static final double MIN_CRASH_EXCURSION = 20;

    private static final int MIN_CRASHED_COUNT = 3;

    /** Ordinals are part of the snapshot format. */
    enum Role {
        EXCLUDED,
        CONTROL,
        CANARY,
        ROLLED_BACK
    }

    final CohortState cohort;
    final PlannedCohort baseline;

    /** By metric; empty unless the cohort is a canary or was rolled back. */
    private final List<ChangeDetector> detectors = new ArrayList<>();

    private final List<EventHistogram> histograms = new ArrayList<>();
    private final ClassLevels classLevels;
    private final int[] classScopes;
    private final ExcessMeter excessMeter = new ExcessMeter();
    private final double[] rates;
    private final double pickAttemptRate;
    private long initialModelId;
    private Role role = Role.EXCLUDED;
    private long roleStartMillis;
    private Metric alarmMetric = Metric.TAKEOVER;
    private Counters startCounters = CohortCounters.ZERO;
    private long lostSinceMillis = NOT_LOST;

    RolloutMember(CohortState cohort, PlannedCohort baseline, ClassLevels classLevels) {
        this.cohort = cohort;
        this.baseline = baseline;
        this.classLevels = classLevels;
        classScopes = GatePlan.listClassScopes(baseline).stream()
                .mapToInt(Integer::intValue)
                .toArray();
        rates = baseline.getRatesList().stream().mapToDouble(Float::doubleValue).toArray();
        pickAttemptRate = baseline.getPickAttemptRate();
        initialModelId = cohort.getDesiredModelId();
    }

    /** Returns the planned events per second of those of {@code members} that have {@code role}. */
    static double sumPlannedRates(Collection<RolloutMember> members, Role role, Metric metric) {
        double rate = 0;
        for (RolloutMember member : members) {
            rate += member.role == role ? member.computePlannedRate(metric) : 0;
        }
        return rate;
    }

    /** Returns the events per second at the baseline, with every robot at risk. */
    double computePlannedRate(Metric metric) {
        return rates[metric.ordinal()] * cohort.robots.size();
    }

    double computeClassFactor(Metric metric) {
        return classLevels.computeFactor(classScopes, metric);
    }

    /**
     * Updates the class levels with an event on {@code source}, unless one of its site's {@code controls} has an excess: a local storm would outweigh all other sites.
     *
     * @param expectedRates parallel to {@code controls}; their sum is {@code totalRate}
     */
    static void updateClassLevels(
            List<RolloutMember> controls,
            double[] expectedRates,
            double totalRate,
            RolloutMember source,
            Metric metric,
            long nowMillis) {
        boolean hasExcess = false;
        for (int i = 0; i < controls.size(); i++) {
            RolloutMember control = controls.get(i);
            hasExcess |= control.excessMeter.hasExcess(metric, control.computePlannedRate(metric), nowMillis);
        }
        source.excessMeter.addEvent(metric, source.computePlannedRate(metric), nowMillis);
        if (!hasExcess) {
            source.classLevels.addResidual(source.classScopes, metric, 1);
            for (int i = 0; i < controls.size(); i++) {
                source.classLevels.addResidual(controls.get(i).classScopes, metric, -expectedRates[i] / totalRate);
            }
        }
    }

    Role getRole() {
        return role;
    }

    boolean isTested() {
        return role == Role.CANARY || role == Role.ROLLED_BACK;
    }

    /** Returns the metric that had the most evidence of harm when the cohort stopped being a canary. */
    Metric getAlarmMetric() {
        return alarmMetric;
    }

    /** Returns the cohort's counters when the stage or its role started. */
    Counters getStartCounters() {
        return startCounters;
    }

    void configure(MonitoredRollout rollout, boolean stageChanged, long nowMillis) {
        Role newRole = determineRole(rollout);
        if (newRole != role) {
            if (role == Role.CANARY) {
                alarmMetric = Collections.max(
                        Metric.ALL,
                        Comparator.comparingDouble(metric -> getDetector(metric).computeProgress()));
            }
            detectors.clear();
            roleStartMillis = nowMillis;
            lostSinceMillis = NOT_LOST;
        } else if (!stageChanged) {
            return;
        }
        role = newRole;
        startCounters = cohort.readCounters(nowMillis);
        startTests(rollout.plan().getDesign(rollout.stage()));
    }

    double computeExpectedRate(Metric metric, long nowMillis) {
        return cohort.computeExpectedRate(
                metric, rates[metric.ordinal()] * computeClassFactor(metric), pickAttemptRate, nowMillis);
    }

    /** Scores an event on this cohort or on one of its controls. */
    void addEvent(Metric metric, long nowMillis, boolean onCohort, double share) {
        histograms.get(metric.ordinal()).addEvent(onCohort, share);
        getDetector(metric).addEvent(nowMillis - roleStartMillis, onCohort, share);
    }

    boolean hasWarning(Metric metric, long nowMillis) {
        return getDetector(metric).hasWarning(nowMillis - roleStartMillis);
    }

    ChangeDetector getDetector(Metric metric) {
        return detectors.get(metric.ordinal());
    }

    /**
     * A canary cohort becomes <em>lost</em> when most of its robots are silent and its controls are reachable. A later
     * outage of the controls restarts the time to the alarm, but the cohort stays lost until its robots return.
     */
    void updateLoss(boolean controlsReachable, long nowMillis) {
        if (2 * cohort.getSilentCount() <= cohort.robots.size()) {
            lostSinceMillis = NOT_LOST;
        } else if (!controlsReachable) {
            lostSinceMillis = isLost() ? nowMillis : NOT_LOST;
        } else if (!isLost()) {
            lostSinceMillis = nowMillis;
        } else if (nowMillis - lostSinceMillis >= LOSS_ALARM_MILLIS) {
            getDetector(Metric.SILENCE).raiseAlarm();
        }
    }

    /**
     * Raises the crash alarm if most robots have crashed off the candidate. They can add no further evidence, so a small
     * cohort might never reach the test's own threshold.
     */
    void checkCrashes() {
        ChangeDetector detector = getDetector(Metric.CRASH);
        if (detector.getMaxExcursion() >= MIN_CRASH_EXCURSION
                && cohort.countCrashed() >= Math.max(MIN_CRASHED_COUNT, cohort.robots.size() / 2 + 1)) {
            detector.raiseAlarm();
        }
    }

    boolean isLost() {
        return lostSinceMillis != NOT_LOST;
    }

    boolean isLossConfirmed(long nowMillis) {
        return isLost() && nowMillis - lostSinceMillis >= LOSS_CONFIRMATION_MILLIS;
    }

    CohortScore.Builder createScore(Metric metric) {
        return CohortScore.newBuilder()
                .setCohortId(cohort.id)
                .setMetric(metric.ordinal())
                .setAlarm(getDetector(metric).hasAlarm())
                .setLeadingEffect(getDetector(metric).findLeadingEffect())
                .setProgress(getDetector(metric).computeProgress())
                .setCounts(histograms.get(metric.ordinal()).toCounts());
    }

    RolloutSnapshot.Member saveState() {
        RolloutSnapshot.Member.Builder state = RolloutSnapshot.Member.newBuilder()
                .setCohortId(cohort.id)
                .setInitialModelId(initialModelId)
                .setRole(role.ordinal())
                .setRoleStartMillis(roleStartMillis)
                .setAlarmMetric(alarmMetric.ordinal())
                .setStartCounters(startCounters)
                .setLostSinceMillis(lostSinceMillis);
        excessMeter.saveState(state);
        for (int metric = 0; metric < detectors.size(); metric++) {
            state.addTests(RolloutSnapshot.Test.newBuilder()
                    .setCounts(histograms.get(metric).toCounts())
                    .setDetector(detectors.get(metric).saveState()));
        }
        return state.build();
    }

    void restoreState(RolloutSnapshot.Member state, StageDesign design) {
        initialModelId = state.getInitialModelId();
        role = Role.values()[state.getRole()];
        roleStartMillis = state.getRoleStartMillis();
        alarmMetric = Metric.ALL.get(state.getAlarmMetric());
        startCounters = state.getStartCounters();
        lostSinceMillis = state.getLostSinceMillis();
        excessMeter.restoreState(state);
        detectors.clear();
        startTests(design);
        for (int metric = 0; metric < detectors.size(); metric++) {
            histograms.get(metric).addCounts(state.getTests(metric).getCounts());
            detectors.get(metric).restoreState(state.getTests(metric).getDetector());
        }
    }

    private void startTests(StageDesign design) {
        histograms.clear();
        for (int metric = 0; metric < Metric.COUNT && isTested(); metric++) {
            histograms.add(new EventHistogram(1));
            Bets bets = design.createCohortBets(baseline, Metric.ALL.get(metric));
            if (metric < detectors.size()) {
                detectors.get(metric).setBets(bets);
            } else {
                detectors.add(new ChangeDetector(bets));
            }
        }
    }

    private Role determineRole(MonitoredRollout rollout) {
        boolean onCandidate = cohort.getDesiredModelId() == rollout.candidateModelId();
        if (GatePlan.isCanary(baseline, rollout.stage())) {
            if (rollout.rolledBackCohortIds().contains(cohort.id)) {
                return onCandidate ? Role.EXCLUDED : Role.ROLLED_BACK;
            }
            return onCandidate ? Role.CANARY : Role.EXCLUDED;
        }
        boolean control = baseline.getControl() && !onCandidate && cohort.getDesiredModelId() == initialModelId;
        return control ? Role.CONTROL : Role.EXCLUDED;
    }
}
