package dev.koru.agent.fencing;

import dev.koru.agent.control.Diagnosis;
import dev.koru.agent.fencing.HoldResult.Outcome;
import dev.koru.protocol.HoldLimits;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.wire.Hold;
import dev.koru.protocol.wire.LocalGuard;
import dev.koru.protocol.wire.RobotStatus.Condition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Places the holds of commands and local guards. A hold takes effect in {@link FencingState} at once, and the caller then
 * reconciles. The guards are durable, and their incidents are in memory only. Confined to the agent's event loop.
 */
final class HoldKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(HoldKeeper.class);

    private final FencingState state;
    private final RandomGenerator random;
    private final List<GuardWindow> windows = new ArrayList<>(0);

    HoldKeeper(FencingState state, RandomGenerator random) {
        this.state = state;
        this.random = random;
    }

    /** See {@link ModelSupervisor#placeHold}. */
    HoldResult placeHold(Hold request, @Nullable String runningDigest) {
        if (state.getState().getReleasedHoldIdsList().contains(request.getHoldId())) {
            return new HoldResult(Outcome.RELEASED, request);
        }
        String digest = request.getDigest().isEmpty() ? selectDigest(request, runningDigest) : request.getDigest();
        if (HoldRules.streamAssignedDigests(state.getState()).noneMatch(digest::equals)) {
            return new HoldResult(Outcome.NOT_ASSIGNED, request);
        }
        Hold hold = HoldLimits.validateHold(request.toBuilder()
                .setDigest(digest)
                .setHoldId(request.getHoldId() == 0 ? random.nextLong() | 1 : request.getHoldId())
                .build());
        List<Hold> existing = HoldRules.listHolds(state.getState(), digest);
        Optional<Hold> equivalent = existing.stream()
                .filter(other -> other.getHoldId() == hold.getHoldId()
                        || (request.getHoldId() == 0 && other.getSource() == hold.getSource())
                        || existing.size() >= HoldLimits.MAX_HOLDS_PER_MODEL)
                .findFirst();
        if (equivalent.isEmpty()) {
            state.addHold(hold);
            windows.removeIf(window -> window.getGuard().getDigest().equals(digest));
            LOG.warn("Placed a hold on model {}: {}", digest, describeHold(hold));
        }
        return new HoldResult(isAlertOnly(hold) ? Outcome.ALERT_ONLY : Outcome.HELD, equivalent.orElse(hold));
    }

    /** Returns whether a guard has placed a hold. */
    boolean addReport(HealthReport report, long modelId, long endMillis) {
        return evaluateGuards(modelId, window -> window.addReport(report, endMillis));
    }

    void addFailure(String digest, long nowMillis) {
        evaluateGuards(
                ModelDigests.toModelId(digest),
                window -> window.getGuard().getMetric().equals(HoldLimits.FAILURE_METRIC)
                        && window.addIncident(nowMillis));
    }

    List<Hold> listEffectiveHolds() {
        return state.getState().getHoldsCount() == 0 ? List.of() : HoldRules.listEffectiveHolds(state.getState());
    }

    /** Returns the newest hold of a model that the robot would otherwise run now. */
    Optional<Hold> findCurrentHold() {
        return listEffectiveHolds().stream()
                .filter(hold -> !hold.getDigest().equals(state.getState().getAssignedPrefetchDigest()))
                .reduce((earlier, later) -> later);
    }

    Diagnosis createDiagnosis(Hold hold) {
        return new Diagnosis(Condition.CONDITION_HELD, describeHold(hold));
    }

    private String describeHold(Hold hold) {
        return (isAlertOnly(hold) ? "the held model still runs, for lack of a usable fallback: " : "")
                + hold.getReason();
    }

    private boolean isAlertOnly(Hold hold) {
        return hold.getDigest().equals(state.getKnownGoodDigest());
    }

    /** A repeated request names the model that the robot has left, so it takes no second step. */
    private String selectDigest(Hold request, @Nullable String runningDigest) {
        String knownGoodDigest = state.getState().getKnownGood().getDigest();
        return state.getState().getHoldsList().stream()
                .filter(hold -> hold.getHoldId() == request.getHoldId())
                .findFirst()
                .or(() -> runningDigest == null || runningDigest.equals(knownGoodDigest)
                        ? findCurrentHold()
                        : Optional.empty())
                .map(Hold::getDigest)
                .orElse(runningDigest == null ? knownGoodDigest : runningDigest);
    }

    private boolean evaluateGuards(long modelId, Predicate<GuardWindow> update) {
        List<LocalGuard> guards = state.getState().getLocalGuardsList();
        if (guards.isEmpty()) {
            windows.clear();
            return false;
        }
        windows.removeIf(window -> !guards.contains(window.getGuard()));
        for (LocalGuard guard : guards) {
            if (ModelDigests.toModelId(guard.getDigest()) == modelId && update.test(getWindow(guard))) {
                return placeGuardHold(guard);
            }
        }
        return false;
    }

    private GuardWindow getWindow(LocalGuard guard) {
        for (GuardWindow window : windows) {
            if (window.getGuard().equals(guard)) {
                return window;
            }
        }
        windows.add(new GuardWindow(guard));
        return windows.get(windows.size() - 1);
    }

    private boolean placeGuardHold(LocalGuard guard) {
        if (!HoldRules.listHolds(state.getState(), guard.getDigest()).isEmpty()) {
            return false;
        }
        placeHold(
                Hold.newBuilder()
                        .setDigest(guard.getDigest())
                        .setSource(Hold.Source.SOURCE_LOCAL_GUARD)
                        .setMetric(guard.getMetric())
                        .setFlooded(getWindow(guard).isFlooded())
                        .setReason(getWindow(guard).describeCause())
                        .build(),
                null);
        return true;
    }
}
