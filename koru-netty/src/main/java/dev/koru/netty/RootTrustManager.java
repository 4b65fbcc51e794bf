package dev.koru.netty;

import dev.koru.runtime.PeerKind;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Accepts the certificates that one root signed directly.
 *
 * <p>Unlike PKIX validation, it reads the wall clock only for the expiry of robot certificates: a robot whose clock is
 * wrong must still receive a rollback, and a clock jump must not separate nodes.
 */
final class RootTrustManager extends X509ExtendedTrustManager {
    private static final int MAX_CACHED_CERTIFICATES = 1024;
    /** The root key that verified each node certificate. Shared by all identities of a process. */
    private static final Map<X509Certificate, PublicKey> VERIFIED_NODES = new ConcurrentHashMap<>();

    private final PeerKind peerKind;
    private final @Nullable P256Verifier fastVerifier;
    private final PublicKey rootKey;

    RootTrustManager(X509Certificate root, PeerKind peerKind) {
        this.peerKind = peerKind;
        rootKey = root.getPublicKey();
        // Only a gateway needs the speed, which costs memory.
        fastVerifier =
                peerKind == PeerKind.ROBOT ? P256Verifier.tryCreate(rootKey).orElse(null) : null;
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        X509Certificate certificate = chain[0];
        if (peerKind == PeerKind.NODE && rootKey.equals(VERIFIED_NODES.get(certificate))) {
            return;
        }
        try {
            if (fastVerifier == null) {
                certificate.verify(rootKey);
            } else {
                fastVerifier.verifyCertificate(certificate);
            }
        } catch (GeneralSecurityException e) {
            throw new CertificateException("the certificate is not signed by this cluster's " + peerKind + " root", e);
        }
        if (peerKind == PeerKind.NODE && VERIFIED_NODES.size() < MAX_CACHED_CERTIFICATES) {
            VERIFIED_NODES.put(certificate, rootKey);
        }
        Instant expiry = certificate.getNotAfter().toInstant();
        if (peerKind == PeerKind.ROBOT && expiry.isBefore(Instant.now())) {
            throw new CertificateException("the robot certificate expired at " + expiry);
        }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        checkClientTrusted(chain, authType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        checkClientTrusted(chain, authType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        checkClientTrusted(chain, authType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        checkClientTrusted(chain, authType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        checkClientTrusted(chain, authType);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return new X509Certificate[0];
    }
}
