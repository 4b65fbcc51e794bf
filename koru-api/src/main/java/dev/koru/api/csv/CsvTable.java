package dev.koru.api.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvGenerator;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.Validation;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** Streams the rows of a CSV file with named columns. Other columns, blank rows and lines above the header are ignored. */
final class CsvTable {
    private static final int MAX_COLUMN_COUNT = 1024;
    private static final int MAX_CELL_LENGTH = 32 * 1024;
    private static final int HEADER_SEARCH_LENGTH = 64 * 1024;
    private static final CsvFactory FACTORY = CsvFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(MAX_CELL_LENGTH)
                    .build())
            .enable(CsvParser.Feature.TRIM_SPACES)
            .enable(CsvGenerator.Feature.STRICT_CHECK_FOR_QUOTING)
            .build();

    private CsvTable() {}

    /** Parses each row with {@code rowParser}. Throws {@link ApiException} at the first invalid one. */
    static <T> List<T> read(
            InputStream input, List<String> requiredColumns, long maxRowCount, Function<CsvRow, T> rowParser)
            throws IOException {
        List<T> rows = new ArrayList<>();
        forEachRow(input, requiredColumns, row -> {
            if (rows.size() == maxRowCount) {
                throw new ApiException(
                        ErrorCode.TOO_LARGE,
                        "the file has more than " + maxRowCount
                                + " rows, the limit for the server's heap size; split it by site");
            }
            rows.add(rowParser.apply(row));
        });
        Validation.require(!rows.isEmpty(), "the file has a header but no rows");
        return rows;
    }

    /** Passes any number of rows to {@code consumer}. A row is valid only during the call. */
    static void forEachRow(InputStream input, List<String> requiredColumns, Consumer<CsvRow> consumer)
            throws IOException {
        try {
            BufferedReader reader = new BufferedReader(new UnicodeReader(input));
            CsvHeader header = CsvHeader.findHeader(peekPrefix(reader), requiredColumns);
            readRows(createParser(skipPreamble(reader, header), header.separator()), header, consumer);
        } catch (CharacterCodingException e) {
            throw ApiException.invalid("the file is not UTF-8 text; save it as 'CSV UTF-8'");
        }
    }

    private static void readRows(CsvParser parser, CsvHeader header, Consumer<CsvRow> consumer) throws IOException {
        List<String> cells = new ArrayList<>();
        int lineNumber = header.lineIndex() + 1;
        try {
            readCells(parser, cells);
            while (true) {
                lineNumber = header.lineIndex() + parser.currentLocation().getLineNr();
                if (!readCells(parser, cells)) {
                    return;
                }
                CsvRow row = new CsvRow(lineNumber, header.columns(), cells);
                if (cells.size() > header.columns().size()) {
                    throw row.createError("the row has " + cells.size() + " values, but the header has "
                            + header.columns().size() + " columns");
                }
                if (!cells.isEmpty()) {
                    consumer.accept(row);
                }
            }
        } catch (JsonProcessingException e) {
            throw ApiException.invalid("line " + lineNumber + ": " + e.getOriginalMessage());
        }
    }

    /** Replaces {@code cells} with the next row, without its trailing empty cells. Returns false at the end of input. */
    static boolean readCells(CsvParser parser, List<String> cells) throws IOException {
        cells.clear();
        if (parser.nextToken() == null) {
            return false;
        }
        while (parser.nextToken() == JsonToken.VALUE_STRING) {
            Validation.require(cells.size() < MAX_COLUMN_COUNT, "a row has more than " + MAX_COLUMN_COUNT + " columns");
            cells.add(CsvRow.normalizeText(parser.getText()));
        }
        while (!cells.isEmpty() && cells.get(cells.size() - 1).isEmpty()) {
            cells.remove(cells.size() - 1);
        }
        return true;
    }

    static CsvParser createParser(Reader reader, char separator) throws IOException {
        CsvParser parser = FACTORY.createParser(reader);
        parser.setSchema(CsvSchema.emptySchema().withColumnSeparator(separator));
        return parser;
    }

    private static String peekPrefix(BufferedReader reader) throws IOException {
        CharBuffer prefix = CharBuffer.allocate(HEADER_SEARCH_LENGTH);
        reader.mark(HEADER_SEARCH_LENGTH + 1);
        int readCount = 0;
        while (prefix.hasRemaining() && readCount >= 0) {
            readCount = reader.read(prefix);
        }
        reader.reset();
        return prefix.flip().toString();
    }

    private static Reader skipPreamble(BufferedReader reader, CsvHeader header) throws IOException {
        for (int index = 0; index < header.lineIndex(); index++) {
            reader.readLine();
        }
        return reader;
    }

    /** Returns {@code rows} as comma-separated lines. */
    static String formatRows(Stream<? extends List<?>> rows) {
        StringWriter text = new StringWriter();
        try (CsvGenerator generator = FACTORY.createGenerator(text)) {
            for (Iterator<? extends List<?>> iterator = rows.iterator(); iterator.hasNext(); ) {
                generator.writeStartArray();
                for (Object cell : iterator.next()) {
                    generator.writeString(cell.toString());
                }
                generator.writeEndArray();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toString();
    }

    /** Returns the content of a UTF-8 file with a header row. */
    static byte[] formatFile(List<String> columns, Stream<? extends List<?>> rows) {
        return (formatRows(Stream.of(columns)) + formatRows(rows)).getBytes(UTF_8);
    }
}
