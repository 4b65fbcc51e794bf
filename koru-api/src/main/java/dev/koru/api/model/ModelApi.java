package dev.koru.api.model;

import dev.koru.api.ActionRequest;
import dev.koru.api.MutationContext;
import dev.koru.api.PageQuery;
import dev.koru.api.fleet.ModelChange;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Model registry operations. See {@link dev.koru.api.ControllerApi} for the threading and durability contract. */
public interface ModelApi {
    /** Checks the signature and begins an upload. Refuses before any content is sent if this replica cannot accept it. */
    CompletableFuture<ModelUpload> openUpload(ModelRegistration registration);

    default CompletableFuture<List<ModelInfo>> listModels() {
        return listModels(PageQuery.ALL);
    }

    CompletableFuture<List<ModelInfo>> listModels(PageQuery page);

    /** Makes a model, given by name or digest, the known-good model of the selected cohorts that have none. */
    CompletableFuture<ModelInfo> setBaseline(MutationContext context, String model, BaselineRequest request);

    /** Lists the robots that {@link #setBaseline} would switch, as far as they have reported their models. */
    CompletableFuture<List<ModelChange>> previewBaseline(String model, BaselineRequest request);

    CompletableFuture<ModelInfo> labelModel(MutationContext context, String model, LabelRequest request);

    /** Removes the files of a model that no cohort runs or falls back to. */
    CompletableFuture<ModelInfo> deleteModel(MutationContext context, String model, ActionRequest request);

    /** Revokes a model, given by name or digest, and returns every cohort that runs it to its previous model. */
    CompletableFuture<ModelInfo> recallModel(MutationContext context, String model, RecallRequest request);

    /** Lists "main", and then the others by name. */
    CompletableFuture<List<ComponentInfo>> listComponents();

    /** Lists the models that have a file with {@code fileDigest}, oldest first. A deleted release with a listing file has none. */
    CompletableFuture<List<ModelInfo>> listModelsWithFile(String fileDigest);
}
