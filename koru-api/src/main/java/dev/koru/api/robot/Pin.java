package dev.koru.api.robot;

import java.time.Instant;

/**
 * A model that one robot runs instead of its cohort's.
 *
 * @param model name of the model
 * @param expiresAt when the robot returns to its cohort's model
 */
public record Pin(String robotId, String model, Instant expiresAt, String createdBy) {}
