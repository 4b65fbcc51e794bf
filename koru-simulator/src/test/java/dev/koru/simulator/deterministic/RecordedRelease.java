package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.koru.api.json.Json;
import dev.koru.runtime.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** An archive that {@code tools/record-release-data} made. */
final class RecordedRelease implements Closeable {
    /** The fields of a response that describe the moment of the request, and not stored data. */
    private static final Set<String> VOLATILE_FIELDS =
            Set.of("hold_reasons", "data_age_millis", "overdue", "next_cursor");

    private final FileSystem archive;

    RecordedRelease(String name) throws IOException {
        archive = FileSystems.newFileSystem(Path.of("src/test/releases", name + ".zip"));
    }

    Path getPath(String path) {
        return archive.getPath(path);
    }

    JsonNode readResponse(String name) throws IOException {
        return Json.MAPPER.readTree(Files.readString(getPath("responses/" + name + ".json")));
    }

    /** Requires every value of a recorded response in {@code actual}, which may have more fields and list items. */
    void checkResponse(String name, Object actual, String... ignoredFields) throws IOException {
        JsonNode expected = readResponse(name);
        for (String field : ignoredFields) {
            expected.findParents(field).forEach(parent -> ((ObjectNode) parent).remove(field));
        }
        List<String> differences = new ArrayList<>();
        collectDifferences(
                name,
                expected.has("items") ? expected.get("items") : expected,
                Json.MAPPER.readTree(Json.MAPPER.writeValueAsString(actual)),
                differences);
        assertThat(differences.stream().limit(20)).isEmpty();
    }

    static void copyTree(Path source, Disk target) throws IOException {
        try (Stream<Path> children = Files.list(source)) {
            for (Path child : children.toList()) {
                String name = child.getFileName().toString();
                if (Files.isDirectory(child)) {
                    copyTree(child, target.openDirectory(name));
                } else {
                    target.replaceFile(name, Files.readAllBytes(child));
                }
            }
        }
    }

    @Override
    public void close() throws IOException {
        archive.close();
    }

    private static void collectDifferences(String path, JsonNode expected, JsonNode actual, List<String> differences) {
        for (Map.Entry<String, JsonNode> field : expected.properties()) {
            if (!VOLATILE_FIELDS.contains(field.getKey())) {
                collectDifferences(
                        path + "." + field.getKey(), field.getValue(), actual.path(field.getKey()), differences);
            }
        }
        for (int index = 0; expected.isArray() && index < expected.size(); index++) {
            collectDifferences(path + "[" + index + "]", expected.get(index), actual.path(index), differences);
        }
        if (expected.isValueNode() && !expected.equals(actual)) {
            differences.add(path + " is " + (actual.isMissingNode() ? "missing" : actual) + ", expected " + expected);
        }
    }
}
