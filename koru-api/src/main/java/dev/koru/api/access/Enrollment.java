package dev.koru.api.access;

import java.util.List;

/**
 * What an agent needs to join the cluster: its certificate, the three trust roots and the gateways.
 *
 * @param certificatePem the robot's certificate
 * @param nodeCaPem the root of the servers' certificates
 * @param robotCaPem the root of the robots' certificates
 * @param operatorCertificatePem the certificate that verifies models and revert orders
 * @param gateways {@code host:base_port} of each gateway
 */
public record Enrollment(
        String robotId,
        String clusterId,
        String certificatePem,
        String nodeCaPem,
        String robotCaPem,
        String operatorCertificatePem,
        List<String> gateways) {}
