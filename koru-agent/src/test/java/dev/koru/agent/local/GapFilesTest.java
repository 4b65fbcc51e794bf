package dev.koru.agent.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.SingleRobotFixture;
import dev.koru.protocol.wire.ReportBlock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GapFilesTest extends SingleRobotFixture {
    @Test
    void secondScanOmitsAFileWhoseReportsAreSavedJustAfterIt(@TempDir Path directory) throws IOException {
        ReceiptLedger ledger = new ReceiptLedger(robot.agent, new SharedMemoryFile(directory.resolve("ledger")));
        GapFiles files = new GapFiles(directory, robot.agent, ledger, robot.eventLoop, Runnable::run);
        files.start();
        cluster.runSeconds(1);
        Files.createFile(directory.resolve("00000000000000aa-0-7"));
        Files.createFile(directory.resolve("00000000000000bb-0-5"));
        cluster.runSeconds(11);

        files.deleteFiles("00000000000000aa");
        cluster.runSeconds(15);

        assertThat(cluster.listBlocks()).extracting(ReportBlock::getReportCount).containsExactly(5);
        assertThat(directory).isEmptyDirectory();
    }
}
