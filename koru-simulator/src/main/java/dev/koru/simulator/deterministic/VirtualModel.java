package dev.koru.simulator.deterministic;

import dev.koru.api.model.ModelRegistration;
import dev.koru.protocol.Components;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.Requirements;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.security.Identity;
import java.nio.charset.StandardCharsets;

/** A model whose file content is its name. {@code component} is a wire name. */
record VirtualModel(String component, int number) {
    static final VirtualModel INSTALLED = new VirtualModel(0);

    VirtualModel(int number) {
        this(Components.MAIN, number);
    }

    static VirtualModel createInstalled(String component) {
        return new VirtualModel(component, 0);
    }

    String getName() {
        return (component.equals(Components.MAIN) ? "model" : component) + "-" + number;
    }

    byte[] getContent() {
        return getName().getBytes(StandardCharsets.UTF_8);
    }

    String getDigest() {
        return ModelDigests.computeDigest(getContent());
    }

    ModelRegistration createRegistration() {
        return createRegistration(SharedCredentials.AUTHORITY.operator());
    }

    ModelRegistration createRegistration(Identity operator) {
        return createRegistration(operator, createManifest().build());
    }

    /** Returns the digest and the component, to which the caller can add a version and requirements. */
    ModelManifest.Builder createManifest() {
        return ModelManifest.newBuilder().setDigest(getDigest()).setComponent(component);
    }

    ModelRegistration createRegistration(Identity operator, ModelManifest manifest) {
        return new ModelRegistration(
                getName(),
                getDigest(),
                getContent().length,
                SharedCredentials.signModel(Requirements.formatSignedText(manifest), operator),
                number == 0,
                false,
                0,
                component.equals(Components.MAIN) ? null : component,
                manifest.getVersion() == 0 ? null : manifest.getVersion(),
                manifest.getRequiredVersionsCount() == 0
                        ? null
                        : String.join(",", Requirements.formatRequirements(manifest)));
    }
}
