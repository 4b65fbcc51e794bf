package dev.koru.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.koru.protocol.wire.ModelManifest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequirementsTest {
    @Test
    void aFallbackMovesItsDependentsAndTheirs() {
        Map<String, ModelManifest> selection = Requirements.selectModels(Map.of(
                "arm", List.of(createModel(2, "grasping>=2"), createModel(1, "")),
                "grasping", List.of(createModel(2, "perception>=2"), createModel(1, "perception>=1")),
                "perception", List.of(createModel(1, "")),
                "speech", List.of(createModel(5, "perception>=2"))));

        assertThat(selection).containsOnlyKeys("arm", "grasping", "perception");
        assertThat(selection.values()).extracting(ModelManifest::getVersion).containsOnly(1);
    }

    @Test
    void theSignedTextOfAModelWithoutADeclarationIsItsDigest() {
        assertThat(Requirements.formatSignedText(createModel(0, ""))).isEqualTo("digest");
        assertThat(Requirements.formatSignedText(createModel(3, "perception>=41,arm>=2")))
                .isEqualTo("digest\ncomponent main\nversion 3\nrequires arm>=2,perception>=41");
    }

    @ParameterizedTest
    @ValueSource(strings = {"perception", "perception=4", "perception>=0", "Perception>=1", "a>=1,", "a>=9999999999"})
    void refusesAMalformedRequirement(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Requirements.parseRequirements(text))
                .withMessageContaining("COMPONENT>=VERSION");
    }

    private static ModelManifest createModel(int version, String requirements) {
        return ModelManifest.newBuilder()
                .setDigest("digest")
                .setVersion(version)
                .putAllRequiredVersions(Requirements.parseRequirements(requirements))
                .build();
    }
}
