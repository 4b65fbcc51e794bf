package dev.koru.cli.report;

import dev.koru.api.ApiException;
import dev.koru.api.client.KoruClient;
import dev.koru.api.csv.IncidentCsv;
import dev.koru.api.endpoint.ReportEndpoints;
import dev.koru.api.report.Incident;
import dev.koru.api.report.IncidentBatch;
import dev.koru.api.report.IncidentSummary;
import dev.koru.cli.common.ApiCommand;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "post-incidents", description = "Count incidents that a server has logged. Repeating it is safe.")
final class PostIncidentsCommand extends ApiCommand {
    @Parameters(
            paramLabel = "FILE",
            description = "CSV file with the columns robot_id, metric, time and idempotency_key.")
    Path file;

    @Override
    protected void execute(KoruClient client) throws IOException {
        List<Incident> incidents;
        try (InputStream input = Files.newInputStream(file)) {
            incidents = IncidentCsv.read(input);
        }
        checkLaterBatches(client, incidents);
        IncidentSummary total = IncidentSummary.EMPTY;
        for (int offset = 0; offset < incidents.size(); offset += IncidentBatch.MAX_INCIDENT_COUNT) {
            try {
                total = total.addSummary(client.call(ReportEndpoints.POST_INCIDENTS, selectBatch(incidents, offset)));
            } catch (ApiException e) {
                throw total.countedCount() == 0
                        ? e
                        : e.withEarlierEffect(
                                "the first %d of %d rows are posted, and %d new incidents count; posting the file again counts none twice"
                                        .formatted(offset, incidents.size(), total.countedCount()));
            }
        }
        output.printResult(
                total,
                summary -> "Counted %d incidents; %d had been counted before"
                        .formatted(summary.countedCount(), summary.duplicateCount()));
    }

    /** An invalid row must refuse the file before any batch counts. The first batch is checked when it is posted. */
    private static void checkLaterBatches(KoruClient client, List<Incident> incidents) {
        for (int offset = IncidentBatch.MAX_INCIDENT_COUNT;
                offset < incidents.size();
                offset += IncidentBatch.MAX_INCIDENT_COUNT) {
            client.call(ReportEndpoints.PREVIEW_INCIDENTS, selectBatch(incidents, offset));
        }
    }

    private static IncidentBatch selectBatch(List<Incident> incidents, int offset) {
        return new IncidentBatch(
                incidents.subList(offset, Math.min(incidents.size(), offset + IncidentBatch.MAX_INCIDENT_COUNT)));
    }
}
