package dev.koru.gate.detector.late;

import dev.koru.count.LateBucket;
import dev.koru.gate.design.Layout;
import dev.koru.gate.detector.late.SiteBacklog.Part;
import dev.koru.gate.proto.GateSpec;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.protocol.HoldLimits;
import dev.koru.protocol.wire.Evidence;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Finds clear harm in a site's late reports. The partitions keep those for hours, so it has no state that a failover could lose, and
 * only the leader runs it.
 */
public final class LateHarmDetector {
    private static final String RATE_NOTE =
            "These reports arrived late. The figures are those of the time at which their rate was highest.";

    /** During a replay, a site's counts change with every update. */
    private static final long MIN_CHECK_INTERVAL_MILLIS = 2000;

    /** Bounds the time of one call, which delays the evidence on the same thread. */
    private static final int MAX_CHECKED_SITE_COUNT = 8;

    private final RolloutContext context;
    private final Layout layout;
    private final BitSet changedSites = new BitSet();
    private final long[] nextCheckMillis;

    public LateHarmDetector(RolloutContext context) {
        this.context = context;
        layout = context.layout;
        nextCheckMillis = new long[layout.getSiteCount()];
        layout.streamCohorts()
                .filter(cohort -> !context.observations
                        .getCohort(cohort)
                        .getLateCounts()
                        .listBuckets()
                        .isEmpty())
                .forEach(this::markChanged);
    }

    /** Must be called when the late counts of {@code cohort} change, or a finding in them was not saved. */
    public void markChanged(int cohort) {
        changedSites.set(layout.getSite(cohort) - layout.getCohortCount());
    }

    /** Returns the scopes of some sites that have changed, the longest unchecked first. The caller must check them. */
    public int[] takeDueSites() {
        if (changedSites.isEmpty()) {
            return new int[0];
        }
        int[] indexes = changedSites.stream()
                .filter(index -> nextCheckMillis[index] <= context.getTimeMillis())
                .boxed()
                .sorted(Comparator.comparingLong(index -> nextCheckMillis[index]))
                .limit(MAX_CHECKED_SITE_COUNT)
                .mapToInt(Integer::intValue)
                .toArray();
        for (int index : indexes) {
            changedSites.clear(index);
            nextCheckMillis[index] = context.getTimeMillis() + MIN_CHECK_INTERVAL_MILLIS;
        }
        return Arrays.stream(indexes)
                .map(index -> index + layout.getCohortCount())
                .toArray();
    }

    /**
     * Returns the clearest harm at {@code site}, in the data that occurred after each cohort's {@code sinceMillis}.
     *
     * @param critical whether to count critical events, instead of testing rates
     */
    public Optional<LateHarm> findHarm(int site, boolean critical, IntToLongFunction sinceMillis) {
        if (critical && (!context.stage.isPromoted() || layout.getSpec().getCriticalEventsCount() == 0)) {
            // Earlier critical events roll the model back, however late they arrive.
            return Optional.empty();
        }
        long firstMillis = getFirstMillis(critical);
        SiteBacklog backlog =
                new SiteBacklog(context, site, cohort -> Math.max(firstMillis, sinceMillis.applyAsLong(cohort)));
        return critical ? findCriticalEvents(site, backlog) : findRise(site, backlog);
    }

    private Optional<LateHarm> findRise(int site, SiteBacklog backlog) {
        LateRateTest test = new LateRateTest(context, backlog, site);
        return IntStream.concat(IntStream.of(site), context.streamEligible(site))
                .mapToObj(test::findRise)
                .flatMap(Optional::stream)
                .max(Comparator.comparingDouble(LateRateTest.Rise::strength))
                .map(rise -> createHarm(
                        rise.scope(),
                        false,
                        LateEvidence.describeParts(
                                        layout,
                                        backlog,
                                        rise.scope(),
                                        layout.getMetric(rise.metric()),
                                        backlog.listCandidateParts(rise.scope(), rise.window()))
                                .addNotes(RATE_NOTE)));
    }

    private Optional<LateHarm> findCriticalEvents(int site, SiteBacklog backlog) {
        List<Part> parts = backlog.listCandidateParts(site, backlog.getWholeWindow());
        for (GateSpec.CriticalEvent event : layout.getSpec().getCriticalEventsList()) {
            List<Part> eventParts = new ArrayList<>(parts);
            eventParts.removeIf(part -> IntStream.range(0, part.bucket().getEntryCount())
                    .noneMatch(entry -> part.bucket().getMetricId(entry)
                            == event.getMetric().getId()));
            int scope = eventParts.stream().mapToInt(Part::cohort).distinct().count() == 1
                    ? eventParts.get(0).cohort()
                    : site;
            Evidence.Builder evidence =
                    LateEvidence.describeParts(layout, backlog, scope, event.getMetric(), eventParts);
            if (evidence.getCanary().getRawEventCount() >= event.getCount()) {
                return Optional.of(createHarm(
                        scope,
                        true,
                        evidence.addNotes("These critical events arrived late. Before the promotion, "
                                + event.getCount() + " would have stopped the rollout.")));
            }
        }
        return Optional.empty();
    }

    private LateHarm createHarm(int scope, boolean critical, Evidence.Builder evidence) {
        int metric = layout.findMetric(evidence.getMetricId());
        double count = (double) evidence.getCanary().getEventCount();
        // Critical events can have no baseline at all.
        double expectedCount = Math.max(evidence.getCanary().getExpectedCount(), count / HoldLimits.MAX_RATE_RATIO);
        return new LateHarm(
                scope,
                critical,
                evidence.build(),
                metric < 0 || count <= expectedCount
                        ? Optional.empty()
                        : Optional.of(Finding.ofLateHarm(scope, metric, count, expectedCount)));
    }

    /** Counts by model outlive a rollout, so a retry finds those of the earlier attempt. */
    private long getFirstMillis(boolean critical) {
        long attemptMillis = layout.getSpec().getFirstAssignment()
                ? Long.MIN_VALUE
                : context.stage.getRecord().getRolloutStartMillis();
        return critical
                ? Math.max(attemptMillis, context.stage.getRecord().getPromotionMillis() - LateBucket.DURATION_MILLIS)
                : attemptMillis;
    }
}
