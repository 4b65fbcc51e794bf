package dev.koru.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProxySettingsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            koru.example.com | ''                    | true
            koru.example.com. | ''                   | true
            koru.example.com | *                     | false
            koru.example.com | other, EXAMPLE.com    | false
            koru.example.com | .example.com          | false
            koru.example.com | *.example.com:7400    | false
            koru.example.com | example.com:443       | true
            koru.example.com | ample.com,10.0.0.0/8  | true
            10.1.2.3         | 10.0.0.0/8            | false
            10.1.2.3         | 10.0.0.0/16,10.0.0.0/x | true
            [fd00::1]        | fd00::/8              | false
            [fd00::1]        | fd00::1               | false
            127.0.0.1        | ''                    | false
            """)
    void appliesExclusions(String host, String exclusions, boolean expectedProxy) {
        ProxySettings settings = new ProxySettings(Map.of("HTTPS_PROXY", "proxy:3128", "no_proxy", exclusions));

        assertThat(settings.findProxy("https", host, 7400).isPresent()).isEqualTo(expectedProxy);
        assertThat(settings.findProxy("http", host, 7400)).isEmpty();
    }

    @Test
    void decodesCredentials() {
        ProxySettings.HttpProxy proxy = findProxy("http://robot:p%40ss:word@proxy:3128/");

        assertThat(proxy).hasToString("proxy:3128");
        assertThat(new String(proxy.credentials().getPassword())).isEqualTo("p@ss:word");
    }

    @Test
    void refusesOtherProtocolsWithoutShowingThePassword() {
        assertThatThrownBy(() -> findProxy("socks5://robot:secret@proxy:1080"))
                .hasMessageContaining("all_proxy")
                .hasMessageNotContaining("secret");
    }

    @Test
    void acceptsUnderscoresAndUnencodedPasswords() {
        ProxySettings.HttpProxy proxy = findProxy("http://robot:p@s+s%@squid_proxy:3128");

        assertThat(proxy).hasToString("squid_proxy:3128");
        assertThat(new String(proxy.credentials().getPassword())).isEqualTo("p@s+s%");
    }

    private static ProxySettings.HttpProxy findProxy(String url) {
        return new ProxySettings(Map.of("all_proxy", url))
                .findProxy("https", "koru", 7400)
                .orElseThrow();
    }
}
