package dev.koru.api.endpoint;

import static dev.koru.api.access.Role.OPERATOR;
import static dev.koru.api.access.Role.VIEWER;
import static dev.koru.api.endpoint.Endpoint.Kind.ACTION;
import static dev.koru.api.endpoint.Endpoint.Kind.MODEL_UPLOAD;
import static dev.koru.api.endpoint.Endpoint.Kind.READ;

import dev.koru.api.ActionRequest;
import dev.koru.api.fleet.Selector;
import dev.koru.api.model.ModelInfo;
import dev.koru.api.model.ModelRegistration;

/** The endpoints of the model registry. */
public final class ModelEndpoints {
    public static final Endpoint<NoParameters, ItemList<ModelInfo>> LIST_MODELS =
            Endpoint.ofList(READ, "/models", VIEWER, NoParameters.class, ModelInfo.class, "List models");
    public static final Endpoint<ModelRegistration, ModelInfo> REGISTER_MODEL = Endpoint.of(
            MODEL_UPLOAD, "/models", OPERATOR, ModelRegistration.class, ModelInfo.class, "Register a signed model");
    public static final Endpoint<Selector, ModelInfo> SET_BASELINE = Endpoint.of(
            ACTION,
            "/models/{name}/baseline",
            OPERATOR,
            Selector.class,
            ModelInfo.class,
            "Give a model to cohorts that have no known-good model");
    public static final Endpoint<ActionRequest, ModelInfo> RECALL_MODEL = Endpoint.of(
            Endpoint.Kind.REVERT,
            "/models/{name}/recall",
            OPERATOR,
            ActionRequest.class,
            ModelInfo.class,
            "Recall a model");

    private ModelEndpoints() {}
}
