package dev.koru.agent.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.control.ControlProcess;
import dev.koru.agent.control.Diagnosis;
import dev.koru.agent.control.ModelAssignment;
import dev.koru.api.json.Json;
import dev.koru.protocol.Components;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.wire.RobotStatus.Condition;
import dev.koru.runtime.EventLoop;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SocketControlProcessTest implements ControlProcess.Listener {
    private static final String OLD = "a".repeat(64);
    private static final String NEW = "b".repeat(64);

    private final Simulation simulation = new Simulation(1);
    private final EventLoop eventLoop = simulation.addMachine("robot").start().createEventLoop("agent");
    private final Path directory = Path.of("");
    private final Set<String> damagedDigests = new HashSet<>();
    private final List<String> events = new ArrayList<>();
    private Duration checkTime = Duration.ZERO;
    private OptionalLong guardedDeadlineMillis = OptionalLong.empty();
    private boolean permitSentAtWatchdogChange;
    private boolean attached;
    private boolean backlogged;
    private SocketControlProcess control;
    private SocketClient client;
    private ControlResponse.Assignment assignment;
    private int confirmationCount;

    @BeforeEach
    void startControlProcess() {
        control = new SocketControlProcess(
                eventLoop,
                new SocketControlProcess.Options(
                        directory,
                        Duration.ofMinutes(10),
                        true,
                        this::recordGuardedDeadline,
                        attached,
                        value -> attached = value),
                new HookRunner(eventLoop, Components.MAIN, Hooks.NONE, directory, directory),
                (digest, onResult) ->
                        eventLoop.schedule(checkTime, () -> onResult.accept(!damagedDigests.contains(digest))));
        control.start(this);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void processThatThePreviousAgentLeftAttachedMayRunAnyModelUntilItReturns(boolean detached) throws IOException {
        runModel(2, NEW);
        if (detached) {
            control.handleRequest(client, new ControlRequest.Detach());
        }
        startControlProcess();
        assignModels(OLD, null, null);
        simulation.runFor(Duration.ofHours(1));
        assertThat(control.isSwitchPending()).isEqualTo(!detached);

        runModel(2, OLD);
        assertThat(control.isSwitchPending()).isFalse();
    }

    @Test
    void revertSequenceOfThePreviousAgentConfirmsNothing() throws IOException {
        runModel(2, NEW);
        long previousSequence = assignment.revertSequence();
        startControlProcess();
        assignModels(OLD, null, null);
        attachClient(2);

        control.handleRequest(client, new ControlRequest.Running(null, previousSequence));

        assertThat(control.isSwitchPending()).isTrue();
    }

    @Test
    void retainedModelThatFailsToLoadIsNoCrashAndIsNotLoadedAgain() throws IOException {
        runModel(2, NEW);
        assignModels(NEW, null, OLD);

        control.handleRequest(client, new ControlRequest.Failed(OLD, null));
        simulation.runFor(Duration.ofMinutes(1));

        assertThat(events).isEmpty();
        assertThat(assignment.retainedDigest()).isNull();
        assignModels(OLD, null, null);
        assertThat(assignment.fallbackDigest()).isEqualTo(OLD);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void exitDuringTheLoadOfTheRetainedModelEndsItsRetention(boolean loaded) throws IOException {
        runModel(2, NEW);
        assignModels(NEW, null, OLD);
        if (loaded) {
            control.handleRequest(client, new ControlRequest.Loaded(OLD));
        }

        control.onClientClosed(client);
        attachClient(2);
        assignModels(NEW, null, OLD);

        assertThat(assignment.retainedDigest()).isEqualTo(loaded ? OLD : null);
    }

    @Test
    void exitDuringTheLoadOfTheKnownGoodModelIsItsFailure() throws IOException {
        attachClient(2);
        assignModels(OLD, null, null);
        control.handleRequest(client, new ControlRequest.Running(null, 0));

        control.onClientClosed(client);

        assertThat(events).containsExactly("failed " + OLD);
    }

    @Test
    void returningProcessLeavesAWithdrawnModelBeforeTheFallbackIsChecked() throws IOException {
        checkTime = Duration.ofMinutes(1);
        assignModels(OLD, null, null);
        attachClient(2);
        control.handleRequest(client, new ControlRequest.Running(NEW, 0));
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(assignment.fallbackDigest()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void loadOfTheKnownGoodModelHasTheSameTimeout(boolean loaded) throws IOException {
        attachClient(2);
        assignModels(OLD, null, null);
        control.handleRequest(client, new ControlRequest.Running(null, 0));
        simulation.runFor(Duration.ofMinutes(9));
        assertThat(events).isEmpty();
        if (loaded) {
            control.handleRequest(client, new ControlRequest.Loaded(OLD));
        }

        simulation.runFor(Duration.ofHours(1));

        assertThat(events).isEqualTo(loaded ? List.of() : List.of("failed " + OLD));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void loadOfTheBuiltInModelEndsWithItsAnnouncement(boolean loaded) throws IOException {
        attachClient(2);
        assignModels("", null, null);
        control.handleRequest(client, new ControlRequest.Running(null, 0));
        if (loaded) {
            control.handleRequest(client, new ControlRequest.Loaded(""));
        }

        simulation.runFor(Duration.ofHours(1));

        assertThat(events).isEqualTo(loaded ? List.of() : List.of("failed "));
    }

    @Test
    void withdrawnPermitMayBeInUseUntilTheClientReturnsItsSequence() throws IOException {
        attachClient(1);
        control.handleRequest(client, new ControlRequest.Running("", 0));
        control.applyAssignment(new ModelAssignment("", "new", new ModelAssignment.Permit("new", 1000, 2000), null));
        assertThat(control.isSwitchPending()).isFalse();

        control.applyAssignment(new ModelAssignment("", null, null, null));
        control.handleRequest(client, new ControlRequest.Running("", 0));
        simulation.runFor(Duration.ofMinutes(1));
        assertThat(control.isSwitchPending()).isTrue();

        control.handleRequest(client, new ControlRequest.Running("", 1));
        assertThat(confirmationCount).isEqualTo(1);
    }

    @Test
    void waitsForTheControlProcessOfThePreviousAgent() {
        simulation.runFor(Duration.ofSeconds(19));
        assertThat(control.isSwitchPending()).isTrue();

        simulation.runFor(Duration.ofSeconds(2));
        assertThat(confirmationCount).isEqualTo(1);
        assertCondition(Condition.CONDITION_NO_CONTROL_PROCESS);
    }

    @Test
    void damagedFallbackIsWithheldAfterARecallUntilItIsRepaired() throws IOException {
        runModel(1, NEW);
        damagedDigests.add(OLD);
        checkTime = Duration.ofSeconds(5);

        assignModels(OLD, null, null);
        assertThat(assignment.fallbackDigest()).isNull();
        control.handleRequest(client, new ControlRequest.Running(null, 1));
        simulation.runFor(checkTime);
        assertThat(assignment.fallbackDigest()).isNull();
        assertThat(events).containsExactly("damaged " + OLD);
        assertCondition(Condition.CONDITION_OUT_OF_SERVICE);

        damagedDigests.clear();
        simulation.runUntil(() -> OLD.equals(assignment.fallbackDigest()), Duration.ofSeconds(10));
    }

    @Test
    void retainedModelNeedsNoCheckAndIsUnknownToTheFirstVersion() throws IOException {
        runModel(1, NEW);
        assignModels(NEW, null, OLD);
        assertThat(Json.MAPPER.writeValueAsString(assignment)).doesNotContain("retained");

        control.handleRequest(client, new ControlRequest.Detach());
        runModel(2, NEW);
        assignModels(NEW, null, OLD);
        assertThat(assignment.retainedDigest()).isEqualTo(OLD);
        control.handleRequest(client, new ControlRequest.Loaded(OLD));
        control.applyAssignment(new ModelAssignment(OLD, null, null, null));
        assertThat(assignment.fallbackDigest()).isEqualTo(OLD);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1L << 50})
    void deadlinesAreOnTheClockOfTheClient(long clientMillis) throws IOException {
        runModel(2, OLD);
        assignModels(OLD, NEW, null);
        long nowMillis = eventLoop.getTimeMillis();
        control.handleRequest(client, new ControlRequest.SafePoint(NEW, clientMillis));

        control.applyAssignment(new ModelAssignment(
                OLD, NEW, new ModelAssignment.Permit(NEW, nowMillis + 1000, nowMillis + 9000), null));

        assertThat(assignment.permit().grantDeadlineMillis() - clientMillis).isBetween(950L, 1000L);
        assertThat(assignment.permit().leaseDeadlineMillis() - clientMillis).isBetween(8950L, 9000L);
        assertThat(guardedDeadlineMillis).isEmpty();
    }

    @Test
    void watchdogGuardsTheLeaseOfAClientWithoutAClockUntilItCloses() throws IOException {
        runModel(1, OLD);
        control.applyAssignment(new ModelAssignment(OLD, NEW, new ModelAssignment.Permit(NEW, 1000, 9000), null));
        assertThat(guardedDeadlineMillis).hasValue(9000);

        control.onClientClosed(client);

        assertThat(guardedDeadlineMillis).isEmpty();
    }

    @Test
    void watchdogStartsBeforeAPermitIsSentAndStopsAfterItsWithdrawal() throws IOException {
        runModel(1, OLD);

        control.applyAssignment(new ModelAssignment(OLD, NEW, new ModelAssignment.Permit(NEW, 1000, 9000), null));
        assertThat(guardedDeadlineMillis).isPresent();
        assertThat(permitSentAtWatchdogChange).isFalse();

        assignModels(OLD, null, null);
        assertThat(guardedDeadlineMillis).isEmpty();
        assertThat(permitSentAtWatchdogChange).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyALoadThatNeverEndsIsAFailure(boolean loaded) throws IOException {
        runModel(2, OLD);
        assignModels(OLD, NEW, null);
        if (loaded) {
            control.handleRequest(client, new ControlRequest.Loaded(NEW));
        }
        assertCondition(loaded ? Condition.CONDITION_AWAITING_SAFE_POINT : Condition.CONDITION_LOADING);

        simulation.runFor(Duration.ofMinutes(10));

        assertThat(events).isEqualTo(loaded ? List.of() : List.of("failed " + NEW));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void loadHasNoTimeoutWhileOnlyAnotherClientReportsAnIdleRobot(boolean reportsItself) throws IOException {
        runModel(2, OLD);
        assignModels(OLD, NEW, null);

        for (int second = 0; second < 700; second++) {
            simulation.runFor(Duration.ofSeconds(1));
            if (reportsItself) {
                client.recordRequest(eventLoop.getTimeMillis());
            }
            control.onReport(new HealthReport(1000, false, 0, 0, 0, 0, 0));
        }

        assertThat(events).isEqualTo(reportsItself ? List.of("failed " + NEW) : List.of());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void processThatHungBeforeItsPreloadFailsThatOnlyIfItResumes(boolean resumes) throws IOException {
        runModel(2, OLD);
        simulation.runFor(Duration.ofSeconds(15));
        assignModels(OLD, NEW, null);
        simulation.runFor(Duration.ofMinutes(25));
        assertThat(events).isEmpty();

        if (resumes) {
            client.recordRequest(eventLoop.getTimeMillis());
            simulation.runFor(Duration.ofMinutes(9));
            assertThat(events).isEmpty();
            simulation.runFor(Duration.ofMinutes(11));
        } else {
            control.onClientClosed(client);
        }

        assertThat(events).containsExactly("failed " + (resumes ? NEW : OLD));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void revertOfAClientWithABacklogEndsTheLeaseFirst(boolean hasBacklog) throws IOException {
        runModel(2, OLD);
        backlogged = hasBacklog;
        control.applyAssignment(new ModelAssignment(OLD, NEW, new ModelAssignment.Permit(NEW, 1000, 9000), null));
        control.handleRequest(client, new ControlRequest.Running(NEW, assignment.revertSequence()));
        assertThat(events).isEmpty();

        control.handleRequest(client, new ControlRequest.Running(OLD, assignment.revertSequence()));

        assertThat(events).isEqualTo(hasBacklog ? List.of("aborted") : List.of());
    }

    @Test
    void newProcessReplacesOneWhoseSocketStaysOpenButSilent() throws IOException {
        runModel(1, OLD);
        simulation.runFor(Duration.ofSeconds(10));
        assertCondition(Condition.CONDITION_NOT_REPORTING);

        runModel(1, NEW);

        assertThat(assignment.fallbackDigest()).isEqualTo(NEW);
        assertThat(events).containsExactly("failed " + OLD);
    }

    @Test
    void replacedProcessIsToldToLeaveService() throws IOException {
        runModel(1, OLD);
        simulation.runFor(Duration.ofSeconds(10));
        checkTime = Duration.ofHours(1);

        attachClient(2);

        assertThat(assignment.fallbackDigest()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void processThatStopsReportingDuringWorkIsHungAlthoughOthersReport(boolean hasTimeout) throws IOException {
        if (hasTimeout) {
            control.setHangTimeout(Duration.ofSeconds(30));
        }
        runModel(2, OLD);
        client.recordReport(new HealthReport(1000, true, 0, 0, 0, 0, 0));

        reportFromAnotherProcess(20);
        assertCondition(Condition.CONDITION_NOT_REPORTING);
        assertThat(events).isEmpty();

        reportFromAnotherProcess(60);
        assertThat(events).isEqualTo(hasTimeout ? List.of("failed " + OLD) : List.of());
    }

    @Test
    void idleProcessAndPausedAgentAreNoHang() throws IOException {
        control.setHangTimeout(Duration.ofSeconds(30));
        runModel(2, OLD);
        client.recordReport(new HealthReport(1000, false, 0, 0, 0, 0, 0));
        reportFromAnotherProcess(60);

        client.recordRequest(eventLoop.getTimeMillis());
        client.recordReport(new HealthReport(1000, true, 0, 0, 0, 0, 0));
        simulation.runFor(Duration.ofMinutes(1));
        reportFromAnotherProcess(1);
        client.recordRequest(eventLoop.getTimeMillis());
        reportFromAnotherProcess(5);

        assertThat(control.findProblem()).isEmpty();
        assertThat(events).isEmpty();
    }

    private void reportFromAnotherProcess(int seconds) {
        for (int second = 0; second < seconds; second++) {
            simulation.runFor(Duration.ofSeconds(1));
            control.onReport(new HealthReport(1000, true, 0, 0, 0, 0, 0));
        }
    }

    @Override
    public void onAssignmentConfirmed() {
        confirmationCount += control.isSwitchPending() ? 0 : 1;
    }

    @Override
    public void onSafePoint(String digest) {}

    @Override
    public void onModelRunning(String digest) {}

    @Override
    public void onModelFailed(String digest) {
        events.add("failed " + digest);
    }

    @Override
    public void onSwitchAborted() {
        events.add("aborted");
    }

    @Override
    public void onModelDamaged(String digest) {
        events.add("damaged " + digest);
    }

    private void recordGuardedDeadline(OptionalLong deadlineMillis) {
        if (deadlineMillis.isPresent() != guardedDeadlineMillis.isPresent()) {
            permitSentAtWatchdogChange = assignment.permit() != null;
        }
        guardedDeadlineMillis = deadlineMillis;
    }

    private void attachClient(int version) throws IOException {
        try (SocketChannel unconnected = SocketChannel.open()) {
            client = new SocketClient(unconnected) {
                @Override
                void send(ControlResponse response) {
                    assignment = (ControlResponse.Assignment) response;
                }

                @Override
                boolean hasBacklog() {
                    return backlogged;
                }
            };
        }
        client.recordRequest(eventLoop.getTimeMillis());
        control.handleRequest(client, new ControlRequest.Attach(version, null));
    }

    private void runModel(int version, String digest) throws IOException {
        attachClient(version);
        assignModels(digest, null, null);
        control.handleRequest(client, new ControlRequest.Running(digest, assignment.revertSequence()));
    }

    private void assignModels(String fallbackDigest, String preloadDigest, String retainedDigest) {
        control.applyAssignment(new ModelAssignment(fallbackDigest, preloadDigest, null, retainedDigest));
        simulation.runFor(Duration.ofMillis(250));
    }

    private void assertCondition(Condition expected) {
        assertThat(control.findProblem().map(Diagnosis::condition)).contains(expected);
    }
}
