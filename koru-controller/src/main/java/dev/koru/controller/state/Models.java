package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.ModelRecord;
import dev.koru.protocol.Components;
import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.ModelManifest;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;

/** Queries on the model registry. */
public final class Models {
    private Models() {}

    /** Returns the model with this name or digest, or throws {@link ApiException}. */
    public static ModelRecord getModel(ControllerStateOrBuilder state, String nameOrDigest) {
        return state.getModels(getIndex(state, nameOrDigest));
    }

    /** Like {@link #getModel}, but also throws if the model was recalled or deleted. */
    public static ModelManifest getUsableModel(ControllerStateOrBuilder state, String nameOrDigest) {
        ModelRecord model = getModel(state, nameOrDigest);
        if (model.getRecalled()) {
            throw ApiException.conflict(
                    "model '" + model.getManifest().getName() + "' was recalled and cannot run again");
        }
        if (model.getDeleted()) {
            throw ApiException.conflict("model '" + model.getManifest().getName() + "' was deleted; register it again");
        }
        return model.getManifest();
    }

    /** Lists the registered models whose files the controllers keep, oldest first. */
    public static List<ModelManifest> listStoredModels(ControllerStateOrBuilder state) {
        return state.getModelsList().stream()
                .filter(model -> !model.getDeleted())
                .map(ModelRecord::getManifest)
                .toList();
    }

    /** Throws {@link ApiException} if {@code manifest} contradicts a registered model, or its component cannot be created. */
    public static void checkUniqueness(ControllerStateOrBuilder state, ModelManifest manifest) {
        for (ModelRecord model : state.getModelsList()) {
            ModelManifest existing = model.getManifest();
            if (existing.getName().equals(manifest.getName())
                    != existing.getDigest().equals(manifest.getDigest())) {
                throw ApiException.conflict("model '" + existing.getName() + "' is already registered with digest "
                        + existing.getDigest() + "; a name and a digest identify each other");
            }
            if (existing.getDigest().equals(manifest.getDigest())
                    && !hasSameDeclaration(existing, manifest)
                    && !isUnused(state, model)) {
                throw ApiException.conflict(
                        existing.getComponent().equals(manifest.getComponent())
                                ? "model '%s' is already registered with another version or other requirements"
                                        .formatted(existing.getName())
                                : "model '%s' is already registered for component '%s'; a model belongs to one component"
                                        .formatted(
                                                existing.getName(), Components.toDisplayName(existing.getComponent())));
            }
        }
        ComponentStates.checkRegistration(state, manifest);
    }

    static boolean hasSameDeclaration(ModelManifest first, ModelManifest second) {
        return first.getComponent().equals(second.getComponent())
                && first.getVersion() == second.getVersion()
                && first.getRequiredVersionsMap().equals(second.getRequiredVersionsMap());
    }

    /** Returns whether {@code model} was deleted before any decision named it. */
    private static boolean isUnused(ControllerStateOrBuilder state, ModelRecord model) {
        return model.getDeleted()
                && !model.getRecalled()
                && !model.getBaseline()
                && Rollouts.findLatest(state, model.getManifest().getDigest()).isEmpty();
    }

    /** Throws {@link ApiException} if {@code model} is a release without files for one of {@code cohortIds}. */
    static void checkHardware(FleetTable table, ModelManifest model, BitSet cohortIds) {
        List<String> unsupported = cohortIds.stream()
                .mapToObj(cohortId -> table.getCohorts(cohortId).getHardwareRevision())
                .distinct()
                .filter(revision -> !Releases.supportsRevision(model, revision))
                .toList();
        if (!unsupported.isEmpty()) {
            throw ApiException.conflict("release '%s' has no files for the hardware revisions %s; select other cohorts"
                    .formatted(model.getName(), unsupported));
        }
    }

    public static List<String> listRecalledDigests(ControllerStateOrBuilder state) {
        return state.getModelsList().stream()
                .filter(ModelRecord::getRecalled)
                .map(model -> model.getManifest().getDigest())
                .toList();
    }

    public static int getIndex(ControllerStateOrBuilder state, String nameOrDigest) {
        return findIndex(state, nameOrDigest)
                .orElseThrow(
                        () -> ApiException.notFound("model " + Validation.quote(nameOrDigest) + " is not registered"));
    }

    public static OptionalInt findIndex(ControllerStateOrBuilder state, String nameOrDigest) {
        return Lists.findIndex(
                state.getModelsList(),
                model -> model.getManifest().getName().equals(nameOrDigest)
                        || model.getManifest().getDigest().equals(nameOrDigest));
    }

    /** Returns the announced or registered model with {@code digest}, if the controllers keep its files. */
    public static Optional<ModelManifest> findKeptModel(ControllerStateOrBuilder state, String digest) {
        return Stream.concat(state.getAnnouncedModelsList().stream(), listStoredModels(state).stream())
                .filter(model -> model.getDigest().equals(digest))
                .findFirst();
    }

    /** Returns false if no model of {@link #listStoredModels} can have a file with {@code digest}. It reads no listing file. */
    public static boolean mayHaveFile(ControllerStateOrBuilder state, String digest) {
        return listStoredModels(state).stream()
                .anyMatch(model -> Releases.hasListingFile(model)
                        || Releases.getFileSizes(model).containsKey(digest));
    }
}
