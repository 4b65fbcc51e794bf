package dev.koru.cluster;

import dev.koru.protocol.wire.RevertOrder;
import dev.koru.runtime.Environment;
import dev.koru.security.Credentials;
import dev.koru.security.OrderSignatures;
import dev.koru.security.TrustRoots;

/** What every role of a node is started with. */
public record NodeContext(
        Environment environment,
        String clusterId,
        String nodeName,
        NodeDirectory directory,
        Credentials credentials,
        DiskHealth diskHealth) {
    /** Creates the context of a node whose disk is not probed. */
    public NodeContext(
            Environment environment,
            String clusterId,
            String nodeName,
            NodeDirectory directory,
            Credentials credentials) {
        this(environment, clusterId, nodeName, directory, credentials, DiskHealth.UNPROBED);
    }

    public TrustRoots trustRoots() {
        return credentials.trustRoots();
    }

    /** Returns whether a node or the operator of this cluster signed {@code order}. */
    public boolean isAuthentic(RevertOrder order) {
        return order.getClusterId().equals(clusterId) && OrderSignatures.isAuthentic(order, trustRoots());
    }
}
