package dev.koru.agent.daemon;

import dev.koru.api.access.Enrollment;
import dev.koru.api.access.RenewalRequest;
import dev.koru.api.client.KoruClient;
import dev.koru.api.client.ServerTrust;
import dev.koru.api.endpoint.TrustEndpoints;
import dev.koru.protocol.wire.ClusterAddresses;
import dev.koru.runtime.LocalDisk;
import dev.koru.security.Credentials;
import dev.koru.security.Pem;
import dev.koru.security.RootChain;
import dev.koru.security.RootRole;
import dev.koru.security.TrustRoots;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Calls the controllers' API. A node's certificate leads to every earlier root, so a robot that has missed rotations accepts it. */
record ApiCertificateSource(AgentDirectory directory, AddressBook addresses) implements CertificateSource {
    @Override
    public Renewal renewCertificate(Credentials credentials) {
        Enrollment renewed = connect(credentials.trustRoots())
                .access()
                .renewCertificate(new RenewalRequest(
                        Pem.formatCertificate(credentials.identity().certificate())));
        return new Renewal(
                Pem.parseCertificate(renewed.certificatePem()),
                RootChain.parseBase64(Objects.requireNonNullElse(renewed.trustChain(), "")));
    }

    @Override
    public int fetchTrustVersion(Credentials credentials) {
        return connect(credentials.trustRoots())
                .call(TrustEndpoints.GET_VERSION)
                .version();
    }

    @Override
    public ClusterAddresses getAnnouncement() {
        return addresses.getClusterAddresses();
    }

    private KoruClient connect(TrustRoots roots) {
        return connect(roots, addresses.listApiEndpoints());
    }

    KoruClient connect(TrustRoots roots, List<URI> endpoints) {
        List<X509Certificate> authorities = new ArrayList<>(roots.listTrusted(RootRole.NODE));
        try {
            if (LocalDisk.pathExists(directory.getApiAuthorityFile())) {
                // The file can have a root that was retired since the enrollment.
                ServerTrust.read(directory.getApiAuthorityFile()).authorities().stream()
                        .filter(authority -> roots.isTrustedKey(RootRole.NODE, authority)
                                || !roots.isKnownKey(RootRole.NODE, authority))
                        .forEach(authorities::add);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return KoruClient.connect(endpoints, new ServerTrust(authorities, false), null);
    }
}
