package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.Labels;
import dev.koru.api.Validation;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.api.fleet.Spellings;
import dev.koru.cluster.SitePartitions;
import dev.koru.controller.proto.CohortLabels;
import dev.koru.controller.proto.Inventory;
import dev.koru.controller.proto.InventoryFragment;
import dev.koru.controller.state.Cohorts;
import dev.koru.protocol.wire.FleetChange;
import dev.koru.protocol.wire.FleetTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The difference between the saved inventory and an import, as log entries of bounded size. */
final class InventoryDiff {
    /** Ids are never reused, so the limits include retired robots and empty cohorts. */
    private static final int MAX_ROBOT_COUNT = 2_000_000;

    private static final int MAX_COHORT_COUNT = 100_000;
    private static final int MAX_TABLE_BYTES = 192 << 20;
    private static final int ROBOTS_PER_FRAGMENT = 20_000;
    private static final int LABEL_BYTES_PER_FRAGMENT = 512 << 10;

    // The heap of a node with all roles, including a later import. The measurements are in journal/input-limits.md.
    private static final long BASE_HEAP_BYTES = 128L << 20;
    private static final long HEAP_BYTES_PER_ROBOT = 800;
    private static final long HEAP_BYTES_PER_COHORT = 4000;
    private static final long HEAP_BYTES_PER_TABLE_BYTE = 12;

    private final FleetTable saved;
    private final long importId;
    private final Map<String, Integer> siteIds = new HashMap<>();
    private final Map<List<String>, Integer> cohortIds;
    private final Map<String, Integer> robotIds = new HashMap<>();
    private final BitSet listedRobotIds = new BitSet();
    private final List<InventoryFragment> fragments = new ArrayList<>();
    private FleetChange.Builder fragment = FleetChange.newBuilder();

    private InventoryDiff(FleetTable saved, long importId) {
        this.saved = saved;
        this.importId = importId;
        saved.getSitesList().forEach(site -> siteIds.put(site.getName(), siteIds.size()));
        saved.getRobotNamesList().forEach(name -> robotIds.put(name, robotIds.size()));
        cohortIds = Cohorts.indexCohorts(saved);
    }

    /** Returns at least one fragment, or throws {@link ApiException} for a duplicate robot or an exceeded limit. */
    static List<InventoryFragment> computeFragments(
            Inventory inventory, int partitionCount, InventoryImport request, long importId, long maxHeapBytes) {
        checkIgnoredColumns(inventory, request.ignoredColumns());
        FleetTable saved = inventory.getTable();
        InventoryDiff diff = new InventoryDiff(saved, importId);
        diff.addSites(partitionCount, request.robots());
        request.robots().forEach(diff::addRow);
        if (request.replace()) {
            IntStream.range(0, saved.getRobotNamesCount())
                    .filter(robotId -> !diff.listedRobotIds.get(robotId))
                    .forEach(robotId -> diff.moveRobot(robotId, Cohorts.RETIRED));
        }
        diff.sealFragment();
        diff.checkSpellings();
        diff.addLabels(inventory, request);
        diff.checkLimits(maxHeapBytes, inventory.getSerializedSize());
        return diff.fragments;
    }

    /**
     * A site's id determines its partition. Each new site, largest first, gets an unused id of the partition that has the
     * fewest robots.
     */
    private void addSites(int partitionCount, List<InventoryRow> rows) {
        long[] loads = new long[partitionCount];
        for (int cohortId : saved.getRobotCohortIdsList()) {
            if (cohortId != Cohorts.RETIRED) {
                loads[Cohorts.getSite(saved, cohortId).getPartitionId()]++;
            }
        }
        Map<String, Long> robotCounts = rows.stream()
                .collect(Collectors.groupingBy(InventoryRow::site, LinkedHashMap::new, Collectors.counting()));
        saved.getSitesList().forEach(site -> robotCounts.remove(site.getName()));
        Map<Integer, Deque<Integer>> unusedIds = IntStream.range(
                        saved.getSitesCount(), saved.getSitesCount() + robotCounts.size())
                .boxed()
                .collect(Collectors.groupingBy(
                        siteId -> SitePartitions.getPartitionId(siteId, partitionCount),
                        TreeMap::new,
                        Collectors.toCollection(ArrayDeque::new)));
        Map<Integer, String> namesById = new TreeMap<>();
        robotCounts.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .forEachOrdered(site -> {
                    int siteId = unusedIds.values().stream()
                            .filter(ids -> !ids.isEmpty())
                            .min(Comparator.comparingLong(
                                    ids -> loads[SitePartitions.getPartitionId(ids.element(), partitionCount)]))
                            .orElseThrow()
                            .remove();
                    loads[SitePartitions.getPartitionId(siteId, partitionCount)] += site.getValue();
                    namesById.put(siteId, site.getKey());
                });
        namesById.forEach((siteId, name) -> {
            siteIds.put(name, siteId);
            fragment.getAdditionsBuilder()
                    .addSites(FleetTable.Site.newBuilder()
                            .setName(name)
                            .setPartitionId(SitePartitions.getPartitionId(siteId, partitionCount)));
        });
    }

    private void addRow(InventoryRow row) {
        int cohortId = cohortIds.computeIfAbsent(row.toCohortKey(), absent -> addCohort(row));
        int robotId = robotIds.computeIfAbsent(row.robotId(), absent -> robotIds.size());
        if (listedRobotIds.get(robotId)) {
            throw ApiException.invalid("robot " + Validation.quote(row.robotId()) + " is listed twice");
        }
        listedRobotIds.set(robotId);
        if (robotId < saved.getRobotNamesCount()) {
            moveRobot(robotId, cohortId);
        } else {
            fragment.getAdditionsBuilder().addRobotNames(row.robotId()).addRobotCohortIds(cohortId);
            sealFragmentIfFull();
        }
    }

    private int addCohort(InventoryRow row) {
        fragment.getAdditionsBuilder()
                .addCohorts(FleetTable.Cohort.newBuilder()
                        .setSiteId(Objects.requireNonNull(siteIds.get(row.site())))
                        .setHardwareRevision(row.hardwareRevision())
                        .setTask(row.task()));
        return cohortIds.size();
    }

    private void moveRobot(int robotId, int cohortId) {
        if (saved.getRobotCohortIds(robotId) != cohortId) {
            fragment.addMovedRobotIds(robotId).addMovedCohortIds(cohortId);
            sealFragmentIfFull();
        }
    }

    private void sealFragmentIfFull() {
        if (fragment.getMovedRobotIdsCount() + fragment.getAdditionsOrBuilder().getRobotNamesCount()
                == ROBOTS_PER_FRAGMENT) {
            sealFragment();
        }
    }

    private void sealFragment() {
        fragments.add(createFragment().setChange(fragment).build());
        fragment = FleetChange.newBuilder();
    }

    /** Another spelling of a saved name would create cohorts that lack the decisions of the saved ones. */
    private void checkSpellings() {
        List<String> columns = List.of("site", "hardware_revision", "task");
        for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
            Set<String> savedNames = new TreeSet<>();
            Set<String> newNames = new TreeSet<>();
            for (Map.Entry<List<String>, Integer> cohort : cohortIds.entrySet()) {
                (cohort.getValue() < saved.getCohortsCount() ? savedNames : newNames)
                        .add(cohort.getKey().get(columnIndex));
            }
            newNames.removeAll(savedNames);
            Map<String, String> spellings = savedNames.stream()
                    .collect(Collectors.toMap(Spellings::foldName, name -> name, (first, second) -> first));
            for (String name : newNames) {
                String similar = spellings.get(Spellings.foldName(name));
                if (similar != null) {
                    throw ApiException.invalid(columns.get(columnIndex) + " " + Validation.quote(name)
                            + " differs from the inventory's " + Validation.quote(similar) + Spellings.DIFFERENCE);
                }
            }
        }
    }

    /** Ignoring the column of a saved label would leave new cohorts without it, so that an exclusion would miss them. */
    private static void checkIgnoredColumns(Inventory inventory, List<String> ignoredColumns) {
        Set<String> ignoredKeys = Set.copyOf(ignoredColumns);
        inventory.getCohortLabelsMap().values().stream()
                .flatMap(labels -> labels.getLabelsList().stream())
                .map(Labels::getKey)
                .filter(ignoredKeys::contains)
                .findFirst()
                .ifPresent(key -> {
                    throw ApiException.invalid(
                            "column %s is a label in the inventory, so it must be one of the first %d extra columns, with at most %d values per cohort, each of one line and at most %d characters; correct or omit it"
                                    .formatted(
                                            Validation.quote(key),
                                            Labels.MAX_KEY_COUNT,
                                            Labels.MAX_VALUES_PER_COHORT,
                                            Validation.MAX_LABEL_LENGTH));
                });
    }

    /** Replaces the keys that the import has in each cohort that it lists completely, and adds to them in the others. */
    private void addLabels(Inventory inventory, InventoryImport request) {
        if (inventory.getCohortLabelsCount() == 0
                && request.robots().stream().allMatch(row -> row.labels().isEmpty())) {
            return;
        }
        Map<Integer, Set<String>> labelsByCohort = new TreeMap<>();
        request.robots()
                .forEach(row -> labelsByCohort
                        .computeIfAbsent(cohortIds.get(row.toCohortKey()), absent -> new TreeSet<>())
                        .addAll(row.labels()));
        Set<String> keys = Labels.getKeys(
                labelsByCohort.values().stream().flatMap(Set::stream).toList());
        BitSet partlyListed = Cohorts.toSet(IntStream.range(0, request.replace() ? 0 : saved.getRobotNamesCount())
                .filter(robotId -> !listedRobotIds.get(robotId))
                .map(saved::getRobotCohortIds)
                .filter(cohortId -> cohortId != Cohorts.RETIRED));
        copyLabels(inventory, request, keys, partlyListed, labelsByCohort);
        InventoryFragment.Builder labelFragment = createFragment();
        int byteCount = 0;
        for (Map.Entry<Integer, Set<String>> cohort : labelsByCohort.entrySet()) {
            List<String> savedLabels = Cohorts.getLabels(inventory, cohort.getKey());
            savedLabels.stream()
                    .filter(label -> partlyListed.get(cohort.getKey()) || !keys.contains(Labels.getKey(label)))
                    .forEach(cohort.getValue()::add);
            CohortLabels labels =
                    CohortLabels.newBuilder().addAllLabels(cohort.getValue()).build();
            if (!labels.getLabelsList().equals(savedLabels)) {
                labelFragment.putCohortLabels(cohort.getKey(), labels);
                byteCount += labels.getSerializedSize();
            }
            if (byteCount > LABEL_BYTES_PER_FRAGMENT) {
                fragments.add(labelFragment.build());
                labelFragment = createFragment();
                byteCount = 0;
            }
        }
        fragments.add(labelFragment.build());
        checkLabelSpellings(inventory, labelsByCohort);
    }

    /**
     * Gives each cohort that gets its first robots the labels of their former cohorts, except those with {@code importedKeys}.
     * A robot that leaves its cohort for another site takes none, because they may describe the site.
     */
    private void copyLabels(
            Inventory inventory,
            InventoryImport request,
            Set<String> importedKeys,
            BitSet partlyListed,
            Map<Integer, Set<String>> labelsByCohort) {
        BitSet occupied = Cohorts.findOccupied(inventory);
        Map<List<Integer>, String> sitesByMove = new HashMap<>();
        for (InventoryRow row : request.robots()) {
            int robotId = Objects.requireNonNull(robotIds.get(row.robotId()));
            int cohortId = Objects.requireNonNull(cohortIds.get(row.toCohortKey()));
            if (robotId < saved.getRobotNamesCount()
                    && saved.getRobotCohortIds(robotId) != Cohorts.RETIRED
                    && !occupied.get(cohortId)) {
                sitesByMove.put(List.of(saved.getRobotCohortIds(robotId), cohortId), row.site());
            }
        }
        sitesByMove.forEach((move, site) -> {
            int sourceId = move.get(0);
            boolean isEmptied = !partlyListed.get(sourceId) && !labelsByCohort.containsKey(sourceId);
            if (isEmptied || Cohorts.getSite(saved, sourceId).getName().equals(site)) {
                Cohorts.getLabels(inventory, sourceId).stream()
                        .filter(label -> !importedKeys.contains(Labels.getKey(label)))
                        .forEach(Objects.requireNonNull(labelsByCohort.get(move.get(1)))::add);
            }
        });
    }

    /** A new label must differ from every label that remains, so one import can still respell a label in all cohorts. */
    private static void checkLabelSpellings(Inventory inventory, Map<Integer, Set<String>> labelsByCohort) {
        Set<String> savedLabels = new HashSet<>();
        Set<String> labels = new TreeSet<>();
        labelsByCohort.values().forEach(labels::addAll);
        inventory.getCohortLabelsMap().forEach((cohortId, cohortLabels) -> {
            savedLabels.addAll(cohortLabels.getLabelsList());
            if (!labelsByCohort.containsKey(cohortId) && inventory.getCohortRobotCounts(cohortId) > 0) {
                labels.addAll(cohortLabels.getLabelsList());
            }
        });
        Map<String, String> spellings = new HashMap<>();
        for (String label : labels) {
            String similar = spellings.putIfAbsent(Spellings.foldName(label), label);
            if (similar != null && !(savedLabels.contains(label) && savedLabels.contains(similar))) {
                throw ApiException.invalid("label " + Validation.quote(label) + " differs from "
                        + Validation.quote(similar) + Spellings.DIFFERENCE);
            }
        }
    }

    private InventoryFragment.Builder createFragment() {
        return InventoryFragment.newBuilder().setImportId(importId).setIndex(fragments.size());
    }

    private void checkLimits(long maxHeapBytes, long savedBytes) {
        checkLimit("robots", robotIds.size(), MAX_ROBOT_COUNT);
        checkLimit("cohorts", cohortIds.size(), MAX_COHORT_COUNT);
        long addedBytes = fragments.stream()
                .mapToLong(part -> part.getChange().getAdditions().getSerializedSize()
                        + part.getCohortLabelsMap().values().stream()
                                .mapToLong(CohortLabels::getSerializedSize)
                                .sum())
                .sum();
        checkLimit("bytes", savedBytes + addedBytes, MAX_TABLE_BYTES);
        if (addedBytes > 0) {
            checkHeapSize(savedBytes + addedBytes, maxHeapBytes);
        }
    }

    /** Every node loads a saved inventory, so one that does not fit would stop all of them, after every restart too. */
    private void checkHeapSize(long tableBytes, long maxHeapBytes) {
        long requiredBytes = BASE_HEAP_BYTES
                + HEAP_BYTES_PER_ROBOT * robotIds.size()
                + HEAP_BYTES_PER_COHORT * cohortIds.size()
                + HEAP_BYTES_PER_TABLE_BYTE * tableBytes;
        if (requiredBytes > maxHeapBytes) {
            throw new ApiException(
                    ErrorCode.TOO_LARGE,
                    "%d robots in %d cohorts need a heap of %d MiB, but the leader has %d MiB; raise -Xmx in KORU_JAVA_OPTIONS on every node"
                            .formatted(
                                    robotIds.size(), cohortIds.size(), (requiredBytes >> 20) + 1, maxHeapBytes >> 20));
        }
    }

    private static void checkLimit(String unit, long count, int limit) {
        if (count > limit) {
            throw new ApiException(
                    ErrorCode.TOO_LARGE,
                    "the inventory would have " + count + " " + unit + ", but the limit is " + limit);
        }
    }
}
