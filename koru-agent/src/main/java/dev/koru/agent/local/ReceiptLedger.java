package dev.koru.agent.local;

import dev.koru.agent.Agent;
import dev.koru.agent.storage.ReceiptRecord;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes gaps exact across crashes of the agent. Before a report of an identified client can leave the process, the ledger
 * records that it was received, and its sequence number. The next agent omits the received reports from that client's gap, and
 * declares the unsaved sequence numbers as a gap of the crashed boot, where the cluster ignores those that it has stored.
 * Confined to the agent's event loop.
 */
public final class ReceiptLedger {
    /** With these limits the record fits in one page. A forgotten client's gap and a merged range are upper bounds. */
    private static final int MAX_CLIENT_COUNT = 32;

    private static final int MAX_RANGE_COUNT = 96;

    private final Agent agent;
    private final SharedMemoryFile file;
    private final Map<String, Long> receivedCounts = new LinkedHashMap<>();
    private final List<ReceiptRecord.Range> unsavedRanges = new ArrayList<>();

    public ReceiptLedger(Agent agent, SharedMemoryFile file) {
        this.agent = agent;
        this.file = file;
    }

    /** Loads the record of the previous agents. Call it before any other method. */
    public void start() {
        ReceiptRecord saved = file.readMessage(ReceiptRecord.parser()).orElse(ReceiptRecord.getDefaultInstance());
        saved.getClientsList().forEach(client -> receivedCounts.put(client.getClientId(), client.getReceivedCount()));
        unsavedRanges.addAll(saved.getUnsavedRangesList());
        for (ReceiptRecord.Range range : saved.getUnsavedRangesList()) {
            agent.submitEarlierGap(range.getBootId(), range.getFirstSequence(), range.getLastSequence(), () -> {
                unsavedRanges.remove(range);
                writeRecord();
            });
        }
    }

    /** Returns how many of the {@code reportCount} reports that follow a client's first {@code offset} no agent has received. */
    int countMissingReports(String clientId, long offset, int reportCount) {
        long receivedCount = Math.max(offset, receivedCounts.getOrDefault(clientId, 0L));
        return (int) Math.max(0, offset + reportCount - receivedCount);
    }

    /** Records that the agent's next {@code reportCount} sequence numbers complete the client's first {@code receivedCount} reports. */
    void recordReceipt(String clientId, long receivedCount, int reportCount) {
        Long previousCount = receivedCounts.remove(clientId);
        receivedCounts.put(clientId, previousCount == null ? receivedCount : Math.max(previousCount, receivedCount));
        if (receivedCounts.size() > MAX_CLIENT_COUNT) {
            receivedCounts.remove(receivedCounts.keySet().iterator().next());
        }
        long firstSequence = agent.getLastSequence() + 1;
        ReceiptRecord.Range last = unsavedRanges.isEmpty() ? null : unsavedRanges.get(unsavedRanges.size() - 1);
        if (last != null
                && last.getBootId() == agent.getBootId()
                && (last.getLastSequence() + 1 == firstSequence || unsavedRanges.size() >= MAX_RANGE_COUNT)) {
            firstSequence = unsavedRanges.remove(unsavedRanges.size() - 1).getFirstSequence();
        }
        unsavedRanges.add(ReceiptRecord.Range.newBuilder()
                .setBootId(agent.getBootId())
                .setFirstSequence(firstSequence)
                .setLastSequence(agent.getLastSequence() + reportCount)
                .build());
        writeRecord();
    }

    void recordDurableSequence(long durableSequence) {
        if (unsavedRanges.isEmpty()) {
            return;
        }
        unsavedRanges.replaceAll(range -> range.getBootId() == agent.getBootId()
                ? range.toBuilder()
                        .setFirstSequence(Math.max(range.getFirstSequence(), durableSequence + 1))
                        .build()
                : range);
        unsavedRanges.removeIf(range -> range.getFirstSequence() > range.getLastSequence());
        writeRecord();
    }

    private void writeRecord() {
        ReceiptRecord.Builder saved = ReceiptRecord.newBuilder().addAllUnsavedRanges(unsavedRanges);
        receivedCounts.forEach((clientId, receivedCount) ->
                saved.addClientsBuilder().setClientId(clientId).setReceivedCount(receivedCount));
        file.writeMessage(saved.build());
    }
}
