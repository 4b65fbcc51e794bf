package dev.koru.cluster;

import dev.koru.protocol.wire.RevertOrder;
import dev.koru.runtime.Environment;
import dev.koru.security.Credentials;
import dev.koru.security.NodeKeyring;
import dev.koru.security.OrderSignatures;
import dev.koru.security.TrustRoots;
import java.util.List;

/** What every role of a node is started with. */
public record NodeContext(
        Environment environment,
        String clusterId,
        String nodeName,
        NodeDirectory directory,
        NodeTrust trust,
        DiskHealth diskHealth) {
    /** Creates the context of a node whose disk is not probed, and which issues no robot certificates. */
    public NodeContext(
            Environment environment,
            String clusterId,
            String nodeName,
            NodeDirectory directory,
            Credentials credentials) {
        this(
                environment,
                clusterId,
                nodeName,
                directory,
                new NodeTrust(environment, NodeKeyring.fromCredentials(credentials, List.of())),
                DiskHealth.UNPROBED);
    }

    /** The result changes with a rotation. */
    public Credentials credentials() {
        return trust.getCredentials();
    }

    public TrustRoots trustRoots() {
        return credentials().trustRoots();
    }

    /** Returns whether a node or the operator of this cluster signed {@code order}. */
    public boolean isAuthentic(RevertOrder order) {
        return order.getClusterId().equals(clusterId) && OrderSignatures.isAuthentic(order, trustRoots());
    }

    /** Returns whether {@code order} was authentic until its signer's root was retired. */
    public boolean hasRetiredSigner(RevertOrder order) {
        return order.getClusterId().equals(clusterId) && OrderSignatures.hasRetiredSigner(order, trustRoots());
    }

    /** Signs with the identity that every robot accepts. */
    public RevertOrder signOrder(RevertOrder.Builder order) {
        return OrderSignatures.signAsNode(order, credentials().getCompatibleIdentity());
    }
}
