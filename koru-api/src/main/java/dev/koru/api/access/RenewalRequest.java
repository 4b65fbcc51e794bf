package dev.koru.api.access;

/**
 * A request to extend a robot certificate. It needs no token: only the holder of the private key can use the result.
 *
 * @param certificatePem the robot's present certificate, which may have expired
 */
public record RenewalRequest(String certificatePem) {}
