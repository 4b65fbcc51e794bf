package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.api.MutationContext;
import dev.koru.api.Validation;
import dev.koru.api.model.DownloadApi;
import dev.koru.api.model.ModelDownloads;
import dev.koru.api.model.ModelInfo;
import dev.koru.api.model.PrefetchRequest;
import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.proto.ChangePrefetches;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.PrefetchRecord;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.ComponentStates;
import dev.koru.controller.state.DesiredStates;
import dev.koru.controller.state.Models;
import dev.koru.controller.state.Prefetches;
import dev.koru.controller.state.StoredDocuments;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.CohortDownloads;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.RobotStatusQuery;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Schedules the robots' downloads, and reports their progress. */
public final class DownloadService implements DownloadApi {
    private final RequestExecutor requests;
    private final PartitionCaller partitions;

    public DownloadService(RequestExecutor requests, PartitionCaller partitions) {
        this.requests = requests;
        this.partitions = partitions;
    }

    @Override
    public CompletableFuture<ModelInfo> prefetchModel(MutationContext context, String model, PrefetchRequest request) {
        Command.Builder command =
                requests.createCommand(context, "model.prefetch", model, StoredDocuments.formatAuditDetail(request));
        return requests.checkAndSave(command, state -> command.setChangePrefetches(createChange(state, model, request)))
                .thenApply(state -> ModelService.describeModel(Models.getModel(state, model)));
    }

    @Override
    public CompletableFuture<ModelDownloads> getDownloads(String model) {
        return requests.readState()
                .thenApply(state -> ComponentStates.selectByModel(state, model))
                .thenCompose(state -> {
                    checkSupport(state, "the progress of downloads");
                    String digest = Models.getModel(state, model).getManifest().getDigest();
                    Assignments assignments = DesiredStates.buildAssignments(state);
                    BitSet cohortIds = Cohorts.toSet(listRobotCohorts(state).stream()
                            .filter(cohortId -> storesModel(DesiredStates.getState(assignments, cohortId), digest)));
                    return new RobotStatusReader(partitions, state, assignments)
                            .queryOwnPartitions(
                                    cohortIds,
                                    RobotStatusQuery.newBuilder().setDownloadModelId(ModelDigests.toModelId(digest)))
                            .thenApply(
                                    page -> sumSites(state, assignments, digest, cohortIds, page.getDownloadsList()));
                });
    }

    static void checkSupport(ControllerState state, String subject) {
        if (!FeatureLevels.supportsDownloadControl(state.getSettings())) {
            throw ApiException.conflict(subject + " needs feature level 7; upgrade every node first");
        }
    }

    private ChangePrefetches createChange(ControllerState state, String model, PrefetchRequest request) {
        checkSupport(state, "a prefetch");
        BitSet cohortIds = listRobotCohorts(state);
        if (request.selector() != null) {
            cohortIds.and(Cohorts.selectCohorts(state.getInventory(), request.selector()));
        }
        Validation.require(!cohortIds.isEmpty(), "the selector matches no robots");
        PrefetchRecord.Builder prefetch = PrefetchRecord.newBuilder()
                .setDigest(Models.getModel(state, model).getManifest().getDigest())
                .addAllCohortIds(Cohorts.toList(cohortIds));
        if (request.cancel()) {
            return ChangePrefetches.newBuilder().setCancelled(prefetch).build();
        }
        if (request.window() != null) {
            prefetch.getWindowBuilder()
                    .setStart(request.window().start())
                    .setEnd(request.window().end())
                    .setTimeZone(request.window().timeZone());
        }
        prefetch.setPaused(Prefetches.isOutsideWindow(prefetch.build(), requests.getWallTime()));
        return ChangePrefetches.newBuilder().setAdded(prefetch).build();
    }

    private static BitSet listRobotCohorts(ControllerState state) {
        return Cohorts.subtract(Cohorts.findOccupied(state.getInventory()), Cohorts.findCacheCohorts(state));
    }

    private static boolean storesModel(DesiredState desired, String digest) {
        return isAssigned(desired, digest)
                || desired.getScheduledPrefetch().getDigest().equals(digest);
    }

    private static boolean isAssigned(DesiredState desired, String digest) {
        return Stream.of(desired.getKnownGood(), desired.getCandidate(), desired.getPrefetch())
                .anyMatch(model -> model.getDigest().equals(digest));
    }

    private static ModelDownloads sumSites(
            ControllerState state,
            Assignments assignments,
            String digest,
            BitSet cohortIds,
            List<CohortDownloads> counts) {
        Map<Integer, CohortDownloads> countsByCohort = new HashMap<>();
        counts.forEach(count -> countsByCohort.put(count.getCohortId(), count));
        Sum total = new Sum();
        Map<String, Sum> sumsBySite = new TreeMap<>();
        cohortIds.stream().forEach(cohortId -> {
            DesiredState desired = DesiredStates.getState(assignments, cohortId);
            String site =
                    Cohorts.getSite(state.getInventory().getTable(), cohortId).getName();
            for (Sum sum : List.of(total, sumsBySite.computeIfAbsent(site, name -> new Sum()))) {
                sum.addCohort(
                        state.getInventory().getCohortRobotCounts(cohortId),
                        countsByCohort.getOrDefault(cohortId, CohortDownloads.getDefaultInstance()),
                        desired.getScheduledPrefetchPaused() && !isAssigned(desired, digest));
            }
        });
        return new ModelDownloads(
                total.describeSite(""),
                sumsBySite.entrySet().stream()
                        .map(site -> site.getValue().describeSite(site.getKey()))
                        .sorted(Comparator.comparingInt(ModelDownloads.Site::percent))
                        .toList());
    }

    private static final class Sum {
        private int robotCount;
        private int readyCount;
        private int downloadingCount;
        private int failingCount;
        private int pausedCount;
        private long percentSum;
        private long remainingSeconds;

        void addCohort(int cohortRobotCount, CohortDownloads counts, boolean paused) {
            robotCount += cohortRobotCount;
            readyCount += counts.getReadyCount();
            percentSum += counts.getPercentSum();
            failingCount += counts.getFailingCount();
            if (paused) {
                pausedCount += Math.max(0, cohortRobotCount - counts.getReadyCount() - counts.getFailingCount());
            } else {
                downloadingCount += counts.getDownloadingCount();
                remainingSeconds = Math.max(remainingSeconds, counts.getRemainingSeconds());
            }
        }

        ModelDownloads.Site describeSite(String name) {
            return new ModelDownloads.Site(
                    name,
                    robotCount,
                    readyCount,
                    downloadingCount,
                    failingCount,
                    pausedCount,
                    (int) Math.min(100, percentSum / Math.max(1, robotCount)),
                    remainingSeconds == 0 ? null : remainingSeconds);
        }
    }
}
