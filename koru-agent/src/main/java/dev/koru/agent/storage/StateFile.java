package dev.koru.agent.storage;

import com.google.protobuf.MessageLite;
import dev.koru.runtime.Disk;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The agent's state, with a copy for the case that the disk cannot read it. The copy is written first, so it is never the
 * older one. Methods block, and one thread calls them at a time.
 */
final class StateFile implements RecordWriter.Target<MessageLite> {
    static final String FILE_NAME = "state";
    static final String COPY_FILE_NAME = "state-copy";

    private static final Logger LOG = LoggerFactory.getLogger(StateFile.class);

    /** The disk neither reads the state nor writes, so the state may still exist. */
    static final class DiskFailureException extends IOException {
        private static final long serialVersionUID = 1;

        DiskFailureException(IOException cause) {
            super("cannot read the state file, nor write to the data directory: " + cause.getMessage(), cause);
        }
    }

    private final RecordFile file;
    private final RecordFile copy;

    StateFile(Disk disk) {
        file = new RecordFile(disk, FILE_NAME);
        copy = new RecordFile(disk, COPY_FILE_NAME);
    }

    /**
     * Returns empty on the first start. A state that is lost has no known-good model until the next grant, because any model
     * on the disk may have been revoked.
     *
     * @param hadContact other files show that the robot has been connected
     * @throws DiskFailureException if the disk neither reads nor writes
     */
    Optional<AgentState> readState(boolean hadContact) throws IOException {
        Optional<RecordFile.Content> content = file.readRecords();
        Optional<AgentState> state = parseState(content);
        if (state.isPresent()) {
            return state;
        }
        Optional<AgentState> copiedState = parseState(copy.readRecords());
        if (content.isEmpty()
                && !hadContact
                && copiedState.filter(AgentState::hasSiteId).isEmpty()) {
            return Optional.empty();
        }
        if (content.filter(RecordFile.Content::readError).isPresent()) {
            if (copiedState.isPresent()) {
                LOG.error("The state file is unreadable. The agent uses {}.", COPY_FILE_NAME);
                return copiedState;
            }
            try {
                file.checkDiskWritable();
            } catch (IOException e) {
                throw new DiskFailureException(e);
            }
        }
        LOG.error(
                "The state file is {}. The robot is out of service until it receives a grant.",
                content.isEmpty() ? "missing" : "corrupt");
        return Optional.of(AgentState.getDefaultInstance());
    }

    @Override
    public void replaceRecords(List<? extends MessageLite> records) throws IOException {
        copy.replaceRecords(records);
        file.replaceRecords(records);
    }

    @Override
    public void appendRecords(List<? extends MessageLite> records) {
        throw new UnsupportedOperationException("the state is one record");
    }

    private static Optional<AgentState> parseState(Optional<RecordFile.Content> content) throws IOException {
        return content.isEmpty() || content.get().records().isEmpty()
                ? Optional.empty()
                : Optional.of(AgentState.parseFrom(content.get().records().get(0)));
    }
}
