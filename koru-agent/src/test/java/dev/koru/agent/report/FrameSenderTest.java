package dev.koru.agent.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.storage.MemoryStorage;
import dev.koru.protocol.runtime.EventLoop;
import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.RobotMessage;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FrameSenderTest {
    private static final long KNOWN_GOOD_MODEL_ID = 7;

    private final Simulation simulation = new Simulation(1);
    private final EventLoop eventLoop = simulation.addMachine("robot").start().createEventLoop("agent");
    private final List<RobotMessage> messages = new ArrayList<>();
    private final FrameSender sender = new FrameSender(
            eventLoop,
            simulation.getRandom(),
            new ReportSpool(new MemoryStorage(eventLoop), 1 << 20, sequence -> {}),
            messages::add);

    @Test
    void statusSurvivesAnAcknowledgementThatPrecedesTheNextFrame() {
        sender.onConnected();

        setRunningModel(KNOWN_GOOD_MODEL_ID);
        sender.onAcknowledgement(Acknowledgement.getDefaultInstance());
        assertThat(listSentModelIds()).containsExactly(0L);
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(listSentModelIds()).containsExactly(0L, KNOWN_GOOD_MODEL_ID);
    }

    private void setRunningModel(long modelId) {
        sender.setStatus(RobotStatus.newBuilder()
                .setRunningModelId(modelId)
                .setKnownGoodModelId(KNOWN_GOOD_MODEL_ID)
                .build());
    }

    private List<Long> listSentModelIds() {
        return messages.stream()
                .map(message -> message.getFrame().getStatus().getRunningModelId())
                .toList();
    }
}
