package dev.koru.consensus;

import dev.koru.consensus.core.RaftLog;
import dev.koru.consensus.storage.CorruptDataException;
import dev.koru.consensus.storage.GroupDirectory;
import dev.koru.consensus.wire.Configuration;
import dev.koru.consensus.wire.GroupMetadata;
import dev.koru.consensus.wire.MemberId;
import dev.koru.consensus.wire.SnapshotMetadata;
import dev.koru.runtime.Disk;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Offline operations on the directory of a {@link RaftHost}. They block, and the group must not be open. */
public final class GroupAdmin {
    /** Formatted members share a disk id, so each node can be formatted without contacting the others. */
    static final long INITIAL_DISK_ID = 1;

    private GroupAdmin() {}

    /** Creates a replica of a new group with an empty state, in generation 1. Call it once on each initial node. */
    public static void formatGroup(Disk disk, String groupName, String nodeName, List<String> initialNodeNames)
            throws IOException {
        formatGroup(disk, groupName, nodeName, initialNodeNames, 1);
    }

    /** Creates a replica of a group with an empty state, in {@code generation}. */
    public static void formatGroup(
            Disk disk, String groupName, String nodeName, List<String> initialNodeNames, long generation)
            throws IOException {
        GroupMetadata.Builder metadata = createMetadata(nodeName, initialNodeNames, generation);
        GroupDirectory directory = new GroupDirectory(disk, groupName);
        try {
            checkGeneration(readStoredGeneration(directory), groupName, generation);
        } catch (CorruptDataException e) {
            // A first format may not replace corrupt files, because they prove that the group exists.
            if (generation == 1) {
                throw e;
            }
        }
        directory.discardFiles();
        directory.writeMetadata(metadata);
    }

    /**
     * Creates a replica of a group that starts from {@code initialState}, such as a backup, at term 1 and index 1. Call
     * it with the same state on each initial node. Files of an earlier generation are renamed to {@code discarded-*}.
     * An interrupted call leaves either the earlier replica or the new one.
     *
     * @param generation must exceed every generation that the group has ever had, on any node
     */
    public static void formatGroup(
            Disk disk,
            String groupName,
            String nodeName,
            List<String> initialNodeNames,
            long generation,
            SnapshotWriter initialState)
            throws IOException {
        GroupMetadata.Builder metadata = createMetadata(nodeName, initialNodeNames, generation);
        SnapshotMetadata snapshot = SnapshotMetadata.newBuilder()
                .setIndex(1)
                .setTerm(1)
                .setConfiguration(metadata.getBootstrapConfiguration())
                .build();
        GroupDirectory directory = new GroupDirectory(disk, groupName);
        // A restore may replace corrupt or unreadable files.
        checkGeneration(
                generation == 1 ? readStoredGeneration(directory) : readGeneration(disk, groupName),
                groupName,
                generation);
        directory.replaceReplica(metadata.clearBootstrapConfiguration(), snapshot, initialState::writeTo);
    }

    /**
     * Makes this replica the only member of a new generation, after the majority is lost for good. Use it on the one
     * survivor with the most advanced log. All of its entries become committed; those that it lacks are lost. Replicas
     * of earlier generations discard their files on contact, and rejoin if they are among the desired nodes.
     *
     * @param generation must exceed every generation that the group has ever had, on any node
     */
    public static void forceRecovery(Disk disk, String groupName, String nodeName, long generation) throws IOException {
        GroupMetadata metadata = readMetadata(disk, groupName);
        checkNodeName(metadata, groupName, nodeName);
        GroupDirectory directory = new GroupDirectory(disk, groupName);
        checkGeneration(readStoredGeneration(directory), groupName, generation);
        directory.writeMetadata(metadata.toBuilder()
                .setBootstrapConfiguration(
                        Configuration.newBuilder().setGeneration(generation).addVoters(metadata.getMember())));
    }

    /** Passes the snapshot and all later entries, committed or not, to {@code stateMachine} on the calling thread. */
    public static void replayGroup(Disk disk, String groupName, StateMachine<?> stateMachine) throws IOException {
        GroupMetadata metadata = readMetadata(disk, groupName);
        GroupDirectory.Content content = readContent(new GroupDirectory(disk, groupName), metadata);
        ParsedSnapshot.readFrom(content.snapshots(), stateMachine)
                .ifPresent(snapshot -> snapshot.installer().run());
        RaftLog log = content.state().log();
        for (long index = log.getSnapshotIndex() + 1; index <= log.getLastIndex(); index++) {
            Applier.applyEntry(log, Applier.getPosition(log, index), stateMachine);
        }
    }

    /** Returns the highest generation that the stored replica knows, or 0 if there is none or its files are unreadable. */
    public static long readGeneration(Disk disk, String groupName) {
        try {
            GroupDirectory directory = new GroupDirectory(disk, groupName);
            return Math.max(
                    readStoredGeneration(directory),
                    directory
                            .readMetadata()
                            .map(GroupMetadata::getSupersedingGeneration)
                            .orElse(0L));
        } catch (IOException e) {
            return 0;
        }
    }

    /** Returns whether the node has or had a log of the group, even a corrupt or discarded one. */
    public static boolean hasLog(Disk disk, String groupName) throws IOException {
        if (!disk.exists(groupName)) {
            return false;
        }
        GroupDirectory directory = new GroupDirectory(disk, groupName);
        try {
            return readStoredGeneration(directory) > 0 || directory.hasDiscardedLog();
        } catch (CorruptDataException e) {
            return true;
        }
    }

    /**
     * Returns the lowest generation from {@code minimum} on that no other of {@code nodeNames} can select. Replicas that
     * are recovered separately into one generation would take their different logs for the same one.
     */
    public static long selectGeneration(long minimum, String nodeName, List<String> nodeNames) {
        List<String> sortedNames = Stream.concat(nodeNames.stream(), Stream.of(nodeName))
                .distinct()
                .sorted()
                .toList();
        return minimum + Math.floorMod(sortedNames.indexOf(nodeName) - minimum, sortedNames.size());
    }

    static void checkNodeName(GroupMetadata metadata, String groupName, String nodeName) {
        if (!metadata.getMember().getNodeName().equals(nodeName)) {
            throw new IllegalStateException("The files of group %s belong to node %s, not to %s"
                    .formatted(groupName, metadata.getMember().getNodeName(), nodeName));
        }
    }

    private static GroupMetadata.Builder createMetadata(String nodeName, List<String> nodeNames, long generation) {
        if (!nodeNames.contains(nodeName) || new HashSet<>(nodeNames).size() != nodeNames.size()) {
            throw new IllegalArgumentException(
                    "initialNodeNames " + nodeNames + " must be distinct and include " + nodeName);
        }
        if (generation < 1) {
            throw new IllegalArgumentException("generation must be positive, not " + generation);
        }
        return GroupMetadata.newBuilder()
                .setMember(createInitialMember(nodeName))
                .setBootstrapConfiguration(Configuration.newBuilder()
                        .setGeneration(generation)
                        .addAllVoters(nodeNames.stream()
                                .sorted()
                                .map(GroupAdmin::createInitialMember)
                                .toList()));
    }

    private static MemberId createInitialMember(String nodeName) {
        return MemberId.newBuilder()
                .setNodeName(nodeName)
                .setDiskId(INITIAL_DISK_ID)
                .build();
    }

    private static long readStoredGeneration(GroupDirectory directory) throws IOException {
        Optional<GroupMetadata> metadata = directory.readMetadata();
        return metadata.isPresent()
                ? readContent(directory, metadata.get()).state().generation()
                : 0;
    }

    private static void checkGeneration(long storedGeneration, String groupName, long generation) {
        if (generation <= storedGeneration) {
            throw new IllegalStateException("Group %s already exists in generation %d, which is not below %d"
                    .formatted(groupName, storedGeneration, generation));
        }
    }

    private static GroupMetadata readMetadata(Disk disk, String groupName) throws IOException {
        Optional<GroupMetadata> metadata =
                disk.exists(groupName) ? new GroupDirectory(disk, groupName).readMetadata() : Optional.empty();
        return metadata.orElseThrow(() -> new IllegalStateException("This node has no replica of group " + groupName));
    }

    private static GroupDirectory.Content readContent(GroupDirectory directory, GroupMetadata metadata)
            throws IOException {
        GroupDirectory.Content content = directory.loadContent(metadata, false);
        content.segments().close();
        return content;
    }
}
