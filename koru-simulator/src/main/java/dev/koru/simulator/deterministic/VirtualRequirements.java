package dev.koru.simulator.deterministic;

import dev.koru.api.rollout.RolloutState;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.simulator.history.CompatibleModels;
import dev.koru.simulator.wire.RobotHistory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Gives the models of one component versions, and makes those of another require the latest promoted one. */
final class VirtualRequirements {
    private final VirtualClient client;
    private final Map<Long, ModelManifest> modelsById = new HashMap<>();
    private boolean requiring = true;

    VirtualRequirements(VirtualClient client, VirtualOperator provider, VirtualOperator dependent) {
        this.client = client;
        provider.setDeclaration(model -> recordModel(model.setVersion(provider.getModelCount())));
        dependent.setDeclaration(model -> {
            int version = requiring ? findPromotedVersion(provider.getComponent()) : 0;
            return recordModel(version == 0 ? model : model.putRequiredVersions(provider.getComponent(), version));
        });
    }

    /** Lets further models start in every cohort, also where the required version was rolled back. */
    void stopRequiring() {
        requiring = false;
    }

    Map<Long, ModelManifest> getModelsById() {
        return modelsById;
    }

    List<String> findViolations(RobotHistory robot) {
        return CompatibleModels.findViolations(robot, modelsById);
    }

    private int findPromotedVersion(String component) {
        return client.call(api -> api.rollouts().listRollouts()).stream()
                .filter(rollout -> rollout.state() == RolloutState.PROMOTED
                        && rollout.component().equals(component))
                .mapToInt(rollout -> modelsById
                        .getOrDefault(ModelDigests.toModelId(rollout.modelDigest()), ModelManifest.getDefaultInstance())
                        .getVersion())
                .max()
                .orElse(0);
    }

    private ModelManifest.Builder recordModel(ModelManifest.Builder model) {
        modelsById.put(ModelDigests.toModelId(model.getDigest()), model.build());
        return model;
    }
}
