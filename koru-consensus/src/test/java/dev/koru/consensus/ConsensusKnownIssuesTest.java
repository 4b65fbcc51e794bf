package dev.koru.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.koru.consensus.simulation.SimulatedGroup;
import dev.koru.consensus.simulation.SimulatedNode;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Open bugs of the replicated log. Only a failure in {@code assertAll} is expected. */
class ConsensusKnownIssuesTest {
    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void twoOfThreeReplicasElectALeaderAfterOneOfThemRestarts() {
        SimulatedGroup group = new SimulatedGroup(2, 3);
        SimulatedNode stopped = group.awaitConvergence();
        List<SimulatedNode> majority = group.listNodesExcept(stopped);
        stopped.getMachine().kill();
        group.commitCommands(group.awaitLeader(majority), 1);

        majority.get(0).start();
        group.runForSeconds(60);

        Optional<SimulatedNode> leader = group.findLeader(majority);
        assertAll(() -> assertThat(leader).as("leader").isPresent());
    }
}
