package dev.koru.simulator.measurement;

import static java.util.Objects.requireNonNull;

import dev.koru.simulator.wire.RobotEvent;
import dev.koru.simulator.wire.RobotHistory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Collects how the order of one rollback reached each robot. Times are on the reference clock. Thread-safe. */
final class PhaseCollector {
    private static final int LAST_ROBOT_COUNT = 10;

    private record Revert(int robotIndex, long startMillis, long deliveryMillis, String gateway, boolean standby) {}

    private final long orderMillis;
    private final RobotLocator locator;
    private final List<Revert> reverts = new ArrayList<>();

    PhaseCollector(long orderMillis, RobotLocator locator) {
        this.orderMillis = orderMillis;
        this.locator = locator;
    }

    /** Attributes the revert to the first order or directive that withdrew {@code modelId} after it was activated. */
    void addRevert(RobotHistory robot, long modelId, long activationMillis, long startMillis) {
        RobotEvent delivery = robot.getEventsList().stream()
                .filter(event -> event.getTimeMillis() >= activationMillis && event.getTimeMillis() <= startMillis)
                .filter(event -> withdrawsModel(event, modelId))
                .findFirst()
                .orElse(RobotEvent.getDefaultInstance());
        Revert revert = new Revert(
                robot.getRobotIndex(),
                startMillis,
                delivery.getTimeMillis(),
                delivery.getGatewayName().intern(),
                delivery.getStandby());
        synchronized (this) {
            reverts.add(revert);
        }
    }

    /** Returns null if no robot has reverted. {@code originEpochMillis} is the wall time at time 0. */
    synchronized @Nullable RevertPhases createPhases(
            @Nullable Long onsetMillis, @Nullable Long evidenceMillis, long savedMillis, long originEpochMillis) {
        if (reverts.isEmpty()) {
            return null;
        }
        Map<String, Distribution> workers = groupReverts(revert -> locator.getWorkerName(revert.robotIndex()));
        return new RevertPhases(
                originEpochMillis + orderMillis,
                onsetMillis == null || evidenceMillis == null ? null : evidenceMillis - onsetMillis,
                evidenceMillis == null ? null : orderMillis - evidenceMillis,
                onsetMillis == null ? null : orderMillis - onsetMillis,
                savedMillis - orderMillis,
                summarizeReverts(reverts),
                requireNonNull(
                        Distribution.summarizeValues(workers.values().stream().mapToLong(Distribution::last))),
                (int) reverts.stream().filter(Revert::standby).count(),
                workers,
                groupReverts(Revert::gateway),
                reverts.stream()
                        .sorted(Comparator.comparingLong(Revert::startMillis).reversed())
                        .limit(LAST_ROBOT_COUNT)
                        .map(this::describeRobot)
                        .toList());
    }

    private static boolean withdrawsModel(RobotEvent event, long modelId) {
        return event.hasDirective()
                ? event.getDirective().getCandidateModelId() != modelId
                        && event.getDirective().getKnownGoodModelId() != modelId
                : event.getOrder().getModelId() == modelId;
    }

    private Map<String, Distribution> groupReverts(Function<Revert, String> getKey) {
        Map<String, Distribution> groups = new LinkedHashMap<>();
        reverts.stream().collect(Collectors.groupingBy(getKey)).entrySet().stream()
                .map(group -> Map.entry(group.getKey(), summarizeReverts(group.getValue())))
                .sorted(Comparator.comparingLong(group -> -group.getValue().last()))
                .forEach(group -> groups.put(group.getKey(), group.getValue()));
        return groups;
    }

    private Distribution summarizeReverts(List<Revert> group) {
        return requireNonNull(
                Distribution.summarizeValues(group.stream().mapToLong(revert -> revert.startMillis() - orderMillis)));
    }

    private RevertPhases.LastRobot describeRobot(Revert revert) {
        return new RevertPhases.LastRobot(
                locator.layout().getRobotName(revert.robotIndex()),
                locator.getSiteName(revert.robotIndex()),
                locator.getWorkerName(revert.robotIndex()),
                revert.gateway(),
                revert.standby(),
                revert.gateway().isEmpty() ? null : revert.deliveryMillis() - orderMillis,
                revert.startMillis() - orderMillis);
    }
}
