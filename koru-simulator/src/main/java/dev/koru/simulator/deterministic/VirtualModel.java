package dev.koru.simulator.deterministic;

import dev.koru.api.model.ModelRegistration;
import dev.koru.protocol.ModelDigests;
import dev.koru.security.Identity;
import java.nio.charset.StandardCharsets;

/** A model whose file content is its name. */
record VirtualModel(int number) {
    static final VirtualModel INSTALLED = new VirtualModel(0);

    String getName() {
        return "model-" + number;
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
        return new ModelRegistration(
                getName(),
                getDigest(),
                getContent().length,
                SharedCredentials.signModel(getDigest(), operator),
                equals(INSTALLED));
    }
}
