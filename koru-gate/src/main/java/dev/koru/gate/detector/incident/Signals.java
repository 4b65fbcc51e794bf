package dev.koru.gate.detector.incident;

import dev.koru.gate.design.Layout;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Numbers the event streams that the {@link PosteriorDetector} tests: each incident metric except silence and crashes, then their sum. */
public final class Signals {
    private final int[] metrics;
    private final int[] signalsByMetric;

    Signals(Layout layout) {
        metrics = IntStream.range(0, layout.getIncidentMetricCount())
                .filter(metric -> !layout.isAvailability(metric))
                .toArray();
        signalsByMetric = new int[layout.getMetricCount()];
        Arrays.fill(signalsByMetric, -1);
        IntStream.range(0, metrics.length).forEach(signal -> signalsByMetric[metrics[signal]] = signal);
    }

    int getCount() {
        return metrics.length + 1;
    }

    /** Returns the signal that sums all metrics. It is the last, so it also equals their number. */
    public int getSum() {
        return metrics.length;
    }

    /** Returns the signal of {@code metric}, or -1 if it has none. */
    public int findSignal(int metric) {
        return signalsByMetric[metric];
    }

    int getMetric(int signal) {
        return metrics[signal];
    }

    /** Returns the metrics whose events {@code signal} has. The caller must not change the array. */
    public int[] listMetrics(int signal) {
        return signal == getSum() ? metrics : new int[] {metrics[signal]};
    }

    public boolean shareMetric(int signal, int otherSignal) {
        return signal == otherSignal || signal == getSum() || otherSignal == getSum();
    }
}
