package dev.koru.controller.state;

import dev.koru.api.rollout.FreezeWindow;
import dev.koru.controller.proto.ChangePrefetches;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.Lineage;
import dev.koru.controller.proto.ModelRecord;
import dev.koru.controller.proto.PrefetchRecord;
import dev.koru.protocol.wire.DesiredState;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** The models that operators have cohorts store ahead of their rollouts. */
public final class Prefetches {
    /** A model that is never rolled out must not occupy the robots' disks for good. */
    private static final Duration LIFETIME = Duration.ofDays(30);

    static final int NONE = -1;

    private Prefetches() {}

    public static boolean isOutsideWindow(PrefetchRecord prefetch, Instant time) {
        PrefetchRecord.Window window = prefetch.getWindow();
        return prefetch.hasWindow()
                && !new FreezeWindow(List.of(), window.getTimeZone(), List.of(), window.getStart(), window.getEnd())
                        .isActiveAt(time);
    }

    static void changePrefetches(Transaction transaction, ChangePrefetches change) {
        ControllerState.Builder state = transaction.getState();
        BitSet addedCohorts = Cohorts.toSet(change.getAdded().getCohortIdsList());
        List<PrefetchRecord> prefetches = new ArrayList<>();
        for (PrefetchRecord prefetch : state.getPrefetchesList()) {
            BitSet cohortIds = Cohorts.subtract(Cohorts.toSet(prefetch.getCohortIdsList()), addedCohorts);
            if (prefetch.getDigest().equals(change.getCancelled().getDigest())) {
                cohortIds.andNot(Cohorts.toSet(change.getCancelled().getCohortIdsList()));
            }
            if (!cohortIds.isEmpty() && !change.getExpiredIdsList().contains(prefetch.getId())) {
                prefetches.add(prefetch.toBuilder()
                        .clearCohortIds()
                        .addAllCohortIds(Cohorts.toList(cohortIds))
                        .setPaused(change.getPausedIdsList().contains(prefetch.getId())
                                || (prefetch.getPaused()
                                        && !change.getResumedIdsList().contains(prefetch.getId())))
                        .build());
            }
        }
        if (change.hasAdded()) {
            Models.checkHardware(
                    state.getInventory().getTable(),
                    Models.getUsableModel(state, change.getAdded().getDigest()),
                    addedCohorts);
            prefetches.add(change.getAdded().toBuilder()
                    .setId(1
                            + prefetches.stream()
                                    .mapToLong(PrefetchRecord::getId)
                                    .reduce(state.getStamp().getIndex(), Math::max))
                    .setExpiryEpochMillis(transaction.getOrigin().getEpochMillis() + LIFETIME.toMillis())
                    .build());
        }
        state.clearPrefetches().addAllPrefetches(prefetches);
    }

    /** Returns, by cohort id, the index of the cohort's prefetch or {@link #NONE}. */
    static int[] indexCohorts(ControllerStateOrBuilder state, int cohortCount) {
        int[] indexes = new int[cohortCount];
        Arrays.fill(indexes, NONE);
        for (int index = 0; index < state.getPrefetchesCount(); index++) {
            for (int cohortId : state.getPrefetches(index).getCohortIdsList()) {
                indexes[cohortId] = index;
            }
        }
        return indexes;
    }

    /** A model that the cohort has run or revoked, or that can no longer run, is not prefetched. */
    static void addPrefetch(ControllerStateOrBuilder state, int index, Lineage lineage, DesiredState.Builder desired) {
        if (index == NONE) {
            return;
        }
        PrefetchRecord prefetch = state.getPrefetches(index);
        ModelRecord model = Models.getModel(state, prefetch.getDigest());
        if (!model.getRecalled()
                && !model.getDeleted()
                && !Lineages.hasModel(lineage, prefetch.getDigest())
                && !lineage.getRevokedDigestsList().contains(prefetch.getDigest())) {
            desired.setScheduledPrefetch(model.getManifest()).setScheduledPrefetchPaused(prefetch.getPaused());
        }
    }
}
