package dev.koru.security;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPrivateKey;
import java.security.spec.ECPoint;
import java.security.spec.ECPublicKeySpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.Set;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.sec.SECObjectIdentifiers;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.jcajce.provider.asymmetric.util.EC5Util;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;

/** PEM encoding. The parse methods throw {@link IllegalArgumentException} on malformed text. */
public final class Pem {
    /** The JDK parses keys on further curves, but cannot verify their signatures. */
    private static final Set<ASN1Encodable> SUPPORTED_CURVES =
            Set.of(SECObjectIdentifiers.secp256r1, SECObjectIdentifiers.secp384r1, SECObjectIdentifiers.secp521r1);

    private Pem() {}

    public static String formatCertificate(X509Certificate certificate) {
        try {
            return formatObject("CERTIFICATE", certificate.getEncoded());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    public static String formatPrivateKey(PrivateKey key) {
        return formatObject("PRIVATE KEY", key.getEncoded());
    }

    public static String formatPublicKey(PublicKey key) {
        return formatObject("PUBLIC KEY", key.getEncoded());
    }

    public static X509Certificate parseCertificate(String text) {
        try {
            return Certificates.decodeCertificate(ByteString.copyFrom(parseObject(text)));
        } catch (IllegalArgumentException | IOException e) {
            throw new IllegalArgumentException("expected a PEM X.509 certificate", e);
        }
    }

    public static PrivateKey parsePrivateKey(String text) {
        try {
            return decodePrivateKey(parseObject(text));
        } catch (IllegalArgumentException | IOException e) {
            throw new IllegalArgumentException("expected a PEM PKCS #8 elliptic-curve private key", e);
        }
    }

    public static PublicKey parsePublicKey(String text) {
        try {
            PublicKey key = decodePublicKey(parseObject(text));
            if (!SUPPORTED_CURVES.contains(SubjectPublicKeyInfo.getInstance(key.getEncoded())
                    .getAlgorithm()
                    .getParameters())) {
                throw new IllegalArgumentException("expected a public key on the curve P-256, P-384 or P-521");
            }
            return key;
        } catch (IOException e) {
            throw new IllegalArgumentException("expected a PEM elliptic-curve public key", e);
        }
    }

    /** Returns the public key that belongs to the private key in {@code privateKeyText}. */
    public static PublicKey derivePublicKey(String privateKeyText) {
        ECPrivateKey key = (ECPrivateKey) parsePrivateKey(privateKeyText);
        ECPoint point =
                EC5Util.convertPoint(EC5Util.convertSpec(key.getParams()).getG().multiply(key.getS()));
        try {
            return KeyFactory.getInstance("EC").generatePublic(new ECPublicKeySpec(point, key.getParams()));
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException("the private key is not valid for its curve", e);
        }
    }

    static PrivateKey decodePrivateKey(byte[] encoded) {
        try {
            return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(encoded));
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException("expected a PKCS #8 elliptic-curve private key", e);
        }
    }

    static PublicKey decodePublicKey(byte[] encoded) {
        try {
            return KeyFactory.getInstance("EC").generatePublic(new X509EncodedKeySpec(encoded));
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException("expected an elliptic-curve public key", e);
        }
    }

    private static String formatObject(String type, byte[] content) {
        StringWriter text = new StringWriter();
        try (PemWriter writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(type, content));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toString();
    }

    private static byte[] parseObject(String text) throws IOException {
        PemObject object = new PemReader(new StringReader(text)).readPemObject();
        if (object == null) {
            throw new IOException("no PEM header");
        }
        return object.getContent();
    }
}
