package dev.koru.security;

import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.DERUTF8String;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Issues certificates that follow RFC 5280, under the key of {@code root}. Thread-safe. */
public record CertificateAuthority(Identity root) {
    /** Certificates are backdated so that a peer with a slow wall clock accepts them. */
    public static final Duration BACKDATING = Duration.ofDays(2);

    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);
    private static final SecureRandom RANDOM = new SecureRandom();

    /** The content of a certificate, except for its issuer. */
    private record Template(
            String subject, PublicKey key, Instant issueTime, Duration validity, List<Extension> extensions) {}

    public static CertificateAuthority create(String name) {
        return createRoot(name, Identity.generateKeyPair());
    }

    /** Returns a new root certificate with the same name and key. Either root verifies what the other has issued. */
    public CertificateAuthority reissueRoot() {
        return createRoot(root.getName(), getKeyPair());
    }

    /** Returns the name and key of the root {@code successor}, certified by this root, so that whoever trusts this one accepts it. */
    X509Certificate certifySuccessor(X509Certificate successor) {
        return signCertificate(
                new Template(
                        Identity.getSubjectName(successor),
                        successor.getPublicKey(),
                        Instant.now(),
                        AUTHORITY_VALIDITY,
                        CertificateExtensions.describeRoot()),
                root.getName(),
                getKeyPair());
    }

    /** Generates a key and certifies it. {@code hosts} are the DNS names and IP addresses of a server. */
    public Identity issueIdentity(String name, List<String> hosts, Duration validity) {
        KeyPair keys = Identity.generateKeyPair();
        return new Identity(keys.getPrivate(), issueCertificate(name, keys.getPublic(), hosts, validity));
    }

    public X509Certificate issueCertificate(String name, PublicKey key, List<String> hosts, Duration validity) {
        return issueCertificate(name, key, hosts, Instant.now(), validity);
    }

    public X509Certificate issueCertificate(
            String name, PublicKey key, List<String> hosts, Instant issueTime, Duration validity) {
        return signCertificate(
                new Template(name, key, issueTime, validity, CertificateExtensions.describeEndEntity(hosts)),
                root.getName(),
                getKeyPair());
    }

    /** Creates an intermediate authority that can issue server certificates for {@code hosts} only. */
    public CertificateAuthority issueHostAuthority(String name, List<String> hosts) {
        KeyPair keys = Identity.generateKeyPair();
        Template template = new Template(
                name,
                keys.getPublic(),
                Instant.now(),
                AUTHORITY_VALIDITY,
                CertificateExtensions.describeHostAuthority(hosts));
        return new CertificateAuthority(
                new Identity(keys.getPrivate(), signCertificate(template, root.getName(), getKeyPair())));
    }

    private KeyPair getKeyPair() {
        return new KeyPair(root.certificate().getPublicKey(), root.privateKey());
    }

    private static CertificateAuthority createRoot(String name, KeyPair keys) {
        Template template = new Template(
                name, keys.getPublic(), Instant.now(), AUTHORITY_VALIDITY, CertificateExtensions.describeRoot());
        return new CertificateAuthority(new Identity(keys.getPrivate(), signCertificate(template, name, keys)));
    }

    private static X509Certificate signCertificate(Template template, String issuer, KeyPair issuerKeys) {
        X509v3CertificateBuilder builder = new JcaX509v3CertificateBuilder(
                toX500Name(issuer),
                new BigInteger(127, RANDOM).add(BigInteger.ONE),
                Date.from(template.issueTime.minus(BACKDATING)),
                Date.from(template.issueTime.plus(template.validity)),
                toX500Name(template.subject),
                template.key);
        try {
            JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
            builder.addExtension(
                            Extension.subjectKeyIdentifier, false, identifiers.createSubjectKeyIdentifier(template.key))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            identifiers.createAuthorityKeyIdentifier(issuerKeys.getPublic()));
            for (Extension extension : template.extensions) {
                builder.addExtension(extension);
            }
            return new JcaX509CertificateConverter()
                    .getCertificate(builder.build(
                            new JcaContentSignerBuilder(Signatures.ALGORITHM).build(issuerKeys.getPrivate())));
        } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException("cannot sign the certificate", e);
        }
    }

    private static X500Name toX500Name(String commonName) {
        return new X500NameBuilder()
                .addRDN(BCStyle.CN, new DERUTF8String(commonName))
                .build();
    }
}
