package dev.koru.agent.local;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;

/** Finds and kills the processes of hooks and watchdogs through Linux's {@code /proc}. */
final class ProcessTrees {
    private record Entry(ProcessHandle process, long parentId, long groupId) {}

    private ProcessTrees() {}

    /** Returns the processes that run in {@code directory} and whose command line matches {@code filter}. */
    static List<ProcessHandle> findProcesses(Path directory, BiPredicate<ProcessHandle, List<String>> filter) {
        return ProcessHandle.allProcesses()
                .filter(process -> runsIn(process, directory))
                .filter(process -> readFile(process, "cmdline")
                        .filter(line -> filter.test(process, List.of(line.split("\0"))))
                        .isPresent())
                .toList();
    }

    /** Returns true if {@code process} was started with that value of the environment variable {@code name}. */
    static boolean hasVariable(ProcessHandle process, String name, String value) {
        return readFile(process, "environ")
                .filter(content -> List.of(content.split("\0")).contains(name + "=" + value))
                .isPresent();
    }

    /**
     * Kills {@code root}, its descendants and the process groups that they lead. It does nothing after {@code root} has
     * exited, so the programs of a completed hook keep running.
     */
    static void killTree(ProcessHandle root) {
        if (!root.isAlive()) {
            return;
        }
        Set<Long> memberIds = new HashSet<>(Set.of(root.pid()));
        Set<ProcessHandle> killed = new HashSet<>();
        // A process can fork between a scan and its signal. The next scan finds the child by its group.
        boolean foundMember = true;
        while (foundMember) {
            foundMember = false;
            for (ProcessHandle member : listMembers(memberIds)) {
                if (killed.add(member)) {
                    foundMember |= member.destroyForcibly();
                }
            }
        }
    }

    /** Extends {@code memberIds} by the children and group members of its processes, and returns those that exist. */
    private static List<ProcessHandle> listMembers(Set<Long> memberIds) {
        List<Entry> entries = ProcessHandle.allProcesses()
                .flatMap(process -> readEntry(process).stream())
                .toList();
        for (int previousSize = 0; previousSize < memberIds.size(); ) {
            previousSize = memberIds.size();
            for (Entry entry : entries) {
                if (memberIds.contains(entry.parentId()) || memberIds.contains(entry.groupId())) {
                    memberIds.add(entry.process().pid());
                }
            }
        }
        return entries.stream()
                .map(Entry::process)
                .filter(process -> memberIds.contains(process.pid()))
                .toList();
    }

    private static Optional<Entry> readEntry(ProcessHandle process) {
        // The fields after the parenthesized name are the state, the parent and the process group.
        return readFile(process, "stat")
                .map(line -> line.substring(line.lastIndexOf(')') + 1).strip().split(" ", 4))
                .filter(fields -> fields.length == 4)
                .map(fields -> new Entry(process, Long.parseLong(fields[1]), Long.parseLong(fields[2])));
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
