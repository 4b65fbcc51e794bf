package dev.koru.gate.experiment;

import dev.koru.gate.proto.BetRecord;

/**
 * Operations on the wealth of a set of bets. Its mean is an e-value: by Ville's inequality, fair bets ever raise it to
 * {@code 1 / level} with a probability of at most {@code level}.
 */
public final class Wealth {
    private static final double MAX_LOG_WEALTH = 99;

    private Wealth() {}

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

    /** Returns the logarithm of the e-value over that of {@code 1 / level}. The test is significant at 1. */
    public static double computeProgress(BetRecord test, double level) {
        double eValue = test.getLogWealthList().stream()
                .mapToDouble(logWealth -> Math.exp(Math.max(-MAX_LOG_WEALTH, Math.min(MAX_LOG_WEALTH, logWealth))))
                .average()
                .orElse(1);
        return Math.log(eValue) / -Math.log(level);
    }
}
