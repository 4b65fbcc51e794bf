package dev.koru.controller.api;

import dev.koru.controller.proto.ControllerState;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.ModelManifest;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Names the models that robots report by id. */
final class ModelNames {
    private final Map<Long, ModelManifest> manifests = new HashMap<>();
    private final Map<Long, String> recalledDigests = new HashMap<>();

    ModelNames(ControllerState state) {
        state.getModelsList()
                .forEach(model ->
                        manifests.put(ModelDigests.toModelId(model.getManifest().getDigest()), model.getManifest()));
        state.getRevocations()
                .getRecalledDigestsList()
                .forEach(digest -> recalledDigests.put(ModelDigests.toModelId(digest), digest));
    }

    /** A model that is not registered is named by its id. */
    String getName(long modelId) {
        ModelManifest manifest = manifests.get(modelId);
        if (manifest != null) {
            return manifest.getName();
        }
        return modelId == 0 ? "(none or built-in)" : HexFormat.of().toHexDigits(modelId);
    }

    /** Of the models that are not registered, only those whose recall has outlasted a restore have a known digest. */
    @Nullable
    String findDigest(long modelId) {
        ModelManifest manifest = manifests.get(modelId);
        return manifest == null ? recalledDigests.get(modelId) : manifest.getDigest();
    }
}
