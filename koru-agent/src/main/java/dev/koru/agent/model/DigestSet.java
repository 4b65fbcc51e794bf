package dev.koru.agent.model;

import dev.koru.protocol.ModelDigests;
import dev.koru.transfer.FileList;
import java.util.HashSet;
import java.util.Set;

/** A set of the digests of thousands of files that keeps only their first 64 bits. Not thread-safe. */
final class DigestSet {
    private final Set<Long> prefixes = new HashSet<>();

    /** Returns false if the set has {@code digest} already. */
    boolean addDigest(String digest) {
        return prefixes.add(ModelDigests.toModelId(digest));
    }

    /** Adds the files and their bases. */
    void addFiles(FileList files) {
        for (int index = 0; index < files.getFileCount(); index++) {
            addDigest(files.getDigest(index));
            addDigest(files.getBaseDigest(index));
        }
    }

    boolean containsDigest(String digest) {
        return prefixes.contains(ModelDigests.toModelId(digest));
    }
}
