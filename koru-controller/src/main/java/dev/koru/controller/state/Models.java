package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.ModelRecord;
import dev.koru.protocol.wire.ModelManifest;
import java.util.List;
import java.util.OptionalInt;

/** Queries on the model registry. */
public final class Models {
    private Models() {}

    /** Returns the model with this name or digest, or throws {@link ApiException}. */
    public static ModelRecord getModel(ControllerStateOrBuilder state, String nameOrDigest) {
        return state.getModels(getIndex(state, nameOrDigest));
    }

    /** Like {@link #getModel}, but also throws if the model was recalled. */
    public static ModelManifest getUsableModel(ControllerStateOrBuilder state, String nameOrDigest) {
        ModelRecord model = getModel(state, nameOrDigest);
        if (model.getRecalled()) {
            throw ApiException.conflict(
                    "model '" + model.getManifest().getName() + "' was recalled and cannot run again");
        }
        return model.getManifest();
    }

    /** Throws {@link ApiException} if the name or the digest of {@code manifest} is registered with another partner. */
    public static void checkUniqueness(ControllerStateOrBuilder state, ModelManifest manifest) {
        for (ModelRecord model : state.getModelsList()) {
            ModelManifest existing = model.getManifest();
            if (existing.getName().equals(manifest.getName())
                    != existing.getDigest().equals(manifest.getDigest())) {
                throw ApiException.conflict("model '" + existing.getName() + "' is already registered with digest "
                        + existing.getDigest() + "; a name and a digest identify each other");
            }
        }
    }

    static List<String> listRecalledDigests(ControllerStateOrBuilder state) {
        return state.getModelsList().stream()
                .filter(ModelRecord::getRecalled)
                .map(model -> model.getManifest().getDigest())
                .toList();
    }

    static int getIndex(ControllerStateOrBuilder state, String nameOrDigest) {
        return findIndex(state, nameOrDigest)
                .orElseThrow(
                        () -> ApiException.notFound("model " + Validation.quote(nameOrDigest) + " is not registered"));
    }

    static OptionalInt findIndex(ControllerStateOrBuilder state, String nameOrDigest) {
        return Lists.findIndex(
                state.getModelsList(),
                model -> model.getManifest().getName().equals(nameOrDigest)
                        || model.getManifest().getDigest().equals(nameOrDigest));
    }
}
