package dev.koru.api.policy;

import dev.koru.api.Validation;

/**
 * A key that may sign models.
 *
 * @param name identifies the key
 * @param publicKeyPem an elliptic-curve public key
 * @param signature the operator key's signature of the name and the public key, in standard Base64
 */
public record SigningKeyRequest(String name, String publicKeyPem, String signature) {
    public SigningKeyRequest {
        Validation.requireName("name", name);
    }
}
