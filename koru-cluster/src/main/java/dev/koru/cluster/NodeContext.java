package dev.koru.cluster;

import dev.koru.runtime.Environment;
import dev.koru.security.TrustRoots;

/** What every role of a node is started with. */
public record NodeContext(
        Environment environment, String clusterId, String nodeName, NodeDirectory directory, TrustRoots trustRoots) {}
