package dev.koru.api.trust;

import dev.koru.api.Validation;

/**
 * Records a personal key that can suspend rollouts. The cluster never sees the key, which the operator key certifies.
 *
 * @param name the person's name in the audit log. Tokens and emergency keys share their names
 * @param issuer the fingerprint of the current operator key
 */
public record EmergencyKeyRequest(String name, String issuer) {
    public EmergencyKeyRequest {
        Validation.requireName("name", name);
    }
}
