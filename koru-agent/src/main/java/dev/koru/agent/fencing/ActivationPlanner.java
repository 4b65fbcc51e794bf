package dev.koru.agent.fencing;

import dev.koru.agent.control.Diagnosis;
import dev.koru.agent.model.ModelSource;
import dev.koru.agent.storage.Activation;
import dev.koru.agent.storage.ModelSlot;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.Directive;
import dev.koru.protocol.wire.DirectiveUpdate;
import dev.koru.protocol.wire.DownloadStatus;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.RobotStatus.Condition;
import dev.koru.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives from the latest directive which model the robot must enter next, and what still prevents that. */
final class ActivationPlanner {
    private final EventLoop eventLoop;
    private final FencingState state;
    private final RetryPolicy retryPolicy;
    private final ModelStager stager;
    private final FallbackStager fallbackStager;
    private final RequirementGuard requirements;
    private final ModelSource modelSource;
    private final KnownGoodVerification knownGoodVerification;

    /** The releases whose files change with the hardware revision. A control process may still hold the former ones. */
    private final Set<String> replacedDigests = new HashSet<>();

    private List<String> retainedDigests = List.of();
    private List<ModelManifest> retainedReleases = List.of();
    private String damagedDigest = "";
    private Directive directive = Directive.getDefaultInstance();

    ActivationPlanner(
            EventLoop eventLoop, FencingState state, RetryPolicy retryPolicy, ComponentPorts ports, Runnable onChange) {
        this.eventLoop = eventLoop;
        this.state = state;
        this.retryPolicy = retryPolicy;
        stager = new ModelStager(eventLoop, ports, state, onChange);
        fallbackStager = new FallbackStager(state, new ModelStager(eventLoop, ports, state, onChange));
        requirements = new RequirementGuard(ports, state, () -> directive.getDesired(), onChange);
        modelSource = ports.modelSource();
        knownGoodVerification = new KnownGoodVerification(eventLoop, state);
    }

    void onQueueingDelay(long queueMillis) {
        stager.setLinkQueueMillis(queueMillis);
        fallbackStager.setLinkQueueMillis(queueMillis);
    }

    void onKnownGoodFailed() {
        knownGoodVerification.recordFailure();
    }

    RequirementGuard getRequirements() {
        return requirements;
    }

    Directive getDirective() {
        return directive;
    }

    void onModelDamaged(String digest) {
        if (digest.equals(stager.getStagedDigest())) {
            stager.cancelStaging();
        }
        if (digest.equals(state.getKnownGoodDigest())) {
            knownGoodVerification.recordDamage();
            damagedDigest = digest;
        }
        fallbackStager.recordDamage(digest);
    }

    /** Returns true if a freeze window would keep the robot on a damaged model that the cluster no longer offers. */
    boolean isKnownGoodLost() {
        DesiredState desired = directive.getDesired();
        return desired.getFrozen()
                && !damagedDigest.isEmpty()
                && damagedDigest.equals(state.getKnownGoodDigest())
                && ModelSlots.findManifest(desired, damagedDigest).isEmpty();
    }

    void onModelRunning(@Nullable String digest) {
        if (damagedDigest.equals(digest)) {
            damagedDigest = "";
        }
    }

    /** Returns true while the known-good model must not run, because its files were selected for other hardware. */
    boolean isKnownGoodOutdated() {
        return state.getState().getKnownGood().getOutdated();
    }

    boolean isKnownGoodVerified() {
        return knownGoodVerification.isVerified();
    }

    void stop() {
        stager.cancelStaging();
        fallbackStager.stageFallbacks(Directive.getDefaultInstance());
    }

    Optional<DownloadStatus> findDownload() {
        return stager.findDownload().filter(download -> directive.getDesired().getReportsDownloads());
    }

    String getStagedDigest() {
        return stager.getStagedDigest();
    }

    /** Returns true if the update's directive is accepted. */
    boolean acceptUpdate(DirectiveUpdate update) {
        List<Activation> activations = Stream.of(directive, update.getDirective())
                .flatMap(known -> listActivations(known.getDesired()).stream())
                .toList();
        boolean accepted = state.acceptUpdate(update, activations);
        if (accepted) {
            if (directive.hasStamp()
                    && !update.getDirective().getHardwareRevision().equals(directive.getHardwareRevision())) {
                stager.cancelStaging();
                fallbackStager.reset();
                knownGoodVerification.recordDamage();
            }
            directive = update.getDirective();
            ModelSlots.streamSpareSlots(state.getState())
                    .filter(ModelSlot::getOutdated)
                    .forEach(slot -> replacedDigests.add(slot.getDigest()));
        }
        return accepted;
    }

    /** Returns the next model to enter. The cohort's known-good model comes first, because it is the revert target. */
    @Nullable
    Activation findTarget() {
        for (Activation activation : listActivations(directive.getDesired())) {
            if (!state.isForbidden(activation)
                    && !state.isHeld(activation.getDigest())
                    && (activation.getCandidate() || !activation.getDigest().equals(state.getKnownGoodDigest()))) {
                return activation;
            }
        }
        return null;
    }

    /** Returns the model that a probe or a rollback of a watched model would make the robot enter next. */
    @Nullable
    String findRetainedDigest() {
        DesiredState desired = directive.getDesired();
        if (!desired.getWatched() || state.isHeld(desired.getKnownGood().getDigest())) {
            return null;
        }
        String previousDigest = state.getState().getPrevious().getDigest();
        ModelManifest next = desired.hasCandidate() ? desired.getCandidate() : desired.getPrefetch();
        String digest = !previousDigest.isEmpty() && next.getDigest().equals(previousDigest)
                ? previousDigest
                : ModelSlots.findReplacement(state.getState())
                        .map(ModelSlot::getDigest)
                        .orElse(null);
        return replacedDigests.contains(digest) ? null : digest;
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
        if (!stager.getStagedDigest().equals(target.getDigest())
                || (target.getCandidate() && isKnownGoodOutdated())
                || knownGoodVerification.findDueModel(directive.getDesired()).isPresent()) {
            return Condition.CONDITION_DOWNLOADING;
        }
        if (requirements.findConflict(target.getDigest()).isPresent()) {
            return Condition.CONDITION_INCOMPATIBLE;
        }
        return directive.getDesired().getFrozen() && state.getKnownGoodDigest() != null
                ? Condition.CONDITION_FROZEN
                : null;
    }

    void stageModels(@Nullable Activation target, @Nullable String runningDigest) {
        DesiredState desired = directive.getDesired();

        knownGoodVerification.recordStagedModel(stager.getStagedDigest(), desired);
        ModelManifest next = desired.getKnownGood();
        if (target == null || target.getCandidate()) {
            next = target == null ? desired.getPrefetch() : desired.getCandidate();
        }
        Optional<ModelManifest> dueModel = knownGoodVerification.findDueModel(desired);
        boolean scheduled = next.getDigest().isEmpty() && dueModel.isEmpty();
        if (scheduled) {
            next = desired.getScheduledPrefetch();
        }
        stager.setPaused(scheduled && desired.getScheduledPrefetchPaused());
        // A probe can return the robot to a watched model at any time.
        stager.setBackground(scheduled || (target == null && dueModel.isEmpty() && !desired.getWatched()));
        stager.stageModel(dueModel.orElse(next), directive.getHardwareRevision());
        fallbackStager.stageFallbacks(directive);
        if (directive.hasStamp() && state.isDurable()) {
            deleteUnusedModels(desired, runningDigest);
        }
    }

    /** Returns why the robot does not follow its directive, or is not ready for the next one. */
    Optional<Diagnosis> findProblem(@Nullable Activation target, boolean targetRunning) {
        Condition condition = target == null || targetRunning ? null : findBlockingCondition(target);
        if (target == null && listActivations(directive.getDesired()).stream().anyMatch(state::isForbidden)) {
            condition = Condition.CONDITION_SUSPENDED;
        }
        Optional<Diagnosis> blocked = Optional.ofNullable(condition).map(ActivationPlanner::describeCondition);
        if (target != null && condition == Condition.CONDITION_INCOMPATIBLE) {
            return requirements
                    .findConflict(target.getDigest())
                    .map(cause -> new Diagnosis(Condition.CONDITION_INCOMPATIBLE, cause));
        }
        return stager.findProblem().or(() -> blocked).or(fallbackStager::findProblem);
    }

    private static Diagnosis describeCondition(Condition condition) {
        return new Diagnosis(
                condition,
                switch (condition) {
                    case CONDITION_RETRIES_EXHAUSTED ->
                        "the candidate failed twice, by a crash, a failed load or a restart of the robot";
                    case CONDITION_BACKING_OFF ->
                        "the model failed or its lease expired, and the next attempt is not due yet";
                    case CONDITION_SUSPENDED -> "a revert order forbids the assigned model";
                    case CONDITION_FROZEN -> "a freeze window is active";
                    default -> "";
                });
    }

    private void deleteUnusedModels(DesiredState desired, @Nullable String runningDigest) {
        List<String> digests = new ArrayList<>(List.of(
                state.getState().getKnownGood().getDigest(),
                Objects.requireNonNullElse(runningDigest, ""),
                desired.getKnownGood().getDigest(),
                desired.getCandidate().getDigest(),
                desired.getPrefetch().getDigest(),
                desired.getScheduledPrefetch().getDigest()));
        ModelSlots.streamSpareSlots(state.getState()).forEach(slot -> digests.add(slot.getDigest()));
        digests.addAll(ModelSlots.listFallbackDigests(desired));
        List<ModelManifest> releases = Stream.concat(
                        Stream.of(
                                desired.getKnownGood(),
                                desired.getCandidate(),
                                desired.getPrefetch(),
                                desired.getScheduledPrefetch()),
                        desired.getFallbacksList().stream())
                .filter(model -> model.getFilesCount() > 0)
                .toList();
        if (!digests.equals(retainedDigests) || !releases.equals(retainedReleases)) {
            retainedDigests = digests;
            retainedReleases = releases;
            modelSource.retainModels(digests, releases);
        }
    }

    private static List<Activation> listActivations(DesiredState desired) {
        List<Activation> activations = new ArrayList<>(2);
        if (desired.hasKnownGood()) {
            activations.add(Activation.newBuilder()
                    .setDigest(desired.getKnownGood().getDigest())
                    .setRolloutId(ModelSlots.getPromotingRolloutId(desired))
                    .build());
        }
        if (desired.hasCandidate()) {
            activations.add(Activation.newBuilder()
                    .setDigest(desired.getCandidate().getDigest())
                    .setRolloutId(desired.getRolloutId())
                    .setCandidate(true)
                    .build());
        }
        return activations;
    }
}
