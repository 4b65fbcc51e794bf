package dev.koru.agent.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.koru.agent.storage.MemoryStorage;
import dev.koru.agent.storage.SpoolBlock;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.RobotMessage;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.Summary;
import dev.koru.runtime.EventLoop;
import dev.koru.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FrameSenderTest {
    private static final long KNOWN_GOOD_MODEL_ID = 7;

    private final Simulation simulation = new Simulation(1);
    private final EventLoop eventLoop = simulation.addMachine("robot").start().createEventLoop("agent");
    private final List<RobotMessage> messages = new ArrayList<>();
    private final ReportSpool spool = new ReportSpool(new MemoryStorage(eventLoop), 1 << 20, sequence -> {});
    private final FrameSender sender = new FrameSender(
            eventLoop,
            simulation.getRandom(),
            spool,
            frame -> messages.add(RobotMessage.newBuilder().setFrame(frame).build()));

    @Test
    void reconnectionSendsNoExpiredSummary() {
        for (int second = 0; second < 30; second++) {
            sender.addSummary(Summary.newBuilder(), eventLoop.getTimeMillis());
            simulation.runFor(Duration.ofSeconds(1));
        }
        sender.onConnected();

        assertThat(messages.get(0).getFrame().getSummariesList())
                .extracting(Summary::getSequence)
                .isEqualTo(LongStream.rangeClosed(16, 30).boxed().toList());
    }

    /** The gateway may have stored their reports, which the cluster then never scores. */
    @Test
    void reconnectionRepeatsExpiredSummariesThatAGatewayLeftUnacknowledged() {
        sender.onConnected();
        for (int second = 0; second < 40; second++) {
            sender.addSummary(Summary.newBuilder(), eventLoop.getTimeMillis());
            sender.flush();
            simulation.runFor(Duration.ofSeconds(1));
            if (second == 1) {
                sender.onDisconnected();
            }
        }
        messages.clear();

        sender.onConnected();

        assertThat(messages.get(0).getFrame().getSummariesList())
                .extracting(Summary::getSequence)
                .startsWith(1L, 2L, 26L);
    }

    @Test
    void onlyAnOutageDelaysTheBacklogAgain() {
        ReportCollector collector = new ReportCollector(eventLoop, simulation.getRandom(), 1, spool, sender);
        collector.setSite(new SpoolBlock.Site(0, ByteString.EMPTY, 0));
        collector.addBacklog(Collections.nCopies(10_000, new HealthReport(1000, true, 0, 0, 0, 0, 0)));
        sender.onConnected();
        simulation.runFor(Duration.ofSeconds(17));
        assertThat(countBacklogTransmissions()).isEqualTo(1);

        sender.onAcknowledgement(Acknowledgement.getDefaultInstance());
        sender.onConnected();
        assertThat(countBacklogTransmissions()).isEqualTo(2);

        sender.onDisconnected();
        simulation.runFor(Duration.ofSeconds(11));
        sender.onConnected();
        assertThat(countBacklogTransmissions()).isEqualTo(2);
        simulation.runFor(Duration.ofSeconds(17));
        assertThat(countBacklogTransmissions()).isEqualTo(3);
    }

    @Test
    void statusSurvivesAnAcknowledgementThatPrecedesTheNextFrame() {
        sender.onConnected();

        setRunningModel(KNOWN_GOOD_MODEL_ID);
        sender.onAcknowledgement(Acknowledgement.getDefaultInstance());
        assertThat(listSentModelIds()).containsExactly(0L);
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(listSentModelIds()).containsExactly(0L, KNOWN_GOOD_MODEL_ID);
    }

    private long countBacklogTransmissions() {
        return messages.stream()
                .flatMap(message -> message.getFrame().getBlocksList().stream())
                .filter(block -> block.getFirstSequence() == 1)
                .count();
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
