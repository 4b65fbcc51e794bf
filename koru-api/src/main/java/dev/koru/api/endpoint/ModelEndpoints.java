package dev.koru.api.endpoint;

import static dev.koru.api.access.Role.OPERATOR;
import static dev.koru.api.access.Role.VIEWER;
import static dev.koru.api.endpoint.Endpoint.Kind.ACTION;
import static dev.koru.api.endpoint.Endpoint.Kind.MODEL_UPLOAD;
import static dev.koru.api.endpoint.Endpoint.Kind.READ;

import dev.koru.api.ActionRequest;
import dev.koru.api.PageQuery;
import dev.koru.api.fleet.ModelChange;
import dev.koru.api.model.BaselineRequest;
import dev.koru.api.model.ComponentInfo;
import dev.koru.api.model.FileRange;
import dev.koru.api.model.LabelRequest;
import dev.koru.api.model.ModelDownloads;
import dev.koru.api.model.ModelInfo;
import dev.koru.api.model.ModelRegistration;
import dev.koru.api.model.PendingUpload;
import dev.koru.api.model.PrefetchRequest;
import dev.koru.api.model.RecallRequest;
import dev.koru.api.model.UploadResult;

/** The endpoints of the model registry. */
public final class ModelEndpoints {
    public static final Endpoint<PageQuery, ItemList<ModelInfo>> LIST_MODELS =
            Endpoint.ofList(READ, "/models", VIEWER, PageQuery.class, ModelInfo.class, "List models");
    public static final Endpoint<ModelRegistration, ModelInfo> REGISTER_MODEL = Endpoint.of(
            MODEL_UPLOAD, "/models", OPERATOR, ModelRegistration.class, ModelInfo.class, "Register a signed model");
    public static final Endpoint<BaselineRequest, ModelInfo> SET_BASELINE = Endpoint.of(
            ACTION,
            "/models/{name}/baseline",
            OPERATOR,
            BaselineRequest.class,
            ModelInfo.class,
            "Give a model to cohorts that have no known-good model");
    public static final Endpoint<RecallRequest, ModelInfo> RECALL_MODEL = Endpoint.of(
            Endpoint.Kind.REVERT,
            "/models/{name}/recall",
            OPERATOR,
            RecallRequest.class,
            ModelInfo.class,
            "Recall a model");
    public static final Endpoint<BaselineRequest, ItemList<ModelChange>> PREVIEW_BASELINE = Endpoint.ofList(
            ACTION,
            "/models/{name}/baseline/preview",
            OPERATOR,
            BaselineRequest.class,
            ModelChange.class,
            "List the robots that a baseline would switch");
    public static final Endpoint<LabelRequest, ModelInfo> LABEL_MODEL = Endpoint.of(
            ACTION, "/models/{name}/labels", OPERATOR, LabelRequest.class, ModelInfo.class, "Set labels of a model");
    public static final Endpoint<ActionRequest, ModelInfo> DELETE_MODEL = Endpoint.of(
            ACTION,
            "/models/{name}/delete",
            OPERATOR,
            ActionRequest.class,
            ModelInfo.class,
            "Delete the files of an unused model");
    public static final Endpoint<ModelRegistration, ItemList<FileRange>> BEGIN_UPLOAD = Endpoint.ofList(
            MODEL_UPLOAD,
            "/uploads",
            OPERATOR,
            ModelRegistration.class,
            FileRange.class,
            "Begin or resume the upload of a model, and list the bytes that the cluster lacks");
    public static final Endpoint<NoParameters, UploadResult> WRITE_UPLOAD = Endpoint.of(
            MODEL_UPLOAD,
            "/uploads/{name}/content",
            OPERATOR,
            NoParameters.class,
            UploadResult.class,
            "Send file content of the upload with this digest");
    public static final Endpoint<ModelRegistration, ModelInfo> COMMIT_UPLOAD = Endpoint.of(
            Endpoint.Kind.SLOW_ACTION,
            "/uploads/commit",
            OPERATOR,
            ModelRegistration.class,
            ModelInfo.class,
            "Register an uploaded model");
    public static final Endpoint<NoParameters, ItemList<PendingUpload>> LIST_UPLOADS = Endpoint.ofList(
            READ, "/uploads", VIEWER, NoParameters.class, PendingUpload.class, "List the unfinished uploads");
    public static final Endpoint<NoParameters, ItemList<PendingUpload>> CANCEL_UPLOAD = Endpoint.ofList(
            ACTION,
            "/uploads/{name}/cancel",
            OPERATOR,
            NoParameters.class,
            PendingUpload.class,
            "Delete the files of an unfinished upload");
    public static final Endpoint<PrefetchRequest, ModelInfo> PREFETCH_MODEL = Endpoint.of(
            ACTION,
            "/models/{name}/prefetch",
            OPERATOR,
            PrefetchRequest.class,
            ModelInfo.class,
            "Have robots store a model ahead of its rollout");
    public static final Endpoint<NoParameters, ModelDownloads> GET_DOWNLOADS = Endpoint.of(
            READ,
            "/models/{name}/downloads",
            VIEWER,
            NoParameters.class,
            ModelDownloads.class,
            "Show how far the robots are with the download of a model");

    public static final Endpoint<NoParameters, ItemList<ComponentInfo>> LIST_COMPONENTS = Endpoint.ofList(
            READ,
            "/components",
            VIEWER,
            NoParameters.class,
            ComponentInfo.class,
            "List the robots' independently released models");

    public static final Endpoint<NoParameters, ItemList<ModelInfo>> LIST_FILE_MODELS = Endpoint.ofList(
            Endpoint.Kind.SLOW_READ,
            "/files/{name}/models",
            VIEWER,
            NoParameters.class,
            ModelInfo.class,
            "List the models that have the file with this digest");

    private ModelEndpoints() {}
}
