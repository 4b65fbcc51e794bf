package dev.koru.gateway;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.koru.cluster.ClusterView;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.GatewayState;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.ViewUpdate;
import dev.koru.runtime.Checksums;
import dev.koru.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The gateway's view and orders on disk. Methods block, and one thread at a time may call them. */
final class ViewStore {
    private static final Logger LOG = LoggerFactory.getLogger(ViewStore.class);
    private static final String DIRECTORY_NAME = "gateway-view.v1";
    private static final String STATE_FILE_NAME = "state";

    /** What the gateway needs to serve robots alone. */
    record Content(ClusterView view, List<RevertOrder> orders, List<ViewUpdate> supersededViews) {
        static final Content EMPTY = new Content(ClusterView.EMPTY, List.of(), List.of());
    }

    private final Disk nodeDisk;
    private @Nullable FleetTable storedFleet;
    private String fleetFileName = "";

    ViewStore(Disk nodeDisk) {
        this.nodeDisk = nodeDisk;
    }

    /** Returns {@link Content#EMPTY} if the files are absent or unreadable. */
    Content readContent() {
        try {
            Disk directory = nodeDisk.openDirectory(DIRECTORY_NAME);
            if (!directory.exists(STATE_FILE_NAME)) {
                return Content.EMPTY;
            }
            GatewayState state = readRecord(directory, STATE_FILE_NAME, GatewayState.parser());
            ViewUpdate fleet = readRecord(directory, state.getFleetFileName(), ViewUpdate.parser());
            storedFleet = fleet.getFleet();
            fleetFileName = state.getFleetFileName();
            return new Content(
                    ClusterView.EMPTY.applyUpdate(fleet).applyUpdate(state.getView()),
                    state.getOrdersList(),
                    state.getSupersededViewsList());
        } catch (IOException e) {
            LOG.warn(
                    "Admitting no robot until a controller answers, because {} is unreadable: {}",
                    DIRECTORY_NAME,
                    e.toString());
            return Content.EMPTY;
        }
    }

    /** Replaces the content atomically and durably. */
    void writeContent(Content content) throws IOException {
        Disk directory = nodeDisk.openDirectory(DIRECTORY_NAME);
        FleetTable fleet = content.view().fleet();
        if (!Objects.equals(fleet, storedFleet)) {
            byte[] record = encodeRecord(ViewUpdate.newBuilder().setFleet(fleet).build());
            String name = "fleet-" + ModelDigests.computeDigest(record);
            directory.replaceFile(name, record);
            storedFleet = fleet;
            fleetFileName = name;
        }
        directory.replaceFile(
                STATE_FILE_NAME,
                encodeRecord(GatewayState.newBuilder()
                        .setView(ClusterView.EMPTY.computeUpdate(content.view()).toBuilder()
                                .clearFleet())
                        .setFleetFileName(fleetFileName)
                        .addAllOrders(content.orders())
                        .addAllSupersededViews(content.supersededViews())
                        .build()));
        for (String name : directory.listNames()) {
            if (!name.equals(STATE_FILE_NAME) && !name.equals(fleetFileName)) {
                directory.delete(name);
            }
        }
    }

    private static byte[] encodeRecord(MessageLite message) {
        return Checksums.sealRecord(ByteBuffer.allocate(message.getSerializedSize() + Checksums.BYTES)
                        .put(message.toByteArray()))
                .array();
    }

    private static <M> M readRecord(Disk directory, String name, Parser<M> parser) throws IOException {
        byte[] record = directory.readFile(name).orElse(new byte[0]);
        if (!Checksums.isValidRecord(ByteBuffer.wrap(record), 0, record.length - Checksums.BYTES)) {
            throw new IOException("file " + name + " does not match its checksum");
        }
        return parser.parseFrom(record, 0, record.length - Checksums.BYTES);
    }
}
