package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.ModelRecord;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.ReleaseFile;
import java.util.Set;

/** Another order of a release's files gives another digest, to which its verdict and its recall would not apply. */
public final class DuplicateReleases {
    private DuplicateReleases() {}

    /** Throws {@link ApiException} if {@code manifest} is new, and a registered release has the same files. */
    public static void checkFileOrder(ControllerStateOrBuilder state, ModelManifest manifest) {
        if (manifest.getFilesCount() == 0
                || Models.findIndex(state, manifest.getDigest()).isPresent()) {
            return;
        }
        Set<ReleaseFile> files = Set.copyOf(manifest.getFilesList());
        for (ModelRecord model : state.getModelsList()) {
            if (files.equals(Set.copyOf(model.getManifest().getFilesList()))) {
                throw ApiException.conflict("release '" + model.getManifest().getName()
                        + "' is already registered with the same files in another order");
            }
        }
    }
}
