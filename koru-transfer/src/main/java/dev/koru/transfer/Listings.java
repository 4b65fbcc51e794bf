package dev.koru.transfer;

import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.ReleaseFile;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Enumerates the files of a model, from its manifest or from its stored listing file. Methods block. */
public final class Listings {
    /** Receives the files of a model in the order of its listing. */
    @FunctionalInterface
    public interface FileVisitor {
        void visitFile(ReleaseFile file) throws IOException;
    }

    private Listings() {}

    /**
     * Visits, in constant memory, the files of the hardware revisions for which {@code model} has entries. A model of one
     * file has an empty path.
     *
     * @throws IOException if the listing file is absent or damaged
     */
    public static void visitFiles(ModelStore store, ModelManifest model, FileVisitor visitor) throws IOException {
        if (Releases.hasListingFile(model)) {
            visitListingFile(store, model, visitor);
        } else if (model.getFilesCount() == 0) {
            visitor.visitFile(ReleaseFile.newBuilder()
                    .setDigest(model.getDigest())
                    .setSizeBytes(model.getSizeBytes())
                    .build());
        } else {
            for (ReleaseFile file : model.getFilesList()) {
                visitor.visitFile(file);
            }
        }
    }

    /** Returns the sizes, by digest, of all files that a server stores for {@code model}, including its listing file. */
    public static Map<String, Long> readFileSizes(ModelStore store, ModelManifest model) throws IOException {
        Map<String, Long> sizes = new LinkedHashMap<>(Releases.getFileSizes(model));
        visitFiles(store, model, file -> sizes.put(file.getDigest(), file.getSizeBytes()));
        return sizes;
    }

    private static void visitListingFile(ModelStore store, ModelManifest release, FileVisitor visitor)
            throws IOException {
        if (!store.verifyModel(release.getDigest())) {
            throw new IOException("the listing of release " + release.getName() + " is absent or damaged");
        }
        Set<String> revisions = release.getFilesList().stream()
                .map(ReleaseFile::getHardwareRevision)
                .collect(Collectors.toSet());
        try (BufferedReader reader = new BufferedReader(
                new InputStreamReader(store.openStream(release.getDigest()), StandardCharsets.UTF_8))) {
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                Optional<ReleaseFile> file = Releases.parseLine(line);
                if (file.isPresent() && revisions.contains(file.get().getHardwareRevision())) {
                    visitor.visitFile(file.get());
                }
            }
        }
    }
}
