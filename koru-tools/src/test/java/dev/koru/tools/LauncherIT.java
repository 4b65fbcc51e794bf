package dev.koru.tools;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.cli.common.ExitCodes;
import dev.koru.server.local.KoruLauncher;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LauncherIT {
    @Test
    void printsThePackagedVersion() throws IOException {
        assertThat(KoruLauncher.createProcess(List.of("--version")).start().getInputStream())
                .asString(UTF_8)
                .containsPattern("^koru \\d+\\.\\d+");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void failsIfTheResultCannotBeWritten(@TempDir Path directory) throws Exception {
        Path file =
                Files.writeString(directory.resolve("fleet.csv"), "robot_id,site,hardware_revision,task\n1,a,x,pick\n");

        Process process = KoruLauncher.createProcess(List.of("fleet", "validate", file.toString(), "--json"))
                .redirectOutput(new File("/dev/full"))
                .start();

        assertThat(process.getErrorStream()).asString(UTF_8).contains("standard output could not be written");
        assertThat(process.waitFor()).isEqualTo(ExitCodes.FAILURE);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void succeedsIfTheReaderOfItsPipeHasExited() throws Exception {
        Process process = KoruLauncher.createProcess(List.of("fleet", "validate", "/dev/stdin"))
                .start();

        process.getInputStream().close();
        try (OutputStream input = process.getOutputStream()) {
            input.write("robot_id,site,hardware_revision,task\n1,a,x,pick\n".getBytes(UTF_8));
        }

        assertThat(process.getErrorStream()).asString(UTF_8).doesNotContain("error");
        assertThat(process.waitFor()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"C", "xx_XX.UTF-8"})
    void preservesNonAsciiTextInALocaleWithoutUtf8(String locale) throws IOException {
        ProcessBuilder builder = KoruLauncher.createProcess(List.of("fleet", "validate", "--json"));
        // Bash creates the argument, because this process's own locale may not encode it.
        builder.command().addAll(0, List.of("bash", "-c", "exec \"$@\" $'M\\303\\274nchen.csv'", "bash"));
        builder.environment().put("LC_ALL", locale);

        assertThat(builder.start().getInputStream()).asString(UTF_8).contains("München.csv: no such file");
    }

    @ParameterizedTest
    @CsvSource({"1000, '', 580", "4000, '', 1400", "1000, -Xmx800m, 800"})
    void serverHeapFollowsTheMemoryLimit(long limitMib, String userOptions, long expectedHeapMib) throws IOException {
        ProcessBuilder builder = KoruLauncher.createProcess(List.of("server", "--help"));
        builder.environment().put("KORU_MEMORY_LIMIT_BYTES", Long.toString(limitMib << 20));
        builder.environment().put("KORU_JAVA_OPTIONS", "-XX:+PrintCommandLineFlags " + userOptions);

        assertThat(builder.start().getInputStream())
                .asString(UTF_8)
                .contains("-XX:MaxHeapSize=" + (expectedHeapMib << 20));
    }
}
