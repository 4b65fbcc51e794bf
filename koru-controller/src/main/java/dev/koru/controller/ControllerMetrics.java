package dev.koru.controller;

import dev.koru.api.json.Json;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.api.rollout.RolloutState;
import dev.koru.cluster.NodeContext;
import dev.koru.consensus.LogStatus;
import dev.koru.controller.gate.StageTimeouts;
import dev.koru.controller.service.LocalObservation;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.Rollouts;
import dev.koru.controller.state.StoredDocuments;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/**
 * The controller's meters. They read an observation that the replica's event loop refreshes, so a scrape never waits for
 * that loop. Meters of the replicated state have the same value on every replica.
 */
final class ControllerMetrics {
    private static final Duration REFRESH_PERIOD = Duration.ofSeconds(1);

    private final MeterRegistry registry;
    private final List<Gauge> dataAgeGauges = new ArrayList<>();
    private boolean hasDecisionCounters;
    private volatile Optional<LocalObservation> latest = Optional.empty();

    private ControllerMetrics(MeterRegistry registry) {
        this.registry = registry;
    }

    static void start(
            NodeContext context,
            MeterRegistry registry,
            EventLoop eventLoop,
            Supplier<LocalObservation> observer,
            BooleanSupplier catchUp) {
        ControllerMetrics metrics = new ControllerMetrics(registry);
        metrics.registerReplicaMeters();
        metrics.registerPartitionMeters(context.directory().getTopology().getPartitionsCount());
        metrics.registerRolloutMeters(context.environment());
        eventLoop.scheduleRepeating(
                REFRESH_PERIOD, () -> metrics.refreshMeters(observer.get(), catchUp.getAsBoolean()));
    }

    private void refreshMeters(LocalObservation observation, boolean caughtUp) {
        latest = Optional.of(observation);
        if (caughtUp && !hasDecisionCounters) {
            hasDecisionCounters = true;
            registerDecisionCounters();
        }
        registerPartitionMeters(observation.dataAgesMillis().size());
    }

    private void registerReplicaMeters() {
        registerGauge(
                "leader",
                Tags.empty(),
                "1 if this replica leads",
                local -> local.log().isLeader() ? 1 : 0);
        registerGauge(
                "has.leader",
                Tags.empty(),
                "1 if this replica knows a leader",
                local -> local.log().leaderName().isPresent() ? 1 : 0);
        registerGauge(
                "voting",
                Tags.empty(),
                "1 if this replica counts toward majorities",
                local -> local.log().participation() == LogStatus.Participation.ACTIVE ? 1 : 0);
        registerGauge("epoch", Tags.empty(), "The Raft term", local ->
                (double) local.log().term());
        registerGauge("applied.index", Tags.empty(), "The index of the last applied entry", local ->
                (double) local.log().appliedIndex());
    }

    /** A split adds partitions, and a restore can remove them again. */
    private void registerPartitionMeters(int partitionCount) {
        while (dataAgeGauges.size() > partitionCount) {
            registry.remove(dataAgeGauges.remove(dataAgeGauges.size() - 1));
        }
        while (dataAgeGauges.size() < partitionCount) {
            int partitionId = dataAgeGauges.size();
            dataAgeGauges.add(registerGauge(
                    "data.age.seconds",
                    Tags.of("partition", Integer.toString(partitionId)),
                    "The age of a partition's newest scored data",
                    local -> local.dataAgesMillis().stream()
                            .skip(partitionId)
                            .findFirst()
                            .flatMap(ageMillis -> ageMillis)
                            .map(ageMillis -> ageMillis / 1000.0)
                            .orElse(Double.POSITIVE_INFINITY)));
        }
    }

    private void registerRolloutMeters(Environment environment) {
        for (RolloutState state : RolloutState.values()) {
            registerGauge(
                    "rollouts",
                    Tags.of("state", Json.formatEnum(state)),
                    "Rollouts by state",
                    local -> (double) local.state().getRolloutsList().stream()
                            .filter(rollout -> rollout.getState().name().equals(state.name()))
                            .count());
        }
        registerGauge(
                "overdue.rollouts",
                Tags.empty(),
                "Active rollouts whose stage has exceeded its timeout",
                local -> (double) Rollouts.listActive(local.state()).stream()
                        .filter(rollout -> StageTimeouts.isOverdue(
                                rollout, StoredDocuments.readSpec(rollout), environment.getWallTime()))
                        .count());
        registerGauge(
                "canary.robots",
                Tags.empty(),
                "Robots to which an active rollout assigns a candidate",
                local -> Rollouts.listActive(local.state()).stream()
                        .mapToInt(rollout ->
                                Cohorts.countRobots(local.state().getInventory(), Rollouts.getCanaryCohorts(rollout)))
                        .sum());
    }

    /** Before the replica has caught up, the counts rise with the replay of the log, which would look like new decisions. */
    private void registerDecisionCounters() {
        for (DecisionKind kind : DecisionKind.values()) {
            FunctionCounter.builder(
                            "koru.controller.decisions",
                            this,
                            metrics -> metrics.readValue(local -> (double) local.state().getDecisionsList().stream()
                                    .filter(decision ->
                                            decision.getKind().name().equals(kind.name()))
                                    .count()))
                    .tag("kind", Json.formatEnum(kind))
                    .description("Saved decisions by kind")
                    .register(registry);
        }
    }

    private Gauge registerGauge(String name, Tags tags, String description, ToDoubleFunction<LocalObservation> value) {
        return Gauge.builder("koru.controller." + name, () -> readValue(value))
                .tags(tags)
                .description(description)
                .register(registry);
    }

    private double readValue(ToDoubleFunction<LocalObservation> value) {
        return latest.map(value::applyAsDouble).orElse(0.0);
    }
}
