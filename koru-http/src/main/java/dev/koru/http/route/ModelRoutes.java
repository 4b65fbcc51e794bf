package dev.koru.http.route;

import dev.koru.api.ControllerApi;
import dev.koru.api.endpoint.ModelEndpoints;
import dev.koru.api.model.DownloadApi;
import dev.koru.api.model.ModelApi;
import dev.koru.api.model.UploadApi;

/** Connects the {@link ModelEndpoints} to the controller. */
final class ModelRoutes {
    private ModelRoutes() {}

    static void bindEndpoints(EndpointRouter router, ControllerApi controller, UploadHandlers uploads) {
        ModelApi models = controller.models();
        UploadApi pending = controller.uploads();
        DownloadApi downloads = controller.downloads();
        router.bind(
                ModelEndpoints.PREFETCH_MODEL,
                call -> downloads.prefetchModel(call.context(), call.name(), call.request()));
        router.bind(ModelEndpoints.GET_DOWNLOADS, call -> downloads.getDownloads(call.name()));
        router.bindList(ModelEndpoints.LIST_MODELS, call -> models.listModels(call.request()));
        router.bindList(ModelEndpoints.LIST_COMPONENTS, call -> models.listComponents());
        router.bindList(ModelEndpoints.LIST_FILE_MODELS, call -> models.listModelsWithFile(call.name()));
        router.bindList(ModelEndpoints.PREVIEW_BASELINE, call -> models.previewBaseline(call.name(), call.request()));
        router.bind(ModelEndpoints.LABEL_MODEL, call -> models.labelModel(call.context(), call.name(), call.request()));
        router.bind(
                ModelEndpoints.DELETE_MODEL, call -> models.deleteModel(call.context(), call.name(), call.request()));
        router.bind(ModelEndpoints.REGISTER_MODEL, uploads::registerModel);
        router.bindList(ModelEndpoints.BEGIN_UPLOAD, uploads::beginUpload);
        router.bind(ModelEndpoints.WRITE_UPLOAD, uploads::writeUpload);
        router.bind(ModelEndpoints.COMMIT_UPLOAD, call -> pending.commitUpload(call.context(), call.request()));
        router.bindList(ModelEndpoints.LIST_UPLOADS, call -> pending.listUploads());
        router.bindList(ModelEndpoints.CANCEL_UPLOAD, call -> pending.cancelUpload(call.context(), call.name()));
        router.bind(
                ModelEndpoints.SET_BASELINE, call -> models.setBaseline(call.context(), call.name(), call.request()));
        router.bind(
                ModelEndpoints.RECALL_MODEL, call -> models.recallModel(call.context(), call.name(), call.request()));
    }
}
