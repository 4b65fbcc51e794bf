package dev.koru.api.access;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an agent needs to join the cluster: its certificate, the three trust roots and the gateways.
 *
 * @param certificatePem the robot's certificate
 * @param nodeCaPem the root of the servers' certificates
 * @param robotCaPem the root of the robots' certificates
 * @param operatorCertificatePem the certificate that verifies models and revert orders
 * @param gateways {@code host:base_port} of each gateway
 * @param trustChain the signed versions of the roots, in Base64; absent before the first rotation. It prevails over the other roots,
 *     which are the replaced ones until those are retired
 */
public record Enrollment(
        String robotId,
        String clusterId,
        String certificatePem,
        String nodeCaPem,
        String robotCaPem,
        String operatorCertificatePem,
        List<String> gateways,
        @Nullable String trustChain) {}
