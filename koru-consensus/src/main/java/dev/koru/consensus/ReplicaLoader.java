package dev.koru.consensus;

import dev.koru.consensus.storage.CorruptDataException;
import dev.koru.consensus.storage.GroupDirectory;
import dev.koru.consensus.wire.GroupMetadata;
import dev.koru.consensus.wire.MemberId;
import dev.koru.runtime.Disk;
import java.io.IOException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads the files of a replica on a worker thread. An empty or corrupt directory becomes a new member. */
final class ReplicaLoader {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaLoader.class);

    record Result(GroupDirectory.Content content, Optional<ParsedSnapshot> snapshot, long supersedingGeneration) {}

    private final ReplicaContext context;
    private final Disk hostDirectory;
    private final StateMachine<?> stateMachine;

    ReplicaLoader(ReplicaContext context, Disk hostDirectory, StateMachine<?> stateMachine) {
        this.context = context;
        this.hostDirectory = hostDirectory;
        this.stateMachine = stateMachine;
    }

    Result loadReplica(boolean shouldDiscardFiles) throws IOException {
        GroupDirectory directory = new GroupDirectory(hostDirectory, context.groupName());
        try {
            Optional<GroupMetadata> metadata = directory.readMetadata();
            if (metadata.isPresent() && !shouldDiscardFiles) {
                GroupAdmin.checkNodeName(metadata.get(), context.groupName(), context.nodeName());
                directory.upgradeMetadata(metadata.get());
                GroupDirectory.Content content = directory.loadContent(metadata.get(), false);
                return new Result(
                        content,
                        ParsedSnapshot.readFrom(content.snapshots(), stateMachine),
                        metadata.get().getSupersedingGeneration());
            }
        } catch (CorruptDataException e) {
            LOG.error(
                    "Group {} is corrupt: {}. Its files are renamed to discarded-*, and it rejoins as a new member",
                    context.groupName(),
                    e.getMessage());
        }
        directory.discardFiles();
        long diskId = context.environment().createRandom().nextLong(GroupAdmin.INITIAL_DISK_ID + 1, Long.MAX_VALUE);
        GroupMetadata metadata = directory.writeMetadata(GroupMetadata.newBuilder()
                .setMember(MemberId.newBuilder().setNodeName(context.nodeName()).setDiskId(diskId)));
        return new Result(directory.loadContent(metadata, true), Optional.empty(), 0);
    }

    /** Returns whether the group's directory can write, sync and read a file other than the replica's. */
    boolean probeDisk() {
        try {
            new GroupDirectory(hostDirectory, context.groupName()).probeDisk();
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    /** Keeps a restart from resuming a log that {@code generation} has replaced. */
    void saveSupersedingGeneration(long generation) {
        try {
            GroupDirectory directory = new GroupDirectory(hostDirectory, context.groupName());
            Optional<GroupMetadata> metadata = directory.readMetadata();
            if (metadata.isPresent() && metadata.get().getSupersedingGeneration() < generation) {
                directory.writeMetadata(metadata.get().toBuilder().setSupersedingGeneration(generation));
            }
        } catch (IOException e) {
            LOG.error("Group {} cannot record generation {}: {}", context.groupName(), generation, e.toString());
        }
    }
}
