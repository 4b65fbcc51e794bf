package dev.koru.agent.fencing;

import dev.koru.agent.AgentConfig;
import dev.koru.agent.control.ControlProcess;
import dev.koru.agent.control.Diagnosis;
import dev.koru.agent.control.ModelAssignment;
import dev.koru.agent.storage.Activation;
import dev.koru.agent.storage.AgentState;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.ActivationLog;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.DirectiveUpdate;
import dev.koru.protocol.wire.Grant;
import dev.koru.protocol.wire.GrantRefusal;
import dev.koru.protocol.wire.GrantRequest;
import dev.koru.protocol.wire.Hold;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.Summary;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves the robot to the desired state of its latest directive. Every event updates the state and then calls {@link
 * #reconcile}, which derives the assignment. Leaving a model needs nothing; entering one needs a verified file, durable
 * state and a grant. Confined to the agent's event loop.
 */
public final class ModelSupervisor implements ControlProcess.Listener {
    /** A control process has this long to unload a model that it has left, before it is given that digest again. */
    private static final long UNLOAD_MILLIS = 1000;

    /** A grant that was requested longer after a safe point does not start a switch. It allows one retry of a refused request. */
    private static final long MAX_SAFE_POINT_AGE_MILLIS = 3500;

    /** The longest delay of a request after a refusal for a site's rate limit. */
    private static final long RATE_LIMIT_RETRY_MILLIS = 2500;

    /** Receives what the supervisor tells the cluster. */
    public interface Listener {
        void onGrantRequest(GrantRequest request);

        void onStatus(RobotStatus status);

        /** {@code digest} is null if no model runs. {@code granted} is false for a revert. With {@code betweenReports}, no report spans the change. */
        void onModelChanged(@Nullable String digest, boolean granted, boolean betweenReports);

        /** {@code signal} has a model and one flag, and its origin and age if it is from an earlier run. */
        void onSignal(Summary.Builder signal);

        /** The cluster must be told {@code holds}, even if it has been before: a restore may have lost them. */
        void onHolds(List<Hold> holds);
    }

    private final EventLoop eventLoop;
    private final ComponentPorts ports;
    private final Listener listener;
    private final FencingState state;
    private final RetryPolicy retryPolicy;
    private final GrantRequester grantRequester;
    private final StatusPublisher publisher;
    private final ControlMonitor monitor;
    private final DeadlineTimer reconcileTimer;
    private final DeadlineTimer reloadTimer;
    private final ActivationPlanner planner;
    private final RequirementGuard requirements;
    private final HoldKeeper holds;
    private List<Hold> uploadedHolds = List.of();
    private @Nullable Lease lease;

    /** The model of the last accepted grant. A promoted one has no lease. */
    private @Nullable String grantedDigest;

    /** The last lease under which a failure of the known-good model stopped the robot. */
    private @Nullable Lease stoppedLease;

    private @Nullable String safePointDigest;
    private long safePointMillis;
    private boolean started;
    private boolean stopped;

    public ModelSupervisor(
            EventLoop eventLoop, RandomGenerator random, AgentConfig config, ComponentPorts ports, Listener listener) {
        this.eventLoop = eventLoop;
        this.ports = ports;
        this.listener = listener;
        state = new FencingState(
                ports.storage(), ports.verifier(), config.getInstalledDigest(ports.component()), this::reconcile);
        retryPolicy = new RetryPolicy(eventLoop, state);
        grantRequester = new GrantRequester(eventLoop, random, listener::onGrantRequest, this::reconcile);
        planner = new ActivationPlanner(eventLoop, state, retryPolicy, ports, this::reconcile);
        requirements = planner.getRequirements();
        holds = new HoldKeeper(state, random);
        monitor = new ControlMonitor(eventLoop, ports.controlProcess(), config.revertTimeout());
        publisher = new StatusPublisher(state, monitor, ports.storage(), listener::onStatus);
        reconcileTimer = new DeadlineTimer(eventLoop, this::reconcile);
        reloadTimer = new DeadlineTimer(eventLoop, () -> {
            state.recordKnownGoodRevision(planner.getDirective().getHardwareRevision());
            reconcile();
        });
    }

    public void start() {
        state.listUndeliveredSignals(eventLoop.getTimeMillis()).forEach(listener::onSignal);
        if (getState().getRevertPending()
                || (getState().hasRunningModelId()
                        && getState().getRunningModelId() != StatusPublisher.toModelId(state.getKnownGoodDigest()))) {
            monitor.resumeRevert();
            state.recordRevertPending(monitor.isRevertPending());
        }
        if (getState().hasRunningModelId()) {
            listener.onSignal(createFailure(getState().getRunningModelId()).setUncleanRestart(true));
            state.clearRunningModel();
        }
        retryPolicy.start();
        ports.controlProcess().start(this);
        started = true;
        reconcile();
    }

    public void stop(Runnable onDurable) {
        stopped = true;
        state.recordRevertPending(lease != null || monitor.isRevertPending());
        endLease();
        planner.stop();
        onDetached();
        monitor.stop();
        reconcileTimer.cancel();
        reloadTimer.cancel();
        saveState(onDurable);
    }

    public void recordUndeliveredSignals(List<Summary> signals) {
        state.recordUndeliveredSignals(signals, eventLoop.getTimeMillis());
    }

    public void recordActivationLog(ActivationLog log) {
        state.recordActivationLog(log, eventLoop.getTimeMillis());
    }

    public DesiredState getDesiredState() {
        return planner.getDirective().getDesired();
    }

    public AgentState getState() {
        return state.getState();
    }

    /** Returns the name of a model, if the latest directive has it. */
    public Optional<String> findModelName(long modelId) {
        DesiredState desired = planner.getDirective().getDesired();
        return Stream.concat(
                        Stream.of(desired.getKnownGood(), desired.getCandidate(), desired.getPrefetch()),
                        desired.getFallbacksList().stream())
                .filter(model -> !model.getDigest().isEmpty() && ModelDigests.toModelId(model.getDigest()) == modelId)
                .map(ModelManifest::getName)
                .findFirst();
    }

    public RobotStatus getStatus() {
        return publisher.getStatus();
    }

    /** Accepts {@code update} without acting on it yet, so that the other components can first accept their parts. */
    public void prepareUpdate(DirectiveUpdate update) {
        planner.acceptUpdate(update);
    }

    public void onDirectiveUpdate(DirectiveUpdate update) {
        if (planner.acceptUpdate(update)) {
            uploadHolds(true);
        }
        reconcile();
    }

    /**
     * Keeps the robot off a model until a directive releases the hold. An empty digest names the model that the robot runs or is
     * entering, or the one that it is already held off. An id of 0 draws a new one. A repeated request changes nothing.
     *
     * @throws IllegalArgumentException if {@code request} exceeds {@link dev.koru.protocol.HoldLimits}
     */
    public HoldResult placeHold(Hold request) {
        // During an activate hook, the robot may already run the model that it enters.
        String digest = lease != null && ports.controlProcess().isSwitchPending()
                ? lease.getActivation().getDigest()
                : monitor.getRunningDigest();
        HoldResult result = holds.placeHold(request, digest);
        reconcile();
        return result;
    }

    public Optional<String> findRunningDigest() {
        return Optional.ofNullable(monitor.getRunningDigest()).filter(ModelDigests::isValid);
    }

    /** Runs {@code onDurable} once the current state is durable. */
    public void saveState(Runnable onDurable) {
        ports.storage().saveState(state.getState(), onDurable);
    }

    /** Passes a report with events that counts for {@code modelId} to the local guards. */
    public void evaluateGuards(HealthReport report, long modelId, long endMillis) {
        if (!stopped && holds.addReport(report, modelId, endMillis)) {
            reconcile();
        }
    }

    public void onGrant(Grant grant) {
        if (!planner.acceptUpdate(
                DirectiveUpdate.newBuilder().setDirective(grant.getDirective()).build())) {
            return;
        }
        Activation target = planner.findTarget();
        endInvalidLease(target);
        OptionalLong sendTimeMillis = grantRequester.acceptGrant(grant);
        sendTimeMillis.ifPresent(this::expireSafePoint);
        if (sendTimeMillis.isPresent()
                && target != null
                && target.getDigest().equals(grant.getDigest())
                && isReadyForGrant(target)) {
            grantedDigest = target.getDigest();
            if (needsPermit()) {
                lease = new Lease(target, planner.getDirective(), sendTimeMillis.getAsLong());
                safePointDigest = null;
            } else {
                acceptKnownGood();
            }
        }
        reconcile();
    }

    /** Lets downloads yield to the queue on the robot's link. */
    public void onQueueingDelay(long queueMillis) {
        planner.onQueueingDelay(queueMillis);
    }

    public void onGrantRefusal(GrantRefusal refusal) {
        if (grantRequester.acceptRefusal(refusal) && refusal.getReason() == GrantRefusal.Reason.REASON_RATE_LIMITED) {
            // A grant that the robot could not use would take the turn of another robot.
            expireSafePoint(eventLoop.getTimeMillis() + RATE_LIMIT_RETRY_MILLIS);
        }
    }

    /** Handles the confirmation of a lease nonce that was sent at {@code sendTimeMillis}. */
    public void onContact(Acknowledgement acknowledgement, long sendTimeMillis) {
        if (lease == null && !retryPolicy.isAwaitingContact()) {
            return;
        }
        endInvalidLease(planner.findTarget());
        retryPolicy.onContact(acknowledgement.getHealthySeconds() * 1000L);
        if (lease != null
                && lease.getActivation().getCandidate()
                && lease.getActivation().getRolloutId() == acknowledgement.getLeaseRolloutId()) {
            lease.recordRenewalTime(eventLoop.getTimeMillis());
            lease.renew(planner.getDirective(), sendTimeMillis);
        }
        reconcile();
    }

    @Override
    public void onSafePoint(String digest) {
        if (needsPermit()) {
            safePointDigest = digest;
            safePointMillis = eventLoop.getTimeMillis();
            reconcile();
        }
    }

    @Override
    public void onModelRunning(@Nullable String digest) {
        setRunningDigest(digest);
        endInvalidLease(planner.findTarget());
        if (lease != null) {
            Activation activation = lease.getActivation();
            boolean leased = activation.getDigest().equals(digest);
            if (leased && !activation.getCandidate()) {
                acceptKnownGood();
            } else if (leased && !lease.isUsed()) {
                lease.markUsed();
                retryPolicy.onCandidateStarted(activation);
            } else if (digest == null || (!leased && lease.isUsed() && lease.equals(stoppedLease))) {
                endLease();
            } else if (!leased && lease.isUsed() && lease.explainsRevert(eventLoop.getTimeMillis())) {
                retryPolicy.onLeaseExpired(activation);
                endLease();
            } else if (!leased && lease.isUsed()) {
                listener.onSignal(createFailure(ModelDigests.toModelId(activation.getDigest()))
                        .setSelfReverted(true));
                failActivation(activation);
            }
        }
        reconcile();
    }

    @Override
    public void onModelFailed(String digest) {
        if (stopped) {
            return;
        }
        listener.onSignal(createFailure(ModelDigests.toModelId(digest)).setCrashed(true));
        if (digest.equals(monitor.getRunningDigest())) {
            setRunningDigest(null);
        }
        Activation target = planner.findTarget();
        if (target != null && target.getDigest().equals(digest)) {
            failActivation(target);
        } else if (digest.equals(state.getKnownGoodDigest())) {
            stoppedLease = lease;
            ports.controlProcess().stopSafely("the known-good model failed");
            planner.onKnownGoodFailed();
            holds.addFailure(digest, eventLoop.getTimeMillis());
        }
        reconcile();
    }

    @Override
    public void onSwitchStarted(String digest) {
        listener.onModelChanged(digest, isGranted(digest), true);
    }

    @Override
    public void onSwitchAborted() {
        endLease();
        reconcile();
    }

    @Override
    public void onSwitchDeclined(String digest) {
        Activation target = planner.findTarget();
        if (target != null && target.getDigest().equals(digest)) {
            retryPolicy.postponeAttempt(target, true);
        }
        reconcile();
    }

    @Override
    public void onAssignmentConfirmed() {
        reconcile();
    }

    @Override
    public void onModelDamaged(String digest) {
        planner.onModelDamaged(digest);
        reconcile();
    }

    @Override
    public void onDetached() {
        listener.onSignal(Summary.newBuilder()
                .setModelId(StatusPublisher.toModelId(monitor.getRunningDigest()))
                .setStopped(true));
        state.clearRunningModel();
    }

    /** Updates the status, whose causes also depend on the time and on the ports. */
    public void refreshStatus() {
        Activation target = planner.findTarget();
        boolean targetRunning = lease != null && lease.isUsed();
        boolean settled = target == null || (targetRunning && target.getCandidate());
        Optional<Hold> hold = holds.findCurrentHold();
        publisher.publishStatus(
                planner.getStagedDigest(),
                planner.findDownload(),
                findUnusableCause(),
                hold.map(Hold::getHoldId).orElse(0L),
                hold.filter(current -> target == null)
                        .map(holds::createDiagnosis)
                        .or(() -> planner.findProblem(target, targetRunning))
                        .orElse(settled ? Diagnosis.NORMAL : grantRequester.getDiagnosis()));
    }

    private Optional<String> findUnusableCause() {
        return planner.isKnownGoodOutdated()
                ? Optional.of("the robot's release has the files of another hardware revision")
                : requirements.findKnownGoodConflict();
    }

    private void reconcile() {
        if (!started || stopped) {
            return;
        }
        if (planner.isKnownGoodLost() && monitor.getRunningDigest() == null) {
            state.discardKnownGood();
        }
        boolean compatible = requirements.selectKnownGood();
        Activation target = planner.findTarget();
        endInvalidLease(target);
        boolean preload =
                target != null && planner.findBlockingCondition(target) == null && (lease == null || !lease.isUsed());
        String preloadDigest = target != null && preload ? target.getDigest() : null;
        if (!Objects.equals(preloadDigest, safePointDigest)) {
            safePointDigest = null;
        }
        boolean usable = findUnusableCause().isEmpty();
        boolean waiting = compatible && !usable && !planner.isKnownGoodOutdated();
        String retainedDigest = waiting ? state.getKnownGoodDigest() : planner.findRetainedDigest();
        ModelAssignment assignment = new ModelAssignment(
                usable ? state.getKnownGoodDigest() : null,
                preloadDigest,
                lease == null ? null : lease.toPermit(),
                lease == null && !preload ? retainedDigest : null);
        Optional<String> leasedDigest = monitor.findLeasedDigest();
        monitor.applyAssignment(assignment, waiting);
        requirements.recordAssignment(assignment, leasedDigest, monitor.hasCompletedReverts());
        if (!monitor.isRevertPending()) {
            state.recordRevertPending(false);
        }
        planner.stageModels(target, monitor.getRunningDigest());
        if (!planner.isKnownGoodOutdated() || !planner.isKnownGoodVerified() || !monitor.hasCompletedReverts()) {
            reloadTimer.cancel();
        } else if (!reloadTimer.isPending()) {
            reloadTimer.setDelay(UNLOAD_MILLIS);
        }
        if (target == null || !isReadyForGrant(target)) {
            grantRequester.cancelRequest();
        } else if (state.isDurable()) {
            grantRequester.requestGrant(
                    target.getDigest(), !needsPermit(), planner.getDirective().getGrantTtlMillis());
        }
        if (lease != null) {
            reconcileTimer.setDeadline(lease.getDeadlineMillis());
        } else if (target != null && retryPolicy.getRetryTimeMillis(target) > eventLoop.getTimeMillis()) {
            reconcileTimer.setDeadline(retryPolicy.getRetryTimeMillis(target));
        }
        refreshStatus();
        uploadHolds(false);
        requirements.propagateChanges();
    }

    private void uploadHolds(boolean repeat) {
        List<Hold> effective = holds.listEffectiveHolds();
        if (!effective.equals(uploadedHolds) || (repeat && !effective.isEmpty())) {
            uploadedHolds = effective;
            listener.onHolds(effective);
        }
    }

    /**
     * A permit whose grant has expired stays until a new one replaces it. The control process may have used it in time,
     * with its {@code running} request still unread.
     */
    private boolean needsPermit() {
        return lease == null || lease.isGrantMissed(eventLoop.getTimeMillis());
    }

    private void expireSafePoint(long requestMillis) {
        if (safePointDigest != null
                && requestMillis - safePointMillis > MAX_SAFE_POINT_AGE_MILLIS
                && ports.controlProcess().tryExpireSafePoint()) {
            safePointDigest = null;
        }
    }

    /** Under a lease, the only grant that the robot needs is the one for the promotion of the running candidate. */
    private boolean isReadyForGrant(Activation target) {
        return needsPermit()
                ? target.getDigest().equals(safePointDigest) && planner.findBlockingCondition(target) == null
                : Objects.requireNonNull(lease).isUsed() && !target.getCandidate();
    }

    private void endInvalidLease(@Nullable Activation target) {
        if (lease == null) {
            return;
        }
        Activation activation = lease.getActivation();
        boolean promoted = target != null
                && !target.getCandidate()
                && target.getDigest().equals(activation.getDigest())
                && !state.isForbidden(activation);
        if (!Objects.equals(activation, target) && !promoted) {
            endLease();
        } else if (eventLoop.getTimeMillis() >= lease.getDeadlineMillis()) {
            if (lease.isUsed()) {
                retryPolicy.onLeaseExpired(activation);
            }
            endLease();
        } else if (lease.isOutdated(planner.getDirective())
                || requirements.findConflict(activation.getDigest()).isPresent()) {
            endLease();
        }
    }

    private void endLease() {
        lease = null;
        retryPolicy.onCandidateEnded();
    }

    private void acceptKnownGood() {
        state.acceptKnownGood(planner.getDirective());
        endLease();
    }

    private void failActivation(Activation activation) {
        retryPolicy.recordFailure(activation);
        // An exhausted candidate never returns, so it needs no hold.
        if (!retryPolicy.isExhausted(activation)) {
            holds.addFailure(activation.getDigest(), eventLoop.getTimeMillis());
        }
        endLease();
    }

    private boolean isGranted(@Nullable String digest) {
        return lease != null || (digest != null && digest.equals(grantedDigest));
    }

    private void setRunningDigest(@Nullable String digest) {
        monitor.setRunningDigest(digest);
        planner.onModelRunning(digest);
        listener.onModelChanged(digest, isGranted(digest), false);
        if (stopped || digest == null) {
            state.clearRunningModel();
        } else {
            state.recordRunningModel(digest, findRolloutId(ModelDigests.toModelId(digest)));
        }
    }

    private Summary.Builder createFailure(long modelId) {
        return Summary.newBuilder().setModelId(modelId).setRolloutId(findRolloutId(modelId));
    }

    /** Returns the rollout through which the robot runs or loads a model, or 0. */
    private long findRolloutId(long modelId) {
        if (lease != null && ModelDigests.toModelId(lease.getActivation().getDigest()) == modelId) {
            return lease.getActivation().getRolloutId();
        }
        if (ModelDigests.toModelId(getState().getKnownGood().getDigest()) == modelId) {
            return getState().getKnownGood().getRolloutId();
        }
        if (getState().getRunningModelId() == modelId) {
            return getState().getRunningRolloutId();
        }
        Activation target = planner.findTarget();
        return target != null && ModelDigests.toModelId(target.getDigest()) == modelId ? target.getRolloutId() : 0;
    }
}
