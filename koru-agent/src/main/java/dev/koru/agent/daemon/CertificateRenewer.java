package dev.koru.agent.daemon;

import dev.koru.api.Validation;
import dev.koru.api.access.RenewalRequest;
import dev.koru.api.client.KoruClient;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.security.Credentials;
import dev.koru.security.Identity;
import dev.koru.security.Pem;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Renews the robot's certificate through the API once half of its validity has passed. It runs on its own worker. */
final class CertificateRenewer {
    private static final Logger LOG = LoggerFactory.getLogger(CertificateRenewer.class);
    private static final Duration CHECK_PERIOD = Duration.ofHours(6);

    private final Path credentialsDirectory;
    private final Function<Credentials, X509Certificate> issuer;
    private final Consumer<Credentials> onRenewed;

    CertificateRenewer(
            Path credentialsDirectory, Function<Credentials, X509Certificate> issuer, Consumer<Credentials> onRenewed) {
        this.credentialsDirectory = credentialsDirectory;
        this.issuer = issuer;
        this.onRenewed = onRenewed;
    }

    static void start(
            Environment environment,
            EventLoop eventLoop,
            AgentDirectory directory,
            List<URI> endpoints,
            RobotNetwork network) {
        CertificateRenewer renewer = new CertificateRenewer(
                directory.getCredentialsDirectory(),
                credentials -> requestCertificate(endpoints, credentials),
                network::setCredentials);
        Executor worker = environment.createWorker("certificate");
        Runnable check = () -> worker.execute(() -> renewer.renewIfDue(environment.getWallTime()));
        check.run();
        eventLoop.scheduleRepeating(CHECK_PERIOD, check);
    }

    void renewIfDue(Instant now) {
        try {
            Credentials credentials = Credentials.load(credentialsDirectory);
            if (isDue(credentials.identity().certificate(), now)) {
                X509Certificate certificate = issuer.apply(credentials);
                Validation.require(
                        certificate
                                .getPublicKey()
                                .equals(credentials.identity().certificate().getPublicKey()),
                        "the new certificate has another public key");
                Identity.saveCertificate(credentialsDirectory, Credentials.IDENTITY_FILE_NAME, certificate);
                onRenewed.accept(Credentials.load(credentialsDirectory));
                LOG.info(
                        "Renewed the certificate until {}",
                        certificate.getNotAfter().toInstant());
            }
        } catch (IOException | RuntimeException e) {
            LOG.warn("Cannot renew the certificate, retrying in {} h: {}", CHECK_PERIOD.toHours(), e.toString());
        }
    }

    private static X509Certificate requestCertificate(List<URI> endpoints, Credentials credentials) {
        RenewalRequest request =
                new RenewalRequest(Pem.formatCertificate(credentials.identity().certificate()));
        return Pem.parseCertificate(
                KoruClient.connect(endpoints, credentials.trustRoots().node(), null)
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
