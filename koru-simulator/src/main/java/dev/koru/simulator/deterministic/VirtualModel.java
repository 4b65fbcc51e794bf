package dev.koru.simulator.deterministic;

import com.google.protobuf.ByteString;
import dev.koru.api.model.ModelRegistration;
import dev.koru.protocol.Components;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.Releases;
import dev.koru.protocol.Requirements;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.ReleaseFile;
import dev.koru.security.Identity;
import dev.koru.testkit.TestWeights;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * A model whose file content is its name, unless it is {@code large}. Then every third one is a release with a listing file, which
 * shares most files with the others, and the rest are fine-tunes of the same weights. {@code component} is a wire name.
 */
record VirtualModel(String component, int number, boolean large) {
    static final VirtualModel INSTALLED = new VirtualModel(0);

    private static final int WEIGHT_COUNT = 12_000;
    private static final int RELEASE_INTERVAL = 3;
    private static final int SMALL_FILE_COUNT = 12;
    private static final Map<Integer, List<byte[]>> LARGE_FILES_BY_NUMBER = new ConcurrentHashMap<>();

    VirtualModel(int number) {
        this(Components.MAIN, number);
    }

    VirtualModel(String component, int number) {
        this(component, number, false);
    }

    static VirtualModel createInstalled(String component) {
        return new VirtualModel(component, 0);
    }

    String getName() {
        return (component.equals(Components.MAIN) ? "model" : component) + "-" + number;
    }

    /** Returns the bytes of its upload. */
    byte[] getContent() {
        return ByteString.copyFrom(
                        listFiles().stream().map(ByteString::copyFrom).toList())
                .toByteArray();
    }

    /** Returns the contents of its files, of which the first is a release's listing. */
    List<byte[]> listFiles() {
        return large
                ? LARGE_FILES_BY_NUMBER.computeIfAbsent(number, absent -> createLargeFiles())
                : List.of(getName().getBytes(StandardCharsets.UTF_8));
    }

    private List<byte[]> createLargeFiles() {
        List<byte[]> contents = new ArrayList<>(List.of(TestWeights.createBf16(1, WEIGHT_COUNT, 0.002 * number)));
        if (isRelease()) {
            // The first file is empty, which keeps the listing out of the directives.
            for (int index = 0; index < SMALL_FILE_COUNT; index++) {
                contents.add(TestWeights.createBf16(index % 4 == 1 ? number : 0, 100 * index, 0));
            }
            contents.add(0, formatListing(contents));
        }
        return contents;
    }

    String getDigest() {
        return ModelDigests.computeDigest(listFiles().get(0));
    }

    private boolean isRelease() {
        return large && number % RELEASE_INTERVAL == 0;
    }

    private static byte[] formatListing(List<byte[]> contents) {
        return Releases.formatListing(IntStream.range(0, contents.size())
                .mapToObj(index -> ReleaseFile.newBuilder()
                        .setPath("file-" + index)
                        .setDigest(ModelDigests.computeDigest(contents.get(index)))
                        .setSizeBytes(contents.get(index).length)
                        .build())
                .toList());
    }

    ModelRegistration createRegistration() {
        return createRegistration(SharedCredentials.AUTHORITY.operator());
    }

    ModelRegistration createRegistration(Identity operator) {
        return createRegistration(operator, createManifest().build());
    }

    /** Returns the digest and the component, to which the caller can add a version and requirements. */
    ModelManifest.Builder createManifest() {
        return ModelManifest.newBuilder().setDigest(getDigest()).setComponent(component);
    }

    ModelRegistration createRegistration(Identity operator, ModelManifest manifest) {
        return new ModelRegistration(
                getName(),
                getDigest(),
                getContent().length,
                SharedCredentials.signModel(Requirements.formatSignedText(manifest), operator),
                number == 0,
                false,
                isRelease() ? listFiles().get(0).length : 0,
                component.equals(Components.MAIN) ? null : component,
                manifest.getVersion() == 0 ? null : manifest.getVersion(),
                manifest.getRequiredVersionsCount() == 0
                        ? null
                        : String.join(",", Requirements.formatRequirements(manifest)));
    }
}
