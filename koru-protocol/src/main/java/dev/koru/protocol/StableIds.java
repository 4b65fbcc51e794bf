package dev.koru.protocol;

import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.FleetTableOrBuilder;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The ids by which robots and revert orders refer to sites and cohorts. Inside a cluster, an id is an index into the
 * {@link FleetTable}, which a restore can give to another site or cohort. A stable id is derived from the names, so a repeated
 * import yields the same one. An entry that the first release created has none, and uses its index, which no derived id equals.
 */
public final class StableIds {
    /** Every index of a site or cohort is below this, and every derived id is at least this. */
    private static final int INDEX_LIMIT = 1 << 17;

    private StableIds() {}

    public static int getStableCohortId(FleetTableOrBuilder table, int cohortId) {
        FleetTable.Cohort cohort = table.getCohorts(cohortId);
        return cohort.hasStableId() ? cohort.getStableId() : cohortId;
    }

    public static int getStableSiteId(FleetTableOrBuilder table, int siteId) {
        FleetTable.Site site = table.getSites(siteId);
        return site.hasStableId() ? site.getStableId() : siteId;
    }

    /** Returns the ids of the cohorts of {@code table} that have one of {@code stableIds}, in ascending order. */
    public static List<Integer> findCohortIds(FleetTable table, Collection<Integer> stableIds) {
        Set<Integer> listed = new HashSet<>(stableIds);
        return IntStream.range(0, listed.isEmpty() ? 0 : table.getCohortsCount())
                .filter(cohortId -> listed.contains(getStableCohortId(table, cohortId)))
                .boxed()
                .toList();
    }

    /** Returns the id that the site had when it got {@code stableSiteId}. It selects the partition of the site's reports. -1 is unchanged. */
    public static int toSiteId(int stableSiteId) {
        return stableSiteId % INDEX_LIMIT;
    }

    /** Returns whether two stable site ids have the same name hash, of 14 bits, or are the same index of the first release. */
    public static boolean isSameSite(int firstStableId, int secondStableId) {
        return firstStableId < INDEX_LIMIT
                ? firstStableId == secondStableId
                : firstStableId / INDEX_LIMIT == secondStableId / INDEX_LIMIT;
    }

    /**
     * Returns {@code table} with stable ids for the sites and cohorts that it has in addition to {@code previous}. One that a gateway
     * has returned keeps its stable id if that is still valid. On a collision, a cohort takes the next unused one. The result is replicated state, so another hash
     * function needs a new feature level.
     */
    public static FleetTable assignStableIds(FleetTable table, FleetTable previous) {
        FleetTable.Builder assigned = table.toBuilder();
        for (int siteId = previous.getSitesCount(); siteId < table.getSitesCount(); siteId++) {
            FleetTable.Site site = table.getSites(siteId);
            if (!site.hasStableId() || toSiteId(site.getStableId()) != siteId) {
                int hash = hashNames(site.getName());
                assigned.setSites(siteId, site.toBuilder().setStableId(hash - toSiteId(hash) + siteId));
            }
        }
        Set<Integer> usedIds = new HashSet<>();
        for (int cohortId = 0; cohortId < previous.getCohortsCount(); cohortId++) {
            usedIds.add(getStableCohortId(previous, cohortId));
        }
        for (int cohortId = previous.getCohortsCount(); cohortId < table.getCohortsCount(); cohortId++) {
            FleetTable.Cohort cohort = table.getCohorts(cohortId);
            int stableId = cohort.hasStableId()
                    ? cohort.getStableId()
                    : hashNames(
                            table.getSites(cohort.getSiteId()).getName(),
                            cohort.getHardwareRevision(),
                            cohort.getTask());
            while (!usedIds.add(stableId)) {
                stableId = Math.max(INDEX_LIMIT, stableId + 1);
            }
            assigned.setCohorts(cohortId, cohort.toBuilder().setStableId(stableId));
        }
        return assigned.build();
    }

    private static int hashNames(String... names) {
        byte[] digest =
                ModelDigests.createHasher().digest(String.join("\0", names).getBytes(StandardCharsets.UTF_8));
        return INDEX_LIMIT + Math.floorMod(ByteBuffer.wrap(digest).getLong(), Integer.MAX_VALUE - INDEX_LIMIT);
    }
}
