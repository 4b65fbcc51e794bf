package dev.koru.controller.model;

import dev.koru.api.rollout.RolloutPlan;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.Lineages;
import dev.koru.controller.state.Models;
import dev.koru.protocol.DownloadRates;
import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.ReleaseFile;
import dev.koru.transfer.Listings;
import dev.koru.transfer.ModelStore;
import java.io.IOException;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Bounds what a rollout sends over each site's uplink. It omits unchanged files, and ignores compression. Methods block. */
public record TransferEstimator(ModelStore store) {
    /** Assumed for a site without a download rate. */
    private static final long DEFAULT_BYTES_PER_SECOND = 100_000_000 / 8;

    /** The robots that need the same files. */
    private record Group(String knownGoodDigest, String hardwareRevision) {}

    /** Returns the transfer to {@code cohortIds} at the site that needs longest. */
    public RolloutPlan.Transfer estimateTransfer(ControllerState state, ModelManifest model, BitSet cohortIds) {
        FleetTable table = state.getInventory().getTable();
        Set<String> cachedSites = Cohorts.findCacheCohorts(state).stream()
                .mapToObj(cohortId -> Cohorts.getSite(table, cohortId).getName())
                .collect(Collectors.toSet());
        Map<String, Map<Group, Integer>> robotCountsBySite = new TreeMap<>();
        Cohorts.subtract(cohortIds, Cohorts.findCacheCohorts(state)).stream()
                .forEach(cohortId -> robotCountsBySite
                        .computeIfAbsent(Cohorts.getSite(table, cohortId).getName(), site -> new HashMap<>())
                        .merge(
                                getGroup(state, cohortId),
                                state.getInventory().getCohortRobotCounts(cohortId),
                                Integer::sum));
        Map<Group, Map<String, Long>> filesByGroup = new HashMap<>();
        return robotCountsBySite.entrySet().stream()
                .map(site -> {
                    Map<String, Long> distinctFiles = new HashMap<>();
                    long allRobotsBytes = 0;
                    long maxRobotBytes = 0;
                    for (Map.Entry<Group, Integer> group : site.getValue().entrySet()) {
                        Map<String, Long> files =
                                filesByGroup.computeIfAbsent(group.getKey(), key -> listNewFiles(state, model, key));
                        if (cachedSites.contains(site.getKey())) {
                            distinctFiles.putAll(files);
                        }
                        allRobotsBytes += sumSizes(files) * group.getValue();
                        maxRobotBytes = Math.max(maxRobotBytes, sumSizes(files));
                    }
                    long uplinkBytes = cachedSites.contains(site.getKey()) ? sumSizes(distinctFiles) : allRobotsBytes;
                    long limit = DownloadRates.getBytesPerSecond(state.getSettings(), site.getKey());
                    long rate = limit == 0 ? DEFAULT_BYTES_PER_SECOND : limit;
                    return new RolloutPlan.Transfer(
                            site.getKey(), maxRobotBytes, uplinkBytes, rate, limit == 0, (double) uplinkBytes / rate);
                })
                .max(Comparator.comparingDouble(RolloutPlan.Transfer::seconds))
                .orElse(new RolloutPlan.Transfer("", 0, 0, DEFAULT_BYTES_PER_SECOND, true, 0));
    }

    private static Group getGroup(ControllerState state, int cohortId) {
        return new Group(
                Lineages.findKnownGood(Lineages.getLineage(state.getLineages(), cohortId))
                        .map(promotion -> promotion.getDigest())
                        .orElse(""),
                state.getInventory().getTable().getCohorts(cohortId).getHardwareRevision());
    }

    private Map<String, Long> listNewFiles(ControllerState state, ModelManifest model, Group group) {
        Map<String, Long> files = listFiles(model, group.hardwareRevision());
        if (!group.knownGoodDigest().isEmpty()) {
            ModelManifest knownGood =
                    Models.getModel(state, group.knownGoodDigest()).getManifest();
            files.keySet()
                    .removeAll(listFiles(knownGood, group.hardwareRevision()).keySet());
        }
        return files;
    }

    private Map<String, Long> listFiles(ModelManifest model, String hardwareRevision) {
        List<ReleaseFile> selected = Releases.selectFiles(model, hardwareRevision);
        Map<String, Long> sizes = new HashMap<>();
        try {
            Listings.visitFiles(
                    store,
                    model.toBuilder().clearFiles().addAllFiles(selected).build(),
                    file -> sizes.put(file.getDigest(), file.getSizeBytes()));
        } catch (IOException listingMissing) {
            selected.forEach(summary -> sizes.put(summary.getDigest(), summary.getSizeBytes()));
        }
        return sizes;
    }

    private static long sumSizes(Map<String, Long> sizes) {
        return sizes.values().stream().mapToLong(Long::longValue).sum();
    }
}
