package dev.koru.controller.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import dev.koru.consensus.LogPosition;
import dev.koru.consensus.UnreadableDataException;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RollBack;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.replica.DecisionStateMachine;
import dev.koru.protocol.FeatureLevels;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first release wrote both resources of level 1: a snapshot followed by about 500 commands, and the snapshot after them. */
class UpgradesTest {
    private final StateFixture fixture = new StateFixture();

    @Test
    void firstLevelEntriesReplayToTheStateThatTheFirstReleaseReached() throws IOException {
        DecisionStateMachine stateMachine = new DecisionStateMachine(new DecisionStateMachine.Listener() {});
        LogPosition position = new LogPosition(1, 1, 1);
        try (InputStream log = openResource("level-1-log.gz")) {
            stateMachine.readSnapshot(position, log).run();
            for (Command command = Command.parseDelimitedFrom(log);
                    command != null;
                    command = Command.parseDelimitedFrom(log)) {
                stateMachine.apply(position, command.toByteString());
            }
        }
        ControllerState.Builder replayed = stateMachine.getState().toBuilder();
        replayed.getRolloutsBuilderList().forEach(RolloutRecord.Builder::clearCanaryRobotCount);
        assertThat(replayed.build()).isEqualTo(readSnapshot());
    }

    /**
     * 7ed38c35, 2b70d7d2, d3df412f, 8cbf5586 and 9eedafde wrote the resources from random histories: each time a snapshot, counted commands
     * and the resulting state.
     */
    @ParameterizedTest
    @ValueSource(
            strings = {"level-2-logs.gz", "level-3-logs.gz", "level-4-logs.gz", "level-5-logs.gz", "level-6-logs.gz"})
    void entriesReplayToTheStatesThatTheirReleaseReached(String resourceName) throws IOException {
        int historyCount = 0;
        try (InputStream resource = openResource(resourceName)) {
            DataInputStream log = new DataInputStream(new ByteArrayInputStream(resource.readAllBytes()));
            for (; log.available() > 0; historyCount++) {
                DecisionStateMachine stateMachine = new DecisionStateMachine(new DecisionStateMachine.Listener() {});
                stateMachine.readSnapshot(new LogPosition(1, 1, 1), log).run();
                int commandCount = log.readInt();
                for (int index = 0; index < commandCount; index++) {
                    stateMachine.apply(
                            new LogPosition(1, 1, index + 2),
                            Command.parseDelimitedFrom(log).toByteString());
                }
                assertThat(stateMachine.getState())
                        .as("history %d", historyCount)
                        .isEqualTo(StateCodec.readState(log));
            }
        }
        assertThat(historyCount).isGreaterThanOrEqualTo(60);
    }

    @Test
    void upgradeKeepsAssignmentsAndRestoresForgottenRevocations() throws IOException {
        fixture.setState(readSnapshot());
        String desiredModels = fixture.formatDesiredModels();
        assertThat(fixture.getDesiredState(0).getRevokedDigestsList()).doesNotContain("recalled", "bad0");

        fixture.setState(Commands.applyCommand(fixture.getState(), Commands.createUpgrade(2)));
        assertThat(fixture.getState().getSettings().getFeatureLevel()).isEqualTo(2);
        assertThat(fixture.formatDesiredModels()).isEqualTo(desiredModels);
        assertThat(fixture.getState().getDecisionsList())
                .isEqualTo(readSnapshot().getDecisionsList());
        assertThat(fixture.getDesiredState(0).getRevokedDigestsList()).contains("recalled", "bad0");
    }

    @Test
    void viewMarksARevertedCohortAsThePreviousReleaseDoes() {
        StateFixture earlier = new StateFixture(FeatureLevels.SIXTH);
        earlier.promoteModel("release", "v2");

        earlier.rollBack("release", 0);

        assertThat(earlier.getDesiredState(0).getReverted()).isTrue();
        assertThat(earlier.getDesiredState(1).getReverted()).isFalse();
    }

    @Test
    void commandOfLaterReleaseIsNeitherAppliedNorRejected() {
        UnknownFieldSet unknown = UnknownFieldSet.newBuilder()
                .addField(999, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
                .build();
        List<UnaryOperator<Command.Builder>> bodies = List.of(
                command -> command.setUnknownFields(unknown),
                command -> command.setRollBack(RollBack.newBuilder().setUnknownFields(unknown)),
                command -> command.setFeatureLevel(FeatureLevels.MAX_SUPPORTED + 1));
        for (UnaryOperator<Command.Builder> body : bodies) {
            assertThatThrownBy(() -> fixture.applyCommand(body))
                    .isInstanceOf(UnreadableDataException.class)
                    .hasMessageContaining("upgrade this node");
        }
    }

    private static ControllerState readSnapshot() throws IOException {
        try (InputStream input = openResource("level-1-snapshot.gz")) {
            return StateCodec.readState(input);
        }
    }

    private static InputStream openResource(String name) throws IOException {
        return new GZIPInputStream(UpgradesTest.class.getResourceAsStream(name));
    }
}
