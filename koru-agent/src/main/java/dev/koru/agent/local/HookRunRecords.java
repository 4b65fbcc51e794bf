package dev.koru.agent.local;

import dev.koru.protocol.ModelDigests;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An empty file {@code PREFIX.RUN_ID.START_TICKS.FAILURE_POLICY} for each unfinished run of one component, so that the
 * watchdog and the next agent find its programs without any of their ancestors. The file is in {@code /dev/shm}, which
 * waits for no disk, and in the data directory only if that fails. It needs no fsync, because a reboot ends the run.
 */
final class HookRunRecords {
    private static final Logger LOG = LoggerFactory.getLogger(HookRunRecords.class);

    private static final Path SHARED_MEMORY_DIRECTORY = Path.of("/dev/shm");
    private static final Path DATA_DIRECTORY = Path.of("data");
    private static final Pattern NAME_SUFFIX =
            Pattern.compile("\\.([0-9]{19})\\.([0-9]{1,18})\\.(KILL_PROGRAMS|KEEP_PROGRAMS|KEEP_RUNNING)");

    private final Path agentDirectory;
    private final List<Path> directories;
    private final String namePrefix;

    HookRunRecords(Path agentDirectory, String componentName) {
        this(agentDirectory, componentName, SHARED_MEMORY_DIRECTORY);
    }

    HookRunRecords(Path agentDirectory, String componentName, Path sharedMemoryDirectory) {
        this.agentDirectory = agentDirectory;
        directories = List.of(sharedMemoryDirectory, DATA_DIRECTORY);
        String key = identifyDirectory(agentDirectory) + " " + componentName;
        namePrefix = "koru-run-" + ModelDigests.computeDigest(key.getBytes(StandardCharsets.UTF_8));
    }

    /** Returns the prefixes of all records' paths, relative to the agent directory and separated by spaces. */
    String formatPathPrefixes() {
        return String.join(
                " ",
                directories.stream()
                        .map(directory -> directory.resolve(namePrefix).toString())
                        .toList());
    }

    void addRecord(HookRun run) throws IOException {
        try {
            Files.createFile(resolveFile(directories.get(0), run));
        } catch (IOException sharedMemoryFailure) {
            Files.createFile(resolveFile(directories.get(1), run));
        }
    }

    boolean hasRecord(HookRun run) {
        return directories.stream().anyMatch(directory -> Files.exists(resolveFile(directory, run)));
    }

    void deleteRecord(HookRun run) {
        for (Path directory : directories) {
            try {
                if (Files.deleteIfExists(resolveFile(directory, run))) {
                    return;
                }
            } catch (IOException e) {
                LOG.warn("Cannot delete the record of hook run {}: {}", run.id(), e.toString());
            }
        }
    }

    List<HookRun> listRuns() {
        List<HookRun> runs = new ArrayList<>();
        for (Path directory : directories) {
            try (DirectoryStream<Path> files = Files.newDirectoryStream(
                    agentDirectory.resolve(directory),
                    file -> file.getFileName().toString().startsWith(namePrefix))) {
                for (Path file : files) {
                    Matcher match =
                            NAME_SUFFIX.matcher(file.getFileName().toString().substring(namePrefix.length()));
                    if (match.matches() && isOwnedByAgent(file)) {
                        runs.add(new HookRun(
                                match.group(1),
                                Long.parseLong(match.group(2)),
                                HookRunner.FailurePolicy.valueOf(match.group(3))));
                    }
                }
            } catch (NoSuchFileException absentDirectory) {
                // It has no records.
            } catch (IOException | DirectoryIteratorException e) {
                LOG.error("Cannot list the unfinished hook runs in {}: {}", directory, e.toString());
            }
        }
        return runs;
    }

    private Path resolveFile(Path directory, HookRun run) {
        return agentDirectory
                .resolve(directory)
                .resolve(namePrefix + "." + run.id() + "." + run.startTicks() + "." + run.failurePolicy());
    }

    /** Every user can create files in {@code /dev/shm}. */
    private static boolean isOwnedByAgent(Path file) throws IOException {
        try {
            return Files.getOwner(file, LinkOption.NOFOLLOW_LINKS).equals(Files.getOwner(Path.of("/proc/self")));
        } catch (NoSuchFileException finishedRun) {
            return false;
        }
    }

    /** Returns the device and inode. A path changes with a rename, and can be equal in containers that share {@code /dev/shm}. */
    private static String identifyDirectory(Path directory) {
        try {
            return String.valueOf(
                    Files.readAttributes(directory, BasicFileAttributes.class).fileKey());
        } catch (IOException unreadable) {
            return directory.toAbsolutePath().toString();
        }
    }
}
