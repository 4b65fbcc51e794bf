package dev.koru.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RollBack;
import org.junit.jupiter.api.Test;

class OrderBuilderTest {
    @Test
    void rolloutThatTheStateLacksMayHaveEnrolledRobots() {
        Command rollback = Command.newBuilder()
                .setRollBack(RollBack.newBuilder().setRollout("absent"))
                .build();

        assertThat(OrderBuilder.lacksEnrolledRobots(ControllerState.getDefaultInstance(), rollback))
                .isFalse();
    }
}
