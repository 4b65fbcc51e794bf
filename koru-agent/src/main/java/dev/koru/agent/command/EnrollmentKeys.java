package dev.koru.agent.command;

import dev.koru.protocol.ModelDigests;
import dev.koru.security.Credentials;
import dev.koru.security.Identity;
import dev.koru.security.Pem;
import dev.koru.security.SecretFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPrivateKey;
import java.security.spec.ECPublicKeySpec;
import java.util.Optional;
import java.util.function.Function;
import org.bouncycastle.jcajce.provider.asymmetric.util.EC5Util;

/** Chooses the key of an enrollment. The cluster accepts a robot's key again, so an interrupted enrollment can be repeated. */
final class EnrollmentKeys {
    private final Path credentialsDirectory;
    private final Path pendingKeyFile;

    EnrollmentKeys(Path credentialsDirectory, String robotId) {
        this.credentialsDirectory = credentialsDirectory;
        pendingKeyFile = credentialsDirectory.resolve(
                "pending-" + ModelDigests.computeDigest(robotId.getBytes(StandardCharsets.UTF_8)) + ".key");
    }

    /** Returns empty if the certificate is absent or damaged. */
    Optional<X509Certificate> findCertificate(String name) throws IOException {
        return readIfIntact(credentialsDirectory.resolve(name + ".crt"), Pem::parseCertificate);
    }

    /** Returns a durable key: that of an interrupted enrollment, the current one if {@code mayReuseKey}, or a new one. */
    KeyPair selectKeyPair(boolean mayReuseKey) throws IOException {
        Optional<PrivateKey> existing = readIfIntact(pendingKeyFile, Pem::parsePrivateKey);
        if (existing.isEmpty() && mayReuseKey) {
            existing = readIfIntact(
                    credentialsDirectory.resolve(Credentials.IDENTITY_FILE_NAME + ".key"), Pem::parsePrivateKey);
        }
        if (existing.orElse(null) instanceof ECPrivateKey privateKey) {
            return new KeyPair(derivePublicKey(privateKey), privateKey);
        }
        KeyPair keys = Identity.generateKeyPair();
        SecretFiles.write(pendingKeyFile, Pem.formatPrivateKey(keys.getPrivate()));
        return keys;
    }

    void deletePendingKey() throws IOException {
        Files.deleteIfExists(pendingKeyFile);
    }

    private static <T> Optional<T> readIfIntact(Path file, Function<String, T> parser) throws IOException {
        try {
            return Optional.of(parser.apply(Files.readString(file, StandardCharsets.ISO_8859_1)));
        } catch (NoSuchFileException | IllegalArgumentException absentOrDamaged) {
            return Optional.empty();
        }
    }

    private static PublicKey derivePublicKey(ECPrivateKey privateKey) {
        var point = EC5Util.convertPoint(
                        privateKey.getParams(), privateKey.getParams().getGenerator())
                .multiply(privateKey.getS());
        try {
            return KeyFactory.getInstance("EC")
                    .generatePublic(new ECPublicKeySpec(EC5Util.convertPoint(point), privateKey.getParams()));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
