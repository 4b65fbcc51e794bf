package dev.koru.controller.state;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ErrorCode;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RollBack;
import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.ViewUpdate;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class ReportedPromotionsTest {
    private final StateFixture fixture = new StateFixture();

    @Test
    void returnedRollbackCoversTheTargetsThatNeverHadItsModel() {
        fixture.startRollout("release", "v2", false);
        ControllerState backup = fixture.getState();
        RevertOrder order = createOrder("release");
        saveOrder(order);
        restoreWithView(backup);

        saveOrder(order);

        assertFails(ErrorCode.CONFLICT, "revoked", () -> fixture.setBaseline("v2", 0, 1, 2));
    }

    @Test
    void returnedRollbackOfASupersededDowngradeRemovesItsFallback() {
        fixture.promoteModel("first", "v2");
        fixture.promoteModel("downgrade", "v1");
        fixture.promoteModel("last", "v3");
        ControllerState backup = fixture.getState();
        RevertOrder order = createOrder("downgrade");
        saveOrder(order);
        restoreWithView(backup);

        saveOrder(order);
        fixture.setBaseline("v3", 0, 1, 2);
        fixture.rollBack("last");

        assertThat(fixture.formatDesiredModels()).startsWith("v2 v2 v2");
    }

    @Test
    void newRollbackAppliesAlthoughALostRetrySupersededAnEqualOne() {
        fixture.promoteModel("release", "v2");
        ControllerState backup = fixture.getState();
        RevertOrder order = createOrder("release");
        saveOrder(order);
        promoteRetry();
        restoreWithView(backup);
        saveOrder(order);
        fixture.setBaseline("v2", 0, 1, 2);
        assertThat(fixture.formatDesiredModels()).startsWith("v2 v2 v2");

        saveOrder(createOrder("release"));

        assertThat(fixture.formatDesiredModels()).startsWith("v1 v1 v1");
    }

    @Test
    void returnedSuspensionKeepsALostRetry() {
        fixture.promoteModel("release", "v2");
        ControllerState backup = fixture.getState();
        RevertOrder order = RevertOrders.createSuspension(
                        backup.getSettings().getClusterId(),
                        "v2",
                        Rollouts.getRollout(backup, "release").getId(),
                        "")
                .build();
        saveOrder(order);
        promoteRetry();
        restoreWithView(backup);

        saveOrder(order);
        fixture.setBaseline("v2", 0, 1, 2);

        assertThat(fixture.formatDesiredModels()).startsWith("v2 v2 v2");
    }

    private void promoteRetry() {
        fixture.startRollout("retry", "v2", true);
        for (int stage = 0; stage < 3; stage++) {
            fixture.advanceRollout("retry");
        }
    }

    private RevertOrder createOrder(String rolloutName) {
        return OrderBuilder.createOrder(
                        fixture.getState(),
                        Commands.createCommand("admin")
                                .setRollBack(RollBack.newBuilder().setRollout(rolloutName))
                                .build())
                .clearCommand()
                .build();
    }

    private void saveOrder(RevertOrder order) {
        Command command = OrderControl.createCommand(fixture.getState(), order);
        fixture.setState(OrderControl.settleOrder(Commands.applyCommand(fixture.getState(), command), command));
    }

    /** Restores {@code backup}, and returns the view of the present state to it. */
    private void restoreWithView(ControllerState backup) {
        ControllerState lost = fixture.getState();
        ViewUpdate view = ViewUpdate.newBuilder()
                .setStamp(lost.getStamp().toBuilder().setIndex(2))
                .setRevocations(RecoveryControl.describeRevocations(lost))
                .setFleet(lost.getInventory().getTable())
                .setAssignments(DesiredStates.buildAssignments(lost))
                .build();
        ControllerState restored = Generations.createRecoveredState(backup, Instant.EPOCH);
        fixture.setState(Commands.applyCommand(
                restored, RecoveryControl.createCommand(restored, view).orElseThrow()));
    }
}
