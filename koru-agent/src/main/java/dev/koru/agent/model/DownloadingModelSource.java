package dev.koru.agent.model;

import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.runtime.Cancellable;
import dev.koru.transfer.FileList;
import dev.koru.transfer.Listings;
import dev.koru.transfer.ModelDownloader;
import dev.koru.transfer.ModelFetcher;
import dev.koru.transfer.ModelStore;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Downloads model files into a store, and assembles no directories. It serves robots whose control process is simulated. */
public final class DownloadingModelSource implements ModelSource {
    private static final Logger LOG = LoggerFactory.getLogger(DownloadingModelSource.class);

    private final ModelDownloader.Context context;
    private final ModelFetcher fetcher;

    public DownloadingModelSource(ModelDownloader.Context context) {
        this.context = context;
        fetcher = new ModelFetcher(context);
    }

    @Override
    public Cancellable fetchModel(ModelManifest manifest, List<String> baseDigests, ModelDownloader.Listener listener) {
        return fetcher.fetchModel(manifest, manifest.getDigest(), () -> planFiles(manifest, baseDigests), listener);
    }

    @Override
    public void retainModels(List<String> digests, List<ModelManifest> releases) {
        context.worker().execute(() -> {
            try {
                DigestSet retained = collectDigests(context.store(), digests, releases);
                context.store().retainFiles(retained::containsDigest);
            } catch (IOException e) {
                LOG.warn("Cannot delete unused models: {}", e.toString());
            }
        });
    }

    private FileList planFiles(ModelManifest model, List<String> baseDigests) throws IOException {
        DeltaBases bases = new DeltaBases();
        for (String digest : baseDigests) {
            if (ModelDigests.isValid(digest) && !digest.equals(model.getDigest())) {
                context.store().findSize(digest).ifPresent(sizeBytes -> bases.addFile("", digest, sizeBytes));
            }
        }
        return listFiles(context.store(), model, bases);
    }

    /** Lists each file of {@code model} once. */
    static FileList listFiles(ModelStore listings, ModelManifest model, DeltaBases bases) throws IOException {
        FileList files = new FileList();
        DigestSet digests = new DigestSet();
        Listings.visitFiles(listings, model, file -> {
            if (digests.addDigest(file.getDigest())) {
                files.addFile(file.getDigest(), file.getSizeBytes(), bases.findBaseDigest(file));
            }
        });
        return files;
    }

    /** Returns {@code digests} and the files of {@code models}. A release whose listing has not arrived has no files yet. */
    static DigestSet collectDigests(ModelStore listings, List<String> digests, List<ModelManifest> models)
            throws IOException {
        DigestSet collected = new DigestSet();
        digests.stream().filter(ModelDigests::isValid).forEach(collected::addDigest);
        for (ModelManifest model : models) {
            if (!Releases.hasListingFile(model) || listings.verifyModel(model.getDigest())) {
                Listings.visitFiles(listings, model, file -> collected.addDigest(file.getDigest()));
            }
        }
        return collected;
    }
}
