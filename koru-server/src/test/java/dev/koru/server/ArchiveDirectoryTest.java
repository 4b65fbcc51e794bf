package dev.koru.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.runtime.Disk;
import dev.koru.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveDirectoryTest {
    private final Disk dataDisk = new SimulatedDisk(new SplittableRandom(1)).getRoot();

    @Test
    void archiveIsNotCreatedAgainWhileItsVolumeIsAbsent(@TempDir Path mountPoint) throws IOException {
        Path path = mountPoint.resolve("koru");
        new ArchiveDirectory(path, dataDisk).call();
        Path unmounted = Files.move(path, mountPoint.resolve("unmounted"));

        assertThatThrownBy(new ArchiveDirectory(path, dataDisk)::call)
                .hasMessageContaining("Mount the archive's volume");
        assertThat(path).doesNotExist();

        Files.move(unmounted, path);
        assertThat(new ArchiveDirectory(path, dataDisk).call().listNames())
                .containsExactly(ArchiveDirectory.MARKER_NAME);
    }

    @Test
    void anotherPathStartsANewArchive(@TempDir Path directory) throws IOException {
        new ArchiveDirectory(directory.resolve("first"), dataDisk).call();
        new ArchiveDirectory(directory.resolve("second"), dataDisk).call();

        assertThat(directory.resolve("second").resolve(ArchiveDirectory.MARKER_NAME))
                .exists();
    }
}
