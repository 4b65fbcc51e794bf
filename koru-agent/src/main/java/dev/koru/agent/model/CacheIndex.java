package dev.koru.agent.model;

import dev.koru.runtime.Disk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of a site cache's 8 most recently requested models. It is saved whenever a file is added, as one line for each
 * model, with its digest and those of its files. Confined to one thread.
 */
final class CacheIndex {
    private static final Logger LOG = LoggerFactory.getLogger(CacheIndex.class);
    private static final String FILE_NAME = "index";
    private static final int MAX_MODELS = 8;

    private final Disk disk;
    private final Executor worker;

    /** Least recently requested model first. */
    private final Map<String, Set<String>> filesByModel = new LinkedHashMap<>();

    /** Reads the saved index, and therefore blocks. */
    CacheIndex(Disk disk, Executor worker) {
        this.disk = disk;
        this.worker = worker;
        try {
            new String(disk.readFile(FILE_NAME).orElse(new byte[0]), StandardCharsets.UTF_8)
                    .lines()
                    .map(line -> List.of(line.split(" ", -1)))
                    .forEach(digests ->
                            filesByModel.put(digests.get(0), new LinkedHashSet<>(digests.subList(1, digests.size()))));
        } catch (IOException e) {
            LOG.warn("Cannot read the index of the cache: {}", e.toString());
        }
    }

    /** Returns true if this evicts another model. */
    boolean recordUse(String modelDigest, String fileDigest) {
        Set<String> files = Objects.requireNonNullElseGet(filesByModel.remove(modelDigest), LinkedHashSet::new);
        filesByModel.put(modelDigest, files);
        boolean evicts = filesByModel.size() > MAX_MODELS;
        if (evicts) {
            filesByModel.remove(filesByModel.keySet().iterator().next());
        }
        if (files.add(fileDigest)) {
            saveIndex();
        }
        return evicts;
    }

    List<String> listFiles() {
        return filesByModel.values().stream().flatMap(Set::stream).toList();
    }

    private void saveIndex() {
        String content = filesByModel.entrySet().stream()
                .map(model -> model.getKey() + " " + String.join(" ", model.getValue()) + "\n")
                .collect(Collectors.joining());
        worker.execute(() -> {
            try {
                disk.replaceFile(FILE_NAME, content.getBytes(StandardCharsets.UTF_8));
            } catch (IOException e) {
                LOG.warn("Cannot save the index of the cache: {}", e.toString());
            }
        });
    }
}
