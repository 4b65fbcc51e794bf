package dev.koru.gate.experiment;

import dev.koru.gate.proto.BetRecord;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * Operations on the wealth of a set of bets. Its mean is an e-value: by Ville's inequality, fair bets ever raise it to
 * {@code 1 / level} with a probability of at most {@code level}.
 */
public final class EProcess {
    private static final double MAX_LOG_WEALTH = 99;

    private EProcess() {}

    public static BetRecord createTest(int scope, int metric) {
        return BetRecord.newBuilder().setScope(scope).setMetric(metric).build();
    }

    /** Returns {@code test} with the wealth of each bet multiplied by its payoff. */
    public static BetRecord addPayoffs(BetRecord test, double[] logPayoffs) {
        BetRecord.Builder next = test.toBuilder().clearLogWealth();
        for (int bet = 0; bet < logPayoffs.length; bet++) {
            next.addLogWealth(logPayoffs[bet] + (bet < test.getLogWealthCount() ? test.getLogWealth(bet) : 0));
        }
        return next.build();
    }

    /** Returns each bet's log payoff if its stake is divided equally among several fair variants. */
    public static double[] averagePayoffs(List<double[]> logPayoffsByVariant) {
        return IntStream.range(0, logPayoffsByVariant.get(0).length)
                .mapToDouble(bet -> computeLogMean(logPayoffsByVariant.stream().mapToDouble(payoffs -> payoffs[bet])))
                .toArray();
    }

    /** Returns the logarithm of the e-value over that of {@code 1 / level}. The test is significant at 1. */
    public static double computeProgress(BetRecord test, double level) {
        return computeLogMean(test.getLogWealthList().stream().mapToDouble(Double::doubleValue)) / -Math.log(level);
    }

    private static double computeLogMean(DoubleStream logarithms) {
        return Math.log(logarithms
                .map(logarithm -> Math.exp(Math.max(-MAX_LOG_WEALTH, Math.min(MAX_LOG_WEALTH, logarithm))))
                .average()
                .orElse(1));
    }
}
