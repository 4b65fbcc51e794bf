package dev.koru.count;

import dev.koru.count.proto.CountUpdate;
import dev.koru.protocol.Components;
import dev.koru.protocol.wire.ComponentModel;
import dev.koru.protocol.wire.RobotCounters;
import dev.koru.protocol.wire.RobotGauges;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * A controller's {@link FleetCounts} of each component. They count the same reports, each by the models of its component. Only
 * crashes and stops belong to one. Not thread-safe.
 */
public final class ComponentCounts {
    private final FleetCounts main = new FleetCounts();
    private final Map<String, FleetCounts> countsByComponent = new TreeMap<>(Map.of(Components.MAIN, main));

    /** Returns the counts of the component with the wire name {@code component}, as a view that stays current. */
    public FleetCounts getCounts(String component) {
        return countsByComponent.computeIfAbsent(component, absent -> {
            FleetCounts added = new FleetCounts();
            added.advanceTime(main.getTimeMillis());
            added.setSkippedMillis(main.getSkippedMillis());
            added.setUnverifiedMillis(main.getUnverifiedMillis());
            added.setUnreportedMillis(main.unreportedMillis);
            return added;
        });
    }

    public void forEach(Consumer<FleetCounts> action) {
        countsByComponent.values().forEach(action);
    }

    /** See {@link FleetCounts#replacesProvisionalCounts}. */
    public boolean replacesProvisionalCounts(CountUpdate update) {
        return main.replacesProvisionalCounts(update)
                || update.getComponentUpdatesMap().entrySet().stream()
                        .anyMatch(entry -> getCounts(entry.getKey()).replacesProvisionalCounts(entry.getValue()));
    }

    /** See {@link FleetCounts#setGeneration} and {@link FleetCounts#applyUpdate(int, CountUpdate, long, long)}. */
    public void applyUpdate(int partitionId, long generation, CountUpdate update, long nowMillis, long ageMillis) {
        main.setGeneration(partitionId, generation);
        main.applyUpdate(partitionId, update, nowMillis, ageMillis);
        update.getComponentUpdatesMap().forEach((component, part) -> {
            FleetCounts counts = getCounts(component);
            counts.setGeneration(partitionId, generation);
            counts.applyUpdate(
                    partitionId,
                    part.toBuilder()
                            .addAllRobotCounters(update.getRobotCountersList())
                            .addAllScoredReports(update.getScoredReportsList())
                            .build(),
                    nowMillis,
                    ageMillis);
        });
    }

    /** See {@link FleetCounts#addCounters}. The counters count for those of their models whose ids {@code modelFilter} accepts. */
    public void addCounters(RobotCounters counters, long transitMillis, LongPredicate modelFilter) {
        if (modelFilter.test(counters.getModelId())) {
            main.addCounters(counters, transitMillis);
        }
        for (ComponentModel model : counters.getComponentModelsList()) {
            // The name is a robot's, so it adds no component.
            FleetCounts counts = countsByComponent.get(model.getComponent());
            if (counts != null && modelFilter.test(model.getModelId())) {
                counts.addCounters(
                        counters.toBuilder().setModelId(model.getModelId()).build(), transitMillis);
            }
        }
    }

    /** See {@link FleetCounts#setGatewayGauges}. Crashes count only on the models whose ids {@code modelFilter} accepts. */
    public void setGatewayGauges(String gatewayName, RobotGauges gauges, LongPredicate modelFilter) {
        countsByComponent.forEach((component, counts) -> {
            RobotGauges own = component.equals(Components.MAIN)
                    ? gauges
                    : gauges.getComponentGaugesOrDefault(component, RobotGauges.getDefaultInstance());
            RobotGauges.Builder accepted =
                    own.toBuilder().setShardIndex(gauges.getShardIndex()).clearCrashes();
            own.getCrashesList().stream()
                    .filter(crashes -> modelFilter.test(crashes.getModelId()))
                    .forEach(accepted::addCrashes);
            counts.setGatewayGauges(gatewayName, accepted.build());
        });
    }
}
