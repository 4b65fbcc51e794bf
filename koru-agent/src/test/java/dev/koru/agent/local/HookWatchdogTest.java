package dev.koru.agent.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.model.ModelFingerprints;
import dev.koru.protocol.Components;
import dev.koru.protocol.ModelDigests;
import dev.koru.runtime.LocalDisk;
import dev.koru.testkit.Simulation;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledOnOs(OS.LINUX)
@Timeout(60)
class HookWatchdogTest {
    @TempDir
    Path directory;

    @Test
    void trustsTheFingerprintOfTheAgentWithoutReadingTheModel(@TempDir Path modelDirectory) throws Exception {
        String digest = "a".repeat(64);
        Files.writeString(
                Files.createDirectories(modelDirectory.resolve(digest + "/a b")).resolve(".weights"), "old");
        ModelFingerprints fingerprints = new ModelFingerprints(
                modelDirectory,
                LocalDisk.openLazily(modelDirectory),
                Runnable::run,
                new Simulation(1).addMachine("robot").start().createEventLoop("agent"));
        fingerprints.verifyModel(digest, () -> true);
        Hooks hooks = new Hooks(List.of(), List.of("touch", "activated"), List.of("touch", "stopped"), 20);
        HookWatchdog watchdog =
                new HookWatchdog(new HookRunner(null, Components.MAIN, hooks, directory, modelDirectory));

        watchdog.scheduleRevert(digest, fingerprints.findFingerprint(digest), Long.MAX_VALUE);
        watchdog.startRevert().get();

        assertThat(directory.toFile().list()).containsExactly("activated");
    }

    @Test
    void revertsAndThenStopsIfASurvivorDoesNotExit(@TempDir Path modelDirectory) throws Exception {
        String digest = ModelDigests.computeDigest("old".getBytes(StandardCharsets.UTF_8));
        Files.writeString(modelDirectory.resolve(digest), "old");
        Hooks hooks = new Hooks(List.of(), List.of("touch", "activated"), List.of("touch", "stopped"), 2);
        HookRunner runner = new HookRunner(null, Components.MAIN, hooks, directory, modelDirectory);
        runner.recordSurvivors(
                ProcessTrees.readEntry(ProcessHandle.current()).stream().toList());
        HookWatchdog watchdog = new HookWatchdog(runner);

        watchdog.scheduleRevert(digest, Optional.empty(), Long.MAX_VALUE);
        watchdog.startRevert().get();

        assertThat(directory.toFile().list()).contains("activated", "stopped");
    }

    /** The program is like a shell that the watchdog forks during its kill: detached, and without the limit. */
    @Test
    @Timeout(60)
    void cancellationKillsAProcessThatHasOnlyTheVariable() throws Exception {
        String script = "(ulimit -S -x hard; setsid -f sh -c 'echo $$ >id; mv id program; exec sleep 90'); sleep 90";
        Hooks hooks = new Hooks(List.of(), List.of("true"), List.of("bash", "-c", script), 90);
        HookWatchdog watchdog = new HookWatchdog(new HookRunner(null, Components.MAIN, hooks, directory, directory));
        watchdog.scheduleRevert(null, Optional.empty(), 1);
        Path idFile = directory.resolve("program");
        while (!Files.exists(idFile)) {
            Thread.sleep(10);
        }

        watchdog.cancelRevert();

        // A zombie has no working directory.
        Path workingDirectory = Path.of("/proc", Files.readString(idFile).strip(), "cwd");
        for (int attempt = 0; attempt < 3000 && Files.exists(workingDirectory); attempt++) {
            Thread.sleep(10);
        }
        assertThat(Files.exists(workingDirectory)).isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            touch "activated $(cat "$KORU_MODEL_PATH")" | old | activated old
            mkdir "$KORU_MODEL_PATH.1" && kill -TERM 0 $PPID; sleep 0.2; touch done | old | done
            sleep 600 & kill $!; wait $!; touch done    | old | done
            kill -HUP $$; touch ignored                 | old | stopped
            touch activated                             | olf | stopped
            exit 1                                      | old | stopped
            sleep 600                                   | old | stopped
            """)
    void revertsOrStopsWhenTheAgentMissesItsDeadline(
            String activateScript, String storedContent, String expectedFileName, @TempDir Path modelDirectory)
            throws Exception {
        String digest = ModelDigests.computeDigest("old".getBytes(StandardCharsets.UTF_8));
        Files.writeString(modelDirectory.resolve(digest), storedContent);
        Hooks hooks = new Hooks(List.of(), List.of("sh", "-c", activateScript), List.of("touch", "stopped"), 2);
        HookWatchdog watchdog =
                new HookWatchdog(new HookRunner(null, Components.MAIN, hooks, directory, modelDirectory));
        try {
            watchdog.scheduleRevert(digest, Optional.empty(), Long.MAX_VALUE);
            Thread.sleep(500);
            assertThat(directory).isEmptyDirectory();
            watchdog.scheduleRevert(digest, Optional.empty(), 1);
            while (directory.toFile().list().length == 0) {
                Thread.sleep(20);
            }
            assertThat(directory.toFile().list()).containsExactly(expectedFileName);
        } finally {
            watchdog.cancelRevert();
        }
    }
}
