package dev.koru.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ErrorCode;
import dev.koru.controller.proto.AuditRecord;
import dev.koru.controller.proto.ChangeRollout;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Origin;
import dev.koru.controller.testing.ApiAssertions;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuditLogTest {
    private final StateFixture fixture = new StateFixture();

    @Test
    void repeatedKeyHasNoSecondEffect() {
        fixture.startRollout("release", "v2", false);
        setPaused("first", true);
        setPaused("second", false);
        ControllerState expected = fixture.getState();

        setPaused("first", true);

        assertThat(fixture.getState()).isEqualTo(expected);
        ApiAssertions.assertFails(ErrorCode.CONFLICT, "different request", () -> setPaused("second", true));
    }

    @ParameterizedTest
    @ValueSource(strings = {AuditLog.ENROLL_ACTION, AuditLog.POST_INCIDENTS_ACTION})
    void onlyOldEnrollmentsAndPostsExpire(String action) {
        ControllerState.Builder state = fixture.getState().toBuilder();
        int enrollmentCount = (AuditLog.RECENT_PAGE_COUNT + 1) * AuditLog.PAGE_SIZE;
        Command enrollment = Commands.createCommand("admin")
                .setOperation(Commands.createOperation(action, "robot", ""))
                .build();

        IntStream.range(0, enrollmentCount).forEach(index -> AuditLog.appendRecord(state, enrollment));

        List<AuditRecord> records = AuditLog.streamRecords(state.build()).toList();
        assertThat(records.get(0).getOperation().getAction()).isEqualTo("cluster.init");
        assertThat(records.get(1).getSequence()).isEqualTo(AuditLog.PAGE_SIZE + 1);
        assertThat(records.get(records.size() - 1).getSequence()).isEqualTo(enrollmentCount + 1);
    }

    private void setPaused(String key, boolean paused) {
        fixture.applyCommand(command -> command.setOrigin(
                        Origin.newBuilder().setActor("admin").setIdempotencyKey(key))
                .setOperation(Commands.createOperation(paused ? "rollout.pause" : "rollout.resume", "release", ""))
                .setChangeRollout(
                        ChangeRollout.newBuilder().setRollout("release").setPaused(paused)));
    }
}
