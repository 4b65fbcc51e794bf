package dev.koru.api.client;

import dev.koru.api.endpoint.ModelEndpoints;
import dev.koru.api.model.ModelInfo;
import dev.koru.api.model.ModelRegistration;
import java.io.IOException;
import java.nio.file.Path;

/** Shorthands for frequent calls of {@link ModelEndpoints}. */
public record ModelClient(KoruClient client) {
    public ModelInfo registerModel(ModelRegistration registration, Path file) throws IOException {
        return client.upload(ModelEndpoints.REGISTER_MODEL, registration, RequestBody.ofFile(file));
    }
}
