package dev.koru.agent.model;

import dev.koru.protocol.wire.ModelManifest;
import dev.koru.runtime.Cancellable;
import dev.koru.transfer.ModelDownloader;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Downloads model files into the robot's store. */
public final class DownloadingModelSource implements ModelSource {
    private static final Logger LOG = LoggerFactory.getLogger(DownloadingModelSource.class);

    private final ModelDownloader.Context context;
    private final ModelDownloader downloader;

    public DownloadingModelSource(ModelDownloader.Context context) {
        this.context = context;
        downloader = new ModelDownloader(context);
    }

    @Override
    public Cancellable fetchModel(ModelManifest manifest, ModelDownloader.Listener listener) {
        downloader.startDownload(manifest.getDigest(), manifest.getSizeBytes(), listener);
        return () -> downloader.cancelDownload(manifest.getDigest());
    }

    @Override
    public void retainModels(List<String> digests) {
        context.worker().execute(() -> {
            try {
                context.store().retainModels(digests);
            } catch (IOException e) {
                LOG.warn("Cannot delete unused models: {}", e.toString());
            }
        });
    }
}
