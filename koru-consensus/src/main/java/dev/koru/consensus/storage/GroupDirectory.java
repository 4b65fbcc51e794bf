package dev.koru.consensus.storage;

import dev.koru.consensus.UnreadableDataException;
import dev.koru.consensus.core.RaftLog;
import dev.koru.consensus.core.StoredState;
import dev.koru.consensus.wire.Configuration;
import dev.koru.consensus.wire.Entry;
import dev.koru.consensus.wire.GroupMetadata;
import dev.koru.consensus.wire.LogBatch;
import dev.koru.consensus.wire.SnapshotMetadata;
import dev.koru.runtime.Checksums;
import dev.koru.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The directory of one replica. Its metadata file holds the member's identity and makes the other files valid. */
public final class GroupDirectory {
    /** Version 2 has the layout of version 1. It keeps the first release, which skips unknown entries, from opening the log. */
    private static final int FORMAT_VERSION = 2;

    private static final String METADATA_NAME = "metadata";
    private static final String STAGED_DIRECTORY_NAME = "staged";
    private static final String PROBE_NAME = "probe";
    private static final int PROBE_ROUND_COUNT = 4;
    private static final String DISCARDED_PREFIX = "discarded-";
    private static final Pattern DISCARDED_NAME = Pattern.compile(DISCARDED_PREFIX + "(?:(\\d{1,9})-)?.+");
    private static final Pattern GROUP_NAME = Pattern.compile("\\w[\\w.-]{0,99}");

    /** The opened files of a replica and their content. */
    public record Content(StoredState state, SegmentStore segments, SnapshotStore snapshots) {}

    private final Disk directory;

    public GroupDirectory(Disk hostDirectory, String groupName) throws IOException {
        this.directory = hostDirectory.openDirectory(validateGroupName(groupName));
    }

    public static String validateGroupName(String groupName) {
        if (!GROUP_NAME.matcher(groupName).matches()) {
            throw new IllegalArgumentException("groupName '" + groupName + "' does not match " + GROUP_NAME);
        }
        return groupName;
    }

    /** Returns the metadata, or empty if the directory is not formatted. Finishes an interrupted {@link #replaceReplica}. */
    public Optional<GroupMetadata> readMetadata() throws IOException {
        installStagedReplica();
        Optional<byte[]> content = directory.readFile(METADATA_NAME);
        if (content.isEmpty()) {
            return Optional.empty();
        }
        int contentBytes = content.get().length - Checksums.BYTES;
        if (!Checksums.isValidRecord(ByteBuffer.wrap(content.get()), 0, contentBytes)) {
            throw new CorruptDataException(METADATA_NAME + " does not match its checksum");
        }
        GroupMetadata metadata = GroupMetadata.parser().parseFrom(content.get(), 0, contentBytes);
        if (metadata.getFormatVersion() > FORMAT_VERSION) {
            throw new UnreadableDataException("the log has format version %d, but this release reads at most version %d"
                    .formatted(metadata.getFormatVersion(), FORMAT_VERSION));
        }
        return Optional.of(metadata);
    }

    /** Raises the stored format version, if an earlier release wrote {@code metadata}. */
    public void upgradeMetadata(GroupMetadata metadata) throws IOException {
        if (metadata.getFormatVersion() < FORMAT_VERSION) {
            writeMetadata(metadata.toBuilder());
        }
    }

    /** Atomically replaces the metadata, and returns what it stored. */
    public GroupMetadata writeMetadata(GroupMetadata.Builder builder) throws IOException {
        GroupMetadata metadata = builder.setFormatVersion(FORMAT_VERSION).build();
        byte[] content = new byte[metadata.getSerializedSize() + Checksums.BYTES];
        Checksums.sealRecord(ByteBuffer.wrap(content).put(metadata.toByteArray()));
        directory.replaceFile(METADATA_NAME, content);
        return metadata;
    }

    /** Renames all files to {@code discarded-*}, and keeps earlier such files. A second call finishes after a crash. */
    public void discardFiles() throws IOException {
        if (directory.exists(STAGED_DIRECTORY_NAME)) {
            directory.delete(STAGED_DIRECTORY_NAME);
        }
        renameFiles();
    }

    /** Throws if the disk fails on a temporary file. The calls are repeated, because a disk can fail only some of them. */
    public void probeDisk() throws IOException {
        for (int round = 0; round < PROBE_ROUND_COUNT; round++) {
            directory.replaceFile(PROBE_NAME, new byte[] {1});
            if (directory.readFile(PROBE_NAME).isEmpty()) {
                throw new IOException("the file " + PROBE_NAME + " is missing after it was written");
            }
        }
        directory.delete(PROBE_NAME);
    }

    public boolean hasDiscardedLog() throws IOException {
        return directory.listNames().stream()
                .anyMatch(name -> name.startsWith(DISCARDED_PREFIX) && !name.endsWith(METADATA_NAME));
    }

    private void renameFiles() throws IOException {
        List<String> names = directory.listNames();
        List<String> dataNames = names.stream()
                .filter(name -> name.startsWith(SegmentStore.FILE_PREFIX) || name.startsWith(SnapshotStore.FILE_PREFIX))
                .toList();
        String prefix = selectDiscardPrefix(names, dataNames);
        if (names.contains(METADATA_NAME)) {
            directory.rename(METADATA_NAME, prefix + METADATA_NAME);
            directory.sync();
        }
        for (String name : dataNames) {
            directory.rename(name, prefix + name);
        }
        directory.sync();
    }

    /**
     * Replaces the replica with one that starts from {@code snapshot}. The old files are discarded only after the new
     * replica is durable in a subdirectory, from which the next {@link #readMetadata} finishes an interrupted call.
     */
    public void replaceReplica(
            GroupMetadata.Builder metadata, SnapshotMetadata snapshot, SnapshotStore.StateWriter state)
            throws IOException {
        directory.delete(STAGED_DIRECTORY_NAME);
        GroupDirectory staged = new GroupDirectory(directory, STAGED_DIRECTORY_NAME);
        staged.openSnapshots().saveSnapshot(snapshot, state);
        staged.writeMetadata(metadata);
        installStagedReplica();
    }

    private void installStagedReplica() throws IOException {
        if (!directory.exists(STAGED_DIRECTORY_NAME)) {
            return;
        }
        GroupDirectory staged = new GroupDirectory(directory, STAGED_DIRECTORY_NAME);
        Optional<GroupMetadata> metadata = staged.readMetadata();
        if (metadata.isPresent()) {
            staged.directory.sync();
            renameFiles();
            SnapshotStore target = openSnapshots();
            staged.openSnapshots().readSnapshot((snapshot, input) -> {
                target.saveSnapshot(snapshot, input::transferTo);
                return snapshot;
            });
            writeMetadata(metadata.get().toBuilder());
            staged.directory.delete(METADATA_NAME);
        }
        // The deletion must be durable before the replica runs, or a later start would install the snapshot again.
        staged.directory.sync();
        directory.delete(STAGED_DIRECTORY_NAME);
        directory.sync();
    }

    /** Returns the prefix of the last discarded set, unless that would overwrite one of its files or mix two replicas. */
    private static String selectDiscardPrefix(List<String> names, List<String> dataNames) {
        int lastNumber = names.stream()
                .map(DISCARDED_NAME::matcher)
                .filter(Matcher::matches)
                .mapToInt(matcher -> matcher.group(1) == null ? 1 : Integer.parseInt(matcher.group(1)))
                .max()
                .orElse(0);
        String lastPrefix = formatDiscardPrefix(lastNumber);
        return names.contains(METADATA_NAME) || dataNames.stream().anyMatch(name -> names.contains(lastPrefix + name))
                ? formatDiscardPrefix(lastNumber + 1)
                : lastPrefix;
    }

    private static String formatDiscardPrefix(int number) {
        return number <= 1 ? DISCARDED_PREFIX : DISCARDED_PREFIX + number + "-";
    }

    public SnapshotStore openSnapshots() throws IOException {
        return new SnapshotStore(directory);
    }

    /** Verifies and loads the snapshot metadata and the log. */
    public Content loadContent(GroupMetadata metadata, boolean isNewMember) throws IOException {
        directory.sync();
        SnapshotStore snapshots = openSnapshots();
        Optional<SnapshotMetadata> snapshot = snapshots.readSnapshot((stored, input) -> stored);
        RaftLog log = new RaftLog();
        LogBatch.Builder lastBatch = LogBatch.newBuilder();
        SegmentStore segments = SegmentStore.open(directory, batch -> {
            log.replayBatch(batch);
            lastBatch.setGeneration(batch.getGeneration()).setTerm(batch.getTerm());
        });
        if (log.getBaseIndex() > snapshot.map(SnapshotMetadata::getIndex).orElse(0L)) {
            segments.close();
            throw new CorruptDataException("no snapshot covers the entries through index " + log.getBaseIndex());
        }
        snapshot.ifPresent(log::acceptSnapshot);
        segments.releaseSegments(log.getSnapshotIndex());
        appendBootstrapEntry(log, metadata.getBootstrapConfiguration(), lastBatch.getTerm());
        long generation =
                Math.max(lastBatch.getGeneration(), log.getConfiguration().getGeneration());
        StoredState state = new StoredState(metadata.getMember(), isNewMember, generation, lastBatch.getTerm(), log);
        return new Content(state, segments, snapshots);
    }

    private static void appendBootstrapEntry(RaftLog log, Configuration bootstrap, long storedTerm) {
        if (bootstrap.getGeneration() > log.getConfiguration().getGeneration()) {
            long term = Math.max(storedTerm, log.getTerm(log.getLastIndex())) + 1;
            log.appendEntry(
                    Entry.newBuilder().setTerm(term).setConfiguration(bootstrap).build());
        }
    }
}
