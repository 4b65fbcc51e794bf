package dev.koru.controller.gate;

import dev.koru.api.rollout.Evidence;
import dev.koru.api.rollout.Explanation;
import dev.koru.api.rollout.RolloutState;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.Rollouts;
import dev.koru.gate.rollout.Explanation.OpenProbe;
import dev.koru.gate.rollout.Gate;
import dev.koru.protocol.wire.GateHold;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Explains the current verdict of one rollout's gate. Not thread-safe. */
final class VerdictExplainer {
    /** An explanation is reused for this multiple of its computation time, which delays the evidence on the same thread. */
    private static final long REUSE_FACTOR = 20;

    private static final long MIN_REUSE_MILLIS = 250;
    private static final long MAX_REUSE_MILLIS = 10_000;

    private record CachedExplanation(long revision, long stepCount, long expiryMillis, Explanation explanation) {}

    private final GateInputs inputs;
    private final RolloutGate gate;

    /** The key is whether the explanation has evidence. */
    private final Map<Boolean, CachedExplanation> cache = new HashMap<>();

    VerdictExplainer(GateInputs inputs, RolloutGate gate) {
        this.inputs = inputs;
        this.gate = gate;
    }

    Explanation explainVerdict(boolean needsEvidence) {
        RolloutRecord rollout = gate.getRollout();
        long startMillis = inputs.clock().getTimeMillis();
        CachedExplanation cached = cache.get(needsEvidence);
        if (cached == null
                || cached.revision != rollout.getRevision()
                || cached.stepCount != rollout.getGateStepCount()
                || startMillis >= cached.expiryMillis) {
            Explanation explanation = createExplanation(startMillis, needsEvidence);
            // The verdict without evidence decides an operator's advance, so it is always recent.
            long reuseMillis = needsEvidence ? REUSE_FACTOR * (inputs.clock().getTimeMillis() - startMillis) : 0;
            cached = new CachedExplanation(
                    rollout.getRevision(),
                    rollout.getGateStepCount(),
                    startMillis + Math.min(MAX_REUSE_MILLIS, Math.max(MIN_REUSE_MILLIS, reuseMillis)),
                    explanation);
            cache.put(needsEvidence, cached);
        }
        return cached.explanation.withDataAge(gate.findDataAgeMillis().orElse(null));
    }

    private Explanation createExplanation(long nowMillis, boolean withEvidence) {
        RolloutRecord rollout = gate.getRollout();
        Optional<List<GateHold>> holds = gate.callGate(open -> open.listHolds(nowMillis, gate.getConditions()));
        List<String> reasons = new ArrayList<>(
                holds.map(listed -> listed.stream().map(this::describeHold).toList())
                        .orElse(List.of(
                                rollout.getReconstructed() && !gate.hasPlan()
                                        ? "The watch judges nothing until most of its robots have two working minutes of report history."
                                        : "The gate is loading its plan.")));
        // Like an approval, a freeze window is no verdict on the model, and has an option of its own.
        Explanation.Verdict verdict =
                holds.filter(listed -> listed.stream().allMatch(hold -> hold.getKind() == GateHold.Kind.KIND_FREEZE))
                                .isPresent()
                        ? Explanation.Verdict.ADVANCE
                        : Explanation.Verdict.HOLD;
        if (gate.callGate(Gate::hasShadowRollback).orElse(false)) {
            verdict = Explanation.Verdict.ROLL_BACK;
            reasons.add(0, "The gate would have rolled back. Run: koru rollout history " + rollout.getName());
        }
        reasons.addAll(
                Rollouts.isWatched(rollout)
                        ? List.of("The model is promoted. The gate watches it until "
                                + Instant.ofEpochSecond(rollout.getWatchEndEpochMillis() / 1000) + ".")
                        : listOperatorHolds());
        StageTimeouts.findTimeout(rollout, gate.getSpec(), inputs.environment().getWallTime())
                .ifPresent(reasons::add);
        gate.findFailure().ifPresent(reasons::add);
        EvidenceDescriber describer =
                new EvidenceDescriber(gate.getState().getInventory().getTable());
        List<Evidence> evidence = new ArrayList<>();
        List<Explanation.Probe> probes = new ArrayList<>();
        if (withEvidence) {
            gate.callGate(open -> open.explain(nowMillis, gate.getConditions())).ifPresent(details -> {
                details.evidence()
                        .forEach(row -> evidence.add(
                                describer.describeEvidence(inputs.clock().toWallTime(row))));
                details.probes().forEach(probe -> probes.add(describeProbe(probe, describer)));
            });
        }
        return new Explanation(
                rollout.getName(),
                RolloutState.valueOf(rollout.getState().name()),
                rollout.getStageIndex() + 1,
                verdict,
                reasons,
                null,
                evidence,
                probes);
    }

    private String describeHold(GateHold hold) {
        return hold.getMessage() + "."
                + (hold.getCohortIdsCount() == 0
                        ? ""
                        : " This concerns "
                                + Cohorts.describeSet(
                                        gate.getState().getInventory(), Cohorts.toSet(hold.getCohortIdsList()))
                                + ".")
                + (hold.getKind() == GateHold.Kind.KIND_COHORT_ROLLED_BACK && hold.getCohortIdsCount() > 0
                        ? " To continue, run: koru rollout acknowledge "
                                + gate.getRollout().getName()
                        : "");
    }

    private Explanation.Probe describeProbe(OpenProbe probe, EvidenceDescriber describer) {
        BitSet onOldModel =
                Cohorts.subtract(Cohorts.toSet(probe.cohortIds()), Rollouts.getCandidateCohorts(gate.getRollout()));
        return new Explanation.Probe(
                Instant.ofEpochMilli(probe.startMillis() + inputs.clock().getWallLeadMillis()),
                probe.cohortIds().size(),
                onOldModel.cardinality(),
                describer.describeEvidence(inputs.clock().toWallTime(probe.evidence())));
    }

    /** Lists what can keep the rollout from advancing by itself even if the gate passes. */
    private List<String> listOperatorHolds() {
        RolloutRecord rollout = gate.getRollout();
        List<String> holds = new ArrayList<>();
        if (rollout.getState() == RolloutRecord.State.PAUSED) {
            holds.add("The rollout is paused. Run: koru rollout resume " + rollout.getName());
        }
        if (gate.getSpec().shadow()) {
            holds.add("In shadow mode, only an operator advances or rolls back.");
        }
        if (Rollouts.isAwaitingApproval(rollout)) {
            holds.add("The stage needs approval. Run: koru rollout approve " + rollout.getName());
        }
        FreezeWindows.findFreeze(
                        gate.getSpec(),
                        gate.getState().getInventory().getTable(),
                        Rollouts.getNextCohorts(rollout),
                        inputs.environment().getWallTime())
                .ifPresent(holds::add);
        return holds;
    }
}
