package dev.koru.tools;

import org.junit.jupiter.api.Test;
import java.io.IOException;
import java.util.List;
import static java.nio.charset.StandardCharsets.UTF_8;
import dev.koru.server.local.KoruLauncher;
import static org.assertj.core.api.Assertions.assertThat;
class LauncherIT {
    @Test
    void printsThePackagedVersion() throws IOException {
        assertThat(KoruLauncher.createProcess(List.of("--version")).start().getInputStream())
                .asString(UTF_8)
                .containsPattern("^koru \\d+\\.\\d+");
    }
}
