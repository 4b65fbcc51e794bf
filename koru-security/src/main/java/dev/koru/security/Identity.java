package dev.koru.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;

/** A private key and its certificate, stored as {@code NAME.key} and {@code NAME.crt}. */
public record Identity(PrivateKey privateKey, X509Certificate certificate) {
    public static KeyPair generateKeyPair() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    public static Identity load(Path directory, String fileName) throws IOException {
        return new Identity(
                Pem.parsePrivateKey(Files.readString(directory.resolve(fileName + ".key"))),
                loadCertificate(directory, fileName));
    }

    public static X509Certificate loadCertificate(Path directory, String fileName) throws IOException {
        return Pem.parseCertificate(Files.readString(directory.resolve(fileName + ".crt")));
    }

    public static void saveCertificate(Path directory, String fileName, X509Certificate certificate)
            throws IOException {
        SecretFiles.write(directory.resolve(fileName + ".crt"), Pem.formatCertificate(certificate));
    }

    /** Returns the common name, which is the only attribute of the subjects that Koru issues. */
    public static String getSubjectName(X509Certificate certificate) {
        try {
            return new LdapName(certificate.getSubjectX500Principal().getName())
                    .getRdn(0)
                    .getValue()
                    .toString();
        } catch (InvalidNameException e) {
            throw new IllegalArgumentException("the certificate subject is malformed", e);
        }
    }

    public void save(Path directory, String fileName) throws IOException {
        SecretFiles.write(directory.resolve(fileName + ".key"), Pem.formatPrivateKey(privateKey));
        saveCertificate(directory, fileName, certificate);
    }

    /** Returns whether the private key is that of the certificate. */
    boolean hasMatchingKey() {
        return ServerCertificate.isKeyPair(privateKey, certificate.getPublicKey());
    }

    public String getName() {
        return getSubjectName(certificate);
    }

    /** Omits the private key. */
    @Override
    public String toString() {
        return getName();
    }
}
