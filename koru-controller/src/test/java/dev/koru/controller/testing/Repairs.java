package dev.koru.controller.testing;

import dev.koru.api.cluster.RepairRequest;
import dev.koru.api.endpoint.ClusterEndpoints;
import dev.koru.api.endpoint.Endpoint;
import dev.koru.security.Signatures;

/** Repair requests that the authority of a {@link ControllerCluster} has signed. */
public final class Repairs {
    private Repairs() {}

    public static RepairRequest signRequest(Endpoint<RepairRequest, ?> endpoint) {
        return new RepairRequest(Signatures.signRepair(
                endpoint.path(), ControllerCluster.AUTHORITY.nodes().root()));
    }

    public static RepairRequest signRejoin(String nodeName) {
        return signRequest(ClusterEndpoints.REJOIN_NODE.forName(nodeName));
    }
}
