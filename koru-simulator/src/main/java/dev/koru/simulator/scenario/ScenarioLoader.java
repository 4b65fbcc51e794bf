package dev.koru.simulator.scenario;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.koru.api.json.Json;
import dev.koru.api.json.MappingErrors;
import dev.koru.api.json.YamlExpander;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** Reads scenario files. Thread-safe. Every failure is a {@link ScenarioException}. */
public final class ScenarioLoader {
    private static final int MAX_EXTENDS_DEPTH = 8;
    private static final ObjectMapper MAPPER = Json.configure(YAMLMapper.builder())
            .registerModule(new SimpleModule().addDeserializer(Duration.class, new DurationDeserializer()));

    private ScenarioLoader() {}

    public static Scenario load(Path file) {
        return load(file, List.of());
    }

    /** Loads {@code file} and applies {@code overrides} of the form {@code rates.per_robot_hour=6}. */
    public static Scenario load(Path file, List<String> overrides) {
        return parse(resolve(file, overrides));
    }

    /** Validates {@code file} and returns self-contained YAML for {@link #parse}, with {@code overrides} applied. */
    public static String resolve(Path file, List<String> overrides) {
        try {
            JsonNode tree = completeTree(readFile(file, 0), overrides);
            convertTree(tree);
            return MAPPER.writeValueAsString(tree);
        } catch (IOException e) {
            throw new ScenarioException(file + ": " + describeFailure(e), e);
        }
    }

    /** Parses the text of a scenario that has no {@code extends} key. */
    public static Scenario parse(String yaml) {
        try {
            return convertTree(completeTree(requireMapping(MAPPER.readTree(yaml)), List.of()));
        } catch (IOException e) {
            throw new ScenarioException(describeFailure(e), e);
        }
    }

    private static Scenario convertTree(JsonNode tree) throws IOException {
        Scenario scenario = MAPPER.treeToValue(tree, Scenario.class);
        try {
            ScenarioValidator.validateScenario(scenario, tree, readDefaults());
        } catch (IllegalArgumentException e) {
            throw new IOException(e.getMessage(), e);
        }
        return scenario;
    }

    private static JsonNode readDefaults() throws IOException {
        try (InputStream common = ScenarioLoader.class.getResourceAsStream("defaults.yaml");
                InputStream live = ScenarioLoader.class.getResourceAsStream("live-defaults.yaml")) {
            return ScenarioTrees.mergeTrees(MAPPER.readTree(common), MAPPER.readTree(live));
        }
    }

    private static JsonNode readFile(Path file, int depth) throws IOException {
        if (depth > MAX_EXTENDS_DEPTH) {
            throw new IOException("extends is cyclic or nested more than " + MAX_EXTENDS_DEPTH + " levels deep");
        }
        try (Reader input = new UnicodeReader(Files.newInputStream(file))) {
            StringWriter text = new StringWriter();
            input.transferTo(text);
            ObjectNode tree = requireMapping(MAPPER.readTree(YamlExpander.expandDocument(text.toString())));
            JsonNode base = tree.remove("extends");
            return base == null
                    ? tree
                    : ScenarioTrees.mergeTrees(readFile(file.resolveSibling(base.asText()), depth + 1), tree);
        }
    }

    private static ObjectNode requireMapping(JsonNode tree) throws IOException {
        if (tree instanceof ObjectNode mapping) {
            return mapping;
        }
        throw new IOException("expected a YAML mapping with keys such as description, fleet and effects");
    }

    private static JsonNode completeTree(JsonNode tree, List<String> overrides) throws IOException {
        JsonNode defaults = readDefaults();
        JsonNode completed = ScenarioTrees.applyDefaults(defaults, tree);
        for (String override : overrides) {
            String[] pathAndValue = override.split("=", 2);
            if (pathAndValue.length != 2 || pathAndValue[1].isBlank()) {
                throw new ScenarioException("override '%s' must have the form KEY=VALUE".formatted(override));
            }
            ScenarioTrees.setValue(completed, pathAndValue[0], MAPPER.readTree(pathAndValue[1]));
            completed = ScenarioTrees.applyDefaults(defaults, completed);
        }
        return completed;
    }

    private static String describeFailure(IOException failure) {
        if (failure instanceof NoSuchFileException missing) {
            return "file not found: " + missing.getFile();
        }
        return failure instanceof JsonProcessingException invalid
                ? MappingErrors.describe(invalid)
                : String.valueOf(failure.getMessage());
    }
}
