package dev.koru.controller.migration;

import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.protocol.FeatureLevels;

/** The log rules that older commands lack. Each of them applies to every command that this release writes. */
public enum ControllerFeature {
    /** An enroller token expires by default. */
    EXPIRING_ENROLLER_TOKENS(2),
    /** A change of a rollout updates the other rollouts that it affects. */
    ROLLOUT_RECONCILIATION(2),
    /** An operator's advance needs the stage's approval. */
    APPROVAL_BEFORE_ADVANCE(2),
    /** A webhook has a separate cursor for urgent events. */
    URGENT_WEBHOOK_CURSOR(2),
    /** A start considers the cohorts that have inherited a promotion or a revocation. */
    INHERITED_REVOCATIONS(2),
    /** A repeated revert matches its audit record by the start of its reason. */
    ABBREVIATED_REVERT_REASONS(3),
    /** The audit records of posted incidents expire. */
    EXPIRING_INCIDENT_RECORDS(3),
    /** The retention setting names its generation. */
    RETENTION_GENERATION(3),
    /** Revoking a signing key pauses the rollouts of its models, until a registration replaces the signature. */
    SIGNING_KEY_REVOCATION(3),
    /** A recall that ends no rollout is a decision. */
    RECALL_DECISIONS(3),
    /** A rollout stays revertible while a cleared history can resume it, and a baseline reconciles it. */
    RESUMABLE_ROLLOUTS(3),
    /** An order without a generation counts as one of the first. */
    ORDER_GENERATIONS(3),
    /** The topology names each partition's recovery, which rolls back every active rollout there. */
    PARTITION_GENERATIONS(3),
    /** The state keeps a recovered stamp for each earlier generation. */
    RECOVERED_STAMPS(3),
    /** The state keeps the revoked names of tokens and signing keys that it lacks. */
    RECOVERED_NAMES(3),
    /** A returned rollback revokes a promotion that a restore has interrupted. */
    RECOVERED_PROMOTION_ROLLBACKS(3),
    /** The cohorts that a rollback has withdrawn can be selected again, and refuse a new start. */
    WITHDRAWN_COHORTS(3),
    /** Imports and baselines add up toward the limit for a minority model. */
    MODEL_SPREAD_LIMIT(4),
    /** A recall never returns to a revoked fallback. */
    RECALL_SKIPS_REVOKED_FALLBACKS(4),
    /** A rollback that returns to a revoked model pages. */
    LIFTED_REVOCATION_PAGES(4),
    /** A baseline omits the site caches whose hardware its release lacks. */
    SITE_CACHE_BASELINES(4),
    /** A baseline resumes the watch of a promotion that a restore has lost. */
    LOST_PROMOTIONS(4),
    /** A rollback that returns after a baseline prevails over it. */
    LATE_ROLLBACKS(4),
    /** Two orders with one idempotency key are both saved. */
    CONFLICTING_ORDER_KEYS(4),
    /** The state keeps the ids of the orders that a returned view had settled. */
    RECOVERED_ORDER_IDS(4),
    /** A baseline resumes each lost rollout and downgrade, and keeps the last fallback. */
    RESUMED_HISTORIES(5),
    /** A history that a restore has cleared counts in imports and baselines. */
    INHERITED_CLEARED_HISTORIES(5),
    /** The settings have the time of the last import that moved a robot. */
    MOVE_TIMES(5),
    /** A returned rollback does not undo a retry that a restore has lost. */
    REPORTED_PROMOTIONS(5),
    /** A rejected order pages, and an unconfirmed recall is saved in part. */
    REJECTED_ORDER_PAGES(5),
    /** A model that a lost rollout has rolled back needs a retry. */
    LOST_ROLLOUT_RETRIES(5),
    /** A refilled cohort copies no watched promotion that has excluded it. */
    EXCLUDED_COHORT_INHERITANCE(6),
    /** A cohort that is imported after a restore gets the returned rollbacks, and keeps its last fallback. */
    INHERITED_RETURNED_ROLLBACKS(6),
    /** Every cohort revokes a recalled model that a restore has unregistered. */
    UNREGISTERED_RECALLS(6),
    /** Views carry summaries of rollouts, from which a baseline reconstructs a lost one. */
    RECONSTRUCTED_ROLLOUTS(6),
    /** A returned view's rollback spares the lost and reported promotions that followed it. */
    LOST_RETRY_PROMOTIONS(6),
    /** A release with the files of another one in a different order is refused. */
    DUPLICATE_RELEASE_CHECK(6),
    /** The watch of a promoted model covers the old arm of a later rollout. */
    WATCHED_OLD_ARMS(6);

    private final int firstLevel;

    ControllerFeature(int firstLevel) {
        this.firstLevel = firstLevel;
    }

    /** The committed level decides, because a command names only the lowest level that it needs. */
    public boolean isSupportedBy(ControllerStateOrBuilder state) {
        return FeatureLevels.getCommittedLevel(state.getSettings()) >= firstLevel;
    }
}
