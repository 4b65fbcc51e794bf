package dev.koru.agent;

import static dev.koru.agent.FakeCluster.MODEL_A;
import static dev.koru.agent.FakeCluster.MODEL_B;
import static dev.koru.agent.FakeCluster.ROLLOUT_ID;
import static dev.koru.agent.FakeCluster.createCanaryState;
import static dev.koru.agent.FakeCluster.createStableState;

import org.junit.jupiter.api.BeforeEach;

/** One connected robot that runs model A. */
public abstract class SingleRobotFixture {
    protected final FakeCluster cluster = new FakeCluster(1);
    protected final SimulatedRobot robot = new SimulatedRobot(cluster, "robot");

    @BeforeEach
    protected void startRobot() {
        robot.start();
        cluster.runSeconds(5);
    }

    protected void publishCandidate() {
        cluster.publishState(createCanaryState(MODEL_A, MODEL_B, ROLLOUT_ID));
    }

    protected void activateCandidate() {
        publishCandidate();
        robot.waitForModel(MODEL_B, 1);
    }

    protected void promoteCandidate() {
        activateCandidate();
        cluster.publishState(
                createStableState(MODEL_B).toBuilder().addFallbacks(MODEL_A).build());
        cluster.runSeconds(2);
    }
}
