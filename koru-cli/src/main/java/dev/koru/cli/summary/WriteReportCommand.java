package dev.koru.cli.summary;

import dev.koru.api.Validation;
import dev.koru.api.client.KoruClient;
import dev.koru.cli.common.ApiCommand;
import dev.koru.cli.common.OutputFiles;
import dev.koru.cli.common.TextFormats;
import dev.koru.security.Credentials;
import dev.koru.security.PageSignatures;
import dev.koru.security.Pem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.time.Instant;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code koru rollout report} command. */
@Command(
        name = "report",
        description = "Write one signed page that records a rollout. With --json, also print its data.")
public final class WriteReportCommand extends ApiCommand {
    @Parameters(index = "0", paramLabel = "ROLLOUT", description = "Name or id of the rollout.")
    String rollout;

    @Parameters(index = "1", paramLabel = "FILE", description = "The .html file to create.")
    Path file;

    @Option(
            names = "--to",
            paramLabel = "TIME",
            description =
                    "Count the reports received before TIME (default: an hour after the rollout's or its watch's end).")
    @Nullable
    Instant to;

    @Option(
            names = "--signing-key",
            paramLabel = "FILE",
            description = "PEM private key to sign with (default: the operator key).")
    @Nullable
    Path signingKeyFile;

    @Override
    protected void execute(KoruClient client) throws IOException {
        Validation.require(
                file.toString().toLowerCase(Locale.ROOT).endsWith(".html"), "FILE must end in .html, but is " + file);
        Validation.require(!Files.exists(file), file + " already exists");
        PrivateKey key = signingKeyFile == null
                ? Credentials.loadOperator(connection.getClusterDirectory())
                        .identity()
                        .privateKey()
                : Pem.parsePrivateKey(Files.readString(signingKeyFile));
        RolloutSummary summary = RolloutSummary.fetchSummary(client, rollout, Instant.now(), to);
        Validation.require(
                to == null || to.isAfter(summary.status().startedAt()),
                "--to (" + to + ") must be after the rollout's start ("
                        + summary.status().startedAt() + ")");
        OutputFiles.createFile(
                file, stream -> stream.write(PageSignatures.signPage(new SummaryPage(summary).renderPage(), key)));
        output.printResult(
                summary,
                result -> Conclusion.listSentences(result).stream()
                                .map(TextFormats::formatValue)
                                .collect(Collectors.joining("\n"))
                        + "\nWrote the signed report " + file);
    }
}
