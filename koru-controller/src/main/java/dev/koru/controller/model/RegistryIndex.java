package dev.koru.controller.model;

import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.state.Models;
import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.transfer.Listings;
import dev.koru.transfer.ModelStore;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The files that the registered and the announced models need. Every other file of the store is garbage. One worker calls
 * the methods that block, and also writes the uploads, so a file that an upload has found is never deleted under it. Any
 * thread may call the others.
 */
final class RegistryIndex {
    /** {@code model} is one of those that have the file, and an announced one if possible. */
    record File(long sizeBytes, ModelManifest model) {}

    /** {@code unreadDigests} are the releases whose listing file this controller lacks. */
    private record Snapshot(
            ControllerState state,
            Map<String, ModelManifest> modelsByDigest,
            Map<String, File> filesByDigest,
            Set<String> unreadDigests) {}

    private final ModelStore store;

    /** The files that have left the index since the last deletion. */
    private final Set<String> releasedDigests = new HashSet<>();

    private volatile Snapshot snapshot =
            new Snapshot(ControllerState.getDefaultInstance(), Map.of(), new ConcurrentHashMap<>(), Set.of());

    RegistryIndex(ModelStore store) {
        this.store = store;
    }

    /** Returns the state that the index reflects. */
    ControllerState getState() {
        return snapshot.state();
    }

    /** Returns the registered models, oldest first, and then the announced ones. */
    Map<String, ModelManifest> getModels() {
        return snapshot.modelsByDigest();
    }

    Optional<File> findFile(String digest) {
        return Optional.ofNullable(snapshot.filesByDigest().get(digest));
    }

    boolean isGarbage(String digest) {
        Snapshot current = snapshot;
        return current.state().hasStamp()
                && current.unreadDigests().isEmpty()
                && !current.filesByDigest().containsKey(digest);
    }

    /** Adopts {@code state}, and returns true if its models differ from the previous one's. It blocks. */
    boolean updateState(ControllerState state) {
        Snapshot previous = snapshot;
        if (previous.state().hasStamp()
                && state.getModelsList().equals(previous.state().getModelsList())
                && state.getAnnouncedModelsList().equals(previous.state().getAnnouncedModelsList())) {
            snapshot =
                    new Snapshot(state, previous.modelsByDigest(), previous.filesByDigest(), previous.unreadDigests());
            return false;
        }
        Map<String, ModelManifest> models = new LinkedHashMap<>();
        Models.listStoredModels(state).forEach(model -> models.put(model.getDigest(), model));
        state.getAnnouncedModelsList().forEach(model -> models.put(model.getDigest(), model));
        boolean onlyAdds = models.keySet().containsAll(previous.modelsByDigest().keySet());
        Map<String, File> files = onlyAdds ? previous.filesByDigest() : new ConcurrentHashMap<>();
        Set<String> unreadDigests = new HashSet<>(onlyAdds ? previous.unreadDigests() : Set.of());
        for (ModelManifest model : models.values()) {
            if (!onlyAdds || !previous.modelsByDigest().containsKey(model.getDigest())) {
                addFiles(model, files, unreadDigests);
            }
        }
        if (!onlyAdds) {
            releasedDigests.addAll(previous.filesByDigest().keySet());
        }
        snapshot = new Snapshot(state, models, files, unreadDigests);
        return true;
    }

    /** Adds the files of the releases whose listings have arrived. It blocks. */
    void readListings() {
        Snapshot current = snapshot;
        Set<String> unreadDigests = new HashSet<>();
        current.modelsByDigest().values().stream()
                .filter(model -> current.unreadDigests().contains(model.getDigest()))
                .forEach(model -> addFiles(model, current.filesByDigest(), unreadDigests));
        snapshot = new Snapshot(current.state(), current.modelsByDigest(), current.filesByDigest(), unreadDigests);
    }

    /** Deletes the garbage, and returns models that lack a file. It blocks. */
    List<ModelManifest> deleteGarbage() throws IOException {
        Snapshot current = snapshot;
        if (!current.state().hasStamp()) {
            return List.of();
        }
        // A file that no model has ever named here may belong to a listing that is missing.
        Set<String> storedDigests =
                store.retainFiles(digest -> current.filesByDigest().containsKey(digest)
                        || (!current.unreadDigests().isEmpty() && !releasedDigests.contains(digest)));
        releasedDigests.clear();
        Set<String> incompleteDigests = new HashSet<>();
        current.filesByDigest().forEach((digest, file) -> {
            if (!storedDigests.contains(digest)) {
                incompleteDigests.add(file.model().getDigest());
            }
        });
        return current.modelsByDigest().values().stream()
                .filter(model -> incompleteDigests.contains(model.getDigest()))
                .toList();
    }

    private void addFiles(ModelManifest model, Map<String, File> files, Set<String> unreadDigests) {
        Map<String, Long> sizes;
        try {
            sizes = Listings.readFileSizes(store, model);
        } catch (IOException listingMissing) {
            unreadDigests.add(model.getDigest());
            sizes = Releases.getFileSizes(model);
        }
        sizes.forEach((digest, sizeBytes) -> files.put(digest, new File(sizeBytes, model)));
    }
}
