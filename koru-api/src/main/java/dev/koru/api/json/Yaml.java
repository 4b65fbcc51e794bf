package dev.koru.api.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLFactory;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLParser;
import dev.koru.api.ApiException;
import dev.koru.api.CountingInputStream;
import dev.koru.api.Validation;
import dev.koru.runtime.LocalDisk;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** Reads and writes records as YAML files, with the conventions of {@link Json}. Unknown fields are errors. */
public final class Yaml {
    private static final int MAX_FILE_BYTES = 1 << 20;

    /** Thread-safe; callers must not reconfigure it. */
    public static final ObjectMapper MAPPER =
            Json.configure(YAMLMapper.builder().disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER));

    private Yaml() {}

    /**
     * Reads the single document of {@code file}.
     *
     * @throws ApiException if the content is invalid; the message names the file, the field and the cause
     */
    public static <T> T read(Path file, Class<T> type) throws IOException {
        return readDocument(file, type, false);
    }

    /**
     * Like {@link #read}, for a document that users generate from templates and send to the cluster. It also refuses every
     * blank value, as an unset variable leaves it, because the default would silently drop a safeguard.
     */
    public static <T> T readRequest(Path file, Class<T> type) throws IOException {
        return readDocument(file, type, true);
    }

    private static <T> T readDocument(Path file, Class<T> type, boolean refusesBlankValues) throws IOException {
        try {
            String document = YamlExpander.expandDocument(readText(file));
            T value = MAPPER.readValue(document, type);
            if (value == null) {
                throw ApiException.invalid(file + ": the document is empty");
            }
            checkEmptyValues(file, MAPPER.readTree(document));
            if (refusesBlankValues) {
                checkBlankValues(file, document);
            }
            return value;
        } catch (JsonProcessingException e) {
            throw ApiException.invalid(file + ": " + MappingErrors.describe(e));
        }
    }

    /** The text of an explicit {@code null} is not blank. */
    private static void checkBlankValues(Path file, String document) throws IOException {
        try (JsonParser parser = YAMLFactory.builder()
                .disable(YAMLParser.Feature.EMPTY_STRING_AS_NULL)
                .build()
                .createParser(document)) {
            while (parser.nextToken() != null) {
                if (parser.hasToken(JsonToken.VALUE_STRING) && parser.getText().isBlank()) {
                    throw ApiException.invalid(file + ": "
                            + parser.getParsingContext()
                                    .pathAsPointer()
                                    .toString()
                                    .substring(1)
                            + " has no value; remove it to use the default");
                }
            }
        }
    }

    /** A key without a value, as an unset template variable leaves it, would widen a selector or drop an approval. */
    private static void checkEmptyValues(Path file, JsonNode document) {
        Validation.require(
                document.findValues("require_approval").stream().noneMatch(JsonNode::isNull),
                file + ": require_approval has no value; expected true or false");
        JsonNode selector = document.path("selector");
        Validation.require(
                !selector.isNull() && selector.valueStream().noneMatch(JsonNode::isNull),
                file + ": selector or one of its keys has no value; remove the key to select every cohort");
    }

    /** Replaces no-break spaces, which text copied from a web page often has and which YAML does not treat as spaces. */
    private static String readText(Path file) throws IOException {
        Validation.require(!Files.isDirectory(file), file + " is a directory");
        LongConsumer checkSize = sizeBytes ->
                Validation.require(sizeBytes <= MAX_FILE_BYTES, file + " is larger than " + MAX_FILE_BYTES + " bytes");
        try (Reader reader = new UnicodeReader(new CountingInputStream(Files.newInputStream(file), checkSize))) {
            StringWriter text = new StringWriter();
            reader.transferTo(text);
            return text.toString().replace('\u00a0', ' ');
        } catch (CharacterCodingException e) {
            throw ApiException.invalid(file + " is not UTF-8 text");
        }
    }

    /** Replaces {@code file}, or the target of that symbolic link, atomically and durably. */
    public static void write(Path file, Object value) throws IOException {
        Path target = Files.exists(file) ? file.toRealPath() : file.toAbsolutePath();
        LocalDisk.open(Objects.requireNonNull(target.getParent()))
                .replaceFile(target.getFileName().toString(), MAPPER.writeValueAsBytes(value));
    }
}
