package dev.koru.gateway;

import dev.koru.protocol.wire.ClusterAddresses;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.Topology;
/** The addresses that robots learn from the gateway. Immutable. */
final class AddressLists {
    private final ClusterAddresses commonList;

    AddressLists(Topology topology) {
        ClusterAddresses.Builder list = ClusterAddresses.newBuilder();
        for (Topology.Node node : topology.getNodesList()) {
            ClusterAddresses.Address.Builder address = ClusterAddresses.Address.newBuilder().setName(node.getName()).setHost(node.getHost()).setBasePort(node.getBasePort());
            if (node.getGateway()) {
                list.addGateways(address);
            }
            if (node.getController()) {
                list.addControllers(address);
            }
        }
        commonList = assignId(list);
    }

    ClusterAddresses getList() {
        return commonList;
    }

    private static ClusterAddresses assignId(ClusterAddresses.Builder list) {
        return list.setListId(ModelDigests.toModelId(ModelDigests.computeDigest(list.clearListId().build().toByteArray())) | 1).build();
    }
}
