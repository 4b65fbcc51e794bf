package dev.koru.agent.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.testkit.SimulatedMachine;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SpoolClockTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedMachine machine = simulation.addMachine("robot");

    /** The test's event loop stands for a clock that outlives the agent. */
    @ParameterizedTest
    @CsvSource({"boot-1, 3600, 60", "boot-1, -3600, 60", "boot-2, 3600, 3660"})
    void datesReportsByTheWallClockOnlyAfterAReboot(String clockId, long stepSeconds, long expectedAgeSeconds)
            throws IOException {
        Environment environment = machine.start();
        EventLoop eventLoop = environment.createEventLoop("agent");
        SpoolBlock block = new SpoolBlock(
                1,
                1,
                1,
                SpoolBlock.Site.UNKNOWN,
                2,
                eventLoop.getTimeMillis(),
                1000,
                ByteString.copyFromUtf8("report"),
                ByteString.EMPTY);
        new DiskStorage(environment, eventLoop, environment.createWorker("first"), "boot-1", Long.MAX_VALUE)
                .replaceBlocks(List.of(block), () -> {});
        simulation.runFor(Duration.ofSeconds(60));
        machine.setWallClockOffset(Duration.ofSeconds(stepSeconds));

        List<SpoolBlock> blocks = new ArrayList<>();
        new DiskStorage(environment, eventLoop, environment.createWorker("second"), clockId, Long.MAX_VALUE)
                .loadBlocks(blocks::addAll, recovered -> {});

        assertThat(blocks)
                .extracting(loaded -> Math.round((eventLoop.getTimeMillis() - loaded.endMillis()) / 1000.0))
                .containsExactly(expectedAgeSeconds);
    }

    @Test
    void reportsKeepTheirDistancesIfTheWallClockIsBehindAfterAReboot() throws IOException {
        Environment environment = machine.start();
        EventLoop eventLoop = environment.createEventLoop("agent");
        SpoolBlock newest = new SpoolBlock(
                1, 1, 1, SpoolBlock.Site.UNKNOWN, 2, 0, 1000, ByteString.copyFromUtf8("report"), ByteString.EMPTY);
        new DiskStorage(environment, eventLoop, environment.createWorker("first"))
                .replaceBlocks(
                        List.of(
                                newest.withEndMillis(eventLoop.getTimeMillis() - 7_200_000),
                                newest.withEndMillis(eventLoop.getTimeMillis())),
                        () -> {});
        simulation.runFor(Duration.ofSeconds(60));
        machine.setWallClockOffset(Duration.ofDays(-400));

        List<SpoolBlock> blocks = new ArrayList<>();
        new DiskStorage(environment, eventLoop, environment.createWorker("second"))
                .loadBlocks(blocks::addAll, recovered -> {});

        assertThat(blocks)
                .extracting(loaded -> eventLoop.getTimeMillis() - loaded.endMillis())
                .containsExactly(7_200_000L, 0L);
    }

    @ParameterizedTest
    @ValueSource(longs = {-3600, 3600})
    void correctionOfTheWallClockRedatesTheSavedReports(long errorSeconds) throws IOException {
        machine.setWallClockOffset(Duration.ofSeconds(errorSeconds));
        Environment environment = machine.start();
        EventLoop eventLoop = environment.createEventLoop("agent");
        DiskStorage storage = new DiskStorage(environment, eventLoop, environment.createWorker("first"));
        List<SpoolBlock> savedBlocks = new ArrayList<>();
        for (int sequence = 1; sequence <= 2; sequence++) {
            SpoolBlock block = new SpoolBlock(
                    1,
                    sequence,
                    1,
                    SpoolBlock.Site.UNKNOWN,
                    2,
                    eventLoop.getTimeMillis(),
                    1000,
                    ByteString.copyFromUtf8("report"),
                    ByteString.EMPTY);
            savedBlocks.add(block);
            if (!storage.appendBlock(block, 0, () -> {})) {
                storage.replaceBlocks(savedBlocks, () -> {});
            }
            simulation.runFor(Duration.ofSeconds(60));
            machine.setWallClockOffset(Duration.ZERO);
        }

        List<SpoolBlock> blocks = new ArrayList<>();
        new DiskStorage(environment, eventLoop, environment.createWorker("second"))
                .loadBlocks(blocks::addAll, recovered -> {});

        assertThat(blocks)
                .extracting(loaded -> Math.round((eventLoop.getTimeMillis() - loaded.endMillis()) / 1000.0))
                .containsExactly(120L, 60L);
    }

    @ParameterizedTest
    @CsvSource({"boot-1, 3600, 60", "boot-1, -3600, 60", "boot-2, 3600, 3660"})
    void datesSignalsByTheWallClockOnlyAfterAReboot(String clockId, long stepSeconds, long expectedAgeSeconds)
            throws IOException {
        Environment environment = machine.start();
        EventLoop eventLoop = environment.createEventLoop("agent");
        AgentState state = AgentState.newBuilder()
                .setSignalTime(ClockReading.newBuilder().setClockMillis(eventLoop.getTimeMillis()))
                .build();
        new DiskStorage(environment, eventLoop, environment.createWorker("first"), "boot-1", Long.MAX_VALUE)
                .saveState(state, () -> {});
        simulation.runFor(Duration.ofSeconds(60));
        machine.setWallClockOffset(Duration.ofSeconds(stepSeconds));

        AgentState loaded = new DiskStorage(
                        environment, eventLoop, environment.createWorker("second"), clockId, Long.MAX_VALUE)
                .loadState()
                .orElseThrow();

        assertThat(Math.round(
                        (eventLoop.getTimeMillis() - loaded.getSignalTime().getClockMillis()) / 1000.0))
                .isEqualTo(expectedAgeSeconds);
    }
}
