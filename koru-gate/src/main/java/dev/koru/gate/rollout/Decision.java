package dev.koru.gate.rollout;

import dev.koru.gate.proto.NoticesRecord;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateStep;
import dev.koru.protocol.wire.Scope;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One call of the leader: its inputs, and the step that the rules assemble. */
final class Decision {
    static final String NOTICES_KEY = "notices";
    private static final String SHADOW_MESSAGE = "The gate would roll this back, but the rollout is in shadow mode.";
    private static final long PAGE_INTERVAL_MILLIS = Duration.ofDays(1).toMillis();

    private final RolloutContext context;
    private final EvidenceBuilder evidence;
    private final Conditions conditions;
    private final long seed;
    private @Nullable RandomGenerator random;
    private GateStep.@Nullable Builder step;
    private boolean isFinal;

    Decision(RolloutContext context, EvidenceBuilder evidence, Conditions conditions, long seed) {
        this.context = context;
        this.evidence = evidence;
        this.conditions = conditions;
        this.seed = seed;
    }

    static NoticesRecord readNotices(Records records) {
        return records.readRecord(NOTICES_KEY, NoticesRecord.parser()).orElseGet(NoticesRecord::getDefaultInstance);
    }

    Conditions getConditions() {
        return conditions;
    }

    RandomGenerator getRandom() {
        if (random == null) {
            random = new SplittableRandom(seed);
        }
        return random;
    }

    GateStep.Builder getStep() {
        if (step == null) {
            step = GateStep.newBuilder();
        }
        return step;
    }

    /** Returns whether the step ends the rollout. */
    boolean isFinal() {
        return isFinal;
    }

    boolean hasRollback() {
        return step != null && step.getRollbacksCount() > 0;
    }

    boolean isFrozen(int cohort) {
        return conditions.isFrozen(context.layout, cohort);
    }

    boolean hasFreshData(int cohort) {
        return conditions.isDataFresh() || context.observations.isInPartitions(cohort, conditions.freshPartitionIds());
    }

    /** Returns whether a probe or swap may assign either model to {@code cohort} now. */
    boolean canRedraw(int cohort) {
        return !isFrozen(cohort) && context.hasSwitchesForDraw(cohort);
    }

    void actOnAlarm(Alarm alarm) {
        if (context.layout.getSpec().getShadow()) {
            reportShadowRollback(
                    alarm.rule(),
                    alarm.scope(),
                    context.layout.getMetric(alarm.metric()).getId(),
                    () -> evidence.describeAlarm(alarm));
        } else if (!isFinal && context.streamEligible(alarm.scope()).findAny().isPresent()) {
            rollBack(alarm.scope(), evidence.describeAlarm(alarm));
        }
    }

    void rollBack(int scope, Evidence scopeEvidence) {
        if (context.layout.getSpec().getShadow()) {
            reportShadowRollback(scopeEvidence.getRule(), scope, scopeEvidence.getMetricId(), () -> scopeEvidence);
        } else if (!context.isWholeRollout(scope)) {
            revertCohorts(
                    context.streamEligible(scope).toArray(),
                    GateStep.Rollback.newBuilder().setEvidence(scopeEvidence));
        } else if (!isFinal) {
            getStep()
                    .clearRollbacks()
                    .addRollbacks(GateStep.Rollback.newBuilder().setEvidence(scopeEvidence));
            markFinal();
        }
    }

    void leaveOnOldModel(int[] cohorts, Alarm suspicion, String message) {
        leaveOnOldModel(cohorts, evidence.describeAlarm(suspicion), message);
    }

    void leaveOnOldModel(int[] cohorts, Evidence probeEvidence, String message) {
        addNotice(GateStep.Notice.Kind.KIND_PROBE_UNDECIDED, Arrays.stream(cohorts), probeEvidence, message);
        revertCohorts(
                cohorts,
                GateStep.Rollback.newBuilder().setEvidence(probeEvidence).setUndecided(true));
    }

    void endWatch() {
        getStep().setEndWatch(true);
        markFinal();
    }

    /** Adds a notice for an alarm on which the gate cannot act, unless it has done so within a day. */
    void reportAlarm(Alarm alarm, String message) {
        if (alarm.isFlood() && !context.layout.isPooled(alarm.scope())) {
            // A flood pages once a day for each site, whatever else has paged.
            int site = context.layout.getSite(context.layout.getMembers(alarm.scope())[0]);
            if (markReported("flood/" + site + "/" + alarm.metric())) {
                getStep()
                        .addNotices(createNotice(
                                        GateStep.Notice.Kind.KIND_ALARM,
                                        streamCandidateCohorts(alarm.scope()),
                                        evidence.describeAlarm(alarm),
                                        message)
                                .setPage(true));
                markReported(createReportKey(alarm.rule(), alarm.scope(), context.layout.getMetricId(alarm.metric())));
                return;
            }
        }
        reportOnce(
                alarm.rule(),
                alarm.scope(),
                context.layout.getMetric(alarm.metric()).getId(),
                () -> evidence.describeAlarm(alarm),
                message);
    }

    void addNotice(GateStep.Notice.Kind kind, IntStream cohorts, Evidence noticeEvidence, String message) {
        GateStep.Notice.Builder notice = createNotice(kind, cohorts, noticeEvidence, message);
        if (kind == GateStep.Notice.Kind.KIND_ALARM || kind == GateStep.Notice.Kind.KIND_PROBE_UNDECIDED) {
            Scope.Kind scopeKind = noticeEvidence.getScope().getKind();
            if (scopeKind == Scope.Kind.KIND_COHORT || scopeKind == Scope.Kind.KIND_SITE) {
                batchLocalPage(notice);
            } else {
                notice.setPage(true);
            }
        }
        getStep().addNotices(notice);
    }

    /** Returns the step, if anything has changed. */
    Optional<GateStep> buildStep(long expectedStepCount) {
        if (step == null && !context.assignments.hasChanges() && !context.records.hasChanges()) {
            return Optional.empty();
        }
        GateStep.Builder builder = getStep().setExpectedStepCount(expectedStepCount);
        context.assignments.moveChanges(builder);
        context.records.moveChanges(builder);
        if (isFinal && !builder.getEndWatch()) {
            builder.clearCandidateArmCohortIds()
                    .clearOldArmCohortIds()
                    .clearClearedArmCohortIds()
                    .clearNotices();
        }
        return Optional.of(builder.build());
    }

    private void revertCohorts(int[] cohorts, GateStep.Rollback.Builder rollback) {
        if (cohorts.length > 0 && !isFinal) {
            Arrays.stream(cohorts).forEach(context.assignments::revertCohort);
            getStep().addRollbacks(rollback.addAllCohortIds(context.layout.listCohortIds(Arrays.stream(cohorts))));
        }
    }

    private void markFinal() {
        isFinal = true;
        context.records.writeRecord(
                NOTICES_KEY,
                readNotices(context.records).toBuilder().setEnded(true).build());
    }

    private void reportShadowRollback(Evidence.Rule rule, int scope, int metricId, Supplier<Evidence> alarmEvidence) {
        context.records.writeRecord(
                NOTICES_KEY,
                readNotices(context.records).toBuilder().setShadowRollback(true).build());
        reportOnce(rule, scope, metricId, alarmEvidence, SHADOW_MESSAGE);
    }

    private void reportOnce(
            Evidence.Rule rule, int scope, int metricId, Supplier<Evidence> alarmEvidence, String message) {
        if (markReported(createReportKey(rule, scope, metricId))) {
            addNotice(GateStep.Notice.Kind.KIND_ALARM, streamCandidateCohorts(scope), alarmEvidence.get(), message);
        }
    }

    private static String createReportKey(Evidence.Rule rule, int scope, int metricId) {
        return rule.getNumber() + "/" + scope + "/" + metricId;
    }

    /** Returns false, and changes nothing, if {@code key} has been reported within PAGE_INTERVAL_MILLIS. */
    private boolean markReported(String key) {
        Map<String, Long> reportMillis =
                new TreeMap<>(readNotices(context.records).getAlarmMillisMap());
        reportMillis.values().removeIf(millis -> context.getTimeMillis() - millis >= PAGE_INTERVAL_MILLIS);
        if (reportMillis.putIfAbsent(key, context.getTimeMillis()) != null) {
            return false;
        }
        context.records.writeRecord(
                NOTICES_KEY,
                readNotices(context.records).toBuilder()
                        .clearAlarmMillis()
                        .putAllAlarmMillis(reportMillis)
                        .build());
        return true;
    }

    private IntStream streamCandidateCohorts(int scope) {
        return Arrays.stream(context.layout.getMembers(scope)).filter(context.assignments::isOnCandidate);
    }

    private GateStep.Notice.Builder createNotice(
            GateStep.Notice.Kind kind, IntStream cohorts, Evidence noticeEvidence, String message) {
        return GateStep.Notice.newBuilder()
                .setKind(kind)
                .addAllCohortIds(context.layout.listCohortIds(cohorts))
                .setEvidence(noticeEvidence)
                .setMessage(message);
    }

    private void batchLocalPage(GateStep.Notice.Builder notice) {
        NoticesRecord.Builder notices = readNotices(context.records).toBuilder();
        if (notices.hasLastLocalPageMillis()
                && context.getTimeMillis() - notices.getLastLocalPageMillis() < PAGE_INTERVAL_MILLIS) {
            notices.setUnpagedCount(notices.getUnpagedCount() + 1);
        } else {
            notice.setPage(true);
            if (notices.getUnpagedCount() > 0) {
                notice.setMessage(notice.getMessage() + " The rollout's history has " + notices.getUnpagedCount()
                        + " more such notices since the last page.");
            }
            notices.setLastLocalPageMillis(context.getTimeMillis()).clearUnpagedCount();
        }
        context.records.writeRecord(NOTICES_KEY, notices.build());
    }
}
