package dev.koru.transfer;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/**
 * Chooses the file of a connection's next request. Background files come last. Within a group the oldest file comes first,
 * so that few are incomplete at a time, and groups take turns.
 */
final class TransferScheduler {
    private static final Comparator<FileDownload> OLDEST_FIRST = Comparator.comparingLong(FileDownload::getSequence);

    /** The least recently served group first. */
    private final Map<String, NavigableSet<FileDownload>> filesByGroup = new LinkedHashMap<>();

    void addFile(FileDownload file) {
        filesByGroup
                .computeIfAbsent(file.getRequest().group(), group -> new TreeSet<>(OLDEST_FIRST))
                .add(file);
    }

    void removeFile(FileDownload file) {
        filesByGroup.computeIfPresent(file.getRequest().group(), (group, files) -> {
            files.remove(file);
            return files.isEmpty() ? null : files;
        });
    }

    Optional<FileDownload> findNextFile() {
        for (NavigableSet<FileDownload> files : filesByGroup.values()) {
            for (FileDownload file : files) {
                if (!file.isBackground()) {
                    return Optional.of(file);
                }
            }
        }
        return filesByGroup.values().stream().findFirst().map(NavigableSet::first);
    }

    /** Gives the other groups their turn. */
    void recordRequest(FileDownload file) {
        String group = file.getRequest().group();
        Optional.ofNullable(filesByGroup.remove(group)).ifPresent(files -> filesByGroup.put(group, files));
    }
}
