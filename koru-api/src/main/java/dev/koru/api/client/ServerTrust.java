package dev.koru.api.client;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.Date;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/**
 * The authorities whose server certificates a client accepts.
 *
 * @param checksDates whether a certificate must be valid by the local wall clock
 */
public record ServerTrust(List<X509Certificate> authorities, boolean checksDates) {
    private static final String CLUSTER_AUTHORITY_NAME = "CN=Koru node CA";

    public static ServerTrust of(X509Certificate authority) {
        return of(List.of(authority));
    }

    /** Like the nodes, a client ignores the dates under the cluster's own CA, so that no wall clock can block a rollback. */
    private static ServerTrust of(List<X509Certificate> authorities) {
        return new ServerTrust(
                authorities,
                authorities.stream()
                        .anyMatch(authority ->
                                !authority.getSubjectX500Principal().getName().equals(CLUSTER_AUTHORITY_NAME)));
    }

    /** Reads a file of one or more PEM certificates. */
    public static ServerTrust read(Path file) throws IOException {
        return parse(Files.readAllBytes(file), file.toString());
    }

    /** Parses one or more PEM certificates. {@code source} names them in an error. */
    public static ServerTrust parse(byte[] pem, String source) {
        String message = source + " is not a PEM certificate";
        try {
            List<X509Certificate> authorities =
                    CertificateFactory.getInstance("X.509").generateCertificates(new ByteArrayInputStream(pem)).stream()
                            .map(X509Certificate.class::cast)
                            .toList();
            Validation.require(!authorities.isEmpty(), message);
            return of(authorities);
        } catch (CertificateException e) {
            throw ApiException.invalid(message);
        }
    }

    /** Returns the trust of a robot, whose wall clock can be decades off. Signatures and host names are still checked. */
    public ServerTrust ignoringDates() {
        return new ServerTrust(authorities, false);
    }

    public SSLContext createTlsContext() {
        try {
            SSLContext context = SSLContext.getInstance("TLSv1.3");
            context.init(null, new TrustManager[] {new ChainVerifier()}, null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot create a TLS context", e);
        }
    }

    /** The JDK adds the checks of the host name and of the algorithms to a plain {@link X509TrustManager}. */
    private final class ChainVerifier implements X509TrustManager {
        @Override
        public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
            Date time = checksDates
                    ? Date.from(Instant.now())
                    : Stream.of(chain)
                            .map(X509Certificate::getNotBefore)
                            .max(Comparator.naturalOrder())
                            .orElseThrow();
            createPkixVerifier(time).checkServerTrusted(chain, authType);
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
            throw new CertificateException("this context verifies servers only");
        }

        @Override
        public X509Certificate[] getAcceptedIssuers() {
            return authorities.toArray(X509Certificate[]::new);
        }

        private X509TrustManager createPkixVerifier(Date time) throws CertificateException {
            try {
                PKIXBuilderParameters parameters = new PKIXBuilderParameters(
                        authorities.stream()
                                .map(authority -> new TrustAnchor(authority, null))
                                .collect(Collectors.toSet()),
                        null);
                parameters.setRevocationEnabled(false);
                parameters.setDate(time);
                TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
                factory.init(new CertPathTrustManagerParameters(parameters));
                return (X509TrustManager) factory.getTrustManagers()[0];
            } catch (GeneralSecurityException e) {
                throw new CertificateException("cannot load the trusted authorities", e);
            }
        }
    }
}
