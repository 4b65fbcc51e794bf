package dev.koru.gate.experiment;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Bets at each row's first event that the row is a canary, at the odds of the draw given the rows that have had an event before. If the
 * order of the events does not depend on the draw, the payoff is a martingale, and so ever reaches 1 / level with a probability of at most level.
 */
public final class FirstEventBet {
    private final Draw draw;
    private final BitSet omittedRows;
    private final double ratio;
    private final BitSet revealedRows = new BitSet();

    /** By block, how many of its slots can still be the drawn one; 0 once that is known. */
    private final Map<Integer, Integer> openSlotCounts = new HashMap<>();

    private double logPayoff;

    /** The bet is on {@code ratio} times the rate on the canaries, among the draws that picked none of {@code omittedRows}. */
    public FirstEventBet(Draw draw, BitSet omittedRows, double ratio) {
        this.draw = draw;
        this.omittedRows = omittedRows;
        this.ratio = ratio;
    }

    /** Returns the log payoff of one bet on an event that is a canary's with probability {@code canaryShare}. */
    public static double computeLogPayoff(boolean canary, double canaryShare, double ratio) {
        return Math.log((canary ? ratio : 1) / (1 + (ratio - 1) * canaryShare));
    }

    /** Adds the next event, and returns the log payoff of all so far. */
    public double addEvent(int row) {
        int block = draw.findBlock(row);
        int slotCount = openSlotCounts.computeIfAbsent(block, this::countSlots);
        if (slotCount > 1 && !revealedRows.get(row) && !omittedRows.get(row)) {
            revealedRows.set(row);
            double drawnShare = 1.0 / slotCount;
            logPayoff += computeLogPayoff(draw.isCanary(row), draw.isInverted() ? 1 - drawnShare : drawnShare, ratio);
            openSlotCounts.put(block, isDrawn(row) ? 0 : slotCount - 1);
        }
        return logPayoff;
    }

    private int countSlots(int block) {
        int slotCount = draw.getSlotCount(block);
        for (int row = draw.getBlockStart(block); row < draw.getBlockStart(block + 1); row++) {
            if (omittedRows.get(row) && isDrawn(row)) {
                return 0;
            }
            slotCount -= omittedRows.get(row) ? 1 : 0;
        }
        return slotCount;
    }

    private boolean isDrawn(int row) {
        return draw.isCanary(row) != draw.isInverted();
    }
}
