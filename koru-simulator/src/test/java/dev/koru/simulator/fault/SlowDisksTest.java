package dev.koru.simulator.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.runtime.DiskFile;
import dev.koru.runtime.LocalDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SlowDisksTest {
    @Test
    @Timeout(60)
    void stallsTheSyncOfAnotherProcessUntilEveryDelayHasEnded(@TempDir Path directory) throws Exception {
        SlowDisks disks = new SlowDisks(directory.resolve("slow disks"));
        ProcessBuilder builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                FileSyncer.class.getName(),
                directory.toString());
        builder.environment().putAll(disks.createEnvironment("node-1"));
        Undo firstStall = disks.addDelay("node-1", Duration.ofDays(1));
        Undo secondStall = disks.addDelay("node-1", Duration.ofDays(1));
        firstStall.run();

        Process process = builder.start();
        try {
            assertThat(process.inputReader().readLine()).isEqualTo("syncing");
            assertThat(process.waitFor(1, TimeUnit.SECONDS)).isFalse();
            secondStall.run();
            assertThat(process.waitFor()).isZero();
        } finally {
            process.destroyForcibly();
        }
    }

    static final class FileSyncer {
        private FileSyncer() {}

        public static void main(String[] arguments) throws IOException {
            try (DiskFile file = LocalDisk.openLazily(Path.of(arguments[0])).openFile("log")) {
                System.out.println("syncing");
                file.sync();
            }
        }
    }
}
