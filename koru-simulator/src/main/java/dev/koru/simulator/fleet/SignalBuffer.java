package dev.koru.simulator.fleet;

import java.util.Arrays;

/** Sorts one time window of events from many sites by second, without allocating per event. Not thread-safe. */
final class SignalBuffer implements SiteListener {
    // A signal is (robotIndex << CODE_BITS | code). Codes below WORKING are metrics; a state's code is odd if true.
    private static final int CODE_BITS = 4;
    private static final int WORKING = 8;
    private static final int LINK_UP = 10;
    private static final int FROZEN = 12;
    private static final int CRASH = 14;

    private final int[][] signalsBySecond;
    private final int[] signalCounts;
    private int windowStartSecond;

    SignalBuffer(int windowSeconds) {
        signalsBySecond = new int[windowSeconds][16];
        signalCounts = new int[windowSeconds];
    }

    void startWindow(int startSecond) {
        windowStartSecond = startSecond;
    }

    void drainSecond(int second, SiteListener target) {
        int slot = second - windowStartSecond;
        long timeMillis = (second + 1) * 1_000L;
        for (int index = 0; index < signalCounts[slot]; index++) {
            int robotIndex = signalsBySecond[slot][index] >>> CODE_BITS;
            int code = signalsBySecond[slot][index] & ((1 << CODE_BITS) - 1);
            boolean state = (code & 1) != 0;
            switch (code & ~1) {
                case WORKING -> target.onWorkingChanged(timeMillis, robotIndex, state);
                case LINK_UP -> target.onLinkChanged(timeMillis, robotIndex, state);
                case FROZEN -> target.onFrozenChanged(timeMillis, robotIndex, state);
                case CRASH -> target.onCrash(timeMillis, robotIndex);
                default -> target.onIncident(timeMillis, robotIndex, code);
            }
        }
        signalCounts[slot] = 0;
    }

    @Override
    public void onIncident(long timeMillis, int robotIndex, int metric) {
        addSignal(timeMillis, robotIndex, metric);
    }

    @Override
    public void onWorkingChanged(long timeMillis, int robotIndex, boolean working) {
        addSignal(timeMillis, robotIndex, working ? WORKING + 1 : WORKING);
    }

    @Override
    public void onLinkChanged(long timeMillis, int robotIndex, boolean linkUp) {
        addSignal(timeMillis, robotIndex, linkUp ? LINK_UP + 1 : LINK_UP);
    }

    @Override
    public void onFrozenChanged(long timeMillis, int robotIndex, boolean frozen) {
        addSignal(timeMillis, robotIndex, frozen ? FROZEN + 1 : FROZEN);
    }

    @Override
    public void onCrash(long timeMillis, int robotIndex) {
        addSignal(timeMillis, robotIndex, CRASH);
    }

    private void addSignal(long timeMillis, int robotIndex, int code) {
        int slot = Math.min((int) (timeMillis / 1_000) - windowStartSecond, signalCounts.length - 1);
        if (signalCounts[slot] == signalsBySecond[slot].length) {
            signalsBySecond[slot] = Arrays.copyOf(signalsBySecond[slot], 2 * signalCounts[slot]);
        }
        signalsBySecond[slot][signalCounts[slot]++] = (robotIndex << CODE_BITS) | code;
    }
}
