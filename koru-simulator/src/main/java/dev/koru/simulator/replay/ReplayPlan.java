package dev.koru.simulator.replay;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.api.fleet.Selector;
import dev.koru.api.metric.MetricSpec;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.StageSpec;
import dev.koru.controller.api.MetricService;
import dev.koru.controller.gate.GateConversions;
import dev.koru.count.PartitionCounter;
import dev.koru.gate.proto.GateSpec;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.MetricDefinition;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stage that a replay judges. Reports received before its start serve as history.
 *
 * @param model the candidate's digest, or the first 16 hex digits of it
 * @param startTime the start of the stage; by default the first timely report on the candidate
 * @param endTime reports received after this time are ignored
 * @param canaries by default the cohorts with a timely report on the candidate during the stage
 * @param metrics the definitions of the named metrics in the reports
 * @param criticalEvents as in a rollout spec
 */
public record ReplayPlan(
        String model,
        @Nullable Instant startTime,
        @Nullable Instant endTime,
        List<Selector> canaries,
        boolean allowUnwatched,
        @Nullable Long minSoakSeconds,
        @Nullable Double maxFleetRateRatio,
        @Nullable Double maxClassRateRatio,
        List<MetricSpec> metrics,
        List<RolloutSpec.CriticalEvent> criticalEvents) {

    public ReplayPlan {
        Validation.require(
                model.matches("\\p{XDigit}{16}|\\p{XDigit}{64}"),
                "model must be a digest of 64 hex digits or its first 16, but is " + Validation.quote(model));
        Validation.require(
                startTime == null || endTime == null || startTime.isBefore(endTime),
                "start_time must be before end_time");
        Set<String> names = new HashSet<>(
                BuiltInMetrics.ALL.stream().map(MetricDefinition::getName).toList());
        metrics.forEach(metric -> Validation.require(
                names.add(metric.name()),
                "metrics: the name " + Validation.quote(metric.name()) + " is built in or repeated"));
    }

    long getModelId() {
        return Long.parseUnsignedLong(model.substring(0, 16), 16);
    }

    List<MetricDefinition> defineCustomMetrics() {
        return IntStream.range(0, metrics.size())
                .mapToObj(index -> MetricService.toDefinition(metrics.get(index)).toBuilder()
                        .setId(BuiltInMetrics.FIRST_CUSTOM_ID + index)
                        .build())
                .toList();
    }

    /** Returns a spec that begins with the replayed stage. The second is never reached, and keeps the first from certifying by default. */
    GateSpec createSpec(double canaryFraction) {
        List<StageSpec> stages = List.of(
                new StageSpec(
                        100 * canaryFraction, false, minSoakSeconds, null, false, maxFleetRateRatio, maxClassRateRatio),
                StageSpec.of(100, true, null),
                StageSpec.of(100, false, null));
        return GateSpec.newBuilder()
                .setCandidateModelId(getModelId())
                .addAllStages(GateConversions.toGateStages(
                        canaryFraction < 1 ? stages : stages.subList(0, 1), List.of(), List.of()))
                .addAllMetrics(BuiltInMetrics.ALL)
                .addAllMetrics(defineCustomMetrics())
                .addAllCriticalEvents(
                        criticalEvents.stream().map(this::convertEvent).toList())
                .setProbesOff(true)
                .build();
    }

    private GateSpec.CriticalEvent convertEvent(RolloutSpec.CriticalEvent event) {
        return GateSpec.CriticalEvent.newBuilder()
                .setMetric(Stream.concat(BuiltInMetrics.ALL.stream(), defineCustomMetrics().stream())
                        .filter(metric ->
                                metric.getName().equals(event.metric()) && PartitionCounter.countsEvents(metric))
                        .findFirst()
                        .orElseThrow(() -> ApiException.invalid("critical_events: " + Validation.quote(event.metric())
                                + " is no metric of incidents or failures")))
                .setCount(event.count())
                .build();
    }
}
