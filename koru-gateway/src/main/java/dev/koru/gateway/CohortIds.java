package dev.koru.gateway;

import dev.koru.protocol.StableIds;
import dev.koru.protocol.wire.ActivationLog;
import dev.koru.protocol.wire.FleetTable;
import java.util.HashMap;
import java.util.Map;

/** Finds the cohort of a robot's reports, so that no partition has to infer it from the time of a move. Immutable. */
final class CohortIds {
    /** No partition has this cohort, so the robot sends the reports again. */
    private static final int REFUSED_NUMBER = Integer.MAX_VALUE;

    /** Reports up to this age that name no cohort, as those of agents of 9eedafde, belong to their robot's present one. */
    private static final long MAX_CURRENT_AGE_MILLIS = 2000;

    private final FleetTable fleet;
    private final int[] stableIds;
    private final Map<Integer, Integer> idsByStableId = new HashMap<>();

    CohortIds(FleetTable fleet) {
        this.fleet = fleet;
        stableIds = new int[fleet.getCohortsCount()];
        for (int id = 0; id < stableIds.length; id++) {
            stableIds[id] = StableIds.getStableCohortId(fleet, id);
            idsByStableId.put(stableIds[id], id);
        }
    }

    /** Returns {@code log} with cohort numbers of this view instead of stable ones. */
    ActivationLog resolveCohorts(ActivationLog log) {
        ActivationLog.Builder resolved = log.toBuilder();
        for (ActivationLog.Period.Builder period : resolved.getPeriodsBuilderList()) {
            period.setCohortNumber(idsByStableId.getOrDefault(period.getCohortNumber() - 1, -1) + 1);
        }
        return resolved.build();
    }

    /**
     * See {@link dev.koru.protocol.report.FrameDecoder.CohortResolver}. The site selects the partition, so the result is never a
     * cohort of another one. A gateway that lacks a new cohort can also lack a split, and so send the reports to a second partition.
     * Only a cohort that a restore has removed is therefore returned as unknown.
     */
    int resolveCohort(
            FleetView.Placement placement, int cohortNumber, int stableSiteId, long ageMillis, boolean viewIsCurrent) {
        int siteId = StableIds.toSiteId(stableSiteId);
        if (cohortNumber == 0
                ? ageMillis <= MAX_CURRENT_AGE_MILLIS
                : placement.cohortId() < stableIds.length && cohortNumber - 1 == stableIds[placement.cohortId()]) {
            return siteId == placement.siteId() ? placement.cohortId() + 1 : 0;
        }
        Integer id = idsByStableId.get(cohortNumber - 1);
        if (id == null) {
            return cohortNumber == 0 || (viewIsCurrent && ageMillis > MAX_CURRENT_AGE_MILLIS) ? 0 : REFUSED_NUMBER;
        }
        return fleet.getCohorts(id).getSiteId() == siteId ? id + 1 : 0;
    }
}
