package dev.koru.gate.offline;

import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateStep;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Runs a gate every 5 ms on takeovers that rise {@code ratio} times on the candidate, from about 20 s into a stage. A seed has the same
 * takeovers whatever their delay. Robots obey a step after 200 ms.
 */
record DelayedStorm(int cohortCount, int siteCount, double hourlyRate, int stageIndex, double ratio) {
    private static final long TICK_MILLIS = 5;
    private static final long SWITCH_MILLIS = 200;
    private static final long TIMEOUT_MILLIS = 120_000;

    /** The first rollback, {@code delayMillis} after the onset. {@code returnCount} cohorts had got the candidate back by then. */
    record Alarm(long delayMillis, Evidence.Rule rule, long withdrawalMillis, int returnCount) {}

    /** A takeover that is not {@code usual} occurs only on the candidate. */
    private record Takeover(long timeMillis, int robotId, boolean usual) {}

    /** Prints the alarms without and with a delay. The arguments are the record's components, the largest delay, the first seed and the seed count. */
    public static void main(String[] arguments) {
        double[] values =
                Arrays.stream(arguments).mapToDouble(Double::parseDouble).toArray();
        DelayedStorm storm = new DelayedStorm((int) values[0], (int) values[1], values[2], (int) values[3], values[4]);
        for (long seed = (long) values[6]; seed < (long) (values[6] + values[7]); seed++) {
            System.out.println(seed + " " + storm.findAlarm(seed, 0) + " " + storm.findAlarm(seed, (int) values[5]));
        }
    }

    Alarm findAlarm(long seed, int maxDelayMillis) {
        return findAlarm(seed, maxDelayMillis, 0);
    }

    /** If {@code surgeMillis} is positive, the candidate is good: the rise is on both models, and ends after that time. */
    Alarm findAlarm(long seed, int maxDelayMillis, long surgeMillis) {
        StormFleet fleet = new StormFleet(cohortCount, siteCount, hourlyRate, seed);
        OfflineGate gate = new OfflineGate(fleet.cohorts, fleet.cohortIdByRobot, List.of(), StormFleet.START_MILLIS);
        gate.importHistory(fleet.createHistory());
        switchRobots(fleet, gate);
        long startMillis = StormFleet.START_MILLIS + 60_000;
        gate.advanceTime(startMillis);
        gate.start(StormFleet.SPEC, seed);
        while (gate.getSaved().stageIndex() < stageIndex) {
            gate.forceAdvance();
        }
        long[] modelIds = switchRobots(fleet, gate);

        RandomGenerator random = new SplittableRandom(~seed);
        long onsetMillis = startMillis + random.nextLong(17_000, 23_000);
        long endMillis = onsetMillis + surgeMillis + TIMEOUT_MILLIS;
        boolean isSurge = surgeMillis > 0;
        long riseEndMillis = isSurge ? onsetMillis + surgeMillis : endMillis;
        List<Takeover> takeovers = new ArrayList<>();
        for (int robotId = 0; robotId < modelIds.length; robotId++) {
            double rate = fleet.rates[fleet.cohortIdByRobot[robotId]];
            addTakeovers(takeovers, new Takeover(startMillis, robotId, true), rate, endMillis, random);
            addTakeovers(
                    takeovers, new Takeover(onsetMillis, robotId, isSurge), (ratio - 1) * rate, riseEndMillis, random);
        }
        takeovers.replaceAll(takeover -> new Takeover(
                takeover.timeMillis() + random.nextInt(maxDelayMillis + 1), takeover.robotId(), takeover.usual()));
        takeovers.sort(Comparator.comparingLong(Takeover::timeMillis));

        int nextIndex = 0;
        int returnCount = 0;
        long withdrawalMillis = TIMEOUT_MILLIS;
        long switchMillis = Long.MAX_VALUE;
        for (long nowMillis = startMillis; nowMillis < endMillis; nowMillis += TICK_MILLIS) {
            gate.getEvents().advanceTime(nowMillis);
            if (nowMillis >= switchMillis) {
                modelIds = switchRobots(fleet, gate);
                switchMillis = Long.MAX_VALUE;
            }
            for (; nextIndex < takeovers.size() && takeovers.get(nextIndex).timeMillis() <= nowMillis; nextIndex++) {
                Takeover takeover = takeovers.get(nextIndex);
                long modelId = modelIds[takeover.robotId()];
                if (takeover.usual() || modelId == StormFleet.CANDIDATE_MODEL_ID) {
                    gate.getEvents().addIncident(takeover.robotId(), BuiltInMetrics.TAKEOVER, modelId, 0);
                }
            }
            GateStep step = gate.advanceTime(nowMillis).orElseGet(GateStep::getDefaultInstance);
            if (step.getOldArmCohortIdsCount() + step.getRollbacksCount() > 0) {
                withdrawalMillis = Math.min(withdrawalMillis, nowMillis - onsetMillis);
            }
            if (step.getRollbacksCount() > 0) {
                Evidence.Rule rule = step.getRollbacks(0).getEvidence().getRule();
                return new Alarm(nowMillis - onsetMillis, rule, withdrawalMillis, returnCount);
            }
            returnCount += step.getCandidateArmCohortIdsCount() + step.getClearedArmCohortIdsCount();
            if (!step.equals(GateStep.getDefaultInstance())) {
                switchMillis = Math.min(switchMillis, nowMillis + SWITCH_MILLIS + maxDelayMillis / 2);
            }
        }
        return new Alarm(TIMEOUT_MILLIS, Evidence.Rule.RULE_NONE, withdrawalMillis, returnCount);
    }

    /** Adds takeovers like {@code first} after its time. */
    private static void addTakeovers(
            List<Takeover> takeovers, Takeover first, double rate, long endMillis, RandomGenerator random) {
        for (double millis = (double) first.timeMillis() + 1000 * random.nextExponential() / rate;
                millis < (double) endMillis;
                millis += 1000 * random.nextExponential() / rate) {
            takeovers.add(new Takeover(Math.round(millis), first.robotId(), first.usual()));
        }
    }

    /** Returns the models by robot id. */
    private static long[] switchRobots(StormFleet fleet, OfflineGate gate) {
        long[] modelIds = new long[fleet.cohortIdByRobot.length];
        for (int robotId = 0; robotId < modelIds.length; robotId++) {
            modelIds[robotId] = gate.isOnCandidate(fleet.cohortIdByRobot[robotId])
                    ? StormFleet.CANDIDATE_MODEL_ID
                    : StormFleet.OLD_MODEL_ID;
            gate.getEvents().setRobotState(robotId, true, modelIds[robotId]);
        }
        return modelIds;
    }
}
