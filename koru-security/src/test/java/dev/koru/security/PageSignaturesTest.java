package dev.koru.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class PageSignaturesTest {
    @Test
    void everyChangedRemovedOrAddedByteInvalidatesTheSignature() throws GeneralSecurityException {
        KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
        byte[] page = PageSignatures.signPage("<!DOCTYPE html>\n<p>Köln \uFFFD</p>\n", keys.getPrivate());
        assertThat(PageSignatures.isSignedBy(page, keys.getPublic())).isTrue();
        assertThat(PageSignatures.isSignedBy(
                        page,
                        KeyPairGenerator.getInstance("EC").generateKeyPair().getPublic()))
                .isFalse();

        for (int index = 0; index < page.length; index++) {
            for (int mask : new int[] {0x01, 0x20, 0x80}) {
                byte[] changed = page.clone();
                changed[index] ^= (byte) mask;
                assertThat(PageSignatures.isSignedBy(changed, keys.getPublic()))
                        .as("byte %d", index)
                        .isFalse();
            }
            assertThat(PageSignatures.isSignedBy(Arrays.copyOf(page, index), keys.getPublic()))
                    .isFalse();
        }
        byte[] extended = Arrays.copyOf(page, page.length + 1);
        extended[page.length] = '\n';
        assertThat(PageSignatures.isSignedBy(extended, keys.getPublic())).isFalse();
    }
}
