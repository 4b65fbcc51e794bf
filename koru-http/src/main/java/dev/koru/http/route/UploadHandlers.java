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
import dev.koru.api.model.FileRange;
import dev.koru.api.model.ModelInfo;
import dev.koru.api.model.ModelRegistration;
import dev.koru.api.model.ModelUpload;
import dev.koru.api.model.UploadContent;
import dev.koru.api.model.UploadResult;
import dev.koru.api.report.HistorySummary;
import dev.koru.http.ControllerCalls;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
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

        ModelUpload upload = ControllerCalls.awaitResult(
                controller.models().openUpload(call.request()), ControllerCalls.SLOW_TIMEOUT);
        try {
            copyContent(call.body(), upload, call.request().sizeBytes());
        } catch (IOException | RuntimeException e) {
            upload.abort();
            throw e;
        }
        return upload.commit(call.context());
    }

    CompletableFuture<List<FileRange>> beginUpload(ApiCall<ModelRegistration> call) throws IOException {

        int listingBytes = call.request().listingBytes();
        byte[] listing = call.body().readNBytes(listingBytes + 1);
        Validation.require(listing.length == listingBytes, "the body must have listing_bytes (" + listingBytes + ")");
        return controller.uploads().beginUpload(call.context(), call.request(), listing);
    }

    /** The body is a sequence of file ranges, each after its header line. */
    CompletableFuture<UploadResult> writeUpload(ApiCall<NoParameters> call) throws IOException {
        Validation.requireDigest("name", call.name());
        InputStream body = new BufferedInputStream(call.body());
        try (UploadContent content = ControllerCalls.awaitResult(
                controller.uploads().openContent(call.name()), ControllerCalls.SLOW_TIMEOUT)) {
            for (String header = readHeader(body); !header.isEmpty(); header = readHeader(body)) {
                FileRange range = FileRange.parseHeader(header);
                UploadContent.Result result = copyRange(body, range, content);
                if (result != UploadContent.Result.STORED) {
                    // A client that is still sending would see a connection reset instead of this response.
                    body.transferTo(OutputStream.nullOutputStream());
                    return CompletableFuture.completedFuture(new UploadResult(
                            false, result == UploadContent.Result.WRONG_DIGEST ? range.digest() : null));
                }
            }
        }
        return CompletableFuture.completedFuture(new UploadResult(true, null));
    }

    /** Returns the next line with its line feed, or the empty string at the end. */
    private static String readHeader(InputStream body) throws IOException {
        StringBuilder line = new StringBuilder();
        int next = 0;
        while (next != '\n' && line.length() < FileRange.MAX_HEADER_BYTES && (next = body.read()) >= 0) {
            line.append((char) next);
        }
        return line.toString();
    }

    private static UploadContent.Result copyRange(InputStream body, FileRange range, UploadContent content)
            throws IOException {
        long copiedBytes = 0;
        UploadContent.Result result;
        do {
            byte[] chunk = new byte[(int) Math.min(ModelUpload.MAX_CHUNK_BYTES, range.sizeBytes() - copiedBytes)];
            Validation.require(
                    body.readNBytes(chunk, 0, chunk.length) == chunk.length,
                    "the body ends within the content of file " + range.digest());
            result = ControllerCalls.awaitResult(
                    content.writeChunk(range.digest(), range.offset() + copiedBytes, chunk),
                    ControllerCalls.SLOW_TIMEOUT);
            copiedBytes += chunk.length;
        } while (result == UploadContent.Result.STORED && copiedBytes < range.sizeBytes());
        return result;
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
