package dev.koru.transfer;

import dev.koru.protocol.wire.FileEncoding;
import dev.koru.protocol.wire.ModelChunk;
import dev.koru.protocol.wire.ModelChunkRequest;
import dev.koru.runtime.BlockingCall;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.PeerKind;
import dev.koru.transfer.codec.BlockDecoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.IntConsumer;

/**
 * Pipelines the chunk requests of any number of files on one connection, so that a small file costs no round trip of its
 * own. It closes shortly after its last file has left.
 */
final class DownloadConnection implements ConnectionListener<ModelChunk> {
    private static final long RESPONSE_TIMEOUT_MILLIS = 30_000;
    private static final long NODE_CONNECT_TIMEOUT_MILLIS = 5000;

    /** Longer than the delay of a request that a server postpones. */
    private static final long IDLE_TIMEOUT_MILLIS = 5000;

    /** The first chunk of a file of unknown size is discarded if the file has to wait for space. */
    private static final int FIRST_CHUNK_BYTES = 2048;

    /** How a transfer requests its file. {@code baseDigest} is empty or stored. */
    record Start(long offset, FileEncoding encoding, String baseDigest) {}

    private record Request(Transfer transfer, long offset, int byteCount, long sendTimeMillis) {}

    private enum WriteResult {
        WRITTEN,
        /** The partial file was deleted or truncated. */
        GAP,
        NO_SPACE_YET,
        SKIPPED
    }

    private final ModelDownloader.Context context;
    private final NodeAddress server;
    private final ModelDownloader.SpaceAllocator allocator;
    private final IntConsumer onReceived;
    private final Runnable onClosed;
    private final Connection<ModelChunkRequest> connection;
    private final DeadlineTimer responseTimer;
    private final DeadlineTimer idleTimer;
    private final DeadlineTimer sendTimer;
    private final DownloadWindow window = new DownloadWindow();
    private final ChunkBuffers buffers = new ChunkBuffers();
    private final TransferScheduler scheduler = new TransferScheduler();
    private final Map<FileDownload, Transfer> transfers = new LinkedHashMap<>();
    private final Queue<Request> unansweredRequests = new ArrayDeque<>();

    /** Confined to the worker. */
    private final BlockDecoder decoder = new BlockDecoder();

    private long progressMillis;
    private int maxRequestCount = 1;

    /** The requests that are unanswered, or whose chunks are not written yet. */
    private int pendingCount;

    private boolean closed;

    DownloadConnection(
            ModelDownloader.Context context,
            NodeAddress server,
            ModelDownloader.SpaceAllocator allocator,
            IntConsumer onReceived,
            Runnable onClosed) {
        this.onReceived = onReceived;
        this.context = context;
        this.server = server;
        this.allocator = allocator;
        this.onClosed = onClosed;
        responseTimer = new DeadlineTimer(context.eventLoop(), () -> onClose("no response in time"));
        idleTimer = new DeadlineTimer(context.eventLoop(), this::close);
        sendTimer = new DeadlineTimer(context.eventLoop(), this::sendRequests);
        boolean isRobot = context.service().port().getClientKind() == PeerKind.ROBOT;
        responseTimer.setDelay(isRobot ? RESPONSE_TIMEOUT_MILLIS : NODE_CONNECT_TIMEOUT_MILLIS);
        connection = context.network().connect(context.service(), server, context.eventLoop(), this);
    }

    /** Requests {@code file} from {@code start}, and reports to it until the result is closed. */
    Transfer addTransfer(FileDownload file, Start start) {
        if (!connection.isOpen() && transfers.isEmpty() && file.isBackground()) {
            window.startInBackground();
        }
        Transfer transfer = new Transfer(file, start);
        transfers.put(file, transfer);
        scheduler.addFile(file);
        idleTimer.cancel();
        sendRequests();
        return transfer;
    }

    @Override
    public void onOpen() {
        responseTimer.cancel();
        sendRequests();
    }

    @Override
    public void onMessage(ModelChunk chunk) {
        if (closed || unansweredRequests.isEmpty()) {
            return;
        }
        Request request = unansweredRequests.remove();
        onReceived.accept(chunk.getData().size());
        long latencyMillis = getTimeMillis() - request.sendTimeMillis() - chunk.getDelayMillis();
        if (unansweredRequests.isEmpty()) {
            responseTimer.cancel();
        } else {
            responseTimer.setDelay(RESPONSE_TIMEOUT_MILLIS);
        }
        maxRequestCount = Math.max(1, chunk.getMaxRequestCount());
        if (chunk.getRetryAfterMillis() > IDLE_TIMEOUT_MILLIS) {
            // The server is overloaded, and admits only new connections.
            close();
            listOpenFiles().forEach(file -> file.onPostponed(chunk.getRetryAfterMillis(), false));
        } else if (request.transfer().acceptResponse(request, chunk)) {
            progressMillis = getTimeMillis();
            FileDownload file = request.transfer().file;
            if (buffers.hasBacklog()) {
                window.recordBacklog(request.byteCount());
            } else {
                window.recordLatency(
                        request.byteCount(), latencyMillis, file.getLinkQueueMillis(), file.isBackground());
            }
        } else {
            finishRequest(request);
        }
    }

    @Override
    public void onClose(String reason) {
        if (!closed) {
            close();
            listOpenFiles().forEach(file -> file.tryNextServer(reason));
        }
    }

    /** Omits the files whose last chunk is being written. */
    private List<FileDownload> listOpenFiles() {
        return transfers.values().stream()
                .filter(transfer -> !transfer.hasLastChunk)
                .map(transfer -> transfer.file)
                .toList();
    }

    private void sendRequests() {
        while (!closed && connection.isOpen() && pendingCount < maxRequestCount) {
            Optional<Transfer> next = scheduler.findNextFile().map(transfers::get);
            if (next.isEmpty() || window.isFull()) {
                return;
            }
            FileDownload file = next.get().file;
            if (!window.tryStartRequest(getTimeMillis(), file.getLinkQueueMillis(), file.isBackground())) {
                sendTimer.setDeadline(window.getSendTimeMillis());
                return;
            }
            next.get().sendRequest();
        }
    }

    private void finishRequest(Request request) {
        pendingCount--;
        window.removeRequest(request.byteCount(), getTimeMillis());
        sendRequests();
    }

    private void close() {
        closed = true;
        responseTimer.cancel();
        idleTimer.cancel();
        sendTimer.cancel();
        connection.close();
        onClosed.run();
    }

    private static int countFileBytes(Request request, ModelChunk chunk) {
        return ModelStore.getChunkSize(chunk.getSizeBytes(), request.offset(), request.byteCount());
    }

    private long getTimeMillis() {
        return context.eventLoop().getTimeMillis();
    }

    /** One attempt to receive the rest of a file. */
    final class Transfer {
        private final FileDownload file;
        private final String digest;
        private final Start start;
        private final long startMillis = getTimeMillis();
        private long sizeBytes;
        private long requestedOffset;
        private long receivedOffset;
        private boolean hasLastChunk;
        private boolean open = true;

        /** Confined to the worker. */
        private boolean allocated;

        /** Confined to the worker. The chunks after a failed write are useless. */
        private boolean writeFailed;

        private Transfer(FileDownload file, Start start) {
            this.start = start;
            this.file = file;
            digest = file.getRequest().digest();
            sizeBytes = file.getRequest().maxSizeBytes();
            requestedOffset = start.offset();
            receivedOffset = start.offset();
        }

        NodeAddress getServer() {
            return server;
        }

        String describeServer() {
            return server.host() + ":" + server.getPort(context.service().port());
        }

        /** Returns for how long the connection has delivered no chunk of any file. */
        long getStallMillis() {
            return getTimeMillis() - Math.max(startMillis, progressMillis);
        }

        /** Ignores the responses that are still to come. */
        void close() {
            open = false;
            transfers.remove(file);
            scheduler.removeFile(file);
            if (transfers.isEmpty() && !closed) {
                idleTimer.setDelay(IDLE_TIMEOUT_MILLIS);
            }
        }

        private void sendRequest() {
            int maxBytes = sizeBytes == FileRequest.UNKNOWN_SIZE ? FIRST_CHUNK_BYTES : window.getChunkBytes();
            int byteCount = Math.max(1, ModelStore.getChunkSize(sizeBytes, requestedOffset, maxBytes));
            connection.send(ModelChunkRequest.newBuilder()
                    .setDigest(digest)
                    .setOffset(requestedOffset)
                    .setMaxBytes(byteCount)
                    .setEncoding(start.encoding())
                    .setBaseDigest(start.baseDigest())
                    .setBackground(file.isBackground())
                    .build());
            if (unansweredRequests.isEmpty()) {
                responseTimer.setDelay(RESPONSE_TIMEOUT_MILLIS);
            }
            unansweredRequests.add(new Request(this, requestedOffset, byteCount, getTimeMillis()));
            pendingCount++;
            window.addRequest(byteCount);
            requestedOffset += byteCount;
            scheduler.recordRequest(file);
            if (requestedOffset >= sizeBytes || sizeBytes == FileRequest.UNKNOWN_SIZE) {
                scheduler.removeFile(file);
            }
        }

        /** Returns true if the chunk is being written, after which the request is finished. */
        private boolean acceptResponse(Request request, ModelChunk chunk) {
            if (!open || hasLastChunk) {
                return false;
            }
            if (chunk.getRetryAfterMillis() > 0) {
                file.onPostponed(chunk.getRetryAfterMillis(), chunk.getQueued());
            } else if (!chunk.hasSizeBytes()
                    || chunk.getOffset() != request.offset()
                    || !chunk.getDigest().equals(digest)) {
                file.tryNextServer("the server does not have the model, or refuses this client");
            } else if (Long.compareUnsigned(
                            chunk.getSizeBytes(), file.getRequest().maxSizeBytes())
                    > 0) {
                file.rejectContent("the file is larger than its manifest states");
            } else if (chunk.getEncoding() == FileEncoding.FILE_ENCODING_IDENTITY
                    ? chunk.getData().size() != countFileBytes(request, chunk)
                    : chunk.getEncoding() != start.encoding() || chunk.getData().size() > request.byteCount()) {
                file.tryNextServer("the server sent a chunk of the wrong size");
            } else {
                acceptChunk(request, chunk);
                return true;
            }
            return false;
        }

        private void acceptChunk(Request request, ModelChunk chunk) {
            sizeBytes = chunk.getSizeBytes();
            receivedOffset += countFileBytes(request, chunk);
            hasLastChunk = receivedOffset >= sizeBytes;
            if (requestedOffset >= sizeBytes) {
                scheduler.removeFile(file);
            }
            long endOffset = receivedOffset;
            ChunkBuffers.Lease lease = buffers.storeData(chunk.getData());
            ModelChunk bufferedChunk = chunk.toBuilder().setData(lease.data()).build();
            BlockingCall.submit(
                    context.worker(),
                    context.eventLoop(),
                    () -> writeChunk(request, bufferedChunk),
                    result -> {
                        lease.release().run();
                        onChunkWritten(result, endOffset);
                        finishRequest(request);
                    },
                    cause -> {
                        lease.release().run();
                        if (open) {
                            file.onStoreFailure(cause);
                        }
                        finishRequest(request);
                    });
        }

        private WriteResult writeChunk(Request request, ModelChunk chunk) throws IOException {
            if (writeFailed) {
                return WriteResult.SKIPPED;
            }
            writeFailed = true;
            allocated = allocated || allocator.tryAllocateSpace(digest, chunk.getSizeBytes());
            if (!allocated) {
                return WriteResult.NO_SPACE_YET;
            }
            ByteBuffer data;
            try {
                data = ChunkEncoder.decodeChunk(
                        decoder, context.store(), chunk, start.baseDigest(), countFileBytes(request, chunk));
            } catch (IOException e) {
                context.eventLoop().execute(() -> {
                    if (open) {
                        file.onDecodingFailure(start.baseDigest(), String.valueOf(e.getMessage()));
                    }
                });
                return WriteResult.SKIPPED;
            }
            writeFailed = !context.store().writeChunk(digest, chunk.getSizeBytes(), chunk.getOffset(), data);
            return writeFailed ? WriteResult.GAP : WriteResult.WRITTEN;
        }

        private void onChunkWritten(WriteResult result, long endOffset) {
            if (!open || result == WriteResult.SKIPPED) {
                return;
            }
            if (result == WriteResult.GAP) {
                file.resume();
            } else if (result == WriteResult.NO_SPACE_YET) {
                file.waitForSpace(sizeBytes);
            } else if (endOffset >= sizeBytes) {
                file.onStored();
            } else {
                if (requestedOffset < sizeBytes) {
                    scheduler.addFile(file);
                }
                file.onProgress(endOffset, sizeBytes);
            }
        }
    }
}
