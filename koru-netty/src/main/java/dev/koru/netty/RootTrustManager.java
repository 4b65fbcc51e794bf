package dev.koru.netty;

import dev.koru.runtime.PeerKind;
import dev.koru.security.Certificates;
import dev.koru.security.Credentials;
import dev.koru.security.Identity;
import dev.koru.security.RootRole;
import dev.koru.security.TrustRoots;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Accepts the certificates that a trusted root signed directly. A node's may also be signed by a successor of that root, so that
 * a peer which has missed a rotation can connect and learn of it.
 *
 * <p>Unlike PKIX validation, it reads the wall clock only for the expiry of robot certificates: a robot whose clock is
 * wrong must still receive a rollback, and a clock jump must not separate nodes.
 */
final class RootTrustManager extends X509ExtendedTrustManager {
    private static final int MAX_CACHED_CERTIFICATES = 1024;

    /** The root key that verified each server or node certificate. Shared by all identities of a process. */
    private static final Map<X509Certificate, PublicKey> VERIFIED_NODES = new ConcurrentHashMap<>();

    private record Root(
            X509Certificate certificate, @Nullable P256Verifier fastVerifier) {}

    private final RootRole role;
    private final PeerKind peerKind;
    private final InstantSource clock;
    private final List<Root> roots;

    /** A site cache acts as a {@link PeerKind#NODE}, with a certificate under the {@code role} of robots. */
    RootTrustManager(TrustRoots trustRoots, RootRole role, PeerKind peerKind) {
        this(trustRoots, role, peerKind, InstantSource.system());
    }

    /** The expiry of robot certificates is checked against {@code clock}. */
    RootTrustManager(TrustRoots trustRoots, RootRole role, PeerKind peerKind, InstantSource clock) {
        this.clock = clock;
        this.role = role;
        this.peerKind = peerKind;
        // Only a gateway needs the speed, which costs memory.
        roots = trustRoots.listTrusted(role).stream()
                .map(root -> new Root(
                        root,
                        peerKind == PeerKind.ROBOT
                                ? P256Verifier.tryCreate(root.getPublicKey()).orElse(null)
                                : null))
                .toList();
    }

    /** Returns whether this manager trusts every root of {@code other}. */
    boolean includesRoots(RootTrustManager other) {
        return other.roots.stream()
                .allMatch(otherRoot -> roots.stream()
                        .anyMatch(root -> Certificates.hasSameKey(root.certificate, otherRoot.certificate)));
    }

    /** Checks everything but the expiry. */
    boolean isTrusted(X509Certificate[] chain) {
        // The holder of a replaced key must not create an admin token.
        boolean needsCurrentRoot =
                roots.size() > 1 && Identity.getSubjectName(chain[0]).equals(Credentials.AUTHORITY_PEER_NAME);
        List<Root> candidates = needsCurrentRoot ? roots.subList(0, 1) : roots;
        if (peerKind != PeerKind.NODE) {
            return candidates.stream().anyMatch(root -> isSignedBy(chain[0], root));
        }
        PublicKey cachedKey = VERIFIED_NODES.get(chain[0]);
        if (candidates.stream().anyMatch(root -> root.certificate.getPublicKey().equals(cachedKey))) {
            return true;
        }
        Optional<Root> anchor =
                candidates.stream().filter(root -> leadsToRoot(chain, root)).findFirst();
        if (anchor.isPresent() && VERIFIED_NODES.size() < MAX_CACHED_CERTIFICATES) {
            VERIFIED_NODES.put(chain[0], anchor.get().certificate.getPublicKey());
        }
        return anchor.isPresent();
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        if (!isTrusted(chain)) {
            throw new CertificateException("the certificate is not signed by this cluster's " + role + " root");
        }
        Instant expiry = chain[0].getNotAfter().toInstant();
        if (peerKind == PeerKind.ROBOT && expiry.isBefore(clock.instant())) {
            throw new CertificateException("the robot certificate expired at " + expiry);
        }
    }

    /** A successor is an authority with the root's name. The API authority, which every node holds, has another name. */
    private boolean leadsToRoot(X509Certificate[] chain, Root root) {
        for (int index = 0; !isSignedBy(chain[index], root); index++) {
            X509Certificate issuer = index + 1 < chain.length && role == RootRole.NODE ? chain[index + 1] : null;
            if (issuer == null
                    || issuer.getBasicConstraints() < 0
                    || !issuer.getSubjectX500Principal().equals(root.certificate.getSubjectX500Principal())
                    || !Certificates.isSignedBy(chain[index], issuer)) {
                return false;
            }
        }
        return true;
    }

    private static boolean isSignedBy(X509Certificate certificate, Root root) {
        if (root.fastVerifier == null) {
            return Certificates.isSignedBy(certificate, root.certificate);
        }
        try {
            root.fastVerifier.verifyCertificate(certificate);
            return true;
        } catch (GeneralSecurityException otherIssuer) {
            return false;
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
