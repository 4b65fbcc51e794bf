package dev.koru.agent.fencing;

import dev.koru.agent.storage.Activation;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.Directive;
import dev.koru.protocol.wire.RobotStatus.Condition;
import dev.koru.runtime.EventLoop;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Derives from the latest directive which model the robot must enter next, and what still prevents that. */
final class ActivationPlanner {
    private final EventLoop eventLoop;
    private final FencingState state;
    private final RetryPolicy retryPolicy;
    private final ModelStager stager;
    private final KnownGoodVerification knownGoodVerification;
    private Directive directive = Directive.getDefaultInstance();

    ActivationPlanner(EventLoop eventLoop, FencingState state, RetryPolicy retryPolicy, ModelStager stager) {
        this.eventLoop = eventLoop;
        this.state = state;
        this.retryPolicy = retryPolicy;
        this.stager = stager;
        knownGoodVerification = new KnownGoodVerification(eventLoop, state);
    }

    void onKnownGoodFailed() {
        knownGoodVerification.recordFailure();
    }

    Directive getDirective() {
        return directive;
    }

    boolean acceptDirective(Directive received) {
        boolean accepted = state.acceptDirective(received);
        if (accepted) {
            directive = received;
        }
        return accepted;
    }

    /** Returns the next model to enter. The cohort's known-good model comes first, because it is the revert target. */
    @Nullable
    Activation findTarget() {
        DesiredState desired = directive.getDesired();
        Activation.Builder target = Activation.newBuilder().setRolloutId(desired.getRolloutId());
        if (desired.hasKnownGood() && !desired.getKnownGood().getDigest().equals(state.getKnownGoodDigest())) {
            return target.setDigest(desired.getKnownGood().getDigest()).build();
        }
        if (desired.hasCandidate() && !state.isSuspended(desired.getRolloutId())) {
            return target.setDigest(desired.getCandidate().getDigest())
                    .setCandidate(true)
                    .build();
        }
        return null;
    }

    /** Returns why the control process may not preload {@code target} yet, or null if it may. */
    @Nullable
    Condition findBlockingCondition(Activation target) {
        if (retryPolicy.isExhausted(target)) {
            return Condition.CONDITION_RETRIES_EXHAUSTED;
        }
        if (retryPolicy.getRetryTimeMillis(target) > eventLoop.getTimeMillis()
                || (target.getCandidate() && retryPolicy.isAwaitingContact())) {
            return Condition.CONDITION_BACKING_OFF;
        }
        boolean staged = stager.getStagedDigest().equals(target.getDigest())
                && !knownGoodVerification.isDue(directive.getDesired());
        return staged ? null : Condition.CONDITION_DOWNLOADING;
    }

    void stageModels(@Nullable Activation target, @Nullable String runningDigest) {
        DesiredState desired = directive.getDesired();
        if (directive.hasStamp() && state.isDurable()) {
            stager.retainModels(List.of(
                    state.getState().getKnownGood().getDigest(),
                    state.getState().getPrevious().getDigest(),
                    Objects.requireNonNullElse(runningDigest, ""),
                    desired.getKnownGood().getDigest(),
                    desired.getCandidate().getDigest(),
                    desired.getPrefetch().getDigest()));
        }
        knownGoodVerification.recordStagedModel(stager.getStagedDigest(), desired);
        if (knownGoodVerification.isDue(desired)) {
            stager.stageModel(desired.getKnownGood());
        } else if (target == null) {
            stager.stageModel(desired.getPrefetch());
        } else {
            stager.stageModel(target.getCandidate() ? desired.getCandidate() : desired.getKnownGood());
        }
    }

    Condition getCondition(@Nullable Activation target, boolean targetRunning, boolean missingGrants) {
        if (state.getKnownGoodDigest() == null) {
            return Condition.CONDITION_OUT_OF_SERVICE;
        }
        if (stager.isRejected()) {
            return Condition.CONDITION_MODEL_REJECTED;
        }
        if (target == null) {
            return directive.getDesired().hasCandidate() ? Condition.CONDITION_SUSPENDED : Condition.CONDITION_NORMAL;
        }
        if (missingGrants) {
            return Condition.CONDITION_MISSING_GRANTS;
        }
        return targetRunning
                ? Condition.CONDITION_NORMAL
                : Objects.requireNonNullElse(findBlockingCondition(target), Condition.CONDITION_AWAITING_GRANT);
    }
}
