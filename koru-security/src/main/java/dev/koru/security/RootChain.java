package dev.koru.security;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.SignedTrustDocument;
import dev.koru.protocol.wire.TrustChain;
import dev.koru.protocol.wire.TrustDocument;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link TrustChain} whose versions are consecutive and correctly signed. Immutable.
 *
 * <p>The rules are those of "Update the root role" in The Update Framework's specification: each version is signed by the keys
 * of its predecessor and by its own. Documents do not expire, because no clock may block a rollback. Whether the chain is this
 * cluster's is for {@link TrustRoots#acceptChain} to decide.
 */
public final class RootChain {
    public static final RootChain EMPTY = new RootChain(TrustChain.getDefaultInstance(), List.of());

    /** Controllers hold the robot key, so it has no part in authorizing the next version. */
    static final Set<RootRole> AUTHORIZING_ROLES = Set.of(RootRole.OPERATOR, RootRole.NODE);

    /** One role in one version. */
    record Root(
            X509Certificate current,
            @Nullable X509Certificate previous,
            @Nullable X509Certificate cross) {
        boolean trustsKey(X509Certificate root) {
            return Certificates.hasSameKey(current, root)
                    || (previous != null && Certificates.hasSameKey(previous, root));
        }
    }

    private record Version(TrustDocument document, Map<RootRole, Root> roots) {
        Root getRoot(RootRole role) {
            return Objects.requireNonNull(roots.get(role));
        }
    }

    private final TrustChain message;
    private final List<Version> versions;
    private final Set<String> endorsedDigests = new HashSet<>();
    private final Set<ByteString> endorsedKeys = new HashSet<>();

    private RootChain(TrustChain message, List<Version> versions) {
        this.message = message;
        this.versions = versions;
        for (Version version : versions) {
            version.document
                    .getEndorsedModelDigestsList()
                    .forEach(digest -> endorsedDigests.add(HexFormat.of().formatHex(digest.toByteArray())));
            endorsedKeys.addAll(version.document.getEndorsedSigningKeysList());
        }
    }

    /** Throws {@link IllegalArgumentException} unless {@code message} is empty or a valid chain. */
    public static RootChain verifyChain(TrustChain message) {
        // Only the signatures of version 2 cover version 1.
        require(message.getDocumentsCount() != 1, "a trust chain has no document or at least 2");
        List<Version> versions = new ArrayList<>();
        // The copy has no unknown fields, which would halt the controllers' log.
        TrustChain.Builder copy = TrustChain.newBuilder();
        for (SignedTrustDocument signed : message.getDocumentsList()) {
            Version version = parseVersion(signed.getDocument());
            int number = versions.size() + 1;
            require(
                    version.document.getVersion() == number,
                    "trust document " + number + " has version " + version.document.getVersion());
            if (number == 1) {
                require(
                        version.roots.values().stream().allMatch(root -> root.previous == null),
                        "trust document 1 has a previous root");
            } else {
                require(
                        version.document.getPredecessorDigest().equals(computeDigest(message.getDocuments(number - 2))),
                        "trust document " + number + " follows another document");
                checkSuccessor(versions, version, signed);
            }
            versions.add(version);
            copy.addDocumentsBuilder().setDocument(signed.getDocument()).addAllSignatures(signed.getSignaturesList());
        }
        return new RootChain(copy.build(), List.copyOf(versions));
    }

    /** Like {@link #verifyChain}, from the result of {@link #formatBase64}. */
    public static RootChain parseBase64(String text) {
        try {
            return verifyChain(TrustChain.parseFrom(Base64.getDecoder().decode(text.strip())));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("expected a trust chain", e);
        }
    }

    /** Returns whether {@code chain} has all the documents of {@code prefix}. It checks no signature. */
    public static boolean startsWith(TrustChain chain, TrustChain prefix) {
        return chain.getDocumentsCount() >= prefix.getDocumentsCount()
                && IntStream.range(0, prefix.getDocumentsCount())
                        .allMatch(index -> chain.getDocuments(index)
                                .getDocument()
                                .equals(prefix.getDocuments(index).getDocument()));
    }

    public String formatBase64() {
        return Base64.getEncoder().encodeToString(message.toByteArray());
    }

    public TrustChain getMessage() {
        return message;
    }

    public boolean isEmpty() {
        return versions.isEmpty();
    }

    /** A cluster that has never rotated a root has version 1. */
    public int getVersion() {
        return Math.max(1, versions.size());
    }

    /** Returns the root that the current one has replaced, until it is retired. */
    public Optional<X509Certificate> findPreviousRoot(RootRole role) {
        return findRoot(role).map(Root::previous);
    }

    /** Returns the certificates that lead from the issuer of a node's {@code certificate} to each earlier node root. */
    public List<X509Certificate> listCrossCertificates(X509Certificate certificate) {
        List<X509Certificate> newestFirst = new ArrayList<>();
        versions.stream()
                .flatMap(version -> Stream.ofNullable(version.getRoot(RootRole.NODE).cross))
                .forEach(cross -> newestFirst.add(0, cross));
        return newestFirst.stream()
                .dropWhile(cross -> !Certificates.isSignedBy(certificate, cross))
                .toList();
    }

    public boolean endorsesModel(String digest) {
        return endorsedDigests.contains(digest);
    }

    public boolean endorsesSigningKey(ByteString publicKey) {
        return endorsedKeys.contains(publicKey);
    }

    Optional<Root> findRoot(RootRole role) {
        return isEmpty()
                ? Optional.empty()
                : Optional.of(versions.get(versions.size() - 1).getRoot(role));
    }

    /** Returns every root that {@code role} has had, oldest first. */
    List<X509Certificate> listRoots(RootRole role) {
        return versions.stream()
                .map(version -> version.getRoot(role).current)
                .distinct()
                .toList();
    }

    /** Returns whether some version trusts both keys. Each has then signed this chain, or delegated that to its successor. */
    boolean hasVersionWith(X509Certificate node, X509Certificate operator) {
        return versions.stream()
                .anyMatch(version -> version.getRoot(RootRole.NODE).trustsKey(node)
                        && version.getRoot(RootRole.OPERATOR).trustsKey(operator));
    }

    static ByteString computeDigest(SignedTrustDocument signed) {
        return ByteString.copyFrom(
                ModelDigests.createHasher().digest(signed.getDocument().toByteArray()));
    }

    private static Version parseVersion(ByteString encoded) {
        TrustDocument document;
        try {
            document = TrustDocument.parseFrom(encoded);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("expected a trust document", e);
        }
        Map<RootRole, Root> roots = new EnumMap<>(RootRole.class);
        for (TrustDocument.Root root : document.getRootsList()) {
            RootRole.findByName(root.getRole())
                    .ifPresent(role -> roots.put(
                            role,
                            new Root(
                                    Certificates.decodeCertificate(root.getCertificate()),
                                    decodeIfPresent(root.getPreviousCertificate()),
                                    decodeIfPresent(root.getCrossCertificate()))));
        }
        require(roots.size() == RootRole.values().length, "trust document " + document.getVersion() + " lacks a root");
        return new Version(document, roots);
    }

    private static @Nullable X509Certificate decodeIfPresent(ByteString encoded) {
        return encoded.isEmpty() ? null : Certificates.decodeCertificate(encoded);
    }

    private static void checkSuccessor(List<Version> earlierVersions, Version next, SignedTrustDocument signed) {
        Version last = earlierVersions.get(earlierVersions.size() - 1);
        String subject = "trust document " + next.document.getVersion();
        require(
                signed.getSignaturesCount() <= 2 * next.document.getRootsCount(),
                subject + " has more than 2 signatures for each root");
        for (RootRole role : RootRole.values()) {
            Root before = last.getRoot(role);
            Root after = next.getRoot(role);
            boolean isReplaced = !after.current.equals(before.current);
            require(
                    !isReplaced
                            || !AUTHORIZING_ROLES.contains(role)
                            || Signatures.isTrustDocumentSignedBy(signed, before.current),
                    subject + " lacks the signature of the preceding " + role.getName() + " key");
            require(
                    Signatures.isTrustDocumentSignedBy(signed, after.current),
                    subject + " lacks the signature of its " + role.getName() + " key");
            boolean keepsRetirements = isReplaced
                    ? before.previous == null
                            && before.current.equals(after.previous)
                            && earlierVersions.stream()
                                    .noneMatch(earlier ->
                                            Certificates.hasSameKey(earlier.getRoot(role).current, after.current))
                    : after.previous == null || after.previous.equals(before.previous);
            require(
                    keepsRetirements,
                    subject + " reinstates a " + role.getName() + " key, or drops one without an overlap");
        }
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw new IllegalArgumentException(message);
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RootChain chain && message.equals(chain.message);
    }

    @Override
    public int hashCode() {
        return message.hashCode();
    }

    @Override
    public String toString() {
        return "trust version " + getVersion();
    }
}
