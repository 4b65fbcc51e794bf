package dev.koru.ingest.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.koru.ingest.ReportRow;
import dev.koru.ingest.SummaryRow;
import dev.koru.ingest.TestFleet;
import dev.koru.ingest.encoding.Compression;
import dev.koru.ingest.proto.PartitionConfiguration;
import dev.koru.ingest.proto.PartitionEntry;
import dev.koru.ingest.proto.RobotSnapshot;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.ReportCodec;
import dev.koru.protocol.wire.ActivationLog;
import dev.koru.protocol.wire.CriticalMetric;
import dev.koru.protocol.wire.IncidentContext;
import dev.koru.protocol.wire.IncidentKeyQuery;
import dev.koru.protocol.wire.IncidentPosting;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.RobotStatusQuery;
import dev.koru.protocol.wire.StoredReport;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The timeline of robot 0, whose clock starts at second 1,000. */
class ModelTimelineTest {
    private static final long GOOD = TestFleet.KNOWN_GOOD_ID;
    private static final long CANDIDATE = TestFleet.CANDIDATE_ID;

    private TestPartition partition = new TestPartition();
    private long statusSequence;

    @BeforeEach
    void connectRobot() {
        sendStatus(GOOD, 0);
    }

    @Test
    void hasAModelThatRanOnlyWhileTheRobotWasOffline() {
        partition.clockMillis = 100_000;
        sendStatus(GOOD, 0);

        sendReports(CANDIDATE, 10, 20);
        sendReports(CANDIDATE, 30, 50);
        assertThat(listChanges()).containsExactly(tuple(0L, GOOD), tuple(10L, CANDIDATE), tuple(51L, GOOD));

        sendReports(GOOD, 55, 80);
        assertThat(listChanges()).containsExactly(tuple(0L, GOOD), tuple(10L, CANDIDATE), tuple(55L, GOOD));
    }

    @Test
    void reportsThatPrecedeTheirStatusDateTheChange() {
        partition.clockMillis = 100_000;
        sendReports(CANDIDATE, 40, 80);
        sendStatus(CANDIDATE, 0);

        assertThat(listChanges()).containsExactly(tuple(0L, GOOD), tuple(40L, CANDIDATE));
    }

    /** The agent connects just before its model has loaded, and an outage delays both statuses behind the reports. */
    @Test
    void statusFromJustBeforeASwitchDoesNotInterruptTheReports() {
        partition.clockMillis = 70_000;
        sendReports(CANDIDATE, 40, 65);

        sendStatus(0, 30_000);
        sendStatus(CANDIDATE, 20_000);

        assertThat(listChanges()).containsExactly(tuple(0L, GOOD), tuple(39L, 0L), tuple(40L, CANDIDATE));
    }

    /** The agent restarts without a model, and an outage loses its next status. Level 3 keeps its rule for replay. */
    @ParameterizedTest
    @CsvSource({"3, 47", "4, 37"})
    void backlogThatEndsWithARecentReportDatesTheChange(int featureLevel, long expectedSecond) {
        partition = TestPartition.createAtLevel(featureLevel);
        connectRobot();
        partition.clockMillis = 31_000;
        sendReports(GOOD, 31, 31);
        partition.clockMillis = 33_000;
        sendStatus(0, 0);
        partition.clockMillis = 47_000;
        sendStatus(GOOD, 0);

        sendReports(GOOD, 37, 46);

        assertThat(listChanges()).containsExactly(tuple(0L, GOOD), tuple(33L, 0L), tuple(expectedSecond, GOOD));
    }

    /** The status without a model waited at the gateway, and the one after the load has expired there. */
    @ParameterizedTest
    @CsvSource({"4, 55", "5, 41"})
    void reportsThatOvertookAStatusDateTheReturnOfTheirModel(int featureLevel, long expectedSecond) throws IOException {
        partition = TestPartition.createAtLevel(featureLevel);
        connectRobot();
        partition.clockMillis = 100_000;
        sendReports(GOOD, 80, 88);
        sendReports(GOOD, 41, 60);
        sendReports(GOOD, 61, 79);
        partition.restartFromSnapshot();

        sendStatus(0, 60_000);
        sendStatus(GOOD, 45_000);

        assertThat(listChanges()).containsExactly(tuple(0L, GOOD), tuple(40L, 0L), tuple(expectedSecond, GOOD));
    }

    @Test
    void keepsAStopBetweenReportsThatOvertookItsStatus() {
        partition.clockMillis = 100_000;
        sendReports(GOOD, 20, 39);
        sendReports(GOOD, 61, 88);

        sendStatus(0, 60_000);
        sendStatus(GOOD, 40_000);

        assertThat(listChanges()).containsExactly(tuple(0L, GOOD), tuple(40L, 0L), tuple(60L, GOOD));
    }

    @Test
    void statusFromJustBeforeASwitchDoesNotEndLaterReports() {
        partition.clockMillis = 100_000;
        sendStatus(0, 58_000);

        sendReports(CANDIDATE, 40, 65);

        assertThat(listChanges()).containsExactly(tuple(0L, GOOD), tuple(42L, 0L), tuple(42L, CANDIDATE));
    }

    /** The first status waited 2 s in the socket of a paused partition leader, which its age omits. */
    @Test
    void statusNeverPrecedesAnEarlierOneOfItsBoot() {
        partition.clockMillis = 30_000;
        sendStatus(GOOD, 0);
        sendReports(CANDIDATE, 29, 29);

        sendStatus(CANDIDATE, 1000);

        assertThat(listChanges()).endsWith(tuple(30L, CANDIDATE));
    }

    @Test
    void statusNeverPrecedesAnEarlierOneThatWasRepeatedWithItsTrueAge() {
        partition.clockMillis = 30_000;
        sendStatus(GOOD, 0);
        statusSequence--;
        sendStatus(GOOD, 2000);
        sendReports(CANDIDATE, 29, 29);

        sendStatus(CANDIDATE, 1000);

        assertThat(listChanges()).endsWith(tuple(30L, CANDIDATE));
    }

    @Test
    void reportsThatOvertookThoseOfAnotherModelDateTheReturnOfTheirOwn() {
        partition.clockMillis = 100_000;
        sendReports(GOOD, 67, 88);
        sendReports(CANDIDATE, 50, 66);

        sendStatus(GOOD, 20_000);

        assertThat(listChanges()).containsExactly(tuple(0L, GOOD), tuple(50L, CANDIDATE), tuple(67L, GOOD));
    }

    @Test
    void statusThatWaitedInTheNetworkIsDatedByItsSending() {
        partition.clockMillis = 54_000;
        SummaryRow.Builder frame = TestFleet.createSummaryFrame(0, 2, 0)
                .setStatus(RobotStatus.newBuilder().setSequence(2).setRunningModelId(CANDIDATE));

        partition.applySummaries(1, frame.setStatusDelayMillis(14_000));

        assertThat(listChanges()).containsExactly(tuple(0L, GOOD), tuple(40L, CANDIDATE));
    }

    /** The status of the switch to the candidate has expired at the gateway. */
    @ParameterizedTest
    @CsvSource({"4, 51", "5, 60"})
    void reportsThatWaitedAtTheGatewayDateTheEndOfTheirModel(int featureLevel, long expectedSecond) {
        partition = TestPartition.createAtLevel(featureLevel);
        connectRobot();
        partition.clockMillis = 62_000;
        sendStatus(GOOD, 0);
        sendReports(CANDIDATE, 20, 50);

        for (int second = 53; second < 60; second++) {
            ReportRow.Builder frame = TestFleet.createReportFrame(0, second, 1);
            frame.getBlockBuilder().setModelId(CANDIDATE).setAgeMillis(0);
            partition.applyReports(frame.setWaitMillis((int) partition.clockMillis - 1000 * second));
        }

        assertThat(listChanges()).containsExactly(tuple(0L, GOOD), tuple(20L, CANDIDATE), tuple(expectedSecond, GOOD));
    }

    /** The robot ran the candidate until second 90, and its disk has lost those reports. */
    @Test
    void candidateThatRanOfflineLastsUntilItsRestartAlthoughItsReportsAreLost() {
        sendCanaryStatus(10, false);
        partition.clockMillis = 92_000;

        sendLogOfNextBoot(createPeriod(CANDIDATE, 10, 70));

        assertThat(listChanges()).containsExactly(tuple(0L, GOOD), tuple(10L, CANDIDATE), tuple(71L, GOOD));
        assertThat(findIncidentModelId(60_000)).isEqualTo(CANDIDATE);
    }

    /** The same with an agent of release 9eedafde, which keeps no activation log. */
    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void candidateThatRanOfflineLastsUntilItsRestartWithoutAnActivationLog() {
        sendCanaryStatus(10, false);
        partition.clockMillis = 92_000;

        partition.applySummaries(
                1,
                TestFleet.createSummaryFrame(0, 1, 0)
                        .setBootId(9)
                        .setStatus(RobotStatus.newBuilder()
                                .setSequence(1)
                                .setRunningModelId(GOOD)
                                .setKnownGoodModelId(GOOD)));

        assertThat(listChanges()).hasSize(3).contains(tuple(10L, CANDIDATE));
        assertAll(() -> assertThat(findIncidentModelId(60_000)).isEqualTo(CANDIDATE));
    }

    /** No status has the candidate, and its reports arrive last. */
    @ParameterizedTest
    @CsvSource({"5, 170", "6, 152"})
    void statusBetweenTwoPartsOfABacklogKeepsTheNewerPart(int featureLevel, long expectedSecond) {
        partition = TestPartition.createAtLevel(featureLevel);
        connectRobot();
        partition.clockMillis = 176_000;
        sendReports(GOOD, 152, 169);
        sendStatus(GOOD, 6000);
        sendReports(GOOD, 170, 173);

        sendReports(CANDIDATE, 35, 151);

        assertThat(listChanges()).containsExactly(tuple(0L, GOOD), tuple(35L, CANDIDATE), tuple(expectedSecond, GOOD));
    }

    /** The log clock stands still while all replicas are down, so a frame that waited seems older than the last one. */
    @Test
    void hasAStatusThatWaitedAtAnotherGatewayDuringAnOutage() {
        SummaryRow.Builder frame = TestFleet.createSummaryFrame(0, 2, 0)
                .setStatus(RobotStatus.newBuilder().setSequence(2).setRunningModelId(CANDIDATE));
        partition.applyEntry(PartitionEntry.newBuilder()
                .setEpochMillis(1_060_000)
                .setSummaryBatch(TestFleet.createSummaryBatch(2, frame).setAgeMillis(20_000)));

        assertThat(listChanges()).containsExactly(tuple(0L, GOOD), tuple(40L, CANDIDATE));
    }

    @Test
    void recordsTheModelWithWhichARobotReturnsFromAnotherPartition() throws IOException {
        partition.moveRobot(0, RobotState.NO_COHORT);
        partition.clockMillis = 1000;
        sendStatus(GOOD, 0);
        partition.restartFromSnapshot();
        partition.clockMillis = 100_000;
        partition.moveRobot(0, 0);
        sendStatus(GOOD, 2000);

        assertThat(listChanges()).containsExactly(tuple(0L, GOOD), tuple(100L, GOOD));
    }

    @Test
    void postedIncidentHasTheModelThatAllPartitionsKnow() throws IOException {
        IncidentPosting.Builder posting = IncidentPosting.newBuilder();
        posting.addIncidentsBuilder()
                .setRobotName("robot-0")
                .setMetricName("takeover")
                .setEpochMillis(1_000_000)
                .setFallbackModelId(CANDIDATE);
        partition.applyEntry(PartitionEntry.newBuilder().setIncidentPosting(posting));

        assertThat(partition.readReports()).extracting(StoredReport::getModelId).containsExactly(CANDIDATE);
    }

    /** The robot changes its model while offline. Its spool arrives in order, and the status at any point in between. */
    @RepeatedTest(100)
    void equalsWhatTheRobotRanInAnyOrderOfTheLanes(RepetitionInfo repetition) throws IOException {
        Random random = new Random(repetition.getCurrentRepetition());
        List<Tuple> expected = new ArrayList<>(List.of(tuple(0L, GOOD)));
        List<Runnable> deliveries = new ArrayList<>();
        long modelId = GOOD;
        int second = 1;
        for (int blockIndex = 0; blockIndex < 12; blockIndex++) {
            long blockModelId = random.nextBoolean()
                    ? modelId
                    : List.of(GOOD, CANDIDATE, 7L).get(random.nextInt(3));
            int firstSecond = second;
            int lastSecond = firstSecond + random.nextInt(7, 30);
            deliveries.add(() -> sendReports(blockModelId, firstSecond, lastSecond));
            if (blockModelId != modelId) {
                expected.add(tuple((long) firstSecond, blockModelId));
            }
            modelId = blockModelId;
            second = lastSecond + 1;
        }
        long lastModelId = modelId;
        partition.clockMillis = 1000L * (second + 11);
        deliveries.add(random.nextInt(deliveries.size() + 1), () -> sendStatus(lastModelId, 0));

        for (Runnable delivery : deliveries) {
            delivery.run();
            partition.restartFromSnapshot();
        }

        assertThat(listChanges()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"9000000000, 100", "1, 10"})
    void followsTheRobotAfterAWrongWallClock(long wrongEpochMillis, long expectedSecond) {
        partition.clockMillis = 10_000;
        sendStatus(7, 0);
        SummaryRow.Builder frame = TestFleet.createSummaryFrame(0, ++statusSequence, 0)
                .setStatus(RobotStatus.newBuilder().setSequence(statusSequence).setRunningModelId(CANDIDATE));
        partition.applyEntry(PartitionEntry.newBuilder()
                .setEpochMillis(wrongEpochMillis)
                .setSummaryBatch(TestFleet.createSummaryBatch(1, frame)));
        partition.clockMillis = 100_000;
        sendStatus(GOOD, 0);

        assertThat(listChanges())
                .containsExactly(tuple(0L, GOOD), tuple(10L, 7L), tuple(expectedSecond, CANDIDATE), tuple(100L, GOOD));
    }

    /** The robot got the candidate after second 100, and its wall clock stepped forward by 150 s before its next boot. */
    @Test
    void misdatedReportsOfAnEarlierBootChangeNoEarlierPeriod() throws IOException {
        partition.clockMillis = 100_000;
        sendStatus(GOOD, 0);
        partition.clockMillis = 300_000;

        sendEarlierBootReports(CANDIDATE, 181, 31, 40);
        partition.restartFromSnapshot();
        sendEarlierBootReports(CANDIDATE, 160, 10, 30);

        assertThat(listChanges()).containsExactly(tuple(0L, GOOD));
    }

    /** The robot left the candidate at second 250, and its wall clock stepped by 100 s before its next boot. */
    @ParameterizedTest
    @ValueSource(ints = {150, 350})
    void changeWithoutAConnectionKeepsItsTimeDespiteAStepOfTheWallClock(int misdatedSecond) throws IOException {
        sendCanaryStatus(100, false);
        partition.clockMillis = 400_000;
        // The last acknowledged summary ended at second 99.
        ActivationLog.Contact.Builder contact =
                ActivationLog.Contact.newBuilder().setBootId(TestFleet.BOOT_ID).setSummarySequence(statusSequence - 1);

        sendLogOfNextBoot(
                createPeriod(CANDIDATE, misdatedSecond - 150, misdatedSecond).setContact(contact.setDelayMillis(1000)),
                createPeriod(GOOD, misdatedSecond, misdatedSecond + 20).setContact(contact.setDelayMillis(151_000)));
        partition.restartFromSnapshot();
        sendEarlierBootReports(GOOD, 250, misdatedSecond, misdatedSecond + 20);

        assertThat(listChanges()).endsWith(tuple(100L, CANDIDATE), tuple(250L, GOOD));
    }

    @ParameterizedTest
    @ValueSource(ints = {2000, 4000})
    void changeWithoutAConnectionIsDatedByTheListedEndOfAnUnacknowledgedSummary(int periodMillis) {
        sendCanaryStatus(100, false);
        partition.clockMillis = 400_000;
        // The last acknowledged summary ended one period before second 100.
        ActivationLog.Contact.Builder contact = ActivationLog.Contact.newBuilder()
                .setBootId(TestFleet.BOOT_ID)
                .setSummarySequence(statusSequence - 1)
                .addLaterDelaysMillis(periodMillis)
                .addLaterDelaysMillis(9000);

        sendLogOfNextBoot(
                createPeriod(CANDIDATE, 0, 150).setContact(contact.setDelayMillis(periodMillis)),
                createPeriod(GOOD, 150, 170).setContact(contact.setDelayMillis(150_000 + periodMillis)));

        assertThat(listChanges()).endsWith(tuple(100L, CANDIDATE), tuple(250L, GOOD));
    }

    /** A step forward of the wall clock, with an agent of release 9eedafde, which keeps no activation log. */
    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void changeWithoutAConnectionKeepsItsTimeWithoutAnActivationLog() {
        partition.clockMillis = 100_000;
        sendStatus(CANDIDATE, 0);
        partition.clockMillis = 400_000;

        sendEarlierBootReports(GOOD, 250, 150, 170);

        List<Tuple> changes = listChanges();
        assertAll(() -> assertThat(changes).endsWith(tuple(250L, GOOD)));
    }

    @Test
    void reportsOfAnEarlierBootDateAChangeDuringAnOutageOfThePartition() throws IOException {
        partition.clockMillis = 100_000;
        sendStatus(CANDIDATE, 0);
        partition.clockMillis = 101_000;
        ReportRow.Builder frame = TestFleet.createReportFrame(0, 220, 21).setBootId(9);
        frame.getBlockBuilder().setModelId(GOOD).setAgeMillis(760_000);
        partition.applyEntry(PartitionEntry.newBuilder().setEpochMillis(2_000_000));
        partition.restartFromSnapshot();

        partition.applyEntry(PartitionEntry.newBuilder()
                .setEpochMillis(2_000_000)
                .setReportBatch(TestFleet.createReportBatch(frame)));

        assertThat(listChanges()).endsWith(tuple(220L, GOOD));
    }

    @Test
    void candidateEndsWhenItsAgentStops() {
        sendCanaryStatus(10, false);
        sendCanaryStatus(50, true);

        assertThat(listChanges()).endsWith(tuple(10L, CANDIDATE), tuple(51L, GOOD));
    }

    /** The agent dies at {@code lastSecond}, and the next one reports without a model from second 295. */
    @ParameterizedTest
    @ValueSource(ints = {50, 90})
    void candidateEndsWithTheLastEvidenceOfAKilledAgent(int lastSecond) throws IOException {
        sendCanaryStatus(10, false);
        partition.clockMillis = 50_000;
        partition.applySummaries(1, TestFleet.createSummaryFrame(0, ++statusSequence, 0));
        partition.clockMillis = 300_000;
        partition.applySummaries(
                1,
                TestFleet.createSummaryFrame(0, 1, 0)
                        .setBootId(9)
                        .setStatus(RobotStatus.newBuilder().setSequence(1).setKnownGoodModelId(GOOD)));
        partition.restartFromSnapshot();
        ReportRow.Builder frame = TestFleet.createReportFrame(0, 1, 3).setBootId(9);
        frame.getBlockBuilder().setBootId(9).setModelId(0).setAgeMillis(3000);
        partition.applyReports(frame);

        sendEarlierBootReports(CANDIDATE, 50, 50, lastSecond);

        assertThat(listChanges()).endsWith(tuple(10L, CANDIDATE), tuple(lastSecond + 1L, GOOD), tuple(295L, 0L));
    }

    /** The last frame of the canary is from second 50, and it loses its power before the next one. */
    @ParameterizedTest
    @CsvSource({"51, true", "55, true", "56, false"})
    void incidentJustAfterTheLastEvidenceOfAKilledAgentHasTheCandidate(int incidentSecond, boolean expectedCandidate) {
        sendCanaryStatus(10, false);
        partition.clockMillis = 50_000;
        partition.applySummaries(1, TestFleet.createSummaryFrame(0, ++statusSequence, 0));
        partition.clockMillis = 300_000;
        partition.applySummaries(
                1,
                TestFleet.createSummaryFrame(0, 1, 0)
                        .setBootId(9)
                        .setStatus(RobotStatus.newBuilder().setSequence(1).setKnownGoodModelId(GOOD)));
        IncidentKeyQuery.Builder query = IncidentKeyQuery.newBuilder();
        query.addIncidentsBuilder().setRobotName("robot-0").setEpochMillis(1_000_000 + 1000L * incidentSecond);

        assertThat(partition.stateMachine.getQueries().describeIncidents(query.build()))
                .extracting(IncidentContext::getModelId)
                .containsExactly(expectedCandidate ? CANDIDATE : GOOD);
    }

    /** The robot enters the candidate at 10.5 s, and leaves it at 20.5 s. */
    @ParameterizedTest
    @CsvSource({"9999, false", "10600, true", "20400, true", "21000, false"})
    void incidentInTheSecondOfAChangeHasTheCandidate(int incidentMillis, boolean expectedCandidate) {
        sendStatusAt(10_500, CANDIDATE, GOOD);
        sendStatusAt(20_500, GOOD, GOOD);

        assertThat(findIncidentModelId(incidentMillis)).isEqualTo(expectedCandidate ? CANDIDATE : GOOD);
    }

    /** The robot got its grant at 10 s, and lost its link before the next frame. */
    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void incidentOfARobotThatWentOfflineAtItsSwitchHasTheCandidate() {
        sendStatusAt(10_000, GOOD, GOOD);
        partition.clockMillis = 40_000;
        partition.applySummaries(1);

        long postedModelId = findIncidentModelId(30_000);

        sendReports(CANDIDATE, 11, 39);
        assertThat(findIncidentModelId(30_000)).isEqualTo(CANDIDATE);
        assertAll(() -> assertThat(postedModelId).isEqualTo(CANDIDATE));
    }

    @Test
    void incidentJustBeforeACrashHasTheCrashedModel() {
        sendStatusAt(10_500, 0, GOOD);
        sendStatusAt(15_500, CANDIDATE, GOOD);
        sendStatusAt(20_500, 0, GOOD);
        sendStatusAt(20_700, GOOD, GOOD);

        assertThat(List.of(10_400, 11_000, 20_400, 21_000))
                .extracting(this::findIncidentModelId)
                .containsExactly(GOOD, 0L, CANDIDATE, GOOD);
    }

    @Test
    void criticalEventJustBeforeACrashKeepsItsModelAfterThePromotion() {
        sendStatusAt(10_500, CANDIDATE, GOOD);
        sendStatusAt(20_500, GOOD, GOOD);
        sendStatusAt(40_500, CANDIDATE, CANDIDATE);
        PartitionConfiguration promoted = partition.stateMachine.getQueries().getConfiguration().toBuilder()
                .addCriticalMetrics(CriticalMetric.newBuilder()
                        .setModelId(CANDIDATE)
                        .setCount(1)
                        .setPromoted(true))
                .build();
        partition.applyEntry(
                PartitionEntry.newBuilder().setConfiguration(Compression.compress(promoted.toByteString())));

        assertThat(List.of(10_600, 20_400))
                .extracting(this::findIncidentModelId)
                .containsOnly(CANDIDATE);
    }

    @ParameterizedTest
    @CsvSource({"129, 120000, true", "131, 120000, false", "131, 0, true"})
    void incidentOfAnOfflineCanaryHasTheCandidateUntilItsLeaseEnds(
            int incidentSecond, int leaseMillis, boolean expectedCandidate) {
        sendCanaryStatus(10, false);
        partition.clockMillis = 200_000;
        partition.applySummaries(1);
        IncidentKeyQuery.Builder query = IncidentKeyQuery.newBuilder().setLeaseMillis(leaseMillis);
        query.addIncidentsBuilder().setRobotName("robot-0").setEpochMillis(1_000_000 + 1000L * incidentSecond);

        assertThat(partition.stateMachine.getQueries().describeIncidents(query.build()))
                .extracting(IncidentContext::getModelId)
                .containsExactly(expectedCandidate ? CANDIDATE : GOOD);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaseEndsTheCandidateOfAReturnedRobotUntilItsSpoolHasArrived(boolean hasPartitionOutage) {
        sendStatusAt(10_000, CANDIDATE, GOOD);
        int outageMillis = hasPartitionOutage ? 189_000 : 0;
        partition.wallClockErrorMillis = outageMillis;
        partition.clockMillis = 200_000L - outageMillis;
        partition.applySummaries(1);
        List<Integer> incidentMillis = List.of(129_000, 135_000, 150_000);
        assertThat(incidentMillis).extracting(this::findIncidentModelId).containsExactly(CANDIDATE, GOOD, GOOD);

        sendStatusAt(201_000 - outageMillis, GOOD, GOOD);
        assertThat(incidentMillis).extracting(this::findIncidentModelId).containsExactly(CANDIDATE, GOOD, GOOD);

        // The robot finished a task after its lease.
        ReportRow.Builder frame = TestFleet.createReportFrame(0, 11, 130);
        frame.getBlockBuilder().setModelId(CANDIDATE).setAgeMillis(61_000);
        partition.applyReports(frame);
        assertThat(incidentMillis).extracting(this::findIncidentModelId).containsExactly(CANDIDATE, CANDIDATE, GOOD);
    }

    /** A run of the old model is too short for a status. Its one report and the candidate's first one end at the given times. */
    @ParameterizedTest
    @CsvSource({
        "20100, 20300, false",
        "20100, 20300, true",
        "20900, 21100, false",
        "20900, 21100, true",
        "21010, 20990, false",
        "19900, 20100, false",
        "19900, 20100, true"
    })
    void runWithoutAStatusDoesNotEndTheModelOfTheLatestStatus(int oldMillis, int newMillis, boolean newestFirst) {
        sendStatusAt(10_000, 0, GOOD);
        sendStatusAt(newMillis, CANDIDATE, GOOD);
        partition.clockMillis = 21_200;

        if (newestFirst) {
            sendReport(CANDIDATE, 2, newMillis);
        }
        sendReport(GOOD, 1, oldMillis);
        for (int index = newestFirst ? 1 : 0; index < 10; index++) {
            partition.clockMillis = 21_200 + 1000L * index;
            sendReport(CANDIDATE, 2 + index, newMillis + 1000 * index);
        }

        assertThat(List.of(22_000, 30_000))
                .extracting(this::findIncidentModelId)
                .containsOnly(CANDIDATE);
    }

    /** The collision that ended the candidate is reported under it, after the status of the old model. */
    @Test
    void reportOfACrashedModelDoesNotEndTheModelOfTheLatestStatus() {
        sendStatusAt(10_000, CANDIDATE, GOOD);
        sendStatusAt(20_000, GOOD, GOOD);
        partition.clockMillis = 22_000;

        sendReport(CANDIDATE, 1, 21_000);
        sendReport(GOOD, 2, 22_000);

        assertThat(findIncidentModelId(30_000)).isEqualTo(GOOD);
    }

    /** A rewrite costs many times the rest of a block, so a queue would make itself longer. */
    @ParameterizedTest
    @CsvSource({"0, 1", "2500, 1", "9500, 1", "60000, 1", "2500, 10"})
    void delayedBlocksExtendTheEvidenceWithoutRewritingTheTimeline(int waitMillis, int intervalSeconds)
            throws IOException {
        partition.clockMillis = 100_000;
        sendDelayedBlock(1, intervalSeconds, 2500);
        RobotSnapshot initial = readRobotSnapshot();

        for (int sequence = 3; sequence < 40; sequence += 2) {
            sendDelayedBlock(sequence, intervalSeconds, waitMillis);
        }
        partition.restartFromSnapshot();

        assertThat(readRobotSnapshot().getModelChanges()).isEqualTo(initial.getModelChanges());
        RobotStatusQuery query = RobotStatusQuery.newBuilder()
                .addRobotIds(0)
                .setLimit(1)
                .setIncludeSpooledModels(true)
                .build();
        assertThat(partition.getRobots().getStatuses(query).getRobots(0).getLastEvidenceEpochSecondsList())
                .containsExactly(1100L + 40L * intervalSeconds);
    }

    /** Sends two reports, each of which ends {@code intervalSeconds} times its sequence number after second 100. */
    private void sendDelayedBlock(int firstSequence, int intervalSeconds, int waitMillis) {
        long endMillis = 100_000 + 1000L * intervalSeconds * (firstSequence + 1);
        partition.clockMillis = Math.max(partition.clockMillis, endMillis + waitMillis);
        ReportRow.Builder frame = TestFleet.createReportFrame(0, firstSequence, 2);
        frame.getBlockBuilder()
                .setReports(ReportCodec.encode(
                        Collections.nCopies(2, new HealthReport(1000 * intervalSeconds, true, 0, 0, 0, 0, 0))));
        partition.applyReports(frame.setWaitMillis((int) (partition.clockMillis - endMillis)));
    }

    private RobotSnapshot readRobotSnapshot() throws IOException {
        return RobotSnapshot.parseFrom(PartitionState.readSnapshot(new ByteArrayInputStream(partition.writeSnapshot()))
                .robots
                .captureRobots()
                .get(0)
                .getBytes());
    }

    @Test
    void modelBetweenTwoStartsWithoutContactLastsUntilTheSecond() {
        partition.clockMillis = 100_000;
        sendStatus(0, 0);
        partition.clockMillis = 140_000;

        partition.applySummaries(
                1,
                TestFleet.createSummaryFrame(0, 1, 0)
                        .setBootId(9)
                        .setStatus(RobotStatus.newBuilder()
                                .setSequence(1)
                                .setKnownGoodModelId(GOOD)
                                .setActivationLog(
                                        ActivationLog.newBuilder().addPeriods(createPeriod(GOOD, 102, 107)))));

        assertThat(listChanges()).endsWith(tuple(102L, GOOD), tuple(140L, 0L));
    }

    @Test
    void keepsTheLastChanges() {
        for (int index = 1; index <= 200; index++) {
            partition.clockMillis = 1000L * index;
            sendStatus(index % 2 == 0 ? GOOD : CANDIDATE, 0);
        }

        assertThat(listChanges()).hasSize(ModelTimeline.MAX_CHANGE_COUNT).endsWith(tuple(200L, GOOD));
    }

    private void sendStatus(long modelId, int waitMillis) {
        statusSequence++;
        partition.applySummaries(
                1,
                TestFleet.createSummaryFrame(0, statusSequence, 0)
                        .setWaitMillis(waitMillis)
                        .setStatus(RobotStatus.newBuilder()
                                .setSequence(statusSequence)
                                .setRunningModelId(modelId)));
    }

    private ActivationLog.Period.Builder createPeriod(long modelId, int firstSecond, int lastSecond) {
        return ActivationLog.Period.newBuilder()
                .setModelId(modelId)
                .setAgeMillis(partition.clockMillis - 1000L * firstSecond)
                .setDurationMillis(1000L * (lastSecond - firstSecond));
    }

    private void sendLogOfNextBoot(ActivationLog.Period.Builder... periods) {
        ActivationLog.Builder log = ActivationLog.newBuilder();
        List.of(periods).forEach(log::addPeriods);
        partition.applySummaries(
                1,
                TestFleet.createSummaryFrame(0, 1, 0)
                        .setBootId(9)
                        .setStatus(RobotStatus.newBuilder()
                                .setSequence(1)
                                .setRunningModelId(GOOD)
                                .setKnownGoodModelId(GOOD)
                                .setActivationLog(log)));
    }

    private void sendStatusAt(int clockMillis, long modelId, long knownGoodModelId) {
        partition.clockMillis = clockMillis;
        partition.applySummaries(
                1,
                TestFleet.createSummaryFrame(0, ++statusSequence, 0)
                        .setStatus(RobotStatus.newBuilder()
                                .setSequence(statusSequence)
                                .setRunningModelId(modelId)
                                .setKnownGoodModelId(knownGoodModelId)));
    }

    private void sendReport(long modelId, int sequence, int endMillis) {
        ReportRow.Builder frame = TestFleet.createReportFrame(0, sequence, 1);
        frame.getBlockBuilder().setModelId(modelId).setAgeMillis(partition.clockMillis - endMillis);
        partition.applyReports(frame);
    }

    private long findIncidentModelId(int incidentMillis) {
        IncidentKeyQuery.Builder query = IncidentKeyQuery.newBuilder().setLeaseMillis(120_000);
        query.addIncidentsBuilder().setRobotName("robot-0").setEpochMillis(1_000_000 + incidentMillis);
        return partition
                .stateMachine
                .getQueries()
                .describeIncidents(query.build())
                .get(0)
                .getModelId();
    }

    private void sendCanaryStatus(int second, boolean stopping) {
        partition.clockMillis = 1000L * second;
        partition.applySummaries(
                1,
                TestFleet.createSummaryFrame(0, ++statusSequence, 0)
                        .setStatus(RobotStatus.newBuilder()
                                .setSequence(statusSequence)
                                .setRunningModelId(CANDIDATE)
                                .setKnownGoodModelId(GOOD)
                                .setStopping(stopping)));
    }

    /** Sends one report for each second, from the spool of the next boot. */
    private void sendEarlierBootReports(long modelId, int firstSequence, int firstSecond, int lastSecond) {
        ReportRow.Builder frame = TestFleet.createReportFrame(0, firstSequence, lastSecond - firstSecond + 1);
        frame.getBlockBuilder()
                .setModelId(modelId)
                .setScorable(true)
                .setAgeMillis(partition.clockMillis - 1000L * lastSecond);
        partition.applyReports(frame.setBootId(9));
    }

    /** Sends one report for each second. Its sequence number is that second. */
    private void sendReports(long modelId, int firstSecond, int lastSecond) {
        ReportRow.Builder frame = TestFleet.createReportFrame(0, firstSecond, lastSecond - firstSecond + 1);
        frame.getBlockBuilder().setModelId(modelId).setAgeMillis(partition.clockMillis - 1000L * lastSecond);
        partition.applyReports(frame);
    }

    private List<Tuple> listChanges() {
        RobotStatusQuery query = RobotStatusQuery.newBuilder()
                .addRobotIds(0)
                .setLimit(1)
                .setIncludeModelChanges(true)
                .build();
        return partition.getRobots().getStatuses(query).getRobots(0).getModelChangesList().stream()
                .map(change -> tuple(change.getEpochSeconds() - 1000, change.getModelId()))
                .toList();
    }
}
