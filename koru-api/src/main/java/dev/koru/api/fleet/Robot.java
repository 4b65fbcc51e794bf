package dev.koru.api.fleet;

/**
 * A robot of the inventory.
 *
 * @param id dense identifier that the controller assigned
 * @param robotId the robot's name in the inventory and in its certificate
 * @param revoked whether its certificates are refused
 */
public record Robot(int id, String robotId, int cohortId, boolean revoked) {}
