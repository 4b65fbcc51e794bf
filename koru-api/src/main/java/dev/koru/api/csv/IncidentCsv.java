package dev.koru.api.csv;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.api.report.Incident;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** A file of incidents that a server has logged. */
public final class IncidentCsv {
    private static final List<String> COLUMNS = List.of("robot_id", "metric", "time", "idempotency_key");

    private IncidentCsv() {}

    /** Throws {@link dev.koru.api.ApiException} with the line and the cause if the file is invalid. */
    public static List<Incident> read(InputStream input) throws IOException {
        return CsvTable.read(input, COLUMNS, Long.MAX_VALUE, IncidentCsv::parseRow);
    }

    private static Incident parseRow(CsvRow row) {
        String key = row.getIdentifier("idempotency_key");
        try {
            Validation.requireIdempotencyKey(key);
        } catch (ApiException e) {
            throw row.createError(String.valueOf(e.getMessage()));
        }
        return new Incident(row.getIdentifier("robot_id"), row.getLabel("metric"), row.getTime("time"), key);
    }
}
