package dev.koru.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalDiskTest {
    @TempDir
    Path directory;

    @Test
    void failedLookupIsNotAnAbsentFile() throws IOException {
        Disk disk = LocalDisk.open(directory);
        Files.createSymbolicLink(directory.resolve("state"), Path.of("state"));

        assertThatThrownBy(() -> disk.readFile("state")).isInstanceOf(IOException.class);
        assertThatThrownBy(() -> disk.delete("state")).isInstanceOf(IOException.class);
        assertThat(disk.readFile("absent")).isEmpty();
    }

    @Test
    void syncsTheParentOfEachNewDirectory() throws IOException {
        Path recordingFile = directory.resolve("recording.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            LocalDisk.open(directory.resolve("parent/child/data"));
            recording.dump(recordingFile);
        }

        assertThat(RecordingFile.readAllEvents(recordingFile))
                .map(event -> event.getString("path"))
                .contains(directory.toString(), directory + "/parent", directory + "/parent/child");
    }

    @Test
    void createsPrivateParentsAndRefusesAFile() throws IOException {
        LocalDisk.open(directory.resolve("parent/child")).replaceFile("file", new byte[1]);

        assertThat(Files.getPosixFilePermissions(directory.resolve("parent")))
                .isEqualTo(PosixFilePermissions.fromString("rwx------"));
        assertThatThrownBy(() -> LocalDisk.open(directory.resolve("parent/child/file")))
                .hasMessageContaining("not a directory");
    }
}
