package dev.koru.ingest.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProposalWindowTest {
    private static final Duration STEP = Duration.ofMillis(5);

    private final Simulation simulation = new Simulation(7);
    private final ProposalWindow window =
            new ProposalWindow(simulation.addMachine("a").start().createEventLoop("partition"));
    private final List<Integer> releasedSizes = new ArrayList<>();

    @Test
    void collectsProposalsOfOneRoundAndSpacesRounds() {
        submitProposals(1);
        assertThat(releasedSizes).isEmpty();
        submitProposals(2);
        simulation.runFor(STEP);
        submitProposals(3, 4, 5, 6);
        assertThat(releasedSizes).containsExactly(1, 2);

        simulation.runFor(Duration.ofMillis(ProposalWindow.INTERVAL_MILLIS));
        assertThat(releasedSizes).containsExactly(1, 2, 3, 4, 5, 6);
    }

    @Test
    void spacesTheRoundsOfALargeFleetFurther() {
        window.setLargeFleet(true);
        submitProposals(1, 2);
        simulation.runFor(STEP);
        submitProposals(3);

        simulation.runFor(Duration.ofMillis(ProposalWindow.INTERVAL_MILLIS));
        assertThat(releasedSizes).containsExactly(1, 2);
        simulation.runFor(Duration.ofMillis(ProposalWindow.INTERVAL_MILLIS));
        assertThat(releasedSizes).containsExactly(1, 2, 3);
    }

    @Test
    void releasesEarlyWhenFull() {
        submitProposals(1, ProposalWindow.MAX_HELD_BYTES, ProposalWindow.MAX_HELD_BYTES, 3);

        assertThat(releasedSizes).containsExactly(1, ProposalWindow.MAX_HELD_BYTES, ProposalWindow.MAX_HELD_BYTES);
    }

    @Test
    void releasesAnUrgentProposalAtOnceAfterTheHeldOnes() {
        submitProposals(1);
        window.submitProposal(2, true, () -> releasedSizes.add(2));
        simulation.runFor(Duration.ofMillis(1));

        assertThat(releasedSizes).containsExactly(1, 2);
    }

    private void submitProposals(int... sizes) {
        for (int sizeBytes : sizes) {
            window.submitProposal(sizeBytes, false, () -> releasedSizes.add(sizeBytes));
            simulation.runFor(STEP);
        }
    }
}
