package dev.koru.tools;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.server.local.KoruLauncher;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class LauncherIT {
    @Test
    void printsThePackagedVersion() throws IOException {
        assertThat(KoruLauncher.createProcess(List.of("--version")).start().getInputStream())
                .asString(UTF_8)
                .containsPattern("^koru \\d+\\.\\d+");
    }
}
