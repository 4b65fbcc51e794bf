package dev.koru.agent.daemon;

import dev.koru.protocol.ModelDigests;
import dev.koru.runtime.LocalDisk;
import dev.koru.transfer.ModelStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The file that {@code installed_model} names, if any. Methods block, and one thread calls them at a time. */
final class InstalledModel {
    private final ModelStore store;
    private final Optional<Path> file;
    private @Nullable String digest;

    InstalledModel(ModelStore store, Optional<Path> file) {
        this.store = store;
        this.file = file;
    }

    /** Copies the file into the store and returns its digest, or the empty one without a file. */
    String importModel() throws IOException {
        if (file.isEmpty()) {
            return "";
        }
        String installedDigest = readDigest(file.get());
        try (InputStream content = Files.newInputStream(file.get())) {
            if (!store.verifyModel(installedDigest)) {
                store.importModel(installedDigest, content);
            }
        }
        return installedDigest;
    }

    /** Replaces a damaged model without the cluster, if it is the installed one. */
    boolean tryRestoreModel(String damagedDigest) throws IOException {
        return file.isPresent()
                && LocalDisk.pathExists(file.get())
                && readDigest(file.get()).equals(damagedDigest)
                && !importModel().isEmpty();
    }

    private String readDigest(Path path) throws IOException {
        if (digest == null) {
            if (Files.isDirectory(path)) {
                throw new IOException("installed_model " + path + " is a directory, expected one file");
            }
            try (InputStream content = Files.newInputStream(path)) {
                digest = ModelDigests.computeDigest(content);
            }
        }
        return digest;
    }
}
