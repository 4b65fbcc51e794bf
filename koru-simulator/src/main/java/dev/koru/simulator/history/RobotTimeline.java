package dev.koru.simulator.history;

import dev.koru.protocol.wire.Stamp;
import dev.koru.simulator.wire.ReceivedDirective;
import dev.koru.simulator.wire.ReceivedGrant;
import dev.koru.simulator.wire.RobotEvent;
import dev.koru.simulator.wire.RobotHistory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The activations and offline periods that follow from one robot's events. */
public final class RobotTimeline {
    /** No robot can use an older grant, even with a clock that is 1% slow. */
    private static final long MAX_GRANT_AGE_MILLIS = Bounds.DEFAULT_GRANT_TTL_MILLIS * 102 / 100;

    /** A robot counts as unreachable for this long after its link has returned or its agent has restarted. */
    private static final long RECONNECT_MILLIS = 5_000;

    private final RobotHistory history;
    private final List<Activation> activations = new ArrayList<>();
    private final List<Interval> offlineIntervals = new ArrayList<>();

    public RobotTimeline(RobotHistory history, long endMillis) {
        this.history = history;
        collectActivations();
        collectOfflineIntervals(endMillis);
    }

    /** Returns the directive of an event, whether it came alone or in a grant. */
    static Optional<ReceivedDirective> findDirective(RobotEvent event) {
        if (event.hasGrant()) {
            return Optional.of(event.getGrant().getDirective());
        }
        return event.hasDirective() ? Optional.of(event.getDirective()) : Optional.empty();
    }

    RobotHistory getHistory() {
        return history;
    }

    String getName() {
        return history.getRobotName();
    }

    List<RobotEvent> getEvents() {
        return history.getEventsList();
    }

    public List<Activation> getActivations() {
        return activations;
    }

    /** Returns the periods in which the link was down or the agent was not running, in time order. */
    List<Interval> getOfflineIntervals() {
        return offlineIntervals;
    }

    public boolean isReachable(long fromMillis, long toMillis) {
        return offlineIntervals.stream()
                .noneMatch(offline ->
                        offline.startMillis() <= toMillis && offline.endMillis() + RECONNECT_MILLIS >= fromMillis);
    }

    /** Returns when the agent first died from {@code fromMillis} on, or {@link Activation#NEVER}. */
    long findCrashMillis(long fromMillis) {
        return getEvents().stream()
                .filter(event -> event.hasAgentRunning() && !event.getAgentRunning())
                .mapToLong(RobotEvent::getTimeMillis)
                .filter(timeMillis -> timeMillis >= fromMillis)
                .findFirst()
                .orElse(Activation.NEVER);
    }

    private void collectActivations() {
        Set<Long> acceptedModelIds = new HashSet<>();
        Set<Long> fallbackModelIds = new HashSet<>();
        Map<Long, ReceivedGrant> grantsByModel = new HashMap<>();
        ReceivedDirective newest = ReceivedDirective.getDefaultInstance();
        long runningModelId = 0;
        for (int index = 0; index < history.getEventsCount(); index++) {
            RobotEvent event = history.getEvents(index);
            ReceivedDirective directive = findDirective(event).orElse(newest);
            if (hasOlderEpoch(directive, newest)) {
                continue;
            }
            newest = event.getAgentRunning() ? ReceivedDirective.getDefaultInstance() : directive;
            fallbackModelIds.addAll(directive.getFallbackModelIdsList());
            long nextModelId = event.getSwitchStartedModelId();
            if (hasUsableGrant(event)) {
                grantsByModel.merge(
                        event.getGrant().getModelId(),
                        event.getGrant(),
                        (first, second) -> first.getNonceSentMillis() > second.getNonceSentMillis() ? first : second);
            } else if (event.hasSwitchCompletedModelId()) {
                runningModelId = event.getSwitchCompletedModelId();
            } else if (nextModelId != 0 && nextModelId != history.getInstalledModelId()) {
                ReceivedGrant grant = grantsByModel.get(nextModelId);
                boolean resumed =
                        (fallbackModelIds.contains(nextModelId) && nextModelId != directive.getCandidateModelId())
                                || (acceptedModelIds.contains(nextModelId) && isKnownGoodGrant(grant));
                activations.add(createActivation(index, grant, resumed));
            }
            if (isKnownGoodGrant(grantsByModel.get(runningModelId))) {
                acceptedModelIds.add(runningModelId);
            }
        }
    }

    private Activation createActivation(int startIndex, @Nullable ReceivedGrant grant, boolean resumed) {
        RobotEvent start = history.getEvents(startIndex);
        long modelId = start.getSwitchStartedModelId();
        Set<Integer> cohortIds = new TreeSet<>();
        if (resumed) {
            // The grant of a resumed model can be from before a move.
            getEvents().subList(0, startIndex).stream()
                    .flatMap(event -> findDirective(event).stream())
                    .max(Comparator.comparing(DecisionLog::getStamp))
                    .ifPresent(directive -> cohortIds.add(directive.getCohortId()));
        } else if (grant != null) {
            cohortIds.add(grant.getDirective().getCohortId());
        }
        long revertStartMillis = Activation.NEVER;
        long endMillis = Activation.NEVER;
        long promotedMillis = resumed || isKnownGoodGrant(grant) ? start.getTimeMillis() : Activation.NEVER;
        for (RobotEvent event : getEvents().subList(startIndex + 1, history.getEventsCount())) {
            findDirective(event).ifPresent(directive -> cohortIds.add(directive.getCohortId()));
            if (hasUsableGrant(event)
                    && isKnownGoodGrant(event.getGrant())
                    && event.getGrant().getModelId() == modelId) {
                promotedMillis = Math.min(promotedMillis, event.getTimeMillis());
            } else if (event.hasSwitchStartedModelId() && event.getSwitchStartedModelId() != modelId) {
                revertStartMillis = Math.min(revertStartMillis, event.getTimeMillis());
            } else if (event.hasSwitchCompletedModelId() && event.getSwitchCompletedModelId() != modelId) {
                endMillis = event.getTimeMillis();
                break;
            }
        }
        return new Activation(
                modelId,
                grant,
                resumed,
                cohortIds,
                start.getTimeMillis(),
                revertStartMillis,
                endMillis,
                promotedMillis);
    }

    private void collectOfflineIntervals(long endMillis) {
        boolean linkUp = true;
        boolean agentRunning = true;
        long offlineSinceMillis = 0;
        for (RobotEvent event : getEvents()) {
            boolean wasOnline = linkUp && agentRunning;
            linkUp = event.hasLinkUp() ? event.getLinkUp() : linkUp;
            agentRunning = event.hasAgentRunning() ? event.getAgentRunning() : agentRunning;
            if (wasOnline) {
                offlineSinceMillis = event.getTimeMillis();
            } else if (linkUp && agentRunning) {
                offlineIntervals.add(new Interval(offlineSinceMillis, event.getTimeMillis()));
            }
        }
        if (!linkUp || !agentRunning) {
            offlineIntervals.add(new Interval(offlineSinceMillis, endMillis));
        }
    }

    private static boolean hasUsableGrant(RobotEvent event) {
        return event.getGrant().hasNonceSentMillis()
                && event.getTimeMillis() - event.getGrant().getNonceSentMillis() <= MAX_GRANT_AGE_MILLIS;
    }

    static boolean isKnownGoodGrant(@Nullable ReceivedGrant grant) {
        return grant != null && grant.getModelId() == grant.getDirective().getKnownGoodModelId();
    }

    private static boolean hasOlderEpoch(ReceivedDirective directive, ReceivedDirective reference) {
        Stamp stamp = directive.getStamp();
        Stamp referenceStamp = reference.getStamp();
        return stamp.getGeneration() == referenceStamp.getGeneration()
                ? stamp.getEpoch() < referenceStamp.getEpoch()
                : stamp.getGeneration() < referenceStamp.getGeneration();
    }
}
