package dev.koru.agent.fencing;

import dev.koru.agent.control.ModelAssignment;
import dev.koru.agent.storage.Activation;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.Directive;

/** The permission that one grant gave to run one activation. */
final class Lease {
    /** The lease ends early by this fraction, which covers a slow clock and a late timer. */
    private static final int MARGIN_DIVISOR = 100;

    /** A revert that began at a deadline may be announced this much later. */
    private static final long REVERT_MILLIS = 20_000;

    private final Activation activation;
    private final String hardwareRevision;
    private final long grantDeadlineMillis;
    private long deadlineMillis = Long.MIN_VALUE;
    private boolean used;

    /** The control process's deadline can precede the agent's by up to the validity of a grant, or it would miss each. */
    private long clockErrorMillis;

    /** Until this time, the control process may act on a deadline whose renewal reached it too late. */
    private long lateRenewalEndMillis = Long.MIN_VALUE;

    Lease(Activation activation, Directive directive, long nonceSendTimeMillis) {
        this.activation = activation;
        hardwareRevision = directive.getHardwareRevision();
        grantDeadlineMillis = nonceSendTimeMillis + directive.getGrantTtlMillis();
        renew(directive, nonceSendTimeMillis);
    }

    /** Returns true if a return to the fallback at {@code nowMillis} can result from the lease deadline. */
    boolean explainsRevert(long nowMillis) {
        return nowMillis + clockErrorMillis >= deadlineMillis || nowMillis < lateRenewalEndMillis;
    }

    /** Call it before {@link #renew}. */
    void recordRenewalTime(long nowMillis) {
        if (nowMillis + clockErrorMillis >= deadlineMillis) {
            lateRenewalEndMillis = nowMillis + REVERT_MILLIS;
        }
    }

    void renew(Directive directive, long nonceSendTimeMillis) {
        int durationMillis = directive.getLeaseMillis() - directive.getLeaseMillis() / MARGIN_DIVISOR;
        clockErrorMillis = (long) directive.getGrantTtlMillis() + directive.getLeaseMillis() / MARGIN_DIVISOR;
        deadlineMillis = Math.max(deadlineMillis, nonceSendTimeMillis + durationMillis);
    }

    Activation getActivation() {
        return activation;
    }

    /** Returns true if the model is a release of which {@code directive} selects other files than the grant did. */
    boolean isOutdated(Directive directive) {
        DesiredState desired = directive.getDesired();
        return ModelSlots.needsOtherFiles(
                desired.getCandidate().getDigest().equals(activation.getDigest())
                        ? desired.getCandidate()
                        : desired.getKnownGood(),
                hardwareRevision,
                directive);
    }

    long getDeadlineMillis() {
        return deadlineMillis;
    }

    /** Returns true once the control process has switched to the model. */
    boolean isUsed() {
        return used;
    }

    boolean isGrantMissed(long nowMillis) {
        return !used && nowMillis >= grantDeadlineMillis;
    }

    void markUsed() {
        used = true;
    }

    ModelAssignment.Permit toPermit() {
        return new ModelAssignment.Permit(activation.getDigest(), grantDeadlineMillis, deadlineMillis);
    }
}
