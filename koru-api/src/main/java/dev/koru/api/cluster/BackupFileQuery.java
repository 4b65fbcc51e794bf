package dev.koru.api.cluster;

import dev.koru.api.Validation;

/**
 * Selects a page of the model file with the SHA-256 {@code digest}.
 *
 * @param offset position of the page in the file, in bytes
 */
public record BackupFileQuery(String digest, long offset) {
    public BackupFileQuery {
        Validation.require(digest.matches("[0-9a-f]{64}"), "digest must have 64 lowercase hexadecimal digits");
        Validation.require(offset >= 0, "offset must not be negative");
    }
}
