package dev.koru.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Signs an HTML page with a comment in its last line, which covers every byte before that line. */
public final class PageSignatures {
    /** No other signed text starts like this, so a page's signature has no other purpose. */
    private static final String PAGE_PREFIX = "<!DOCTYPE html>\n";

    private static final Pattern LAST_LINE = Pattern.compile("<!-- koru-signature-v1 ((?:[0-9a-f]{2}){1,200}) -->\n");

    private PageSignatures() {}

    /** {@code page} must start with the HTML doctype and end with a newline. */
    public static byte[] signPage(String page, PrivateKey key) {
        if (!page.startsWith(PAGE_PREFIX) || !page.endsWith("\n")) {
            throw new IllegalArgumentException("page must start with the HTML doctype and end with a newline");
        }
        String signature =
                HexFormat.of().formatHex(Signatures.signText(page, key).toByteArray());
        return (page + "<!-- koru-signature-v1 " + signature + " -->\n").getBytes(UTF_8);
    }

    public static boolean isSignedBy(byte[] signedPage, PublicKey key) {
        String text = new String(signedPage, ISO_8859_1);
        int contentLength = text.lastIndexOf('\n', text.length() - 2) + 1;
        Matcher lastLine = LAST_LINE.matcher(text.substring(contentLength));
        return text.startsWith(PAGE_PREFIX)
                && lastLine.matches()
                && Signatures.verifyBytes(
                        Signatures.ALGORITHM,
                        Arrays.copyOf(signedPage, contentLength),
                        ByteString.copyFrom(HexFormat.of().parseHex(lastLine.group(1))),
                        key);
    }
}
