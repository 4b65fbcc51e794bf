package dev.koru.testkit;

import dev.koru.runtime.Disk;
import dev.koru.runtime.DiskFile;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A directory that remembers each of its states since the last sync. */
final class SimulatedDirectory implements Disk {
    private record Entries(Map<String, SimulatedFile> files, Map<String, SimulatedDirectory> directories) {}

    private final SimulatedDisk disk;
    private final List<Entries> unsyncedStates = new ArrayList<>();
    private Entries entries = new Entries(new TreeMap<>(), new TreeMap<>());

    SimulatedDirectory(SimulatedDisk disk) {
        this.disk = disk;
    }

    @Override
    public Disk openDirectory(String name) throws IOException {
        if (!exists(name)) {
            sync();
        }
        return entries.directories.computeIfAbsent(name, absent -> new SimulatedDirectory(disk));
    }

    @Override
    public DiskFile openFile(String name) throws IOException {
        if (!exists(name)) {
            beginChange();
        }
        return entries.files.computeIfAbsent(name, absent -> new SimulatedFile(disk, new byte[0]));
    }

    @Override
    public boolean exists(String name) throws IOException {
        disk.injectError();
        return entries.files.containsKey(name) || entries.directories.containsKey(name);
    }

    @Override
    public List<String> listNames() throws IOException {
        disk.injectError();
        return Stream.concat(entries.files.keySet().stream(), entries.directories.keySet().stream())
                .sorted()
                .toList();
    }

    @Override
    public void rename(String sourceName, String targetName) throws IOException {
        beginChange();
        SimulatedFile file = entries.files.remove(sourceName);
        if (file == null) {
            throw new NoSuchFileException(sourceName);
        }
        entries.files.put(targetName, file);
    }

    @Override
    public void delete(String name) throws IOException {
        beginChange();
        entries.files.remove(name);
        entries.directories.remove(name);
    }

    @Override
    public void sync() throws IOException {
        disk.beginOperation();
        unsyncedStates.clear();
    }

    @Override
    public long getFreeBytes() throws IOException {
        disk.injectError();
        return disk.getFreeBytes();
    }

    void losePower(RandomGenerator random) {
        unsyncedStates.add(entries);
        entries = unsyncedStates.get(random.nextInt(unsyncedStates.size()));
        unsyncedStates.clear();
        entries.files.values().forEach(file -> file.losePower(random));
        entries.directories.values().forEach(directory -> directory.losePower(random));
    }

    SimulatedDirectory copyTo(SimulatedDisk targetDisk) {
        SimulatedDirectory copy = new SimulatedDirectory(targetDisk);
        entries.files.forEach((name, file) -> copy.entries.files.put(name, file.copyTo(targetDisk)));
        entries.directories.forEach(
                (name, directory) -> copy.entries.directories.put(name, directory.copyTo(targetDisk)));
        return copy;
    }

    void forEachFile(String prefix, BiConsumer<String, SimulatedFile> consumer) {
        entries.files.forEach((name, file) -> consumer.accept(prefix + name, file));
        entries.directories.forEach((name, directory) -> directory.forEachFile(prefix + name + "/", consumer));
    }

    long getUsedBytes() {
        long usedBytes = 0;
        for (SimulatedFile file : entries.files.values()) {
            usedBytes += file.getUsedBytes();
        }
        for (SimulatedDirectory directory : entries.directories.values()) {
            usedBytes += directory.getUsedBytes();
        }
        return usedBytes;
    }

    private void beginChange() throws IOException {
        disk.beginOperation();
        unsyncedStates.add(entries);
        entries = new Entries(new TreeMap<>(entries.files), new TreeMap<>(entries.directories));
    }
}
