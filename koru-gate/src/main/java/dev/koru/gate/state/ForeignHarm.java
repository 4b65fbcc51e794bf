package dev.koru.gate.state;

import dev.koru.gate.design.Layout;
import dev.koru.protocol.wire.Evidence;
import java.time.Duration;
import java.util.Set;

/**
 * Attributes findings to a candidate of another component that has been rolled back. That is so if their events ended with its
 * revert. Harm of this gate's own candidate goes on, so it keeps its finding or raises another. The state is in memory only.
 */
public final class ForeignHarm {
    /** Reachable robots have left a rolled-back model, and have reported its events, after this time. */
    private static final long REVERT_MILLIS = 5000;

    /** A flood that goes on has several events in this time. Its debounced ones are too rare to raise a finding again. */
    private static final long OBSERVATION_MILLIS = 3000;

    private static final long LOOKBACK_MILLIS = Duration.ofHours(6).toMillis();

    /** Only an anomaly has a count of its events. */
    private static final int MIN_JUDGED_EVENT_COUNT = 5;

    /** These rules test again with each counted event. */
    private static final Set<Evidence.Rule> REPEATING_RULES =
            Set.of(Evidence.Rule.RULE_DETECTOR, Evidence.Rule.RULE_RATE, Evidence.Rule.RULE_GROSS_HARM);

    private final Layout layout;
    private final RawEventLog events;
    private long revertedMillis = Long.MIN_VALUE / 2;

    ForeignHarm(Layout layout, RawEventLog events) {
        this.layout = layout;
        this.events = events;
    }

    public void recordRollback(long nowMillis) {
        revertedMillis = nowMillis + REVERT_MILLIS;
    }

    /** Returns whether it is too early to tell if {@code finding} is explained. */
    public boolean isUndecided(Finding finding, long nowMillis) {
        return nowMillis < revertedMillis + OBSERVATION_MILLIS && canExplain(finding);
    }

    /** Returns whether most of the latest events of {@code finding} on the candidate precede the revert. */
    public boolean isExplained(Finding finding, long nowMillis) {
        if (nowMillis > revertedMillis + LOOKBACK_MILLIS || isUndecided(finding, nowMillis) || !canExplain(finding)) {
            return false;
        }
        double judgedCount = Math.max(finding.isFlood() ? 0 : finding.observedCount(), MIN_JUDGED_EVENT_COUNT);
        long[] laterAndEarlier = new long[2];
        events.visitEvents(finding.metric(), nowMillis - LOOKBACK_MILLIS, (timeMillis, cohort, onCandidate, count) -> {
            if (onCandidate && layout.isMember(cohort, finding.scope())) {
                laterAndEarlier[timeMillis > revertedMillis ? 0 : 1] += count;
            }
        });
        return laterAndEarlier[0] < laterAndEarlier[1] && laterAndEarlier[0] < judgedCount / 2;
    }

    private boolean canExplain(Finding finding) {
        return REPEATING_RULES.contains(finding.rule())
                && !layout.isDense(finding.metric())
                && !layout.isAvailability(finding.metric());
    }
}
