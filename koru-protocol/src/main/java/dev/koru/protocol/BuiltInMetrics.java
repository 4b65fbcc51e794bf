package dev.koru.protocol;

import dev.koru.protocol.wire.MetricDefinition;
import dev.koru.protocol.wire.MetricDefinition.Kind;
import java.util.List;

/** The metric definitions that every cluster has. Their ids are part of the stored formats. */
public final class BuiltInMetrics {
    public static final int TAKEOVER = 0;
    public static final int STUCK = 1;
    public static final int SAFETY_STOP = 2;
    public static final int PICK_FAILURE = 3;

    /** A working robot stopped reporting. */
    public static final int SILENCE = 4;

    /** The control process crashed, failed to load the model, or left it after a local failure. */
    public static final int CRASH = 5;

    /** Successful picks per working time. */
    public static final int THROUGHPUT = 6;

    /** The share of the reported time that was spent working. */
    public static final int WORKING_SHARE = 7;

    public static final int FIRST_CUSTOM_ID = 8;

    /** Indexed by id. */
    public static final List<MetricDefinition> ALL = List.of(
            createDefinition(TAKEOVER, "takeover", "events", Kind.KIND_INCIDENTS, false),
            createDefinition(STUCK, "stuck", "events", Kind.KIND_INCIDENTS, false),
            createDefinition(SAFETY_STOP, "safety_stop", "events", Kind.KIND_INCIDENTS, false),
            createDefinition(PICK_FAILURE, "pick_failure", "picks", Kind.KIND_FAILURES, false),
            createDefinition(SILENCE, "silence", "events", Kind.KIND_INCIDENTS, false),
            createDefinition(CRASH, "crash", "events", Kind.KIND_INCIDENTS, false),
            createDefinition(THROUGHPUT, "throughput", "picks", Kind.KIND_COMPLETIONS, true),
            createDefinition(WORKING_SHARE, "working_share", "share", Kind.KIND_VALUES, true));

    private BuiltInMetrics() {}

    /** Returns whether robots report the events of {@code metric}. The servers derive those of silences and crashes. */
    public static boolean hasReportedEvents(MetricDefinition metric) {
        return (metric.getKind() == Kind.KIND_INCIDENTS || metric.getKind() == Kind.KIND_FAILURES)
                && metric.getId() != SILENCE
                && metric.getId() != CRASH;
    }

    private static MetricDefinition createDefinition(
            int id, String name, String unit, Kind kind, boolean lowerIsWorse) {
        return MetricDefinition.newBuilder()
                .setId(id)
                .setName(name)
                .setUnit(unit)
                .setKind(kind)
                .setLowerIsWorse(lowerIsWorse)
                .build();
    }
}
