package dev.koru.simulator.history;

import dev.koru.simulator.wire.RobotEvent;
import java.util.ArrayList;
import java.util.List;

/** P5: nothing is saved or granted without a majority, and a canary reverts when it has had no contact for a lease. */
record SafetyWithoutMajority(History history, Bounds bounds) implements Invariant {
    @Override
    public void checkOperators(Violations violations) {
        for (History.OperatorCall call : history.operatorCalls()) {
            if (call.outcome() == History.Outcome.SAVED && lacksMajority(call.interval())) {
                violations.add(Rule.PROGRESS_WITHOUT_MAJORITY, call + " succeeded without a majority");
            }
        }
    }

    @Override
    public void checkRobot(RobotTimeline robot, Violations violations) {
        List<Interval> contactLosses = new ArrayList<>(history.majorityLosses());
        for (RobotEvent event : robot.getEvents()) {
            if (event.hasContactLostSinceMillis()) {
                contactLosses.add(new Interval(event.getContactLostSinceMillis(), event.getTimeMillis()));
            } else if (event.getGrant().hasNonceSentMillis()
                    && lacksMajority(new Interval(event.getGrant().getNonceSentMillis(), event.getTimeMillis()))) {
                violations.add(
                        Rule.PROGRESS_WITHOUT_MAJORITY,
                        "%s got a grant at %d ms without a majority".formatted(robot.getName(), event.getTimeMillis()));
            }
        }
        for (Activation activation : robot.getActivations()) {
            contactLosses.stream()
                    .filter(loss -> exceedsLease(activation, loss))
                    .findFirst()
                    .ifPresent(loss -> violations.add(
                            Rule.LEASE_EXCEEDED,
                            "%s ran candidate %016x for %d ms beyond its lease of %d ms in the contact loss %s"
                                    .formatted(
                                            robot.getName(),
                                            activation.modelId(),
                                            getExposureEndMillis(activation, loss)
                                                    - loss.startMillis()
                                                    - bounds.leaseMillis(),
                                            bounds.leaseMillis(),
                                            loss)));
        }
    }

    private boolean exceedsLease(Activation activation, Interval contactLoss) {
        long deadlineMillis = contactLoss.startMillis()
                + bounds.leaseMillis()
                + bounds.clockToleranceMillis()
                + bounds.timerToleranceMillis();
        return Math.max(deadlineMillis, activation.startMillis()) < getExposureEndMillis(activation, contactLoss);
    }

    /** Returns when the revert began, the model was promoted or contact returned. */
    private static long getExposureEndMillis(Activation activation, Interval contactLoss) {
        return Math.min(Math.min(activation.revertStartMillis(), activation.promotedMillis()), contactLoss.endMillis());
    }

    private boolean lacksMajority(Interval interval) {
        Interval widened = new Interval(
                interval.startMillis() - bounds.clockToleranceMillis(),
                interval.endMillis() + bounds.clockToleranceMillis());
        return history.majorityLosses().stream().anyMatch(loss -> loss.contains(widened));
    }
}
