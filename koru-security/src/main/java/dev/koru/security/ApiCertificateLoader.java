package dev.koru.security;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a node's {@link ApiCertificates} current. Thread-safe; a call can read the disk. */
public final class ApiCertificateLoader implements Supplier<ApiCertificates> {
    private static final Logger LOG = LoggerFactory.getLogger(ApiCertificateLoader.class);

    private final Path directory;
    private final Supplier<NodeKeyring> keyrings;
    private final InstantSource clock;
    private volatile NodeKeyring keyring;
    private final AtomicLong checkedEpochSecond = new AtomicLong();
    private volatile List<Long> version;
    private volatile ApiCertificates certificates;

    public ApiCertificateLoader(Path directory, Supplier<NodeKeyring> keyrings, InstantSource clock)
            throws IOException {
        this.keyrings = keyrings;
        keyring = keyrings.get();
        this.directory = directory;
        this.clock = clock;
        version = ApiCertificates.computeVersion(directory, clock.instant());
        certificates = ApiCertificates.load(directory, keyring, clock.instant());
    }

    /** One call per second looks for changed files, and the others do not wait for it. Invalid files change nothing. */
    @Override
    public ApiCertificates get() {
        Instant now = clock.instant();
        NodeKeyring currentKeyring = keyrings.get();
        boolean isRotated = !currentKeyring.equals(keyring);
        if (checkedEpochSecond.getAndSet(now.getEpochSecond()) != now.getEpochSecond() || isRotated) {
            List<Long> currentVersion = ApiCertificates.computeVersion(directory, now);
            if (!currentVersion.equals(version) || isRotated) {
                try {
                    certificates = ApiCertificates.load(directory, currentKeyring, now);
                    keyring = currentKeyring;
                    version = currentVersion;
                    LOG.info("Loaded new API certificates from {}", directory);
                } catch (IOException | IllegalArgumentException e) {
                    LOG.warn("Keeping the previous API certificates: {}", e.toString());
                }
            }
        }
        return certificates;
    }
}
