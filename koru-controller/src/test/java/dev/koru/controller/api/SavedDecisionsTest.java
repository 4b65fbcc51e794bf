package dev.koru.controller.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.robot.RobotTimeline;
import dev.koru.api.rollout.Evidence;
import dev.koru.api.rollout.Explanation;
import dev.koru.api.rollout.RolloutState;
import dev.koru.controller.gate.EvidenceDescriber;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.RobotStatusPage;
import dev.koru.protocol.wire.Scope;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What queries derive from the decisions of one rollout in one cohort. */
class SavedDecisionsTest {
    private static final String DIGEST = "a".repeat(64);

    private final ControllerState.Builder state = ControllerState.newBuilder();

    @BeforeEach
    void addRollout() {
        state.getInventoryBuilder().getTableBuilder().addRobotCohortIds(0).addCohortsBuilder();
        state.getInventoryBuilder().getTableBuilder().addSitesBuilder().setName("bonn");
        state.addRolloutsBuilder()
                .setName("release")
                .setState(RolloutRecord.State.ROLLED_BACK)
                .getModelBuilder()
                .setDigest(DIGEST);
    }

    /** The robot starts the candidate in the first of {@code changeSeconds}, and then alternates. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            start@29.5 probe_start@31.6                  | 30 32    | start probe_start
            start@30.1 probe_start@30.9                  | 30 31    | start probe_start
            start@1 probe_start@31.6                     | 30 32    | start probe_start
            start@1 promote@31.5                         | 30       | start
            start@1 promote@20                           | 30       | promote
            start@1 probe_start@29.7 rollback@31         | 2 30     | start probe_start
            start@1 probe_start@10 rollback@30.2         | 2 30     | start rollback
            start@1 probe_start@29.7 probe_clear@31.5    | 2 30 32  | start probe_start probe_clear
            start@1 probe_start@10 rollback@61           | 2 10 60  | start probe_start probe_start
            """)
    void timelineNamesTheDecisionThatTheRobotObeyed(String decisions, String changeSeconds, String expectedKinds) {
        for (String decision : decisions.split(" ", -1)) {
            String[] fields = decision.split("@", -1);
            addDecision(DecisionRecord.Kind.valueOf(fields[0].toUpperCase(Locale.ROOT)))
                    .getOriginBuilder()
                    .setEpochMillis(Math.round(1000 * Double.parseDouble(fields[1])));
        }
        RobotStatusPage.Robot.Builder robot = RobotStatusPage.Robot.newBuilder().setCohortId(-1);
        for (String seconds : changeSeconds.split(" ", -1)) {
            long modelId = robot.getModelChangesCount() % 2 == 0 ? ModelDigests.toModelId(DIGEST) : 1;
            robot.addModelChangesBuilder().setModelId(modelId).setEpochSeconds(Long.parseLong(seconds));
        }

        RobotTimeline timeline = new TimelineBuilder(state.build(), 0).buildTimeline(List.of(robot.build()));

        assertThat(timeline.changes())
                .extracting(RobotTimeline.ModelStart::decision)
                .containsExactly(expectedKinds.split(" ", -1));
    }

    @Test
    void openProbeOfAMeasuredMetricKeepsTheWorstSitesOfItsStart() {
        DecisionRecord.Builder start = addDecision(DecisionRecord.Kind.PROBE_START);
        var suspicion = start.addGateEvidenceBuilder().setMetricName("throughput");
        suspicion.getScopeBuilder().setKind(Scope.Kind.KIND_FLEET);
        Evidence current = new EvidenceDescriber(state.getInventory().getTable())
                .describeDecision(start.build())
                .get(0);
        suspicion.addWorstSitesBuilder().getScopeBuilder().setKind(Scope.Kind.KIND_SITE);
        suspicion.addWorstCohortsBuilder().getScopeBuilder().setKind(Scope.Kind.KIND_COHORT);
        List<Explanation.Probe> probes = List.of(new Explanation.Probe(Instant.EPOCH, 8, 4, current));

        Explanation explanation = new SavedFindings(state.build(), state.getRollouts(0))
                .restoreWorstScopes(new Explanation(
                        "release",
                        RolloutState.RUNNING,
                        1,
                        Explanation.Verdict.HOLD,
                        List.of(),
                        null,
                        List.of(),
                        probes));

        assertThat(explanation.probes().get(0).evidence().worstSites())
                .extracting(Evidence.Contribution::name)
                .containsExactly("bonn");
    }

    private DecisionRecord.Builder addDecision(DecisionRecord.Kind kind) {
        return state.addDecisionsBuilder().setKind(kind).addCohortIds(0);
    }
}
