package dev.koru.api.model;

import org.jspecify.annotations.Nullable;

/**
 * The outcome of a request with content of an upload.
 *
 * @param stored false if the client has to begin the upload again, to learn what is missing
 * @param rejectedDigest the file whose content had another digest, and was discarded
 */
public record UploadResult(boolean stored, @Nullable String rejectedDigest) {}
