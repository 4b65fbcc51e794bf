package dev.koru.http.route;

import dev.koru.api.ControllerApi;
import dev.koru.api.Validation;
import dev.koru.api.csv.HistoryCsv;
import dev.koru.api.csv.InventoryCsv;
import dev.koru.api.endpoint.NoParameters;
import dev.koru.api.fleet.FleetSummary;
import dev.koru.api.fleet.ImportOptions;
import dev.koru.api.fleet.ImportPreview;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.metric.MetricSpec;
import dev.koru.api.model.ModelInfo;
import dev.koru.api.model.ModelRegistration;
import dev.koru.api.model.ModelUpload;
import dev.koru.api.report.HistorySummary;
import dev.koru.http.ControllerCalls;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Streams request bodies into the controller. One CSV file is parsed at a time, which bounds the heap. */
final class UploadHandlers {
    // Parsed rows may occupy about a fifth of the heap.
    private static final long MAX_INVENTORY_ROW_COUNT = Runtime.getRuntime().maxMemory() / 1400;
    private static final long MAX_HISTORY_ROW_COUNT = MAX_INVENTORY_ROW_COUNT / 2;

    private final ControllerApi controller;

    UploadHandlers(ControllerApi controller) {
        this.controller = controller;
    }

    synchronized CompletableFuture<FleetSummary> importInventory(ApiCall<ImportOptions> call) throws IOException {
        return controller.fleet().importInventory(call.context(), readImport(call));
    }

    synchronized CompletableFuture<ImportPreview> previewImport(ApiCall<ImportOptions> call) throws IOException {
        return controller.fleet().previewImport(readImport(call));
    }

    synchronized CompletableFuture<HistorySummary> importHistory(ApiCall<NoParameters> call) throws IOException {
        List<String> counterNames = ControllerCalls.awaitResult(
                        controller.metrics().listCustomDefinitions())
                .stream()
                .filter(metric -> metric.kind().countsEvents())
                .map(MetricSpec::name)
                .toList();
        return controller
                .reports()
                .importHistory(call.context(), HistoryCsv.read(call.body(), MAX_HISTORY_ROW_COUNT, counterNames));
    }

    /** Holds one chunk in memory at a time, whatever the size of the model. */
    CompletableFuture<ModelInfo> registerModel(ApiCall<ModelRegistration> call) throws IOException {
        ModelUpload upload = ControllerCalls.awaitResult(controller.models().openUpload(call.request()));
        try {
            copyContent(call.body(), upload, call.request().sizeBytes());
        } catch (IOException | RuntimeException e) {
            upload.abort();
            throw e;
        }
        return upload.commit(call.context());
    }

    private static InventoryImport readImport(ApiCall<ImportOptions> call) throws IOException {
        return InventoryCsv.readImport(call.body(), MAX_INVENTORY_ROW_COUNT, call.request());
    }

    private static void copyContent(InputStream body, ModelUpload upload, long sizeBytes) throws IOException {
        for (long offset = 0; offset < sizeBytes; ) {
            byte[] chunk = body.readNBytes((int) Math.min(ModelUpload.MAX_CHUNK_BYTES, sizeBytes - offset));
            Validation.require(chunk.length > 0, "the body has " + offset + " bytes, but size_bytes is " + sizeBytes);
            ControllerCalls.awaitResult(upload.write(chunk), ControllerCalls.SLOW_TIMEOUT);
            offset += chunk.length;
        }
        Validation.require(body.read() < 0, "the body is longer than size_bytes (" + sizeBytes + ")");
    }
}
