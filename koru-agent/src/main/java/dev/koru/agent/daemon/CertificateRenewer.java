package dev.koru.agent.daemon;

import dev.koru.api.Validation;
import dev.koru.api.access.RenewalRequest;
import dev.koru.api.client.KoruClient;
import dev.koru.api.client.ServerTrust;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.LocalDisk;
import dev.koru.security.Credentials;
import dev.koru.security.Identity;
import dev.koru.security.Pem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Renews the robot's certificate once half of its validity has passed or a gateway refuses it, and adopts the credentials
 * that a new enrollment writes. It runs on its own worker.
 */
final class CertificateRenewer {
    private static final Logger LOG = LoggerFactory.getLogger(CertificateRenewer.class);
    private static final Duration CHECK_PERIOD = Duration.ofSeconds(5);
    private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(10);
    private static final Duration MIN_RENEWAL_PERIOD = Duration.ofHours(6);

    private final Path credentialsDirectory;
    private final Function<Credentials, X509Certificate> issuer;
    private final Consumer<Credentials> onChange;
    private Credentials credentials;

    /** What the files held when they were last read or written. It is older than the credentials in use after a failed write. */
    private Credentials storedCredentials;

    private @Nullable FileTime directoryTime;
    private long nextAttemptMillis = Long.MIN_VALUE;
    private long retryDelayMillis = CHECK_PERIOD.toMillis();
    private volatile @Nullable String readFailure;
    private volatile @Nullable String renewalFailure;

    CertificateRenewer(
            Path credentialsDirectory,
            Credentials credentials,
            Function<Credentials, X509Certificate> issuer,
            Consumer<Credentials> onChange) {
        this.credentialsDirectory = credentialsDirectory;
        this.credentials = credentials;
        storedCredentials = credentials;
        this.issuer = issuer;
        this.onChange = onChange;
    }

    static CertificateRenewer create(
            AgentDirectory directory, Credentials credentials, AddressBook addresses, Consumer<Credentials> onChange) {
        return new CertificateRenewer(
                directory.getCredentialsDirectory(),
                credentials,
                current -> requestCertificate(directory, addresses.listApiEndpoints(), current),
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

    Optional<String> findFailure() {
        return Optional.ofNullable(readFailure == null ? renewalFailure : readFailure);
    }

    void checkCredentials(Instant wallTime, long nowMillis, boolean refused) {
        if (reloadCredentials() || !(refused || isDue(credentials.identity().certificate(), wallTime))) {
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
        }
        return changed;
    }

    /** Uses the certificate before saving it, so that a robot with a read-only disk can connect. */
    private void renewCertificate() throws IOException {
        X509Certificate certificate = issuer.apply(credentials);
        Validation.require(
                certificate
                        .getPublicKey()
                        .equals(credentials.identity().certificate().getPublicKey()),
                "the new certificate has another public key");
        adoptCredentials(new Credentials(
                new Identity(credentials.identity().privateKey(), certificate), credentials.trustRoots()));
        credentials.save(credentialsDirectory);
        storedCredentials = credentials;
        LOG.info("Renewed the certificate until {}", certificate.getNotAfter().toInstant());
    }

    private static X509Certificate requestCertificate(
            AgentDirectory directory, List<URI> endpoints, Credentials credentials) {
        List<X509Certificate> authorities =
                new ArrayList<>(List.of(credentials.trustRoots().node()));
        try {
            if (LocalDisk.pathExists(directory.getApiAuthorityFile())) {
                authorities.addAll(
                        ServerTrust.read(directory.getApiAuthorityFile()).authorities());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        RenewalRequest request =
                new RenewalRequest(Pem.formatCertificate(credentials.identity().certificate()));
        return Pem.parseCertificate(KoruClient.connect(endpoints, new ServerTrust(authorities, false), null)
                .access()
                .renewCertificate(request)
                .certificatePem());
    }

    /** A wall clock before the start of the validity is wrong, and must not postpone the renewal. */
    private static boolean isDue(X509Certificate certificate, Instant now) {
        Instant start = certificate.getNotBefore().toInstant();
        Duration validity = Duration.between(start, certificate.getNotAfter().toInstant());
        return now.isBefore(start) || now.isAfter(start.plus(validity.dividedBy(2)));
    }
}
