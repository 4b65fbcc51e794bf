package dev.koru.cluster;

import dev.koru.protocol.wire.RevertOrder;
import dev.koru.runtime.Environment;
import dev.koru.security.Credentials;
import dev.koru.security.OrderSignatures;
import dev.koru.security.TrustRoots;
import java.util.function.Supplier;

/** What every role of a node is started with.
 *
 * @param diskProblem returns why the disk does not work, or an empty string
 */
public record NodeContext(
        Environment environment,
        String clusterId,
        String nodeName,
        NodeDirectory directory,
        Credentials credentials,
        Supplier<String> diskProblem) {
    /** Creates the context of a node whose disk is not probed. */
    public NodeContext(
            Environment environment,
            String clusterId,
            String nodeName,
            NodeDirectory directory,
            Credentials credentials) {
        this(environment, clusterId, nodeName, directory, credentials, () -> "");
    }

    public TrustRoots trustRoots() {
        return credentials.trustRoots();
    }

    /** Returns whether a node or the operator of this cluster signed {@code order}. */
    public boolean isAuthentic(RevertOrder order) {
        return order.getClusterId().equals(clusterId) && OrderSignatures.isAuthentic(order, trustRoots());
    }
}
