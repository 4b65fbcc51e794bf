package dev.koru.api.cluster;

/**
 * A site node's request to a controller. Every field is Base64.
 *
 * @param request a serialized {@code SiteSyncRequest}
 * @param publicKey the node's registered key, as an X.509 SubjectPublicKeyInfo
 * @param signature that key's signature of {@code request}
 */
public record SiteSync(String request, String publicKey, String signature) {}
