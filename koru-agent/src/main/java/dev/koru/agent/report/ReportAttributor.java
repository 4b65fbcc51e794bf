package dev.koru.agent.report;

import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.wire.Attribution;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.Summary;
import org.jspecify.annotations.Nullable;

/**
 * Decides the model of each report: the one that it names, or else the running one. A report that may belong to either of two models
 * is ambiguous. Confined to the agent's event loop.
 */
public final class ReportAttributor {
    /** A loop that reports and then switches needs less time between the two. It includes the clients' wait for a grant. */
    private static final long MAX_SWITCH_DELAY_MILLIS = 750;

    /** After a crash, another process reports the events that caused it within this time. */
    private static final long LOSS_REPORT_DELAY_MILLIS = 2000;

    private static final long NEVER = Long.MIN_VALUE / 4;

    private @Nullable String runningDigest;
    private ReportSource runningSource;
    private long switchMillis = NEVER;

    // The last model whose run ended without a switch, as in a crash.
    private long lostModelId;
    private long lossMillis = NEVER;

    // The last candidate, until it is promoted. Its reports can follow its rollback.
    private long candidateModelId;
    private long candidateRolloutId;

    /** False while the candidate is that of the previous agent, whose rollout may have been promoted. */
    private boolean candidateUnpromoted;

    private boolean pinned;

    /** The last pinned model, whose reports can follow the end of its pin. It is 0 once a rollout has assigned it. */
    private long pinnedModelId;

    public ReportAttributor(long modelId) {
        runningSource = ReportSource.ofModel(modelId);
    }

    /** Names the candidate that the previous agent ran. */
    public void setPreviousCandidate(long modelId, long rolloutId) {
        candidateModelId = modelId;
        candidateRolloutId = rolloutId;
    }

    public void applyDesiredState(DesiredState desired) {
        pinned = desired.getPinned();
        long assignedModelId = ModelDigests.toModelId(desired.getCandidate().getDigest());
        if (pinned && desired.hasCandidate()) {
            pinnedModelId = assignedModelId;
        } else if (pinnedModelId == assignedModelId
                || pinnedModelId
                        == ModelDigests.toModelId(desired.getKnownGood().getDigest())) {
            pinnedModelId = 0;
        }
        if (desired.getCandidateUnpromoted()) {
            candidateModelId = ModelDigests.toModelId(desired.getCandidate().getDigest());
            candidateRolloutId = desired.getRolloutId();
            candidateUnpromoted = true;
        } else if (isCandidate(desired.getKnownGood().getDigest())
                || isCandidate(desired.getCandidate().getDigest())) {
            candidateRolloutId = 0;
            candidateUnpromoted = false;
        }
        runningSource = createSource(runningSource.modelId());
    }

    /**
     * Records the model of the reports that follow.
     *
     * @param digest null if no model runs
     * @param betweenReports whether the program was replaced, so that no report spans the change
     */
    public void setRunningModel(@Nullable String digest, boolean betweenReports, long nowMillis) {
        if (runningDigest != null && digest == null) {
            lostModelId = runningSource.modelId();
            lossMillis = nowMillis;
        } else if (runningDigest != null && !runningDigest.equals(digest)) {
            switchMillis = betweenReports ? NEVER : nowMillis;
        }
        runningDigest = digest;
        runningSource = createSource(digest == null ? 0 : ModelDigests.toModelId(digest));
    }

    public ReportSource getRunningSource() {
        return runningSource;
    }

    public ReportSource findSource(HealthReport report, ReportContext context) {
        String digest = context.digest();
        boolean nearLoss = context.endMillis() - report.intervalMillis() < lossMillis
                || (digest == null
                        && runningDigest == null
                        && context.endMillis() <= lossMillis + LOSS_REPORT_DELAY_MILLIS);
        if (nearLoss && report.hasEvents()) {
            return createSource(lostModelId);
        }
        if (digest == null) {
            return context.switching() || spansSwitch(context, switchMillis)
                    ? createAmbiguousSource(runningSource.modelId())
                    : runningSource;
        }
        Long namedSwitchMillis = context.switchMillis();
        return namedSwitchMillis != null && spansSwitch(context, namedSwitchMillis)
                ? createAmbiguousSource(ModelDigests.toModelId(digest))
                : createSource(ModelDigests.toModelId(digest));
    }

    /** Names the rollout in the signal of an unpromoted candidate's failure, so that it counts as a critical event without a clock. */
    public Summary.Builder attributeSignal(Summary.Builder signal) {
        Attribution attribution = createSource(signal.getModelId()).attribution();
        return attribution.getCandidateRolloutId() != 0 && attribution.getCandidateRolloutId() == signal.getRolloutId()
                ? signal.setAttribution(attribution)
                : signal;
    }

    /** Returns whether the gate must omit what happens on the model, because of a pin. */
    public boolean isOmitted(long modelId) {
        return pinned || (modelId != 0 && modelId == pinnedModelId);
    }

    private boolean isCandidate(String digest) {
        return !digest.isEmpty() && ModelDigests.toModelId(digest) == candidateModelId;
    }

    private ReportSource createSource(long modelId) {
        if (isOmitted(modelId)) {
            return new ReportSource(
                    modelId, Attribution.newBuilder().setAmbiguous(true).build());
        }
        return candidateUnpromoted && modelId == candidateModelId
                ? new ReportSource(
                        modelId,
                        Attribution.newBuilder()
                                .setCandidateRolloutId(candidateRolloutId)
                                .build())
                : ReportSource.ofModel(modelId);
    }

    private ReportSource createAmbiguousSource(long modelId) {
        if (pinned) {
            return createSource(modelId);
        }
        return new ReportSource(
                modelId,
                Attribution.newBuilder()
                        .setAmbiguous(true)
                        .setCandidateRolloutId(candidateRolloutId)
                        .setCandidateModelId(candidateRolloutId == 0 ? 0 : candidateModelId)
                        .build());
    }

    private static boolean spansSwitch(ReportContext context, long timeMillis) {
        return context.startMillis() + MAX_SWITCH_DELAY_MILLIS < timeMillis && timeMillis <= context.endMillis();
    }
}
