package dev.koru.security;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.GeneralSubtree;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.NameConstraints;
import org.bouncycastle.util.IPAddress;

/** The X.509 extensions of each kind of certificate (RFC 5280, section 4.2.1). */
final class CertificateExtensions {
    private CertificateExtensions() {}

    /** The operator's root is also a TLS client and signs models, so it needs {@code digitalSignature}. */
    static List<Extension> describeRoot() {
        return List.of(
                createExtension(Extension.basicConstraints, true, new BasicConstraints(true)),
                createKeyUsage(KeyUsage.digitalSignature | KeyUsage.keyCertSign | KeyUsage.cRLSign));
    }

    static List<Extension> describeHostAuthority(List<String> hosts) {
        // A type of name without a permitted subtree is unconstrained, so each type gets one that matches no real host.
        GeneralSubtree[] permitted = Stream.concat(hosts.stream(), Stream.of("invalid", "0.0.0.0"))
                .map(host -> new GeneralSubtree(
                        IPAddress.isValid(host)
                                ? new GeneralName(
                                        GeneralName.iPAddress, host + (IPAddress.isValidIPv4(host) ? "/32" : "/128"))
                                : toGeneralName(host)))
                .toArray(GeneralSubtree[]::new);
        return List.of(
                createExtension(Extension.basicConstraints, true, new BasicConstraints(0)),
                createKeyUsage(KeyUsage.keyCertSign),
                createExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth),
                createExtension(Extension.nameConstraints, true, new NameConstraints(permitted, null)));
    }

    /** Describes a TLS client, which is also a server unless {@code hosts} is empty. */
    static List<Extension> describeEndEntity(List<String> hosts) {
        Extension constraints = createExtension(Extension.basicConstraints, true, new BasicConstraints(false));
        Extension keyUsage = createKeyUsage(KeyUsage.digitalSignature);
        if (hosts.isEmpty()) {
            return List.of(constraints, keyUsage, createExtendedKeyUsage(KeyPurposeId.id_kp_clientAuth));
        }
        GeneralName[] names =
                hosts.stream().map(CertificateExtensions::toGeneralName).toArray(GeneralName[]::new);
        return List.of(
                constraints,
                keyUsage,
                createExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth),
                createExtension(Extension.subjectAlternativeName, false, new GeneralNames(names)));
    }

    private static GeneralName toGeneralName(String host) {
        return new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
    }

    private static Extension createKeyUsage(int usageBits) {
        return createExtension(Extension.keyUsage, true, new KeyUsage(usageBits));
    }

    private static Extension createExtendedKeyUsage(KeyPurposeId... purposes) {
        return createExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
    }

    private static Extension createExtension(ASN1ObjectIdentifier type, boolean critical, ASN1Encodable value) {
        try {
            return Extension.create(type, critical, value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
