package dev.koru.security;

import com.google.protobuf.ByteString;
import java.io.IOException;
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
import java.util.Base64;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.jcajce.provider.asymmetric.util.EC5Util;

/** PEM encoding. The parse methods throw {@link IllegalArgumentException} on malformed text. */
public final class Pem {
    private static final Pattern OBJECT =
            Pattern.compile("^-----BEGIN ([^-\\r\\n]+)-----([^-]*)-----END \\1-----", Pattern.MULTILINE);

    /** Of P-256, P-384 and P-521. The JDK parses keys on further curves, but cannot verify their signatures. */
    private static final Set<String> SUPPORTED_CURVE_IDS =
            Set.of("1.2.840.10045.3.1.7", "1.3.132.0.34", "1.3.132.0.35");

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
            if (!SUPPORTED_CURVE_IDS.contains(String.valueOf(SubjectPublicKeyInfo.getInstance(key.getEncoded())
                    .getAlgorithm()
                    .getParameters()))) {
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
        String lines = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
        return "-----BEGIN " + type + "-----\n" + lines + "\n-----END " + type + "-----\n";
    }

    /**
     * Returns the content of the first object. It avoids Bouncy Castle, whose first class makes the JVM verify that signed jar,
     * which costs an agent 0.2 s and 6 MiB at its start.
     */
    private static byte[] parseObject(String text) throws IOException {
        Matcher object = OBJECT.matcher(text);
        if (!object.find()) {
            throw new IOException("no PEM object");
        }
        try {
            return Base64.getDecoder().decode(object.group(2).replaceAll("\\s", ""));
        } catch (IllegalArgumentException e) {
            throw new IOException("the PEM object is not Base64", e);
        }
    }
}
