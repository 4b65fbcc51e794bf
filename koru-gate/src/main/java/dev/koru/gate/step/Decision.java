package dev.koru.gate.step;

import dev.koru.gate.explanation.EvidenceBuilder;
import dev.koru.gate.proto.NoticesRecord;
import dev.koru.gate.state.Conditions;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.Records;
import dev.koru.gate.state.RolloutContext;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateStep;
import dev.koru.protocol.wire.Scope;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One call of the leader: its inputs, and the step that the rules assemble. */
public final class Decision {
    public static final String NOTICES_KEY = "notices";
    private static final String SHADOW_MESSAGE = "The gate would roll this back, but the rollout is in shadow mode.";
    private static final long PAGE_INTERVAL_MILLIS = Duration.ofDays(1).toMillis();

    private final RolloutContext context;
    private final EvidenceBuilder evidence;
    private final Conditions conditions;
    private final long seed;
    private @Nullable RandomGenerator random;
    private GateStep.@Nullable Builder step;
    private boolean isFinal;

    public Decision(RolloutContext context, EvidenceBuilder evidence, Conditions conditions, long seed) {
        this.context = context;
        this.evidence = evidence;
        this.conditions = conditions;
        this.seed = seed;
    }

    public static NoticesRecord readNotices(Records records) {
        return records.readRecord(NOTICES_KEY, NoticesRecord.parser()).orElseGet(NoticesRecord::getDefaultInstance);
    }

    public Conditions getConditions() {
        return conditions;
    }

    public RandomGenerator getRandom() {
        if (random == null) {
            random = new SplittableRandom(seed);
        }
        return random;
    }

    public GateStep.Builder getStep() {
        if (step == null) {
            step = GateStep.newBuilder();
        }
        return step;
    }

    /** Returns whether the step ends the rollout. */
    public boolean isFinal() {
        return isFinal;
    }

    public List<GateStep.Notice> listNotices() {
        return step == null ? List.of() : step.getNoticesList();
    }

    public boolean hasRollback() {
        return step != null && step.getRollbacksCount() > 0;
    }

    public boolean isFrozen(int cohort) {
        return conditions.isFrozen(context.layout, cohort);
    }

    public boolean hasFreshData(int cohort) {
        return conditions.isDataFresh() || context.observations.isInPartitions(cohort, conditions.freshPartitionIds());
    }

    /** Returns whether a probe or swap may assign either model to {@code cohort} now. */
    public boolean canRedraw(int cohort) {
        return !isFrozen(cohort) && context.hasSwitchesForDraw(cohort);
    }

    public void actOnFinding(Finding finding) {
        if (context.layout.getSpec().getShadow()) {
            reportShadowRollback(
                    finding.rule(),
                    finding.scope(),
                    context.layout.getMetric(finding.metric()).getId(),
                    () -> evidence.describeFinding(finding));
        } else if (!isFinal && context.streamEligible(finding.scope()).findAny().isPresent()) {
            rollBack(finding.scope(), evidence.describeFinding(finding));
        }
    }

    public void rollBack(int scope, Evidence scopeEvidence) {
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

    public void leaveOnOldModel(int[] cohorts, Finding anomaly, String message) {
        leaveOnOldModel(cohorts, evidence.describeFinding(anomaly), message);
    }

    public void leaveOnOldModel(int[] cohorts, Evidence probeEvidence, String message) {
        addNotice(GateStep.Notice.Kind.KIND_PROBE_UNDECIDED, Arrays.stream(cohorts), probeEvidence, message);
        revertCohorts(
                cohorts,
                GateStep.Rollback.newBuilder().setEvidence(probeEvidence).setUndecided(true));
    }

    public void endWatch() {
        getStep().setEndWatch(true);
        markFinal();
    }

    /** Adds a notice for an alarm on which the gate cannot act, unless it has done so within a day. */
    public void reportAlarm(Finding finding, String message) {
        if (finding.isFlood() && !context.layout.isPooled(finding.scope())) {
            // A flood pages once a day for each site, whatever else has paged.
            int site = context.layout.getSite(context.layout.getMembers(finding.scope())[0]);
            if (markReported("flood/" + site + "/" + finding.metric())) {
                getStep()
                        .addNotices(createNotice(
                                        GateStep.Notice.Kind.KIND_ALARM,
                                        streamCandidateCohorts(finding.scope()),
                                        evidence.describeFinding(finding),
                                        message)
                                .setPage(true));
                markReported(
                        createReportKey(finding.rule(), finding.scope(), context.layout.getMetricId(finding.metric())));
                return;
            }
        }
        reportOnce(
                finding.rule(),
                finding.scope(),
                context.layout.getMetric(finding.metric()).getId(),
                () -> evidence.describeFinding(finding),
                message);
    }

    public void addNotice(GateStep.Notice.Kind kind, IntStream cohorts, Evidence noticeEvidence, String message) {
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
    public Optional<GateStep> buildStep(long expectedStepCount) {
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

    private void reportShadowRollback(Evidence.Rule rule, int scope, int metricId, Supplier<Evidence> findingEvidence) {
        context.records.writeRecord(
                NOTICES_KEY,
                readNotices(context.records).toBuilder().setShadowRollback(true).build());
        reportOnce(rule, scope, metricId, findingEvidence, SHADOW_MESSAGE);
    }

    private void reportOnce(
            Evidence.Rule rule, int scope, int metricId, Supplier<Evidence> findingEvidence, String message) {
        if (markReported(createReportKey(rule, scope, metricId))) {
            addNotice(GateStep.Notice.Kind.KIND_ALARM, streamCandidateCohorts(scope), findingEvidence.get(), message);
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
