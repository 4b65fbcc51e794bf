package dev.koru.gate.offline;

import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateStep;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Gives the same takeovers to gates that receive them with different delays. Each gate runs every 5 ms. */
final class DelayedStorm {
    private static final long TICK_MILLIS = 5;
    private static final long TIMEOUT_MILLIS = 120_000;

    /** The first rollback, {@code delayMillis} after the onset of the harm. */
    record Alarm(long delayMillis, Evidence.Rule rule) {}

    private record Takeover(long timeMillis, int robotId) {}

    private DelayedStorm() {}

    /** Prints the alarms without and with a delay. The arguments are the stage index, rate ratio, largest delay, first seed and seed count. */
    public static void main(String[] arguments) {
        int stageIndex = Integer.parseInt(arguments[0]);
        double ratio = Double.parseDouble(arguments[1]);
        for (int index = 0; index < Integer.parseInt(arguments[4]); index++) {
            long seed = Long.parseLong(arguments[3]) + index;
            Alarm reference = findAlarm(seed, stageIndex, ratio, 0);
            Alarm delayed = findAlarm(seed, stageIndex, ratio, Integer.parseInt(arguments[2]));
            System.out.printf(
                    "%d %d %s %d %s%n",
                    seed, reference.delayMillis(), reference.rule(), delayed.delayMillis(), delayed.rule());
        }
    }

    /** Runs 2,500 cohorts whose canaries have {@code ratio} times the takeovers from about 20 s into a stage. */
    static Alarm findAlarm(long seed, int stageIndex, double ratio, int maxDelayMillis) {
        StormFleet fleet = new StormFleet(2500, seed);
        OfflineGate gate = new OfflineGate(fleet.cohorts, fleet.cohortIdByRobot, List.of(), StormFleet.START_MILLIS);
        gate.importHistory(fleet.createHistory());
        switchRobots(fleet, gate);
        long startMillis = StormFleet.START_MILLIS + 60_000;
        gate.advanceTime(startMillis);
        gate.start(StormFleet.SPEC, seed);
        while (gate.getSaved().stageIndex() < stageIndex) {
            gate.forceAdvance();
        }
        switchRobots(fleet, gate);

        RandomGenerator random = new SplittableRandom(~seed);
        long onsetMillis = startMillis + random.nextLong(17_000, 23_000);
        long endMillis = onsetMillis + TIMEOUT_MILLIS;
        List<Takeover> takeovers = new ArrayList<>();
        for (int robotId = 0; robotId < fleet.cohortIdByRobot.length; robotId++) {
            int cohortId = fleet.cohortIdByRobot[robotId];
            double rate = fleet.rates[cohortId];
            addTakeovers(takeovers, robotId, rate, startMillis, onsetMillis, random);
            addTakeovers(
                    takeovers,
                    robotId,
                    rate * (gate.isOnCandidate(cohortId) ? ratio : 1),
                    onsetMillis,
                    endMillis,
                    random);
        }
        takeovers.replaceAll(takeover ->
                new Takeover(takeover.timeMillis() + random.nextInt(maxDelayMillis + 1), takeover.robotId()));
        takeovers.sort(Comparator.comparingLong(Takeover::timeMillis));

        int nextIndex = 0;
        for (long nowMillis = startMillis; nowMillis < endMillis; nowMillis += TICK_MILLIS) {
            gate.getEvents().advanceTime(nowMillis);
            for (; nextIndex < takeovers.size() && takeovers.get(nextIndex).timeMillis() <= nowMillis; nextIndex++) {
                int robotId = takeovers.get(nextIndex).robotId();
                gate.getEvents().addIncident(robotId, BuiltInMetrics.TAKEOVER, getModelId(fleet, gate, robotId), 0);
            }
            Optional<GateStep> step = gate.advanceTime(nowMillis);
            if (step.isPresent() && step.get().getRollbacksCount() > 0) {
                return new Alarm(
                        nowMillis - onsetMillis,
                        step.get().getRollbacks(0).getEvidence().getRule());
            }
            step.ifPresent(saved -> switchRobots(fleet, gate));
        }
        return new Alarm(TIMEOUT_MILLIS, Evidence.Rule.RULE_NONE);
    }

    private static void addTakeovers(
            List<Takeover> takeovers,
            int robotId,
            double rate,
            long fromMillis,
            long toMillis,
            RandomGenerator random) {
        for (long timeMillis = fromMillis + Math.round(1000 * random.nextExponential() / rate);
                timeMillis < toMillis;
                timeMillis += Math.round(1000 * random.nextExponential() / rate)) {
            takeovers.add(new Takeover(timeMillis, robotId));
        }
    }

    private static void switchRobots(StormFleet fleet, OfflineGate gate) {
        for (int robotId = 0; robotId < fleet.cohortIdByRobot.length; robotId++) {
            gate.getEvents().setRobotState(robotId, true, getModelId(fleet, gate, robotId));
        }
    }

    private static long getModelId(StormFleet fleet, OfflineGate gate, int robotId) {
        return gate.isOnCandidate(fleet.cohortIdByRobot[robotId])
                ? StormFleet.CANDIDATE_MODEL_ID
                : StormFleet.OLD_MODEL_ID;
    }
}
