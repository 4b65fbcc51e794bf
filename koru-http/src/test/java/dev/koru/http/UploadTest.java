package dev.koru.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.MutationContext;
import dev.koru.api.client.KoruClient;
import dev.koru.api.client.RequestBody;
import dev.koru.api.csv.InventoryCsv;
import dev.koru.api.endpoint.FleetEndpoints;
import dev.koru.api.endpoint.ModelEndpoints;
import dev.koru.api.fleet.FleetSummary;
import dev.koru.api.fleet.ImportOptions;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.api.json.Json;
import dev.koru.api.model.ModelInfo;
import dev.koru.api.model.ModelRegistration;
import dev.koru.api.model.ModelUpload;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class UploadTest {
    private final StubNode node = new StubNode();
    private final KoruClient client = StubNode.connect("operator", node.getUrl());
    private final RecordingUpload upload = new RecordingUpload();
    private final byte[] content = new byte[8_000_001];

    private static final class RecordingUpload implements ModelUpload {
        final ByteArrayOutputStream received = new ByteArrayOutputStream();
        volatile boolean aborted;

        @Override
        public CompletableFuture<Void> write(byte[] chunk) {
            assertThat(chunk.length).isLessThanOrEqualTo(MAX_CHUNK_BYTES);
            received.writeBytes(chunk);
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public CompletableFuture<ModelInfo> commit(MutationContext context) {
            return CompletableFuture.completedFuture(
                    new ModelInfo("m", "", received.size(), Instant.EPOCH, context.actor(), false, false));
        }

        @Override
        public void abort() {
            aborted = true;
        }
    }

    @AfterEach
    void stopNode() {
        node.close();
    }

    @Test
    void streamsAModelInChunks() {
        new Random(1).nextBytes(content);
        List<Object> registrations = new CopyOnWriteArrayList<>();
        node.setAnswer("ModelApi.openUpload", arguments -> {
            registrations.add(arguments[0]);
            return upload;
        });
        assertThat(uploadModel(content.length).registeredBy()).isEqualTo("operator");
        assertThat(registrations).containsExactly(createRegistration(content.length));
        assertThat(upload.received.toByteArray()).isEqualTo(content);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void abortsAModelOfTheWrongSize(int sizeError) {
        node.setAnswer("ModelApi.openUpload", arguments -> upload);
        assertThatThrownBy(() -> uploadModel(content.length + sizeError)).hasMessageContaining("size_bytes");
        assertThat(upload.aborted).isTrue();
    }

    @ParameterizedTest
    @EnumSource(names = {"INVALID", "TOO_LARGE"})
    void deliversARefusalThatPrecedesTheBody(ErrorCode code) {
        node.setFailure("ModelApi.openUpload", new ApiException(code, "refused"));
        assertThatThrownBy(() -> uploadModel(content.length)).hasMessage("refused");
    }

    @Test
    void passesOnlyAValidInventoryToTheController() {
        node.setAnswer(
                "FleetApi.importInventory", arguments -> FleetSummary.of(((InventoryImport) arguments[1]).robots()));
        InventoryRow robot = new InventoryRow("r1", "Bonn", "rev-a", "pick");
        assertThatThrownBy(() ->
                        client.fleet().importInventory(new InventoryImport(Collections.nCopies(300_000, robot), false)))
                .hasMessage("line 3: robot_id 'r1' is a duplicate of line 2");
        assertThat(node.getMutations()).isEmpty();
        assertThat(client.fleet().importInventory(new InventoryImport(List.of(robot), false)))
                .isEqualTo(new FleetSummary(1, 1, 1));
    }

    @Test
    void followerStreamsAnUploadToTheLeader() {
        new Random(2).nextBytes(content);
        node.setAnswer("ModelApi.openUpload", arguments -> upload);
        try (StubNode follower = new StubNode()) {
            follower.setFailure("AccessApi.confirmToken", ApiException.notLeader(node.getUrl()));

            StubNode.connect("operator", follower.getUrl())
                    .upload(
                            ModelEndpoints.REGISTER_MODEL,
                            createRegistration(content.length),
                            RequestBody.ofBytes(content));
        }

        assertThat(upload.received.toByteArray()).isEqualTo(content);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(120)
    void chunkedUploadWhoseSourceFailsIsNotCompleted(boolean viaFollower) throws Exception {
        node.setAnswer(
                "FleetApi.importInventory", arguments -> FleetSummary.of(((InventoryImport) arguments[1]).robots()));
        byte[] rows = InventoryCsv.format(IntStream.range(0, 5000)
                .mapToObj(index -> new InventoryRow("r" + index, "Bonn", "rev-a", "pick"))
                .toList());
        InputStream failingInput = InputStream.nullInputStream();
        failingInput.close();
        RequestBody body = new RequestBody(
                RequestBody.UNKNOWN_SIZE, () -> new SequenceInputStream(new ByteArrayInputStream(rows), failingInput));
        try (StubNode follower = new StubNode()) {
            follower.setFailure("AccessApi.confirmToken", ApiException.notLeader(node.getUrl()));
            KoruClient uploader = StubNode.connect("operator", (viaFollower ? follower : node).getUrl());

            assertThatThrownBy(() -> uploader.upload(
                            FleetEndpoints.IMPORT_INVENTORY,
                            Json.MAPPER.convertValue(Map.of(), ImportOptions.class),
                            body))
                    .hasMessageContaining("Stream closed");

            while (!node.send("GET", "/metrics", null, "").body().contains("method=\"POST\"")) {
                Thread.sleep(50);
            }
        }
        assertThat(node.getMutations()).isEmpty();
    }

    private ModelInfo uploadModel(int sizeBytes) {
        return client.upload(
                ModelEndpoints.REGISTER_MODEL, createRegistration(sizeBytes), RequestBody.ofBytes(content));
    }

    private static ModelRegistration createRegistration(int sizeBytes) {
        return new ModelRegistration("m", "a".repeat(64), sizeBytes, "a+b/c=", true);
    }
}
