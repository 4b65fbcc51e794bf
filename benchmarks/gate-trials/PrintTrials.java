import dev.koru.simulator.evaluation.GateTrial;
import dev.koru.simulator.evaluation.TrialResult;
import dev.koru.simulator.evaluation.TrialRunner;
import dev.koru.simulator.scenario.Scenario;
import dev.koru.simulator.scenario.ScenarioLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.stream.LongStream;

/**
 * Prints one CSV row per trial, in the order of the seeds. It also runs on the libraries of 9eedafde, so that two gates meet
 * the same fleets and harms. Arguments: SCENARIO FIRST_SEED FLEET_COUNT TRIALS_PER_FLEET [KEY=VALUE...]
 */
public final class PrintTrials {
    private PrintTrials() {}

    public static void main(String[] arguments) throws Exception {
        Scenario scenario = ScenarioLoader.load(Path.of(arguments[0]), List.of(arguments).subList(4, arguments.length));
        long firstSeed = Long.parseLong(arguments[1]);
        int trialCount = Integer.parseInt(arguments[3]);
        ExecutorService executor = ForkJoinPool.commonPool();
        List<Future<List<String>>> fleets = LongStream.range(firstSeed, firstSeed + Integer.parseInt(arguments[2]))
                .mapToObj(seed -> executor.submit(() -> runFleet(scenario, seed, trialCount)))
                .toList();
        System.out.println("trial,false_rollback,held,switches,old_model_time,stage_1,promotion,excess,cut,revert,escaped");
        for (Future<List<String>> fleet : fleets) {
            fleet.get().forEach(System.out::println);
        }
    }

    private static List<String> runFleet(Scenario scenario, long seed, int trialCount) {
        return new TrialRunner(seed, trialCount, trialCount, () -> {})
                .runTrials(
                        List.of(scenario),
                        setup -> formatRow(setup.model().getRunSeed(), GateTrial.startTrial(setup).finishTrial()))
                .get(0);
    }

    private static String formatRow(long runSeed, TrialResult result) {
        TrialResult.Harm harm = result.harm();
        return "%016x,%d,%d,%s,%s,%s,%s,%s".formatted(
                runSeed,
                result.hasFalseRollback() ? 1 : 0,
                !result.promoted() && result.rollbacks().isEmpty() ? 1 : 0,
                result.costs().switchesPerRobot(),
                result.costs().probeTimeFraction() == null ? "" : result.costs().probeTimeFraction(),
                result.passSeconds().isEmpty() ? "" : result.passSeconds().get(0),
                result.fullExposureSeconds(),
                harm == null
                        ? ",,,"
                        : "%s,%s,%s,%d".formatted(
                                harm.excessIncidents(), harm.cutSeconds(), harm.revertSeconds(), harm.escaped() ? 1 : 0));
    }
}
