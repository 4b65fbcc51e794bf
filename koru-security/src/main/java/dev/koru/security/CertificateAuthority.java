package dev.koru.security;

import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PrivateKey;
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
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** Issues certificates under one self-signed root. Thread-safe. */
public record CertificateAuthority(Identity root) {
    private static final Duration ROOT_VALIDITY = Duration.ofDays(20 * 365);
    /** Certificates are backdated so that a peer with a slow wall clock accepts them. */
    private static final Duration BACKDATING = Duration.ofDays(2);

    private static final SecureRandom RANDOM = new SecureRandom();

    public static CertificateAuthority create(String name) {
        KeyPair keys = Identity.generateKeyPair();
        X509v3CertificateBuilder builder = createBuilder(name, name, keys.getPublic(), ROOT_VALIDITY);
        return new CertificateAuthority(
                new Identity(keys.getPrivate(), signCertificate(builder, true, List.of(), keys.getPrivate())));
    }

    /** Generates a key and certifies it. {@code hosts} are the DNS names and IP addresses of a server. */
    public Identity issueIdentity(String name, List<String> hosts, Duration validity) {
        KeyPair keys = Identity.generateKeyPair();
        return new Identity(keys.getPrivate(), issueCertificate(name, keys.getPublic(), hosts, validity));
    }

    public X509Certificate issueCertificate(String name, PublicKey key, List<String> hosts, Duration validity) {
        return signCertificate(createBuilder(root.getName(), name, key, validity), false, hosts, root.privateKey());
    }

    private static X509v3CertificateBuilder createBuilder(
            String issuer, String subject, PublicKey key, Duration validity) {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                toX500Name(issuer),
                new BigInteger(127, RANDOM),
                Date.from(now.minus(BACKDATING)),
                Date.from(now.plus(validity)),
                toX500Name(subject),
                key);
    }

    private static X509Certificate signCertificate(
            X509v3CertificateBuilder builder, boolean isAuthority, List<String> hosts, PrivateKey issuerKey) {
        try {
            builder.addExtension(Extension.basicConstraints, true, new BasicConstraints(isAuthority));
            if (!hosts.isEmpty()) {
                GeneralName[] names = hosts.stream()
                        .map(host -> new GeneralName(
                                IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                        .toArray(GeneralName[]::new);
                builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
            }
            return new JcaX509CertificateConverter()
                    .getCertificate(builder.build(new JcaContentSignerBuilder(Signatures.ALGORITHM).build(issuerKey)));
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
