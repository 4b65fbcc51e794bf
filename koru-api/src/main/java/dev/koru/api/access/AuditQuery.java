package dev.koru.api.access;

import dev.koru.api.Validation;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A filter on the audit log. An absent field matches every entry.
 *
 * @param afterSequence exclusive lower bound of the sequence number
 * @param limit maximum number of entries, taken from the start of the result
 * @param from inclusive lower bound of the time
 * @param to exclusive
 * @param actor a token name, a provider's caller, {@code gate} or {@code system}
 * @param action an action such as {@code rollout.approve}, or a subject such as {@code rollout}
 * @param target name of the affected object
 * @param beforeSequence exclusive upper bound of the sequence number
 * @param newestFirst whether to reverse the order
 */
public record AuditQuery(
        long afterSequence,
        @Nullable Integer limit,
        @Nullable Instant from,
        @Nullable Instant to,
        @Nullable String actor,
        @Nullable String action,
        @Nullable String target,
        @Nullable Long beforeSequence,
        boolean newestFirst) {
    public AuditQuery {
        Validation.requireRange("limit", limit, 1, Validation.MAX_PAGE_SIZE);
    }

    /** Creates a query for a range of sequence numbers. */
    public AuditQuery(long afterSequence, @Nullable Integer limit) {
        this(afterSequence, limit, null, null, null, null, null, null, false);
    }

    public boolean matches(AuditEntry entry) {
        return entry.sequence() > afterSequence
                && (beforeSequence == null || entry.sequence() < beforeSequence)
                && (from == null || !entry.savedAt().isBefore(from))
                && (to == null || entry.savedAt().isBefore(to))
                && (actor == null || entry.actor().equals(actor))
                && (action == null
                        || entry.action().equals(action)
                        || entry.action().startsWith(action + "."))
                && (target == null
                        || entry.target().equals(target)
                        || entry.targetName().equals(target)
                        || entry.targetName().startsWith(target + " cohorts ")
                        // A retirement lists several robots.
                        || List.of(entry.target().split(", ")).contains(target));
    }
}
