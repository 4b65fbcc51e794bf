package dev.koru.server.backup;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.api.client.KoruClient;
import dev.koru.api.cluster.BackupFileQuery;
import dev.koru.api.endpoint.ClusterEndpoints;
import dev.koru.consensus.UnreadableDataException;
import dev.koru.controller.Controller;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.state.Models;
import dev.koru.controller.state.StateCodec;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.ReleaseFile;
import dev.koru.runtime.ContentWriter;
import dev.koru.runtime.Disk;
import dev.koru.transfer.DigestMismatchException;
import dev.koru.transfer.Listings;
import dev.koru.transfer.ModelStore;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;

/**
 * A backup file: a ZIP archive of the controller state and the model files. The first release, and the API, yield the
 * state alone, which is a backup without models. Methods block.
 *
 * @param missingModelNames the models whose files no controller could supply when the archive was written
 */
public record ClusterBackup(Path file, ControllerState state, boolean hasModels, List<String> missingModelNames) {
    private static final String STATE_ENTRY_NAME = "controller-state";
    private static final String MODEL_ENTRY_PREFIX = "models/";

    /** An empty entry, followed by the model's name. The entries of that model's files may be absent or incomplete. */
    private static final String MISSING_ENTRY_PREFIX = "missing/";

    private static final byte[] ZIP_MAGIC = {'P', 'K'};

    /** A model of the backup's state was deleted before its files were read, so the backup must start over. */
    private static final class ModelDeletedException extends IOException {
        private static final long serialVersionUID = 1;

        ModelDeletedException(String modelName, Throwable cause) {
            super("model " + modelName + " was deleted during the backup", cause);
        }
    }

    /** Creates the backup's file from what {@code writer} produces, and leaves none if that fails. */
    public interface FileCreator {
        void createFile(ContentWriter writer) throws IOException;
    }

    /**
     * Writes a backup of the running cluster, and starts over whenever a model is deleted before its files are read.
     *
     * @return by name, the models that the backup lacks because a file is unavailable, each with the cause
     */
    public static Map<String, String> writeWithRetries(KoruClient client, FileCreator target) throws IOException {
        Map<String, String> failuresByModel = new LinkedHashMap<>();
        try {
            target.createFile(stream -> failuresByModel.putAll(write(client, stream)));
            return failuresByModel;
        } catch (ModelDeletedException outdatedState) {
            return writeWithRetries(client, target);
        }
    }

    private static Map<String, String> write(KoruClient client, OutputStream target) throws IOException {
        byte[] state = client.call(ClusterEndpoints.CREATE_BACKUP);
        ZipOutputStream archive = new ZipOutputStream(new BufferedOutputStream(target, ModelStore.CHUNK_BYTES));
        archive.putNextEntry(new ZipEntry(STATE_ENTRY_NAME));
        archive.write(state);
        archive.closeEntry();
        archive.setLevel(Deflater.NO_COMPRESSION);
        Set<String> writtenDigests = new HashSet<>();
        Map<String, String> failuresByDigest = new HashMap<>();
        Map<String, String> failuresByModel = new LinkedHashMap<>();
        for (ModelManifest model : Models.listStoredModels(StateCodec.readState(new ByteArrayInputStream(state)))) {
            ByteArrayOutputStream listing = new ByteArrayOutputStream();
            Optional<String> listingFailure = Releases.hasListingFile(model)
                    ? downloadFile(client, model, model.getDigest(), listing)
                    : Optional.empty();
            listingFailure.ifPresent(failure -> failuresByDigest.put(model.getDigest(), failure));
            for (String digest : listDigests(model, listing.toByteArray())) {
                if (!failuresByDigest.containsKey(digest) && writtenDigests.add(digest)) {
                    archive.putNextEntry(new ZipEntry(MODEL_ENTRY_PREFIX + digest));
                    downloadFile(client, model, digest, archive)
                            .ifPresent(failure -> failuresByDigest.put(digest, failure));
                }
                if (failuresByDigest.containsKey(digest)) {
                    archive.putNextEntry(new ZipEntry(MISSING_ENTRY_PREFIX + model.getName()));
                    failuresByModel.put(model.getName(), failuresByDigest.get(digest));
                    break;
                }
            }
        }
        archive.finish();
        archive.flush();
        return failuresByModel;
    }

    /** Reads the state, and refuses the backup of a cluster other than {@code expectedClusterId}. */
    public static ClusterBackup open(Path file, String expectedClusterId) throws IOException {
        boolean isArchive;
        try (InputStream input = Files.newInputStream(file)) {
            isArchive = Arrays.equals(input.readNBytes(ZIP_MAGIC.length), ZIP_MAGIC);
        }
        ControllerState state;
        try {
            state = isArchive ? readArchivedState(file) : readState(Files.newInputStream(file));
        } catch (IOException | UnreadableDataException e) {
            throw ApiException.invalid(file + " is not a usable backup: " + e.getMessage());
        }
        String clusterId = state.getSettings().getClusterId();
        Validation.require(
                clusterId.equals(expectedClusterId),
                file + " is a backup of cluster " + clusterId + ", expected cluster " + expectedClusterId);
        return new ClusterBackup(file, state, isArchive, isArchive ? readMissingModelNames(file) : List.of());
    }

    /** Returns a sentence that names the models whose files this backup does not contain, or the empty string. */
    public String describeOmittedModels() {
        if (!missingModelNames.isEmpty()) {
            return "The backup lacks the files of the models " + missingModelNames + ".\n";
        }
        List<String> names = Models.listStoredModels(state).stream()
                .map(ModelManifest::getName)
                .toList();
        return hasModels || names.isEmpty()
                ? ""
                : "The backup has only the controller state, without the files of the models " + names + ".\n";
    }

    /** Verifies the model files and stores them on the disk of a controller. */
    public void copyModels(Disk nodeDisk) throws IOException {
        if (!hasModels) {
            return;
        }
        ModelStore store = Controller.openModelStore(nodeDisk);
        try (ZipFile archive = new ZipFile(file.toFile())) {
            Set<String> copiedDigests = new HashSet<>();
            for (ModelManifest model : Models.listStoredModels(state)) {
                if (missingModelNames.contains(model.getName())) {
                    continue;
                }
                copyFiles(archive, model, Releases.getFileSizes(model).keySet(), store, copiedDigests);
                copyFiles(archive, model, Listings.readFileSizes(store, model).keySet(), store, copiedDigests);
            }
        } catch (DigestMismatchException | ZipException e) {
            throw ApiException.invalid(file + " is damaged: " + e.getMessage());
        }
    }

    private static void copyFiles(
            ZipFile archive, ModelManifest model, Set<String> digests, ModelStore store, Set<String> copiedDigests)
            throws IOException {
        for (String digest : digests) {
            ZipEntry entry = archive.getEntry(MODEL_ENTRY_PREFIX + digest);
            if (entry == null) {
                throw new ZipException("it lacks file " + digest + " of model " + model.getName());
            }
            if (copiedDigests.add(digest)) {
                store.importModel(digest, archive.getInputStream(entry));
            }
        }
    }

    /** {@code listing} is empty unless the model has a listing file. */
    private static List<String> listDigests(ModelManifest model, byte[] listing) {
        return Stream.concat(
                        Releases.getFileSizes(model).keySet().stream(),
                        Releases.parseListing(listing).stream().map(ReleaseFile::getDigest))
                .toList();
    }

    private static ControllerState readArchivedState(Path file) throws IOException {
        try (ZipFile archive = new ZipFile(file.toFile())) {
            ZipEntry entry = archive.getEntry(STATE_ENTRY_NAME);
            if (entry == null) {
                throw new IOException("the archive has no entry " + STATE_ENTRY_NAME);
            }
            return readState(archive.getInputStream(entry));
        }
    }

    private static List<String> readMissingModelNames(Path file) throws IOException {
        try (ZipFile archive = new ZipFile(file.toFile())) {
            return archive.stream()
                    .map(ZipEntry::getName)
                    .filter(name -> name.startsWith(MISSING_ENTRY_PREFIX))
                    .map(name -> name.substring(MISSING_ENTRY_PREFIX.length()))
                    .toList();
        }
    }

    private static ControllerState readState(InputStream input) throws IOException {
        try (input) {
            return StateCodec.readState(input);
        }
    }

    /** Returns the cause if the cluster has a majority and cannot supply the file intact. */
    private static Optional<String> downloadFile(
            KoruClient client, ModelManifest model, String digest, OutputStream target) throws IOException {
        MessageDigest hasher = ModelDigests.createHasher();
        try {
            long offset = 0;
            byte[] page;
            do {
                page = client.call(ClusterEndpoints.READ_BACKUP_FILE, new BackupFileQuery(digest, offset));
                hasher.update(page);
                target.write(page);
                offset += page.length;
            } while (page.length > 0);
        } catch (ApiException e) {
            ControllerState current = readState(new ByteArrayInputStream(client.call(ClusterEndpoints.CREATE_BACKUP)));
            if (Models.getModel(current, model.getDigest()).getDeleted()) {
                throw new ModelDeletedException(model.getName(), e);
            }
            return Optional.of(String.valueOf(e.getMessage()));
        }
        return HexFormat.of().formatHex(hasher.digest()).equals(digest)
                ? Optional.empty()
                : Optional.of("a file does not have digest " + digest);
    }
}
