package dev.koru.http;

import dev.koru.api.ControllerApi;
import dev.koru.api.fleet.ComponentQuery;
import dev.koru.api.model.ModelInfo;
import dev.koru.api.robot.RobotCounts;
import dev.koru.api.robot.RobotCountsQuery;
import dev.koru.api.rollout.RolloutProgress;
import dev.koru.api.rollout.RolloutProgress.RevertState;
import dev.koru.api.rollout.RolloutStatus;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Publishes the status and progress of each rollout, and the robots of each site, as gauges, on the leader only. */
final class RolloutMetrics {
    private static final Logger LOGGER = LoggerFactory.getLogger(RolloutMetrics.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** A robot that never returns keeps its rollback unconfirmed for good, so a scrape reads only some such rollouts. */
    private static final int MAX_RECHECK_COUNT = 8;

    /**
     * A rollback whose unreverted robots hold no lease.
     *
     * @param expiredRobotIds those that last reported the rollout's model
     * @param unlistedCount those that the progress does not name, and that may have reported it too
     */
    private record DormantRollback(long revision, Set<String> expiredRobotIds, int unlistedCount) {
        static DormantRollback of(RolloutStatus rollout, RolloutProgress progress) {
            List<RolloutProgress.DivergentRobot> listed = progress.divergentRobots().stream()
                    .limit(progress.unrevertedCount())
                    .toList();
            return new DormantRollback(
                    rollout.revision(),
                    listed.stream()
                            // The counts of the sites omit retired robots.
                            .filter(robot -> robot.observedModel() != null
                                    && rollout.modelDigest().startsWith(robot.observedModel())
                                    && !robot.condition().equals("retired"))
                            .map(RolloutProgress.DivergentRobot::robotId)
                            .collect(Collectors.toSet()),
                    progress.unrevertedCount() - listed.size());
        }
    }

    private final ControllerApi controller;
    private final PrometheusMeterRegistry registry;
    /** By rollout id, the revision at which every robot had confirmed its rollbacks. That is final, so it is not read again. */
    private final Map<String, Long> confirmedRevisions = new HashMap<>();

    /** Likewise for rollbacks that only absent robots have not confirmed, in the order of their last reads. */
    private final Map<String, DormantRollback> dormantRollbacks = new LinkedHashMap<>();

    private final Map<String, MultiGauge> gauges = new HashMap<>();
    private final Map<String, List<MultiGauge.Row<?>>> rows = new HashMap<>();

    RolloutMetrics(ControllerApi controller, PrometheusMeterRegistry registry) {
        this.controller = controller;
        this.registry = registry;
    }

    /**
     * Returns all of the registry's metrics. A gauge that cannot be read now is omitted, never left at an old value.
     *
     * @param showsNames if false, rollouts have their ids, and sites are numbered in the order of their names
     */
    synchronized String scrapeMetrics(boolean showsNames) {
        rows.values().forEach(List::clear);
        CompletableFuture<List<RobotCounts>> sites = controller.robots().countRobots(new RobotCountsQuery(null));
        CompletableFuture<List<ModelInfo>> models = controller.models().listModels();
        CompletableFuture<List<RobotCounts>> otherCounts = models.thenCompose(this::countOtherComponents);
        Optional<List<RolloutStatus>> rollouts = readValue(controller.rollouts().listRollouts());
        rollouts.ifPresent(statuses -> {
            Set<String> unreadDigests = addRollouts(statuses, showsNames ? RolloutStatus::name : RolloutStatus::id);
            readValue(models)
                    .filter(infos -> infos.stream()
                            .filter(ModelInfo::recalled)
                            .allMatch(model -> model.baseline() || !unreadDigests.contains(model.digest())))
                    .flatMap(infos -> readValue(sites.thenCombine(otherCounts, RolloutMetrics::concatenate))
                            .map(counts -> countUnregisteredRecalledRobots(infos, counts)
                                    + infos.stream()
                                            .filter(ModelInfo::recalled)
                                            .mapToInt(model -> countRecalledRobots(model, statuses, counts))
                                            .sum()))
                    .ifPresent(count -> addValue("koru.recall.unreverted.robots", Tags.empty(), count));
        });
        List<RobotCounts> counts = readValue(sites).orElse(List.of());
        Map<String, Integer> otherStuckCounts = readValue(otherCounts).orElse(List.of()).stream()
                .collect(Collectors.toMap(RobotCounts::site, RobotCounts::stuckCount, Math::max));
        for (int index = 0; index < counts.size(); index++) {
            addSite(
                    counts.get(index),
                    otherStuckCounts.getOrDefault(counts.get(index).site(), 0),
                    Tags.of("site", showsNames ? counts.get(index).site() : "#" + (index + 1)));
        }
        rows.forEach((name, values) -> gauges.computeIfAbsent(
                        name, key -> MultiGauge.builder(key).register(registry))
                .register(values, true));
        return registry.scrape();
    }

    /** Returns the sites once for each component of {@code models} other than "main". */
    private CompletableFuture<List<RobotCounts>> countOtherComponents(List<ModelInfo> models) {
        return models.stream()
                .filter(model -> !model.deleted() || model.recalled())
                .map(ModelInfo::component)
                .filter(component -> !component.equals(ComponentQuery.MAIN_NAME))
                .distinct()
                .map(component -> controller.robots().countRobots(new RobotCountsQuery(null, component)))
                .reduce(
                        CompletableFuture.completedFuture(List.of()),
                        (first, second) -> first.thenCombine(second, RolloutMetrics::concatenate));
    }

    private static List<RobotCounts> concatenate(List<RobotCounts> first, List<RobotCounts> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    /** Returns the digests of the rollouts whose progress could not be read. */
    private Set<String> addRollouts(List<RolloutStatus> rollouts, Function<RolloutStatus, String> labeler) {
        Map<RolloutStatus, CompletableFuture<RolloutProgress>> progressReads = new HashMap<>();
        dormantRollbacks
                .keySet()
                .removeAll(dormantRollbacks.keySet().stream()
                        .limit(MAX_RECHECK_COUNT)
                        .toList());
        for (RolloutStatus rollout : rollouts) {
            if (rollout.state().isActive()) {
                addActiveRollout(rollout, Tags.of("rollout", labeler.apply(rollout)));
            }
            if (mayHavePendingRobots(rollout)) {
                progressReads.put(
                        rollout,
                        controller
                                .rollouts()
                                .getProgress(rollout.id())
                                .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
            }
        }
        progressReads.forEach((rollout, read) -> readValue(read).ifPresent(progress -> {
            if (progress.revertConfirmed()) {
                confirmedRevisions.put(rollout.id(), rollout.revision());
            } else if (progress.computeRevertState() != RevertState.PENDING
                    && !rollout.state().isActive()) {
                dormantRollbacks.put(rollout.id(), DormantRollback.of(rollout, progress));
            }
            Tags tags = Tags.of("rollout", labeler.apply(rollout));
            addValue("koru.rollout.desired.robots", tags, progress.desiredCandidateCount());
            addValue("koru.rollout.observed.robots", tags, progress.observedCandidateCount());
            addValue("koru.rollout.unreverted.robots", tags, progress.countPendingReverts());
        }));
        Set<String> unreadDigests = progressReads.entrySet().stream()
                .filter(entry -> entry.getValue().isCompletedExceptionally())
                .map(entry -> entry.getKey().modelDigest())
                .collect(Collectors.toSet());
        addFlag("koru.rollout.gauges.complete", Tags.empty(), unreadDigests.isEmpty());
        return unreadDigests;
    }

    private boolean mayHavePendingRobots(RolloutStatus rollout) {
        return rollout.state().isActive()
                || (rollout.rolledBackCohortCount() > 0
                        && confirmedRevisions.getOrDefault(rollout.id(), 0L) != rollout.revision()
                        && findDormantRollback(rollout).isEmpty());
    }

    private Optional<DormantRollback> findDormantRollback(RolloutStatus rollout) {
        return Optional.ofNullable(dormantRollbacks.get(rollout.id()))
                .filter(rollback -> rollback.revision() == rollout.revision());
    }

    /**
     * Counts the robots that last reported the recalled {@code model}. Unless that is a baseline, it omits the robots whose
     * lease has expired, and is 0 while the gauge of one of the model's rollouts counts pending reverts.
     */
    private int countRecalledRobots(ModelInfo model, List<RolloutStatus> allRollouts, List<RobotCounts> sites) {
        List<RolloutStatus> rollouts = allRollouts.stream()
                .filter(rollout -> !model.baseline() && rollout.modelDigest().equals(model.digest()))
                .toList();
        if (rollouts.stream().anyMatch(this::mayHavePendingRobots)) {
            return 0;
        }
        int reportedCount = sites.stream()
                .flatMap(site -> site.models().stream())
                .filter(count -> model.digest().equals(count.digest()))
                .mapToInt(RobotCounts.ModelCount::robotCount)
                .sum();
        Set<String> expiredRobotIds = new HashSet<>();
        for (RolloutStatus rollout : rollouts) {
            Optional<DormantRollback> rollback = findDormantRollback(rollout);
            rollback.ifPresent(dormant -> expiredRobotIds.addAll(dormant.expiredRobotIds()));
            reportedCount -= rollback.map(DormantRollback::unlistedCount).orElse(0);
        }
        return Math.max(0, reportedCount - expiredRobotIds.size());
    }

    /** Counts the robots on recalled models whose registration a restore has lost. No other unregistered model has a digest. */
    private static int countUnregisteredRecalledRobots(List<ModelInfo> models, List<RobotCounts> sites) {
        Set<String> registeredDigests = models.stream().map(ModelInfo::digest).collect(Collectors.toSet());
        return sites.stream()
                .flatMap(site -> site.models().stream())
                .filter(count -> count.digest() != null && !registeredDigests.contains(count.digest()))
                .mapToInt(RobotCounts.ModelCount::robotCount)
                .sum();
    }

    private void addActiveRollout(RolloutStatus rollout, Tags tags) {
        addValue("koru.rollout.stage", tags, rollout.stage());
        addValue("koru.rollout.rolled.back.cohorts", tags, rollout.rolledBackCohortCount());
        addValue(
                "koru.rollout.data.age.seconds",
                tags,
                rollout.dataAgeMillis() == null ? Double.POSITIVE_INFINITY : rollout.dataAgeMillis() / 1000.0);
        addFlag("koru.rollout.overdue", tags, rollout.overdue());
        addFlag("koru.rollout.awaiting.approval", tags, rollout.awaitingApproval());
    }

    /** A robot can be stuck in several components, so the gauge is that of the worst. */
    private void addSite(RobotCounts site, int otherStuckCount, Tags tags) {
        addValue("koru.site.connected.robots", tags, site.connectedCount());
        addValue("koru.site.offline.robots", tags, site.offlineCount());
        addValue("koru.site.stuck.robots", tags, Math.max(site.stuckCount(), otherStuckCount));
    }

    private void addFlag(String name, Tags tags, boolean value) {
        addValue(name, tags, value ? 1 : 0);
    }

    private void addValue(String name, Tags tags, Number value) {
        rows.computeIfAbsent(name, key -> new ArrayList<>()).add(MultiGauge.Row.of(tags, value));
    }

    private static <T> Optional<T> readValue(CompletableFuture<T> read) {
        return read.thenApply(Optional::of)
                .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(failure -> {
                    LOGGER.debug("Omitting gauges", failure);
                    return Optional.empty();
                })
                .join();
    }
}
