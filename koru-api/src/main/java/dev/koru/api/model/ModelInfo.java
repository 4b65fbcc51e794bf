package dev.koru.api.model;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.koru.api.fleet.ComponentQuery;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A registered model.
 *
 * @param name the name by which rollouts refer to the model
 * @param registeredAt time of the registration
 * @param registeredBy name of the token
 * @param baseline whether it was registered as the known-good model
 * @param recalled whether it is revoked everywhere
 * @param deleted whether its files were removed; the name, the digest and any recall remain
 * @param fileCount the number of files, for all hardware revisions
 * @param files the files of a release, unless it has an empty one or its listing exceeds 8 KiB
 * @param version the number by which models of other components can require this one
 * @param requires the lowest versions of other components beside which it may run, such as {@code perception>=41}
 */
public record ModelInfo(
        String name,
        String digest,
        long sizeBytes,
        Instant registeredAt,
        String registeredBy,
        boolean baseline,
        boolean recalled,
        boolean deleted,
        List<String> labels,
        int fileCount,
        List<ModelFile> files,
        @JsonSetter(nulls = Nulls.SET) String component,
        @Nullable Integer version,
        List<String> requires) {
    /**
     * One file of a release.
     *
     * @param path relative to the release's directory
     * @param hardwareRevision absent if every robot receives the file
     */
    public record ModelFile(String path, @Nullable String hardwareRevision, String digest, long sizeBytes) {}

    /** A release that predates components omits {@code component}. */
    public ModelInfo {
        component = Objects.requireNonNullElse(component, ComponentQuery.MAIN_NAME);
    }

    /** Describes a stored model of one file without labels. */
    public ModelInfo(
            String name,
            String digest,
            long sizeBytes,
            Instant registeredAt,
            String registeredBy,
            boolean baseline,
            boolean recalled) {
        this(
                name,
                digest,
                sizeBytes,
                registeredAt,
                registeredBy,
                baseline,
                recalled,
                false,
                List.of(),
                1,
                List.of(),
                ComponentQuery.MAIN_NAME,
                null,
                List.of());
    }
}
