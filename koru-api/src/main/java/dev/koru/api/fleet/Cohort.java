package dev.koru.api.fleet;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The robots of one site, hardware revision and task, with their last saved decision.
 *
 * @param id dense identifier that the controller assigned
 * @param siteId dense identifier of the site
 * @param desiredModel digest of the model that the cohort should run
 * @param knownGoodModel digest of the model that the cohort reverts to
 * @param rollout name of the active rollout of which the cohort is a canary
 * @param oldArmRollout name of the rollout whose probe or swap has the cohort on the old model
 */
public record Cohort(
        int id,
        int siteId,
        String site,
        String hardwareRevision,
        String task,
        int robotCount,
        @Nullable String desiredModel,
        @Nullable String knownGoodModel,
        @Nullable String rollout,
        List<String> labels,
        @Nullable String oldArmRollout) {}
