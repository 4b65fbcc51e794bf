package dev.koru.agent.local;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds and kills the processes of hooks and watchdogs through Linux's {@code /proc}. */
final class ProcessTrees {
    /** Unique to one {@link HookRun}, so it identifies a program that has lost its parent and left the process group. */
    static final String RUN_ID_VARIABLE = "KORU_HOOK_RUN_ID";

    /** A scan misses a process whose parent forks it and exits meanwhile, so one without a new member is repeated. */
    private static final int FINAL_SCAN_COUNT = 2;

    /** The run id as a soft limit that Linux does not enforce, which a program keeps if it gets a new environment. */
    private static final Pattern RUN_ID_LIMIT = Pattern.compile("Max file locks +([0-9]{19})");

    record Entry(ProcessHandle process, long parentId, long groupId, long startTicks) {}

    /** {@code survivors} are those of the found processes that could not be killed, because they run as another user. */
    record KillResult(int processCount, List<Entry> survivors) {}

    private ProcessTrees() {}

    /** Returns the processes that run in {@code directory} and whose command line matches {@code filter}. */
    static List<ProcessHandle> findProcesses(Path directory, BiPredicate<ProcessHandle, List<String>> filter) {
        return ProcessHandle.allProcesses()
                .filter(process -> runsIn(process, directory))
                .filter(process -> filter.test(process, readArguments(process)))
                .toList();
    }

    /** Returns the command line of {@code process}, or an empty list if it has exited. */
    static List<String> readArguments(ProcessHandle process) {
        return readFile(process, "cmdline")
                .map(line -> List.of(line.split("\0")))
                .orElse(List.of());
    }

    /** Returns true if {@code process} was started with that value of the environment variable {@code name}. */
    static boolean hasVariable(ProcessHandle process, String name, String value) {
        return readVariable(process, name).filter(value::equals).isPresent();
    }

    /**
     * Kills {@code root}, its descendants, the process groups that they lead and the processes that share its
     * {@link #RUN_ID_VARIABLE}. It does nothing after {@code root} has exited, so the programs of a completed hook keep
     * running.
     */
    static KillResult killTree(ProcessHandle root) {
        return readEntry(root)
                .filter(entry -> root.isAlive())
                .map(entry -> killMembers(
                        new HashSet<>(Set.of(root.pid())), readVariable(root, RUN_ID_VARIABLE), entry.startTicks()))
                .orElse(new KillResult(0, List.of()));
    }

    /** Kills the processes that have the id of {@code run}, their descendants and the process groups that they lead. */
    static KillResult killRun(HookRun run) {
        return killMembers(new HashSet<>(), Optional.of(run.id()), run.startTicks());
    }

    private static KillResult killMembers(Set<Long> memberIds, Optional<String> runId, long startTicks) {
        List<Entry> survivors = new ArrayList<>();
        Set<ProcessHandle> signalled = new HashSet<>();
        // A process can fork between a scan and its signal. The next scan finds the child by its group or run id.
        for (int emptyScanCount = 0; emptyScanCount < FINAL_SCAN_COUNT; ) {
            emptyScanCount++;
            for (Entry member : listMembers(memberIds, runId, startTicks)) {
                if (!signalled.add(member.process())) {
                    continue;
                }
                if (member.process().destroyForcibly() || !member.process().isAlive()) {
                    emptyScanCount = 0;
                } else {
                    survivors.add(member);
                }
            }
        }
        return new KillResult(signalled.size(), survivors);
    }

    /**
     * Extends {@code memberIds} by the processes with {@code runId}, and by the children and group members of all its
     * processes. Returns the members that exist. An agent that a hook has started is no member.
     */
    private static List<Entry> listMembers(Set<Long> memberIds, Optional<String> runId, long startTicks) {
        // Reading the environment of an unrelated process could block on its memory, so earlier ones are omitted.
        List<Entry> entries = ProcessHandle.allProcesses()
                .filter(process -> !process.equals(ProcessHandle.current()))
                .flatMap(process -> readEntry(process).stream())
                .filter(entry -> entry.startTicks() >= startTicks)
                .toList();
        runId.ifPresent(id -> entries.stream()
                .map(Entry::process)
                .filter(process -> readRunIdLimit(process).equals(runId) || hasVariable(process, RUN_ID_VARIABLE, id))
                .forEach(process -> memberIds.add(process.pid())));
        for (int previousSize = 0; previousSize < memberIds.size(); ) {
            previousSize = memberIds.size();
            for (Entry entry : entries) {
                if (memberIds.contains(entry.parentId()) || memberIds.contains(entry.groupId())) {
                    memberIds.add(entry.process().pid());
                }
            }
        }
        // Ancestors come first, because a shell would run its next command after the death of its child.
        return entries.stream()
                .sorted(Comparator.comparingLong(Entry::startTicks))
                .filter(entry -> memberIds.contains(entry.process().pid()))
                .toList();
    }

    private static Optional<String> readRunIdLimit(ProcessHandle process) {
        return readFile(process, "limits")
                .map(RUN_ID_LIMIT::matcher)
                .filter(Matcher::find)
                .map(match -> match.group(1));
    }

    static Optional<Entry> readEntry(ProcessHandle process) {
        // The fields after the parenthesized name begin with the state, the parent and the process group. The 20th is
        // the start time.
        return readFile(process, "stat")
                .map(line -> line.substring(line.lastIndexOf(')') + 1).strip().split(" "))
                .filter(fields -> fields.length >= 20)
                .map(fields -> new Entry(
                        process, Long.parseLong(fields[1]), Long.parseLong(fields[2]), Long.parseLong(fields[19])));
    }

    static Optional<String> readVariable(ProcessHandle process, String name) {
        return readFile(process, "environ").stream()
                .flatMap(content -> Stream.of(content.split("\0")))
                .filter(variable -> variable.startsWith(name + "="))
                .map(variable -> variable.substring(name.length() + 1))
                .findFirst();
    }

    private static boolean runsIn(ProcessHandle process, Path directory) {
        try {
            Path link = getPath(process, "cwd");
            // Following the link of an unrelated process could block on its file system.
            return Files.readSymbolicLink(link).equals(directory.toRealPath()) && Files.isSameFile(link, directory);
        } catch (IOException exitedOrForeign) {
            return false;
        }
    }

    private static Optional<String> readFile(ProcessHandle process, String name) {
        try {
            return Optional.of(new String(Files.readAllBytes(getPath(process, name)), StandardCharsets.UTF_8));
        } catch (IOException exitedOrForeign) {
            return Optional.empty();
        }
    }

    private static Path getPath(ProcessHandle process, String name) {
        return Path.of("/proc", Long.toString(process.pid()), name);
    }
}
