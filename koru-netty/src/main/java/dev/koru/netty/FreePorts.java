package dev.koru.netty;

import dev.koru.runtime.Port;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Finds unused loopback ports for local clusters, within {@code KORU_PORT_RANGE} (FIRST-LAST) if that is set. */
public final class FreePorts {
    /** Below the ephemeral range, which the outgoing connections of a simulated fleet can exhaust. */
    private static final String DEFAULT_RANGE = "7000-15999";

    /**
     * One UDP socket on the base port of each returned block. It keeps other processes from choosing the block before its
     * node has started, or while that restarts.
     */
    private static final List<DatagramSocket> RESERVATIONS = new ArrayList<>();

    private FreePorts() {}

    /** Returns the base ports of {@code nodeCount} distinct port blocks that are free, and reserves them until this process exits. */
    public static synchronized List<Integer> findBasePorts(int nodeCount) {
        String[] range =
                System.getenv().getOrDefault("KORU_PORT_RANGE", DEFAULT_RANGE).split("-", 2);
        int firstPort = Integer.parseInt(range[0]);
        int blockCount = (Integer.parseInt(range[1]) + 1 - firstPort) / Port.COUNT;
        List<Integer> basePorts = IntStream.range(0, blockCount)
                .mapToObj(block -> firstPort + block * Port.COUNT)
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(basePorts);
        List<Integer> reserved = basePorts.stream()
                .filter(FreePorts::tryReserve)
                .limit(nodeCount)
                .toList();
        if (reserved.size() < nodeCount) {
            throw new IllegalStateException(
                    "the ports %s to %s have %d free blocks of %d, expected %d; widen KORU_PORT_RANGE"
                            .formatted(range[0], range[1], reserved.size(), Port.COUNT, nodeCount));
        }
        return reserved;
    }

    /** Reserves before it probes, because a probe binds the port, which would fail a node that is starting there. */
    private static boolean tryReserve(int basePort) {
        try {
            DatagramSocket reservation = new DatagramSocket(basePort, InetAddress.getLoopbackAddress());
            if (IntStream.range(basePort, basePort + Port.COUNT).allMatch(FreePorts::isFree)) {
                return RESERVATIONS.add(reservation);
            }
            reservation.close();
            return false;
        } catch (IOException reserved) {
            return false;
        }
    }

    private static boolean isFree(int port) {
        try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return socket.isBound();
        } catch (IOException inUse) {
            return false;
        }
    }
}
