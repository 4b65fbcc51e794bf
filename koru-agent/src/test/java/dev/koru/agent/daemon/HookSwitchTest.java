package dev.koru.agent.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.FakeCluster;
import dev.koru.agent.control.ControlProcess;
import dev.koru.agent.control.ModelAssignment;
import dev.koru.agent.local.HookControlProcess;
import dev.koru.agent.local.HookRunner;
import dev.koru.agent.local.Hooks;
import dev.koru.agent.model.ModelFingerprints;
import dev.koru.netty.SystemEnvironment;
import dev.koru.protocol.Components;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Real hooks and watchdogs. The file {@code running} names the model that the robot runs, or {@code none}. */
@EnabledOnOs(OS.LINUX)
@Timeout(120)
class HookSwitchTest implements ControlProcess.Listener {
    private static final String PRELUDE = """
            model=${KORU_MODEL_DIGEST:-none}
            [[ $0 != ./stop ]] || model=none
            switch() { echo $model >running.$$; mv running.$$ running; }
            await() { until [[ -e $1 ]]; do sleep 0.02; done; }
            """;

    private static final String TIMELY_HOOK = "[[ $KORU_GRANT_DEADLINE_MILLIS != $(<expired) ]] || exit 1; switch";
    private static final String LATE_HOOK = "[[ -z $KORU_GRANT_DEADLINE_MILLIS ]] || exit 1; switch";

    private final List<String> events = new CopyOnWriteArrayList<>();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private SystemEnvironment environment;
    private PausableEventLoop eventLoop;
    private ReportSocket reportSocket;
    private HookControlProcess control;
    private ModelFingerprints fingerprints;
    private ModelAssignment assignment;
    private int timeoutSeconds = 60;
    private volatile boolean checksBlocked;
    private volatile boolean intact = true;
    private volatile String announcedModel = "";

    @BeforeEach
    void createFiles() throws IOException {
        // These files do not match their names, so a watchdog that read them would refuse them.
        Files.createDirectories(directory.resolve("models/release/weights"));
        for (String name : List.of("old", "good", "new", "release/.listing", "release/weights/layer 1")) {
            Files.writeString(directory.resolve("models").resolve(name), name);
        }
        writeHook("preload", "true");
        writeHook("activate", "switch");
        writeHook("stop", "switch");
    }

    @AfterEach
    void stopAgent() throws Exception {
        eventLoop.resumeClock();
        if (reportSocket != null) {
            reportSocket.close();
        }
        writeHook("activate", "switch");
        writeHook("stop", "switch");
        assignModel(null);
        assignModel("good");
        waitForModel("good");
        environment.close();
    }

    @Test
    void stopIsConfirmedOnlyOnceItsHookSucceeds() throws Exception {
        runModel("good");
        writeHook("stop", "[[ -e failed ]] || { touch failed; exit 1; }; touch retried; await release; switch");
        assignModel(null);
        waitForFile("retried");
        assertThat(callOnLoop(control::isSwitchPending)).isTrue();
        assertThat(announcedModel).isEqualTo("good");

        Files.createFile(directory.resolve("release"));
        waitForModel("none");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hookOfThePreviousAgentCannotUndoASwitch(boolean byWatchdog) throws Exception {
        runModel(byWatchdog ? "good" : "new");
        if (byWatchdog) {
            runCandidate("good");
        }
        writeHook("activate", "[[ $model != good ]] || { echo $$ >pid; touch started; await release; }; switch");
        runOnLoop(() -> {
            if (byWatchdog) {
                CompletableFuture<?> unused = control.prepareExit();
            } else {
                applyAssignment(new ModelAssignment("good", null, null, null));
            }
        });
        waitForFile("started");
        environment.close();

        runModel("old");
        Files.createFile(directory.resolve("release"));
        Path status = Path.of("/proc", readFile("pid"), "cwd");
        waitUntil(() -> !Files.exists(status));

        assertThat(readFile("running")).isEqualTo("old");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hookWithoutSupervisorAndWatchdogCannotUndoARevert(boolean agentDies) throws Exception {
        runModel("good");
        writeHook("activate", "[[ $model != new ]] || { echo $$ >pid; touch started; await release; }; switch");
        runOnLoop(() -> applyAssignment(createPermit("good", 60_000, 600_000)));
        waitForFile("started");
        if (agentDies) {
            environment.close();
        }

        killSupervisorsAndWatchdogs();
        if (agentDies) {
            announcedModel = "";
            runModel("good");
        } else {
            waitUntil(() -> events.contains("failed new"));
            waitForModel("good");
        }
        Files.createFile(directory.resolve("release"));
        Path status = Path.of("/proc", readFile("pid"), "cwd");
        waitUntil(() -> !Files.exists(status));

        assertThat(readFile("running")).isEqualTo("good");
    }

    /** The new agent cannot start its own hook, because its check of the model does not end. */
    @Test
    void reportsHaveThePreviousAgentsModelUntilItsWatchdogHasReverted() throws Exception {
        runModel("good");
        assertThat(callOnLoop(control::isPreviousRevertRunning)).isFalse();
        runCandidate("good");
        writeHook("activate", "touch started; await release; switch");
        CompletableFuture<?> unused = callOnLoop(control::prepareExit);
        waitForFile("started");
        environment.close();
        checksBlocked = true;
        startAgent();
        assignModel("good");
        reportSocket = new ReportSocket(directory, environment, eventLoop, control);
        SocketChannel reporter = reportSocket.connectAndReport();
        assertThat(callOnLoop(control::isPreviousRevertRunning)).isTrue();
        assertThat(events).noneMatch(event -> event.startsWith("started"));

        Files.createFile(directory.resolve("release"));

        waitUntil(() -> {
            ReportSocket.sendReport(reporter);
            return events.stream().anyMatch(event -> event.startsWith("started good"));
        });
        assertThat(readFile("running")).isEqualTo("good");
        checksBlocked = false;
    }

    /** The hook has started the old model, and watches it. */
    @Test
    void reportsOfARestartedAgentAreAmbiguousUntilTheRevertEnds() throws Exception {
        runModel("good");
        runCandidate("good");
        writeHook("activate", "switch; touch started; await release");
        CompletableFuture<?> unused = callOnLoop(control::prepareExit);
        waitForFile("started");
        environment.close();
        startAgent();
        reportSocket = new ReportSocket(directory, environment, eventLoop, control);
        assignModel("good");

        SocketChannel reporter = reportSocket.connectAndReport();
        waitUntil(() -> callOnLoop(reportSocket::getReportCount) == 1);
        Files.createFile(directory.resolve("release"));
        waitUntil(() -> !callOnLoop(control::isModelAmbiguous));
        ReportSocket.sendReport(reporter);
        waitUntil(() -> callOnLoop(reportSocket::getReportCount) == 2);

        assertThat(reportSocket.listAmbiguousReports()).containsExactly(1L);
    }

    @Test
    void resumedAgentEndsTheRevertOfItsOwnWatchdog() throws Exception {
        runModel("good");
        runCandidate("good");
        writeHook("activate", "[[ $model != good ]] || { echo $$ >pid; touch started; await release; }; switch");
        runOnLoop(() -> {
            applyAssignment(createPermit("good", 0, 2000));
            waitForFile("started");
            applyAssignment(new ModelAssignment("old", null, null, null));
        });
        waitForModel("old");
        Files.createFile(directory.resolve("release"));
        Path status = Path.of("/proc", readFile("pid"), "cwd");
        waitUntil(() -> !Files.exists(status));

        assertThat(readFile("running")).isEqualTo("old");
    }

    @ParameterizedTest
    @ValueSource(strings = {"good", "release"})
    void revertDoesNotReadAVerifiedModel(String fallback) throws Exception {
        runModel(fallback);
        runCandidate(fallback);
        checksBlocked = true;
        assignModel(fallback);
        waitForModel(fallback);

        checksBlocked = false;
        runCandidate(fallback);
        callOnLoop(control::prepareExit).join();
        assertThat(readFile("running")).isEqualTo(fallback);
        environment.close();
        startAgent();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damagedFallbackStopsTheRobot(boolean fingerprintChanged) throws Exception {
        runModel("old");
        runCandidate("old");
        intact = false;
        if (fingerprintChanged) {
            Files.writeString(directory.resolve("models/old"), "damaged");
            writeHook("activate", "touch activated");
        }
        assignModel("old");

        waitUntil(() -> events.contains("damaged old") && readFile("running").equals("none"));
        assertThat(directory.resolve("activated")).doesNotExist();
        intact = true;
    }

    @Test
    void activationThatASafeStopOverlapsIsRepeated() throws Exception {
        runModel("good");
        writeHook("activate", "switch; touch started; await release");
        assignModel("old");
        waitForFile("started");
        runOnLoop(() -> control.stopSafely("overdue"));
        waitUntil(() -> readFile("running").equals("none"));

        Files.createFile(directory.resolve("release"));
        waitForModel("old");
    }

    @Test
    void activationWaitsForARunningSafeStop() throws Exception {
        runModel("good");
        writeHook("stop", "sleep 1; switch; touch stopped");
        runOnLoop(() -> control.stopSafely("failed"));
        assignModel("old");

        waitForFile("stopped");
        waitForModel("old");
    }

    @Test
    void declinedGrantIsNoFailureAndNeedsNoRevert() throws Exception {
        runModel("good");
        writeHook("activate", "echo $model >>calls; [[ -e declined ]] || { touch declined; exit 75; }; switch");
        runOnLoop(() -> applyAssignment(createPermit("good", 30_000, 600_000)));
        waitUntil(() -> events.contains("safe point new"));
        waitForModel("good");

        runCandidate("good");
        assertThat(events).doesNotContain("failed new");
        assertThat(readFile("calls")).isEqualTo("new\nnew");
    }

    @ParameterizedTest
    @ValueSource(strings = {"new", "old"})
    void reportsChangeTheirModelOnceTheHookHasReplacedTheProgram(String digest) throws Exception {
        SocketChannel previous = startReporter();
        SocketChannel monitor = reportSocket.connectAndReport();
        startSlowSwitch(digest, "switch; touch started; await release");

        ReportSocket.sendReport(previous);
        ReportSocket.closeConnection(reportSocket.connectAndReport());
        ReportSocket.sendReport(previous);
        ReportSocket.closeConnection(previous);
        SocketChannel restarted = reportSocket.connectAndReport();
        ReportSocket.sendReport(monitor);
        assertThat(events).noneMatch(event -> event.startsWith("started"));

        eventLoop.pauseClock(1000);
        ReportSocket.sendReport(restarted);
        assertThat(events).contains("started " + digest + " after report 6").doesNotContain("running " + digest);
        assertThat(callOnLoop(reportSocket::getReportCount)).isEqualTo(9);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void exitHandlerWithItsOwnConnectionReportsUnderTheOldModel(boolean waitsForConfirmation) throws Exception {
        SocketChannel previous = startReporter();
        startSlowSwitch("new", "touch started; await release; switch");
        ReportSocket.closeConnection(previous);

        SocketChannel exitHandler = reportSocket.connectAndReport();
        ReportSocket.sendReport(exitHandler);
        if (waitsForConfirmation) {
            eventLoop.pauseClock(2500);
            waitUntil(() -> callOnLoop(reportSocket::getReportCount) == 4);
        } else {
            ReportSocket.closeConnection(exitHandler);
        }

        assertThat(callOnLoop(reportSocket::getReportCount)).isEqualTo(4);
        assertThat(events).noneMatch(event -> event.startsWith("started"));
    }

    @Test
    void firstReportOfAProgramWithALongIntervalWaitsForItsSecond() throws Exception {
        SocketChannel previous = startReporter();
        startSlowSwitch("new", "switch; touch started; await release");
        ReportSocket.closeConnection(previous);
        SocketChannel restarted = reportSocket.connectAndReport(5000, false);

        eventLoop.pauseClock(5000);
        Thread.sleep(3000);
        ReportSocket.sendReport(restarted);

        assertThat(events).contains("started new after report 2");
    }

    @Test
    void longIntervalDelaysNoConfirmation() throws Exception {
        SocketChannel previous = startReporter();
        startSlowSwitch("new", "touch started; await release; switch");
        ReportSocket.closeConnection(previous);
        SocketChannel exitHandler = reportSocket.connectAndReport(60_000, false);
        ReportSocket.sendReport(exitHandler, 60_000, true);

        eventLoop.pauseClock(2500);
        waitUntil(() -> callOnLoop(reportSocket::getReportCount) == 4);

        assertThat(events).noneMatch(event -> event.startsWith("started"));
    }

    /** Until its confirmation, the program looks like an exit handler. */
    @Test
    void firstReportOfAProgramThatAwaitsConfirmationsIsAmbiguous() throws Exception {
        SocketChannel previous = startReporter();
        startSlowSwitch("new", "switch; touch started; await release");
        ReportSocket.closeConnection(previous);
        reportSocket.connectAndReport(1000, true);

        eventLoop.pauseClock(2500);
        waitUntil(() -> callOnLoop(reportSocket::getReportCount) == 3);

        assertThat(reportSocket.listAmbiguousReports()).containsExactly(3L);
    }

    @Test
    void onlyReportOfTheNewProgramBeforeTheExitOfTheHookCountsForTheNewModel() throws Exception {
        SocketChannel previous = startReporter();
        startSlowSwitch("new", "switch; touch started; await release");
        ReportSocket.closeConnection(previous);
        ReportSocket.closeConnection(reportSocket.connectAndReport());
        reportSocket.connectAndReport();

        Files.createFile(directory.resolve("release"));
        waitForModel("new");

        assertThat(events).containsSubsequence("started new after report 3", "running new");
        assertThat(callOnLoop(reportSocket::getReportCount)).isEqualTo(4);
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "1, 2", "75, 1", "75, 2"})
    void reportsReturnToTheOldModelIfTheHookFailsOrDeclinesAfterARestart(int exitCode, int reportCount)
            throws Exception {
        SocketChannel previous = startReporter();
        startSlowSwitch("new", "touch started; await release; exit " + exitCode);
        ReportSocket.closeConnection(previous);
        SocketChannel restarted = reportSocket.connectAndReport();
        if (reportCount == 2) {
            eventLoop.pauseClock(1000);
            ReportSocket.sendReport(restarted);
            assertThat(events).contains("started new after report 2");
        }
        events.clear();
        eventLoop.resumeClock();

        Files.createFile(directory.resolve("release"));
        waitUntil(() -> events.contains("running good"));

        assertThat(callOnLoop(reportSocket::getReportCount)).isEqualTo(2 + reportCount);
        // The deferred report can have the event that made the hook fail.
        assertThat(events)
                .filteredOn(event -> event.startsWith("started"))
                .isEqualTo(exitCode == 1 && reportCount == 1 ? List.of("started new after report 2") : List.of());
        assertThat(events.stream().dropWhile(event -> !event.equals("running good")))
                .noneMatch(event -> event.startsWith("started"));
    }

    @Test
    void reporterWithOneConnectionForEachReportShowsNoRestart() throws Exception {
        ReportSocket.closeConnection(startReporter());
        SocketChannel lingering = reportSocket.connectAndReport();
        startSlowSwitch("new", "touch started; await release; switch");
        ReportSocket.closeConnection(lingering);
        reportSocket.connectAndReport();
        assertThat(callOnLoop(reportSocket::getReportCount)).isEqualTo(4);

        Files.createFile(directory.resolve("release"));
        waitForModel("new");

        assertThat(events).noneMatch(event -> event.startsWith("started"));
    }

    @Test
    void restartAfterADeclinedSwitchChangesNoModel() throws Exception {
        SocketChannel previous = startReporter();
        startSlowSwitch("new", "touch started; await release; exit 75");
        eventLoop.resumeClock();
        Files.createFile(directory.resolve("release"));
        waitUntil(() -> events.contains("running good"));

        ReportSocket.closeConnection(previous);
        SocketChannel restarted = reportSocket.connectAndReport();
        eventLoop.pauseClock(1000);
        ReportSocket.sendReport(restarted);

        assertThat(events).noneMatch(event -> event.startsWith("started"));
    }

    /** The hook waits for a safe point. */
    @Test
    void reportsOfALastingConnectionKeepTheirModelUntilTheHookSwitches() throws Exception {
        reportDuringHook("touch started; await release; switch");

        assertThat(events).noneMatch(event -> event.startsWith("started"));
    }

    /** The hook has switched the model inside the running program, and watches it. */
    @Test
    void reportsOfALastingConnectionAreAmbiguousDuringTheHook() throws Exception {
        reportDuringHook("switch; touch started; await release");
        waitUntil(() -> callOnLoop(reportSocket::getReportCount) == 3);

        assertThat(reportSocket.listAmbiguousReports()).containsExactly(3L);
        Files.createFile(directory.resolve("release"));
        waitUntil(() -> !callOnLoop(control::isModelAmbiguous));
        assertThat(readFile("running")).isEqualTo("new");
    }

    @Test
    void reportsAfterTheRevertOfAFrozenAgentsWatchdogAreAmbiguous() throws Exception {
        SocketChannel reporter = startReporter();
        runCandidate("good");
        writeHook("activate", "[[ ! -e reverted ]] || await release; switch; touch reverted");
        events.clear();
        runOnLoop(() -> {
            applyAssignment(createPermit("good", 0, 2000));
            waitForFile("reverted");
        });

        ReportSocket.sendReport(reporter);
        waitUntil(() -> callOnLoop(reportSocket::getReportCount) == 3);

        assertThat(readFile("running")).isEqualTo("good");
        assertThat(reportSocket.listAmbiguousReports()).containsExactly(3L);
    }

    private void reportDuringHook(String hook) throws Exception {
        SocketChannel reporter = startReporter();
        startSlowSwitch("new", hook);
        eventLoop.pauseClock(2500);
        ReportSocket.sendReport(reporter);
    }

    private SocketChannel startReporter() throws Exception {
        runModel("good");
        reportSocket = new ReportSocket(directory, environment, eventLoop, control);
        SocketChannel reporter = reportSocket.connectAndReport();
        ReportSocket.sendReport(reporter);
        assertThat(reportSocket.listAmbiguousReports()).isEmpty();
        return reporter;
    }

    /** Pauses the clock once {@code hook} has created the file {@code started}. The model {@code new} has a grant, and others are reverts. */
    private void startSlowSwitch(String digest, String hook) throws Exception {
        writeHook("activate", "[[ $model != " + digest + " ]] || { " + hook + "; exit; }; switch");
        runOnLoop(() -> applyAssignment(
                digest.equals("new")
                        ? createPermit("good", 2000, 600_000)
                        : new ModelAssignment(digest, null, null, null)));
        waitForFile("started");
        eventLoop.pauseClock(0);
        events.clear();
    }

    /** {@code declineExitCode} is the hook's result for an expired deadline, and 0 if it does not check the deadline. */
    @ParameterizedTest
    @CsvSource({"1, declined new, failed new", "0, failed new, declined new", "75, failed new, declined new"})
    void exitWithOneAfterTheGrantDeadlineIsAFailureUnlessTheHookDeclinesWithOne(
            int declineExitCode, String expectedEvent, String unexpectedEvent) throws Exception {
        runModel("good");

        failAfterGrantDeadline("[[ -z $KORU_GRANT_DEADLINE_MILLIS ]] || exit " + declineExitCode + "; switch");

        assertThat(events).containsSubsequence("running good", expectedEvent).doesNotContain(unexpectedEvent);
    }

    @Test
    void thirdLateFailureInARowCountsIfTheFallbackMeetsItsDeadlines() throws Exception {
        runModel("good");
        for (String fallbackHook : List.of(TIMELY_HOOK, LATE_HOOK, TIMELY_HOOK, TIMELY_HOOK)) {
            failAfterGrantDeadline(fallbackHook);
            assertThat(events).doesNotContain("failed new");
        }

        failAfterGrantDeadline(TIMELY_HOOK);

        assertThat(events).contains("failed new");
    }

    /** The hook meets every second deadline, so it never meets three in a row. */
    @Test
    @Timeout(300)
    void eighthDeadlineThatOnlyTheFallbackMeetsCountsAsAFailure() throws Exception {
        runModel("good");

        for (int attempt = 0; attempt < 8; attempt++) {
            assertThat(events).doesNotContain("failed new");
            failAfterGrantDeadline(LATE_HOOK);
            assertThat(events).doesNotContain("failed new");
            failAfterGrantDeadline(TIMELY_HOOK);
        }

        assertThat(events).contains("failed new");
    }

    /** {@code activate} saves the deadline of the candidate in the file {@code expired}, and exits with 1 after it. */
    private void failAfterGrantDeadline(String fallbackHook) throws Exception {
        int grantMillis = 2000;
        Files.deleteIfExists(directory.resolve("started"));
        Files.deleteIfExists(directory.resolve("release"));
        writeHook(
                "activate",
                "[[ $model != new ]] || { switch; echo $KORU_GRANT_DEADLINE_MILLIS >expired; touch started; "
                        + "await release; exit 1; }; " + fallbackHook);
        waitUntil(() -> {
            runOnLoop(() -> applyAssignment(createPermit("good", grantMillis, 600_000)));
            return Files.exists(directory.resolve("started"));
        });
        long deadlineMillis = callOnLoop(eventLoop::getTimeMillis) + grantMillis;
        waitUntil(() -> callOnLoop(eventLoop::getTimeMillis) > deadlineMillis);
        events.clear();

        Files.createFile(directory.resolve("release"));
        waitUntil(() -> events.contains("failed new") || events.contains("declined new"));
        waitForModel("good");
    }

    @Test
    void expiredSafePointRepeatsThePreload() throws Exception {
        runModel("good");
        runOnLoop(() -> applyAssignment(new ModelAssignment("good", "new", null, null)));
        waitUntil(() -> events.remove("safe point new"));

        assertThat(callOnLoop(control::tryExpireSafePoint)).isTrue();

        waitUntil(() -> events.contains("safe point new"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"sleep 6", "[[ -e declined ]] || { touch declined; exit 75; }"})
    void preloadThatWaitsForASafePointIsNoFailure(String preload) throws Exception {
        timeoutSeconds = 5;
        writeHook("preload", preload);
        runModel("good");

        runOnLoop(() -> applyAssignment(new ModelAssignment("good", "new", null, null)));

        waitUntil(() -> events.contains("safe point new") || events.contains("failed new"));
        assertThat(events).doesNotContain("failed new");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void modelThatIsDamagedDuringItsPreloadNeitherRunsNorFails(int exitCode) throws Exception {
        writeHook("preload", "touch started; await release; rm models/new; exit " + exitCode);
        runModel("good");
        runOnLoop(() -> applyAssignment(new ModelAssignment("good", "new", null, null)));
        waitForFile("started");
        events.clear();
        intact = false;

        Files.createFile(directory.resolve("release"));

        waitUntil(() -> !events.isEmpty());
        intact = true;
        assertThat(events).containsExactly("damaged new");
    }

    @Test
    void withdrawnPreloadDoesNotDelayTheNextOne() throws Exception {
        timeoutSeconds = 600;
        writeHook("preload", "[[ $model != old ]] || { touch started; await release; }");
        runModel("good");
        runOnLoop(() -> applyAssignment(new ModelAssignment("good", "old", null, null)));
        waitForFile("started");

        runOnLoop(() -> applyAssignment(new ModelAssignment("good", "new", null, null)));

        waitUntil(() -> events.contains("safe point new"));
    }

    @Test
    void retryOfAFailedFallbackLetsThePreloadOfItsReplacementComplete() throws Exception {
        writeHook("activate", "exit 1");
        writeHook("preload", "sleep 11");
        startAgent();
        runOnLoop(() -> applyAssignment(new ModelAssignment("old", "new", null, null)));

        waitUntil(() -> events.contains("safe point new"));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void confirmedModelIsTheRunningOneWhateverTheHooksDo(long seed) throws Exception {
        runRandomSteps(
                seed,
                1000,
                List.of(
                        "switch",
                        "switch",
                        "sleep 0.3; switch",
                        "switch; sleep 0.3",
                        "exit 1",
                        "switch; exit 1",
                        "(sleep 0.4; switch) & wait",
                        "switch; sleep 600"));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void confirmedModelIsTheRunningOneAfterLateFailures(long seed) throws Exception {
        runRandomSteps(
                seed,
                100,
                List.of(
                        "switch",
                        "[[ $model != new ]] || { switch; sleep 0.1; exit 1; }; switch",
                        "[[ -z $KORU_GRANT_DEADLINE_MILLIS ]] || { sleep 0.1; exit 1; }; switch"));
    }

    private void runRandomSteps(long seed, long grantMillis, List<String> behaviours) throws Exception {
        SplittableRandom random = new SplittableRandom(seed);
        timeoutSeconds = 2;
        runModel("good");
        for (int step = 0; step < 50; step++) {
            writeHook("activate", behaviours.get(random.nextInt(behaviours.size())));
            writeHook("stop", behaviours.get(random.nextInt(behaviours.size())));
            switch (random.nextInt(8)) {
                case 0 -> assignModel(null);
                case 1, 2 -> assignModel("good");
                case 3 -> assignModel("old");
                case 4, 5 -> runOnLoop(() -> applyAssignment(createPermit("good", grantMillis, 600_000)));
                case 6 ->
                    runOnLoop(() -> {
                        if (control.isSwitchPending()) {
                            control.stopSafely("overdue");
                        }
                    });
                default -> {
                    CompletableFuture<?> unused = callOnLoop(control::prepareExit);
                    environment.close();
                    startAgent();
                    assignModel("old");
                }
            }
            for (int sampleCount = random.nextInt(20); sampleCount > 0; sampleCount--) {
                Thread.sleep(20);
                runOnLoop(() -> {
                    if (!control.isSwitchPending()) {
                        assertThat(readFile("running")).isEqualTo(announcedModel);
                    }
                });
            }
        }
        assertThat(events).contains("running old");
    }

    @Override
    public void onSafePoint(String digest) {
        events.add("safe point " + digest);
    }

    @Override
    public void onModelRunning(String digest) {
        announcedModel = Objects.requireNonNullElse(digest, "none");
        events.add("running " + announcedModel);
    }

    @Override
    public void onModelFailed(String digest) {
        events.add("failed " + digest);
        if (digest.equals(assignment.fallbackDigest())) {
            control.stopSafely("failed");
        } else {
            applyAssignment(new ModelAssignment(assignment.fallbackDigest(), null, null, null));
        }
    }

    @Override
    public void onSwitchStarted(String digest) {
        events.add("started " + digest + " after report " + (reportSocket == null ? 0 : reportSocket.getReportCount()));
    }

    @Override
    public void onSwitchAborted() {
        applyAssignment(new ModelAssignment(assignment.fallbackDigest(), assignment.preloadDigest(), null, null));
    }

    @Override
    public void onSwitchDeclined(String digest) {
        events.add("declined " + digest);
    }

    @Override
    public void onModelDamaged(String digest) {
        events.add("damaged " + digest);
    }

    @Override
    public void onAssignmentConfirmed() {}

    private void startAgent() throws IOException {
        environment =
                new SystemEnvironment(directory.resolve("data"), FakeCluster.AUTHORITY.issueRobotCredentials("robot"));
        eventLoop = new PausableEventLoop(new BootTimeEventLoop(environment.createEventLoop("agent")));
        Path modelDirectory = directory.resolve("models");
        fingerprints = new ModelFingerprints(modelDirectory, environment.getDisk(), Runnable::run, eventLoop);
        Hooks hooks = new Hooks(
                List.of("bash", "./preload"), List.of("bash", "./activate"), List.of("bash", "./stop"), timeoutSeconds);
        control = new HookControlProcess(
                eventLoop,
                new HookRunner(eventLoop, Components.MAIN, hooks, directory, modelDirectory),
                this::checkModel,
                fingerprints,
                Duration.ofMinutes(10));
        control.start(this);
    }

    /** Stops them first, so that none of them sees the death of another. */
    private void killSupervisorsAndWatchdogs() throws Exception {
        Path realDirectory = directory.toRealPath();
        List<String> command = new ArrayList<>(List.of("bash", "-c", "kill -STOP \"$@\"; kill -KILL \"$@\"", "kill"));
        for (ProcessHandle process : ProcessHandle.current().descendants().toList()) {
            Path procDirectory = Path.of("/proc", Long.toString(process.pid()));
            try {
                if (Files.readString(procDirectory.resolve("cmdline")).contains("\0koru-")
                        && Files.readSymbolicLink(procDirectory.resolve("cwd")).equals(realDirectory)) {
                    command.add(Long.toString(process.pid()));
                }
            } catch (IOException exited) {
                // It needs no signal.
            }
        }
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    }

    private void checkModel(String digest, Consumer<Boolean> onResult) {
        try {
            if (!checksBlocked) {
                boolean result = fingerprints.verifyModel(digest, () -> intact);
                eventLoop.execute(() -> onResult.accept(result));
            }
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    private void runModel(String digest) throws Exception {
        startAgent();
        assignModel(digest);
        waitForModel(digest);
    }

    private void runCandidate(String fallback) {
        runOnLoop(() -> applyAssignment(createPermit(fallback, 60_000, 600_000)));
        waitForModel("new");
    }

    private ModelAssignment createPermit(String fallback, long grantMillis, long leaseMillis) {
        long nowMillis = eventLoop.getTimeMillis();
        return new ModelAssignment(
                fallback,
                "new",
                new ModelAssignment.Permit("new", nowMillis + grantMillis, nowMillis + leaseMillis),
                null);
    }

    private void assignModel(String digest) {
        runOnLoop(() -> applyAssignment(new ModelAssignment(digest, null, null, null)));
    }

    private void applyAssignment(ModelAssignment next) {
        assignment = next;
        control.applyAssignment(next);
    }

    private void waitForModel(String expected) {
        waitUntil(() -> callOnLoop(() -> !control.isSwitchPending() && announcedModel.equals(expected)));
        assertThat(readFile("running")).isEqualTo(expected);
    }

    private void waitForFile(String name) {
        waitUntil(() -> Files.exists(directory.resolve(name)));
    }

    static void waitUntil(Callable<Boolean> condition) {
        try {
            for (int attemptCount = 0; !condition.call(); attemptCount++) {
                assertThat(attemptCount).as("attempts to see the condition").isLessThan(3000);
                Thread.sleep(20);
            }
        } catch (Exception e) {
            throw new AssertionError(e);
        }
    }

    private <T> T callOnLoop(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, eventLoop).join();
    }

    private void runOnLoop(Runnable task) {
        CompletableFuture.runAsync(task, eventLoop).join();
    }

    private void writeHook(String name, String body) throws IOException {
        Path temporaryFile = Files.writeString(directory.resolve(name + ".new"), PRELUDE + body + "\n");
        Files.move(temporaryFile, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    }

    private String readFile(String name) {
        try {
            return Files.readString(directory.resolve(name)).strip();
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }
}
