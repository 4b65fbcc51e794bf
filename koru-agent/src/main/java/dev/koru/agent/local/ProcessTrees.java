package dev.koru.agent.local;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds and kills the processes of hooks and watchdogs through Linux's {@code /proc}. */
final class ProcessTrees {
    /** Unique to one run of a hook, so it identifies a program that has lost its parent and left the process group. */
    static final String RUN_ID_VARIABLE = "KORU_HOOK_RUN_ID";

    /** Unique to one supervisor or watchdog, so it identifies the processes that this forks between a scan and its kill. */
    static final String SUPERVISOR_ID_VARIABLE = "KORU_HOOK_SUPERVISOR_ID";

    /** The run id as a soft limit that Linux does not enforce, which a program keeps if it gets a new environment. */
    private static final Pattern RUN_ID_LIMIT = Pattern.compile("Max file locks +([0-9]{19})");

    record Entry(ProcessHandle process, long parentId, long groupId, long startTicks) {}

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
     * Kills {@code root}, its descendants, the process groups that they lead and the processes that share their
     * {@link #RUN_ID_VARIABLE}. It does nothing after {@code root} has exited, so the programs of a completed hook keep
     * running.
     *
     * @return the processes that could not be killed, because they run as another user
     */
    static List<Entry> killTree(ProcessHandle root) {
        Optional<Entry> rootEntry = readEntry(root);
        if (!root.isAlive() || rootEntry.isEmpty()) {
            return List.of();
        }
        Optional<String> supervisorId = readVariable(root, SUPERVISOR_ID_VARIABLE);
        List<Entry> survivors = new ArrayList<>();
        Set<String> runIds = new HashSet<>();
        Set<Long> memberIds = new HashSet<>(Set.of(root.pid()));
        Set<ProcessHandle> killed = new HashSet<>();
        // A process can fork between a scan and its signal. The next scan finds the child by its group.
        boolean foundMember = true;
        while (foundMember) {
            foundMember = false;
            for (Entry member :
                    listMembers(memberIds, runIds, supervisorId, rootEntry.get().startTicks())) {
                if (!killed.add(member.process())) {
                    continue;
                }
                if (member.process().destroyForcibly()) {
                    foundMember = true;
                } else if (member.process().isAlive()) {
                    survivors.add(member);
                }
            }
        }
        return survivors;
    }

    /**
     * Extends {@code memberIds} by the children and group members of its processes and by those with one of {@code runIds} or with {@code supervisorId},
     * extends that by the members' ids, and returns the members that exist.
     */
    private static List<Entry> listMembers(
            Set<Long> memberIds, Set<String> runIds, Optional<String> supervisorId, long rootStartTicks) {
        List<Entry> entries = ProcessHandle.allProcesses()
                .flatMap(process -> readEntry(process).stream())
                .toList();
        // Reading the environment of an unrelated process could block on its memory, so earlier ones are omitted.
        Map<Entry, String> runIdsByEntry = new HashMap<>();
        Optional<String> inheritedLimit = readRunIdLimit(ProcessHandle.current());
        entries.stream()
                .filter(entry -> entry.startTicks() >= rootStartTicks)
                .forEach(entry -> readRunIdLimit(entry.process())
                        .filter(limit -> !inheritedLimit.equals(Optional.of(limit)))
                        .or(() -> readVariable(entry.process(), RUN_ID_VARIABLE))
                        .ifPresent(runId -> runIdsByEntry.put(entry, runId)));
        supervisorId.ifPresent(id -> entries.stream()
                .filter(entry -> entry.startTicks() >= rootStartTicks
                        && hasVariable(entry.process(), SUPERVISOR_ID_VARIABLE, id))
                .forEach(entry -> memberIds.add(entry.process().pid())));
        for (int previousSize = 0; previousSize < memberIds.size(); ) {
            previousSize = memberIds.size();
            for (Entry entry : entries) {
                String runId = runIdsByEntry.get(entry);
                if (memberIds.contains(entry.parentId())
                        || memberIds.contains(entry.groupId())
                        || runIds.contains(runId)) {
                    memberIds.add(entry.process().pid());
                    if (runId != null) {
                        runIds.add(runId);
                    }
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
