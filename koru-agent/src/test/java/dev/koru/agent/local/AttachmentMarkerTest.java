package dev.koru.agent.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class AttachmentMarkerTest {
    @TempDir
    Path directory;

    @Test
    void nextAgentSeesAnAttachmentUntilItEnds() {
        assertThat(createMarker().isSet()).isFalse();
        createMarker().setAttached(true);
        createMarker().setAttached(true);
        assertThat(createMarker().isSet()).isTrue();

        createMarker().setAttached(false);
        assertThat(createMarker().isSet()).isFalse();
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void markerOfAnotherBootIsVoidAndDeleted() throws IOException {
        Path staleMarker = Files.createFile(directory.resolve("control.attached.other-boot"));
        Path socket = Files.createFile(directory.resolve("control.sock"));
        assertThat(createMarker().isSet()).isFalse();

        createMarker().setAttached(true);
        assertThat(staleMarker).doesNotExist();
        assertThat(socket).exists();
    }

    @Test
    void copyThatFollowsLinksCanReadTheMarker() throws IOException {
        createMarker().setAttached(true);

        try (Stream<Path> files = Files.list(directory)) {
            assertThat(files).singleElement().satisfies(file -> assertThat(file).isEmptyFile());
        }
    }

    private AttachmentMarker createMarker() {
        return new AttachmentMarker(directory.resolve("control.attached"), Runnable::run);
    }
}
