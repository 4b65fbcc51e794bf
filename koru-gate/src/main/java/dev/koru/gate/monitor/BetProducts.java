package dev.koru.gate.monitor;

import dev.koru.gate.proto.RolloutSnapshot;
import dev.koru.gate.stats.Bets;
import java.util.Arrays;
import java.util.function.DoubleConsumer;

/** The cumulative likelihood ratio of each bet. A logarithm is taken only when a product nears the range of doubles. */
final class BetProducts {
    private static final double MAX_FACTOR = 1e100;

    private final Bets bets;
    private final double[] logarithms;
    private final double[] factors;

    BetProducts(Bets bets) {
        this.bets = bets;
        logarithms = new double[bets.getCount()];
        factors = new double[bets.getCount()];
        Arrays.fill(factors, 1);
    }

    void addEvent(boolean onCanary, double canaryShare) {
        for (int bet = 0; bet < factors.length; bet++) {
            factors[bet] *= bets.computeFactor(bet, onCanary, canaryShare);
            if (factors[bet] > MAX_FACTOR || factors[bet] < 1 / MAX_FACTOR) {
                logarithms[bet] += StrictMath.log(factors[bet]);
                factors[bet] = 1;
            }
        }
    }

    /** Passes the log likelihood ratio of each bet to {@code consumer}. */
    void forEachScore(DoubleConsumer consumer) {
        for (int bet = 0; bet < factors.length; bet++) {
            consumer.accept(logarithms[bet] + Math.log(factors[bet]));
        }
    }

    RolloutSnapshot.Product saveState() {
        RolloutSnapshot.Product.Builder state = RolloutSnapshot.Product.newBuilder();
        Arrays.stream(logarithms).forEach(state::addLogarithms);
        Arrays.stream(factors).forEach(state::addFactors);
        return state.build();
    }

    void restoreState(RolloutSnapshot.Product state) {
        Arrays.setAll(logarithms, state::getLogarithms);
        Arrays.setAll(factors, state::getFactors);
    }
}
