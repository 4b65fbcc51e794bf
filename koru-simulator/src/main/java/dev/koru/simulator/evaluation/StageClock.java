package dev.koru.simulator.evaluation;

import dev.koru.simulator.scenario.Evaluation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The stages of one trial, and the limits that the scenario sets on them. Times count from the rollout's start. */
final class StageClock {
    private static final double NEVER = Double.POSITIVE_INFINITY;

    private final Evaluation settings;
    private final int stageCount;
    private final List<Double> passSeconds = new ArrayList<>();
    private double stageStartSeconds;
    private double fullExposureSeconds = NEVER;
    private double promotionSeconds = NEVER;

    StageClock(Evaluation settings, int stageCount) {
        this.settings = settings;
        this.stageCount = stageCount;
    }

    /** Returns 1 in the first stage. */
    int getStageNumber() {
        return passSeconds.size();
    }

    void startStage(double nowSeconds) {
        passSeconds.add(NEVER);
        stageStartSeconds = nowSeconds;
        if (getStageNumber() == stageCount) {
            fullExposureSeconds = nowSeconds;
        }
    }

    /** Records that the gate would advance. */
    void recordPass(double nowSeconds) {
        if (!hasPassedStage()) {
            passSeconds.set(getStageNumber() - 1, nowSeconds - stageStartSeconds);
        }
    }

    void recordPromotion(double nowSeconds) {
        promotionSeconds = nowSeconds;
    }

    boolean hasPassedStage() {
        return passSeconds.get(getStageNumber() - 1) < NEVER;
    }

    boolean hasPassedAllStages() {
        return !passSeconds.contains(NEVER);
    }

    boolean isInWatch() {
        return promotionSeconds < NEVER;
    }

    /** Returns whether the scenario fixes the length of the current stage. */
    boolean isStageHeld() {
        return !isInWatch() && getStageNumber() <= settings.stageHolds().size();
    }

    boolean isHoldOver(double nowSeconds) {
        return isStageHeld()
                && hasElapsed(stageStartSeconds, settings.stageHolds().get(getStageNumber() - 1), nowSeconds);
    }

    boolean isTrialOver(double nowSeconds, double harmOnsetSeconds) {
        Duration escapeTimeout = settings.escapeTimeout();
        if (escapeTimeout != null
                && hasElapsed(Math.max(fullExposureSeconds, harmOnsetSeconds), escapeTimeout, nowSeconds)) {
            return true;
        }
        return isInWatch()
                ? hasElapsed(promotionSeconds, settings.watchDuration(), nowSeconds)
                : !isStageHeld() && hasElapsed(stageStartSeconds, settings.stageTimeout(), nowSeconds);
    }

    List<Double> getPassSeconds() {
        return passSeconds;
    }

    /** Returns infinity if the scenario, and not the gate, set the pace. */
    double getFullExposureSeconds() {
        return settings.stageHolds().isEmpty() ? fullExposureSeconds : NEVER;
    }

    private static boolean hasElapsed(double startSeconds, Duration duration, double nowSeconds) {
        return nowSeconds - startSeconds >= (double) duration.toSeconds();
    }
}
