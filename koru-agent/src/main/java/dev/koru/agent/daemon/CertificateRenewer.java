package dev.koru.agent.daemon;

import dev.koru.api.Validation;
import dev.koru.protocol.wire.ClusterAddresses;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.security.Certificates;
import dev.koru.security.Credentials;
import dev.koru.security.Identity;
import dev.koru.security.RootRole;
import dev.koru.security.TrustRoots;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Renews the robot's certificate once half of its validity has passed, a gateway refuses it or the roots have changed.
 * It also adopts the credentials that a new enrollment writes. It runs on its own worker.
 */
final class CertificateRenewer {
    private static final Logger LOG = LoggerFactory.getLogger(CertificateRenewer.class);
    private static final Duration CHECK_PERIOD = Duration.ofSeconds(5);
    private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(10);
    private static final Duration MIN_RENEWAL_PERIOD = Duration.ofHours(6);
    private static final Duration POLL_PERIOD = Duration.ofSeconds(30);

    private final Path credentialsDirectory;
    private final CertificateSource source;
    private final boolean pollsVersion;
    private final Consumer<Credentials> onChange;
    private Credentials credentials;

    /** What the files held when they were last read or written. It is older than the credentials in use after a failed write. */
    private Credentials storedCredentials;

    private @Nullable FileTime directoryTime;
    private long nextAttemptMillis = Long.MIN_VALUE;
    private long nextPollMillis = Long.MIN_VALUE;

    private int polledVersion;

    /** The version of the roots that the cluster is said to have. Only a signed chain proves it. */
    private int announcedVersion;

    private int followedVersion;
    private long retryDelayMillis = CHECK_PERIOD.toMillis();
    private volatile @Nullable String readFailure;
    private volatile @Nullable String renewalFailure;

    /** {@code pollsVersion} is for a site cache, which has no gateway to announce a rotation. */
    CertificateRenewer(
            Path credentialsDirectory,
            Credentials credentials,
            CertificateSource source,
            boolean pollsVersion,
            Consumer<Credentials> onChange) {
        this.credentialsDirectory = credentialsDirectory;
        this.credentials = credentials;
        storedCredentials = credentials;
        this.source = source;
        this.pollsVersion = pollsVersion;
        followedVersion = getFollowedVersion(credentials);
        announcedVersion = followedVersion;
        this.onChange = onChange;
    }

    static CertificateRenewer create(
            AgentDirectory directory,
            Credentials credentials,
            AddressBook addresses,
            boolean pollsVersion,
            Consumer<Credentials> onChange) {
        return new CertificateRenewer(
                directory.getCredentialsDirectory(),
                credentials,
                new ApiCertificateSource(directory, addresses),
                pollsVersion,
                onChange);
    }

    /** {@code isRefused} runs on {@code eventLoop}, and tells whether the gateways refuse the certificate. */
    void start(Environment environment, EventLoop eventLoop, BooleanSupplier isRefused) {
        Executor worker = environment.createWorker("certificate");
        Semaphore checkPermit = new Semaphore(1);
        Runnable check = () -> {
            boolean refused = isRefused.getAsBoolean();
            if (checkPermit.tryAcquire()) {
                worker.execute(() -> {
                    checkCredentials(environment.getWallTime(), eventLoop.getTimeMillis(), refused);
                    checkPermit.release();
                });
            }
        };
        eventLoop.execute(check);
        eventLoop.scheduleRepeating(CHECK_PERIOD, check);
    }

    /** Returns the version of the roots, or 1 while the certificate is still under a replaced one. */
    static int getFollowedVersion(Credentials credentials) {
        TrustRoots roots = credentials.trustRoots();
        return roots.chain().isEmpty()
                        || !Certificates.isSignedBy(credentials.identity().certificate(), roots.robot())
                ? 1
                : roots.getVersion();
    }

    Optional<String> findFailure() {
        return Optional.ofNullable(readFailure == null ? renewalFailure : readFailure);
    }

    void checkCredentials(Instant wallTime, long nowMillis, boolean refused) {
        boolean isReloaded = reloadCredentials();
        checkTrustVersion(nowMillis, refused);
        if (isReloaded
                || !(refused
                        || followedVersion < announcedVersion
                        || isDue(credentials.identity().certificate(), wallTime))) {
            renewalFailure = null;
            return;
        }
        if (nowMillis < nextAttemptMillis) {
            return;
        }
        try {
            renewCertificate();
            renewalFailure = null;
            retryDelayMillis = CHECK_PERIOD.toMillis();
            nextAttemptMillis = nowMillis + MIN_RENEWAL_PERIOD.toMillis();
        } catch (IOException | RuntimeException e) {
            renewalFailure = "cannot renew the certificate: " + e.getMessage();
            LOG.warn("Cannot renew the certificate, retrying in {} s: {}", retryDelayMillis / 1000, e.toString());
            nextAttemptMillis = nowMillis + retryDelayMillis;
            retryDelayMillis = Math.min(2 * retryDelayMillis, MAX_RETRY_DELAY.toMillis());
        }
    }

    /** A new version ends the wait for the next renewal. */
    private void checkTrustVersion(long nowMillis, boolean refused) {
        ClusterAddresses announcement = source.getAnnouncement();

        // A refused robot hears no announcement, and may have renewed shortly before the retirement.
        boolean isCutOff = refused && renewalFailure == null && nowMillis < nextAttemptMillis;
        if ((pollsVersion || isCutOff) && nowMillis >= nextPollMillis) {
            nextPollMillis = nowMillis + POLL_PERIOD.toMillis();
            try {
                polledVersion = source.fetchTrustVersion(credentials);
            } catch (RuntimeException e) {
                LOG.debug("Cannot fetch the trust version: {}", e.toString());
            }
        }
        int version = Math.max(
                Math.max(announcement.getTrustVersion(), polledVersion),
                credentials.trustRoots().getVersion());
        if (version > announcedVersion && version > followedVersion) {
            retryDelayMillis = CHECK_PERIOD.toMillis();
            // A robot that has missed a whole version may already be unable to verify orders.
            long windowMillis = version == followedVersion + 1 ? 1000L * announcement.getRenewalWindowSeconds() : 0;
            nextAttemptMillis = nowMillis + ThreadLocalRandom.current().nextLong(windowMillis + 1);
        }
        announcedVersion = version;
        if (isCutOff && followedVersion < version) {
            nextAttemptMillis = nowMillis;
        }
    }

    /** Returns true if the files hold other credentials. Damaged files leave those in memory in use. */
    private boolean reloadCredentials() {
        try {
            FileTime time = Files.getLastModifiedTime(credentialsDirectory);
            if (time.equals(directoryTime)) {
                return false;
            }
            Credentials loaded = Credentials.load(credentialsDirectory);
            directoryTime = time;
            readFailure = null;
            boolean replaced = !loaded.equals(storedCredentials);
            storedCredentials = loaded;
            return replaced && adoptCredentials(loaded);
        } catch (IOException | RuntimeException e) {
            readFailure = "cannot read the credentials; run the enroll command again: " + e.getMessage();
            return false;
        }
    }

    private boolean adoptCredentials(Credentials next) {
        readFailure = null;
        boolean changed = !next.equals(credentials);
        if (changed) {
            onChange.accept(next);
            credentials = next;
            followedVersion = getFollowedVersion(next);
        }
        return changed;
    }

    /** Uses the certificate before saving it, so that a robot with a read-only disk can connect. */
    private void renewCertificate() throws IOException {
        CertificateSource.Renewal renewal = source.renewCertificate(credentials);
        X509Certificate certificate = renewal.certificate();
        Validation.require(
                certificate
                        .getPublicKey()
                        .equals(credentials.identity().certificate().getPublicKey()),
                "the new certificate has another public key");
        TrustRoots roots = credentials.trustRoots().acceptChain(renewal.chain());
        Validation.require(
                roots.listTrusted(RootRole.ROBOT).stream().anyMatch(root -> Certificates.isSignedBy(certificate, root)),
                "the new certificate is not under a trusted root");
        adoptCredentials(new Credentials(new Identity(credentials.identity().privateKey(), certificate), roots));
        credentials.save(credentialsDirectory);
        storedCredentials = credentials;
        LOG.info(
                "Renewed the certificate until {}, at trust version {}",
                certificate.getNotAfter().toInstant(),
                roots.getVersion());
        Validation.require(
                followedVersion >= announcedVersion,
                "the leader has not completed trust version " + announcedVersion + " yet");
    }

    /** A wall clock before the start of the validity is wrong, and must not postpone the renewal. */
    private static boolean isDue(X509Certificate certificate, Instant now) {
        Instant start = certificate.getNotBefore().toInstant();
        Duration validity = Duration.between(start, certificate.getNotAfter().toInstant());
        return now.isBefore(start) || now.isAfter(start.plus(validity.dividedBy(2)));
    }
}
