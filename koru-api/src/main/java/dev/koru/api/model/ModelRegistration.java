package dev.koru.api.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.koru.api.Validation;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The description of a model to register.
 *
 * @param name the name by which rollouts refer to the model
 * @param digest SHA-256 of the content, or of the listing of a release, in lowercase hex
 * @param sizeBytes length of the whole content
 * @param signature Base64 of the DER ECDSA/SHA-256 signature of {@code koru-model-v1}, a newline and the digest
 * @param baseline whether the model becomes the known-good model of all cohorts that have none
 * @param confirm whether the baseline may switch robots that report another model
 * @param listingBytes for a release, the length of the listing that precedes its files in the content
 * @param version the positive number by which models of other components can require this one
 * @param requires comma-separated entries such as {@code perception>=41}. The signature covers these and {@code version} too
 */
public record ModelRegistration(
        String name,
        String digest,
        long sizeBytes,
        String signature,
        boolean baseline,
        boolean confirm,
        int listingBytes,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String component,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer version,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String requires) {
    public static final long MAX_SIZE_BYTES = 64L << 30;
    public static final int MAX_LISTING_BYTES = 4 << 20;

    public ModelRegistration {
        Validation.requireName("name", name);
        Validation.requireDigest("digest", digest);
        Validation.requireRange("version", Objects.requireNonNullElse(version, 1), 1, 999_999_999);

        Validation.requireRange("size_bytes", sizeBytes, 1, MAX_SIZE_BYTES);
        Validation.requireRange("listing_bytes", listingBytes, 0, Math.min(MAX_LISTING_BYTES, sizeBytes));
    }

    /** Describes a model of the component "main". */
    public ModelRegistration(
            String name,
            String digest,
            long sizeBytes,
            String signature,
            boolean baseline,
            boolean confirm,
            int listingBytes) {
        this(name, digest, sizeBytes, signature, baseline, confirm, listingBytes, null, null, null);
    }

    /** Describes a model of one file. */
    public ModelRegistration(String name, String digest, long sizeBytes, String signature, boolean baseline) {
        this(name, digest, sizeBytes, signature, baseline, false, 0);
    }

    public ModelRegistration withComponent(@Nullable String newComponent) {
        return new ModelRegistration(
                name, digest, sizeBytes, signature, baseline, confirm, listingBytes, newComponent, version, requires);
    }
}
