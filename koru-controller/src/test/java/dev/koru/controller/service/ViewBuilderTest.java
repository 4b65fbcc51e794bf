package dev.koru.controller.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.cluster.ClusterView;
import dev.koru.controller.state.StateCodec;
import dev.koru.protocol.wire.ViewUpdate;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

class ViewBuilderTest {
    /**
     * In a rolling upgrade, a gateway applies one controller's differences to another's view. 9eedafde wrote the resource from
     * random histories: each time a state and its view.
     */
    @Test
    void viewsEqualThoseOfThePreviousReleaseUntilTheLevelRises() throws IOException {
        int stateCount = 0;
        try (InputStream resource =
                new GZIPInputStream(ViewBuilderTest.class.getResourceAsStream("level-6-views.gz"))) {
            for (InputStream input = new ByteArrayInputStream(resource.readAllBytes());
                    input.available() > 0;
                    stateCount++) {
                ClusterView view = new ViewBuilder().buildView(StateCodec.readState(input));

                assertThat(ClusterView.EMPTY.computeUpdate(view))
                        .as("state %d", stateCount)
                        .isEqualTo(ViewUpdate.parseDelimitedFrom(input));
            }
        }
        assertThat(stateCount).isEqualTo(60);
    }
}
