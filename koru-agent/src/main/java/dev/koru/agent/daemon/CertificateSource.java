package dev.koru.agent.daemon;

import dev.koru.protocol.wire.ClusterAddresses;
import dev.koru.security.Credentials;
import dev.koru.security.RootChain;
import java.security.cert.X509Certificate;

/** The cluster, as far as it certifies a robot. Methods that take credentials block, and throw if no controller answers. */
interface CertificateSource {
    /** A new certificate for the robot's key, and the cluster's roots. Neither is verified yet. */
    record Renewal(X509Certificate certificate, RootChain chain) {}

    Renewal renewCertificate(Credentials credentials);

    int fetchTrustVersion(Credentials credentials);

    /** Returns what a gateway has last announced. */
    ClusterAddresses getAnnouncement();
}
