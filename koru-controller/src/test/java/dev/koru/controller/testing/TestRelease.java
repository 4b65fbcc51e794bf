package dev.koru.controller.testing;

import dev.koru.api.model.ModelRegistration;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.ReleaseFile;
import dev.koru.security.Signatures;
import java.io.ByteArrayOutputStream;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A release with one file for each of {@code contents}. */
public record TestRelease(String name, List<byte[]> contents) {
    /** Creates a release whose files have the contents of the models {@code contentNames}. */
    public static TestRelease of(String name, String... contentNames) {
        return new TestRelease(
                name,
                Stream.of(contentNames).map(ControllerCluster::createContent).toList());
    }

    public List<ReleaseFile> listFiles() {
        return IntStream.range(0, contents.size())
                .mapToObj(index -> ReleaseFile.newBuilder()
                        .setPath("file-" + index)
                        .setDigest(ModelDigests.computeDigest(contents.get(index)))
                        .setSizeBytes(contents.get(index).length)
                        .build())
                .toList();
    }

    public String getDigest() {
        return Releases.computeDigest(listFiles());
    }

    public byte[] getListing() {
        return Releases.formatListing(listFiles());
    }

    public byte[] getContent(String fileDigest) {
        return contents.stream()
                .filter(content -> ModelDigests.computeDigest(content).equals(fileDigest))
                .findFirst()
                .orElseThrow();
    }

    /** Returns the listing followed by the files. */
    public byte[] getBody() {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        body.writeBytes(getListing());
        contents.forEach(body::writeBytes);
        return body.toByteArray();
    }

    public ModelRegistration getRegistration() {
        String signature = Base64.getEncoder()
                .encodeToString(Signatures.signModel(getDigest(), ControllerCluster.AUTHORITY.operator())
                        .toByteArray());
        return new ModelRegistration(name, getDigest(), getBody().length, signature, false, false, getListing().length);
    }
}
