package dev.koru.agent.local;

import dev.koru.agent.Agent;
import dev.koru.runtime.BlockingCall;
import dev.koru.runtime.EventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The gaps of clients that closed without a confirmation. Each is an empty file whose name has a {@link
 * ControlRequest.GapId} and the report count, so that it appears atomically and needs no read permission. Submitting one twice is harmless.
 */
public final class GapFiles {
    private static final Logger LOG = LoggerFactory.getLogger(GapFiles.class);
    private static final Pattern FILE_NAME =
            Pattern.compile("(?<clientId>[0-9a-f]{16})-(?<offset>\\d{1,14})-(?<reportCount>[1-9]\\d{0,8})");

    /** A client can find no agent just before this one listens, and create its file after the first scan. */
    private static final Duration SECOND_SCAN_DELAY = Duration.ofSeconds(10);

    private final Path directory;
    private final Agent agent;
    private final ReceiptLedger ledger;
    private final EventLoop eventLoop;
    private final Executor worker;

    public GapFiles(Path directory, Agent agent, ReceiptLedger ledger, EventLoop eventLoop, Executor worker) {
        this.directory = directory;
        this.agent = agent;
        this.ledger = ledger;
        this.eventLoop = eventLoop;
        this.worker = worker;
    }

    /** Call it once the control socket listens. */
    public void start() {
        scanDirectory(files -> files.forEach(this::submitGap));
        eventLoop.schedule(SECOND_SCAN_DELAY, () -> scanDirectory(this::submitRemainingGaps));
    }

    /** Call it once every report and gap of the client is durable, which it may have timed out waiting for. */
    void deleteFiles(String clientId) {
        scanDirectory(files -> files.stream()
                .filter(file -> String.valueOf(file.getFileName()).startsWith(clientId))
                .forEach(this::deleteFile));
    }

    /** After a freeze, the reports of a file may still wait in the socket. The file is deleted once they are saved. */
    private void submitRemainingGaps(List<Path> listedFiles) {
        eventLoop.schedule(
                SECOND_SCAN_DELAY,
                () -> scanDirectory(
                        files -> files.stream().filter(listedFiles::contains).forEach(this::submitGap)));
    }

    private void scanDirectory(Consumer<List<Path>> onListed) {
        BlockingCall.submit(worker, eventLoop, this::listFiles, onListed, this::logFailure);
    }

    private List<Path> listFiles() throws IOException {
        if (!Files.isDirectory(directory)) {
            Files.setPosixFilePermissions(
                    Files.createDirectory(directory), PosixFilePermissions.fromString("rwxrwx---"));
        }
        try (Stream<Path> files = Files.list(directory)) {
            return files.toList();
        }
    }

    private void submitGap(Path file) {
        Matcher name = FILE_NAME.matcher(String.valueOf(file.getFileName()));
        if (!name.matches()) {
            return;
        }
        long offset = Long.parseLong(name.group("offset"));
        int reportCount = Integer.parseInt(name.group("reportCount"));
        int missingCount = ledger.countMissingReports(name.group("clientId"), offset, reportCount);
        if (missingCount == 0) {
            agent.saveReports(() -> deleteFile(file));
        } else {
            agent.submitNumberedGap(
                    HexFormat.fromHexDigitsToLong(name.group("clientId")),
                    offset + reportCount - missingCount,
                    missingCount,
                    () -> deleteFile(file));
        }
    }

    private void deleteFile(Path file) {
        BlockingCall.submit(worker, eventLoop, () -> Files.deleteIfExists(file), deleted -> {}, this::logFailure);
    }

    private void logFailure(IOException failure) {
        LOG.warn("Cannot use {}: {}", directory, failure.toString());
    }
}
