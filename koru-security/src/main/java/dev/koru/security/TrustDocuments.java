package dev.koru.security;

import com.google.protobuf.ByteString;
import dev.koru.protocol.wire.SignedTrustDocument;
import dev.koru.protocol.wire.TrustChain;
import dev.koru.protocol.wire.TrustDocument;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Signs the next version of a cluster's roots. */
final class TrustDocuments {
    private TrustDocuments() {}

    static RootChain rotateRoots(ClusterAuthority authority, Map<RootRole, Identity> replacements) {
        TrustDocument.Builder document = describeRoots(authority.getTrustRoots());
        replacements.forEach((role, replacement) -> {
            TrustDocument.Root.Builder root = document.getRootsBuilder(role.ordinal());
            root.setPreviousCertificate(root.getCertificate())
                    .setCertificate(Certificates.encodeCertificate(replacement.certificate()));
            if (role == RootRole.NODE) {
                root.setCrossCertificate(
                        Certificates.encodeCertificate(authority.nodes().certifySuccessor(replacement.certificate())));
            }
        });
        return appendDocument(authority, document, replacements.values());
    }

    static RootChain retireRoots(
            ClusterAuthority authority, Set<RootRole> roles, List<String> modelDigests, List<ByteString> signingKeys) {
        TrustDocument.Builder document = describeRoots(authority.getTrustRoots());
        roles.forEach(role -> document.getRootsBuilder(role.ordinal()).clearPreviousCertificate());
        if (roles.contains(RootRole.OPERATOR)) {
            modelDigests.stream()
                    .filter(digest -> !authority.chain().endorsesModel(digest))
                    .forEach(digest -> document.addEndorsedModelDigests(ByteString.fromHex(digest)));
            signingKeys.stream()
                    .filter(key -> !authority.chain().endorsesSigningKey(key))
                    .forEach(document::addEndorsedSigningKeys);
        }
        return appendDocument(authority, document, List.of());
    }

    private static TrustDocument.Builder describeRoots(TrustRoots roots) {
        TrustDocument.Builder document = TrustDocument.newBuilder();
        for (RootRole role : RootRole.values()) {
            // A reissued root keeps the certificate with which it entered the chain.
            X509Certificate current =
                    roots.chain().findRoot(role).map(RootChain.Root::current).orElse(roots.getCurrent(role));
            TrustDocument.Root.Builder root = document.addRootsBuilder()
                    .setRole(role.getName())
                    .setCertificate(Certificates.encodeCertificate(current));
            roots.chain()
                    .findPreviousRoot(role)
                    .map(Certificates::encodeCertificate)
                    .ifPresent(root::setPreviousCertificate);
        }
        return document;
    }

    private static RootChain appendDocument(
            ClusterAuthority authority, TrustDocument.Builder document, Collection<Identity> newRoots) {
        TrustChain.Builder chain = authority.chain().getMessage().toBuilder();
        if (authority.chain().isEmpty()) {
            chain.addDocumentsBuilder()
                    .setDocument(describeRoots(authority.getTrustRoots())
                            .setVersion(1)
                            .build()
                            .toByteString());
        }
        ByteString encoded = document.setVersion(chain.getDocumentsCount() + 1)
                .setPredecessorDigest(RootChain.computeDigest(chain.getDocuments(chain.getDocumentsCount() - 1)))
                .build()
                .toByteString();
        SignedTrustDocument.Builder signed = SignedTrustDocument.newBuilder().setDocument(encoded);
        Stream.concat(Stream.of(RootRole.values()).map(authority::getRoot), newRoots.stream())
                .forEach(signer -> signed.addSignatures(Signatures.signTrustDocument(encoded, signer)));
        return RootChain.verifyChain(chain.addDocuments(signed).build());
    }
}
