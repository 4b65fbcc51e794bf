package dev.koru.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.io.StringWriter;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.spec.ECGenParameterSpec;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PemTest {
    private final KeyPair keys = Identity.generateKeyPair();

    @Test
    void writesWhatBouncyCastleWrites() throws IOException {
        StringWriter expected = new StringWriter();
        try (PemWriter writer = new PemWriter(expected)) {
            writer.writeObject(new PemObject("PUBLIC KEY", keys.getPublic().getEncoded()));
        }

        assertThat(Pem.formatPublicKey(keys.getPublic())).isEqualToNormalizingNewlines(expected.toString());
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r\n", " \n"})
    void readsTheFirstObjectAmongOtherText(String lineEnd) {
        String text = "Bag Attributes\n" + Pem.formatPrivateKey(keys.getPrivate())
                + Pem.formatPrivateKey(Identity.generateKeyPair().getPrivate());

        assertThat(Pem.parsePrivateKey(text.replace("\n", lineEnd))).isEqualTo(keys.getPrivate());
    }

    @ParameterizedTest
    @ValueSource(strings = {"secp256r1", "secp384r1", "secp521r1"})
    void readsAPublicKeyOnEachSupportedCurve(String curveName) throws Exception {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec(curveName));
        PublicKey key = generator.generateKeyPair().getPublic();

        assertThat(Pem.parsePublicKey(Pem.formatPublicKey(key))).isEqualTo(key);
    }

    @ParameterizedTest
    @ValueSource(strings = {"BEGIN", "END", "END PUBLIC", "MFkw"})
    void refusesDamagedText(String replacedText) {
        String text = Pem.formatPublicKey(keys.getPublic()).replace(replacedText, "?");

        assertThatIllegalArgumentException()
                .isThrownBy(() -> Pem.parsePublicKey(text))
                .withMessage("expected a PEM elliptic-curve public key");
    }
}
