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
        IncidentSummary total = IncidentSummary.EMPTY;
        for (int offset = 0; offset < incidents.size(); offset += IncidentBatch.MAX_INCIDENT_COUNT) {
            List<Incident> batch =
                    incidents.subList(offset, Math.min(incidents.size(), offset + IncidentBatch.MAX_INCIDENT_COUNT));
            try {
                total = total.addSummary(client.call(ReportEndpoints.POST_INCIDENTS, new IncidentBatch(batch)));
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
}
