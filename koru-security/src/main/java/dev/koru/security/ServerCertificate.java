package dev.koru.security;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;

/** What an HTTPS server presents: a private key, its certificate and any intermediate certificates. */
public record ServerCertificate(PrivateKey privateKey, List<X509Certificate> chain) {
    /** Reads a PEM chain that starts with the server's certificate, and its unencrypted RSA or elliptic-curve key. */
    static ServerCertificate load(Path certificateFile, Path keyFile) throws IOException {
        try (InputStream input = Files.newInputStream(certificateFile)) {
            List<X509Certificate> chain = CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
                    .map(X509Certificate.class::cast)
                    .toList();
            PrivateKey key = readPrivateKey(keyFile);
            if (chain.isEmpty() || !isKeyPair(key, chain.get(0).getPublicKey())) {
                throw new IllegalArgumentException(
                        certificateFile + " does not start with the certificate of " + keyFile);
            }
            return new ServerCertificate(key, chain);
        } catch (CertificateException e) {
            throw new IllegalArgumentException(certificateFile + " is not a PEM certificate chain", e);
        }
    }

    public X509Certificate getLeaf() {
        return chain.get(0);
    }

    /** Returns the DNS names and IP addresses that the certificate covers. */
    public List<String> listHosts() {
        try {
            return Stream.ofNullable(getLeaf().getSubjectAlternativeNames())
                    .flatMap(Collection::stream)
                    .map(name -> name.get(1).toString())
                    .toList();
        } catch (CertificateException e) {
            throw new IllegalArgumentException("the alternative names of " + this + " are malformed", e);
        }
    }

    /** Omits the private key. */
    @Override
    public String toString() {
        return getLeaf().getSubjectX500Principal().getName();
    }

    private static PrivateKey readPrivateKey(Path file) throws IOException {
        try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
            for (Object object = parser.readObject(); object != null; object = parser.readObject()) {
                if ((object instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : object)
                        instanceof PrivateKeyInfo key) {
                    return new JcaPEMKeyConverter().getPrivateKey(key);
                }
            }
        }
        throw new IllegalArgumentException(file + " is not an unencrypted PEM private key");
    }

    static boolean isKeyPair(PrivateKey privateKey, PublicKey publicKey) {
        try {
            Signature algorithm = Signature.getInstance(
                    privateKey.getAlgorithm().equals("RSA") ? "SHA256withRSA" : Signatures.ALGORITHM);
            algorithm.initSign(privateKey);
            byte[] signature = algorithm.sign();
            algorithm.initVerify(publicKey);
            return algorithm.verify(signature);
        } catch (GeneralSecurityException differentAlgorithms) {
            return false;
        }
    }
}
