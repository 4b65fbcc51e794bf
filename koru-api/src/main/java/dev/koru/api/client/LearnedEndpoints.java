package dev.koru.api.client;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * A file of the leaders that a client has heard of and that its configuration does not list. They are its last resort,
 * so that it still finds a cluster whose configured nodes were all replaced. The file is a cache: its loss is no error.
 */
public record LearnedEndpoints(Path file) {
    private static final int MAX_ENDPOINT_COUNT = 5;

    /** Returns the most recent one first. */
    List<URI> readEndpoints() {
        try {
            return Files.readAllLines(file).stream()
                    .map(URI::create)
                    .filter(FailoverTransport::isServerUrl)
                    .toList();
        } catch (IOException | IllegalArgumentException absentOrDamaged) {
            return List.of();
        }
    }

    void addEndpoint(URI endpoint) {
        try {
            Files.write(
                    file,
                    Stream.concat(Stream.of(endpoint), readEndpoints().stream())
                            .distinct()
                            .limit(MAX_ENDPOINT_COUNT)
                            .map(URI::toString)
                            .toList());
        } catch (IOException readOnlyDirectory) {
            // The configured endpoints have just worked.
        }
    }
}
