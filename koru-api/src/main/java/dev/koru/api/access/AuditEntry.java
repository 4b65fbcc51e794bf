package dev.koru.api.access;

import dev.koru.api.Stamp;
import java.time.Instant;

/**
 * A saved mutation.
 *
 * @param sequence position in the audit log, counted from 1
 * @param stamp position of the change in the decision log
 * @param savedAt the leader's wall time when it appended the entry
 * @param actor a token name, {@code gate} or {@code system}
 * @param action subject and verb, such as {@code token.create} or {@code rollout.override}
 * @param target the affected object, as the request identified it
 * @param detail the reason, or the parameters of the change
 * @param targetName the target with names in place of ids and digests
 */
public record AuditEntry(
        long sequence,
        Stamp stamp,
        Instant savedAt,
        String actor,
        String action,
        String target,
        String detail,
        String targetName) {}
