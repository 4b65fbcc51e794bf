package dev.koru.api.access;

/**
 * A robot's request for its first certificate. The private key stays on the robot.
 *
 * @param publicKeyPem the robot's public key
 */
public record EnrollmentRequest(String robotId, String publicKeyPem) {}
