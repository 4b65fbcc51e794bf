package dev.koru.gate.scheduler;

import dev.koru.gate.design.Layout;
import dev.koru.gate.proto.OffsetRecord;
import dev.koru.gate.proto.OffsetRecord.EndedRise;
import dev.koru.gate.proto.ProbeRecordOrBuilder;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Suspects harm that grows with the time on the model, such as a leak, in a scope whose rises keep ending with the switches of
 * their probes. Such harm reaches cohorts one by one, and each of their probes ends it. The scope's next probe waits until its
 * cohorts have reached the age at which the rises were found.
 */
final class RecurrentAnomalies {
    /** Rises that end within this time of each other can have one cause. */
    private static final long WINDOW_MILLIS = Duration.ofHours(26).toMillis();

    static final long MIN_AGE_MILLIS = Duration.ofMinutes(15).toMillis();

    private static final int MIN_RISE_COUNT = 3;

    /** This many suffice if all were of the whole site or class. */
    private static final int MIN_REPEATED_RISE_COUNT = 2;

    /** A leak recurs at about the same age, whereas a chance anomaly can have any. */
    private static final double MAX_AGE_RATIO = 1.5;

    /** So many rises in single cohorts are no chance, whatever their ages. */
    private static final int MIN_SEPARATE_RISE_COUNT = 8;

    private RecurrentAnomalies() {}

    /** Records the rise that {@code probe} has cleared, and suspects the widest scope that has had enough of them. */
    static void recordEndedRise(RolloutContext context, ProbeRecordOrBuilder probe) {
        if (probe.getStartAgeMillis() < MIN_AGE_MILLIS) {
            return;
        }
        int metric = probe.getMetric();
        EndedRise.Builder rise = EndedRise.newBuilder()
                .setEndMillis(context.getTimeMillis())
                .setAgeMillis(probe.getStartAgeMillis())
                .setCount(1);
        findRecentRise(context, probe.getScope(), metric)
                .filter(previous -> isSimilar(previous.getAgeMillis(), probe.getStartAgeMillis()))
                .ifPresent(previous -> rise.setCount(previous.getCount() + 1)
                        .setAgeMillis(Math.min(previous.getAgeMillis(), rise.getAgeMillis())));
        context.offsets.setOffset(
                probe.getScope(),
                context.offsets.getOffset(probe.getScope()).toBuilder()
                        .putEndedRises(metric, rise.build())
                        .build());
        int[] scopes = context.layout.getScopes(context.layout.getMembers(probe.getScope())[0]);
        for (int position = scopes.length - 1; position >= 0; position--) {
            // Outages of one site recur for other reasons.
            if ((context.layout.isPooled(scopes[position]) || !context.layout.isAvailability(metric))
                    && containsScope(context.layout, scopes[position], probe.getScope())
                    && raiseIfRecurrent(context, scopes[position], probe)) {
                return;
            }
        }
    }

    /** Forgets the rises within {@code scope}, because a probe with a long washout has found no harm there. */
    static void forgetRises(RolloutContext context, int scope, int metric) {
        for (int part : listParts(context, scope, metric)) {
            context.offsets.setOffset(
                    part,
                    context.offsets.getOffset(part).toBuilder()
                            .removeEndedRises(metric)
                            .build());
        }
    }

    /** Returns the scopes within {@code scope} that have a recent rise. */
    private static int[] listParts(RolloutContext context, int scope, int metric) {
        return context.streamEligible(scope)
                .flatMap(cohort -> Arrays.stream(context.layout.getScopes(cohort)))
                .distinct()
                .filter(part ->
                        findRecentRise(context, part, metric).isPresent() && containsScope(context.layout, scope, part))
                .toArray();
    }

    private static boolean raiseIfRecurrent(RolloutContext context, int scope, ProbeRecordOrBuilder probe) {
        Layout layout = context.layout;
        int metric = probe.getMetric();
        int[] allParts = listParts(context, scope, metric);
        int[] cohortParts = Arrays.stream(allParts).filter(layout::isCohort).toArray();
        int[] parts = layout.isPooled(scope)
                        && cohortParts.length >= MIN_SEPARATE_RISE_COUNT
                        && 2L * cohortParts.length
                                >= context.streamEligible(scope).count()
                ? cohortParts
                : Arrays.stream(allParts)
                        .filter(part -> isSimilar(
                                findRecentRise(context, part, metric)
                                        .orElseThrow()
                                        .getAgeMillis(),
                                probe.getStartAgeMillis()))
                        .toArray();
        BitSet coveredCohorts = new BitSet();
        int riseCount = 0;
        for (int part : parts) {
            EndedRise rise = findRecentRise(context, part, metric).orElseThrow();
            context.streamEligible(part).forEach(coveredCohorts::set);
            riseCount += rise.getCount();
        }

        long ageMillis = Arrays.stream(parts)
                .mapToLong(part ->
                        findRecentRise(context, part, metric).orElseThrow().getAgeMillis())
                .sorted()
                .skip(Math.max(0, parts.length - 1) / 2)
                .findFirst()
                .orElse(Long.MAX_VALUE);
        boolean repeated = !layout.isCohort(scope) && parts.length == 1 && parts[0] == scope;
        if (riseCount < (repeated ? MIN_REPEATED_RISE_COUNT : MIN_RISE_COUNT)
                || 2L * coveredCohorts.cardinality()
                        < context.streamEligible(scope).count()
                || ageMillis > Probe.TIMEOUT_MILLIS) {
            return false;
        }
        requestRetest(context, scope, ageMillis, probe);
        return true;
    }

    /**
     * Starts a probe of {@code scope} for harm that needs {@code ageMillis} to build up, which {@code probe} could not see. Many
     * sites share one probe of the fleet, because each would need many rounds of that length.
     */
    static void requestRetest(RolloutContext context, int scope, long ageMillis, ProbeRecordOrBuilder probe) {
        Layout layout = context.layout;
        setRiseAge(context, scope, ageMillis);
        int[] sites = IntStream.range(layout.getCohortCount(), layout.getFirstPooledScope())
                .filter(site -> context.offsets.getOffset(site).getRiseAgeMillis() > 0)
                .toArray();
        boolean widens = !layout.isPooled(scope)
                && !layout.isAvailability(probe.getMetric())
                && ScopeAttribution.concernsFleet(layout, sites.length);
        if (widens) {
            Arrays.stream(sites).forEach(site -> setRiseAge(context, site, 0));
            setRiseAge(context, scope, 0);
            setRiseAge(context, layout.getFleetScope(), ageMillis);
        }
        context.findings.addFinding(Finding.ofAnomaly(
                widens ? layout.getFleetScope() : scope, probe.getMetric(), probe.getSuspectedRatio(), 1));
    }

    /** Makes the next probe of {@code scope} await {@code ageMillis} on the candidate, or not if that is 0. */
    static void setRiseAge(RolloutContext context, int scope, long ageMillis) {
        context.offsets.setOffset(
                scope,
                context.offsets.getOffset(scope).toBuilder()
                        .setRiseAgeMillis(ageMillis)
                        .build());
    }

    private static Optional<EndedRise> findRecentRise(RolloutContext context, int scope, int metric) {
        OffsetRecord offset = context.offsets.getOffset(scope);
        return Optional.ofNullable(offset.getEndedRisesMap().get(metric))
                .filter(rise -> context.getTimeMillis() - rise.getEndMillis() < WINDOW_MILLIS);
    }

    private static boolean containsScope(Layout layout, int scope, int part) {
        return Arrays.stream(layout.getMembers(part)).allMatch(cohort -> layout.isMember(cohort, scope));
    }

    private static boolean isSimilar(long ageMillis, long otherAgeMillis) {
        return (double) Math.max(ageMillis, otherAgeMillis)
                <= MAX_AGE_RATIO * (double) Math.min(ageMillis, otherAgeMillis);
    }
}
