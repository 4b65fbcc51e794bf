package dev.koru.api.trust;

import java.util.List;

/**
 * What the holder of the root keys needs to sign their next version.
 *
 * @param chain the signed versions so far, in Base64; empty before the first rotation
 * @param modelDigests the SHA-256 digest of the signed text of each unrecalled model, which the retirement of an operator key must endorse
 * @param signingKeys likewise the unrevoked signing keys, each as an X.509 SubjectPublicKeyInfo in Base64
 */
public record TrustChainInfo(String chain, List<String> modelDigests, List<String> signingKeys) {}
