package dev.koru.simulator.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.simulator.scenario.ScenarioLoader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReportFeedTest {
    private static final class RecordingSink implements HealthSink {
        final List<Long> incidentSeconds = new ArrayList<>();
        final List<String> states = new ArrayList<>();
        long nowSeconds;

        @Override
        public void advanceTime(long timeMillis) {
            nowSeconds = timeMillis / 1_000;
        }

        @Override
        public void setRobotState(int robotIndex, boolean working, boolean candidateRunning) {
            states.add(nowSeconds + (candidateRunning ? " candidate" : " old"));
        }

        @Override
        public void markSilent(int robotIndex) {
            states.add(nowSeconds + " silent");
        }

        @Override
        public void addIncident(int robotIndex, int metric) {
            incidentSeconds.add(nowSeconds);
        }

        @Override
        public void addCrash(int robotIndex) {
            states.add(nowSeconds + " crash");
        }
    }

    private static RecordingSink recordOneRobot(String effect) {
        FleetModel model = FleetModel.create(
                ScenarioLoader.parse(
                        "{fleet: {robots: 1}, rates: {per_robot_hour: 3600}, nuisance: {enabled: false}, effects: [{"
                                + effect + "}]}"),
                1);
        RecordingSink sink = new RecordingSink();
        ReportFeed feed = new ReportFeed(model, model.getLayout().getSites(), 0, sink);
        BitSet canaries = BitSet.valueOf(new long[] {1});
        feed.startStage(model.createStageScript(1, canaries), canaries);
        while (feed.getElapsedSeconds() < 120) {
            feed.advanceOneSecond();
        }
        return sink;
    }

    @Test
    void delaysTheIncidentsOfAShortGap() {
        RecordingSink sink = recordOneRobot("kind: outage, onset: 26.5s, duration: 8s");

        assertThat(sink.states).containsExactly("0 old", "0 candidate", "35 candidate");
        assertThat(sink.incidentSeconds)
                .hasSameSizeAs(recordOneRobot("factor: 1").incidentSeconds)
                .noneMatch(second -> second > 27 && second < 35);
    }

    @Test
    void reportsSilenceAndWithholdsTheLateIncidentsOfALongGap() {
        RecordingSink sink = recordOneRobot("kind: outage, onset: 20s, duration: 60s");

        long timelyCount = recordOneRobot("factor: 1").incidentSeconds.stream()
                .filter(second -> second <= 20 || second > 71)
                .count();
        assertThat(sink.states).containsExactly("0 old", "0 candidate", "31 silent", "81 candidate");
        assertThat(sink.incidentSeconds).hasSize((int) timelyCount);
    }

    @Test
    void revertsARobotAfterItsFirstCrash() {
        assertThat(recordOneRobot("kind: crash, onset: 5s, mean_interval: 10ms").states)
                .containsExactly("0 old", "0 candidate", "6 crash", "6 old");
    }
}
