package dev.koru.agent;

import dev.koru.agent.fencing.ComponentPorts;
import dev.koru.agent.fencing.ModelSupervisor;
import dev.koru.agent.report.ReportAttributor;
import dev.koru.agent.storage.AgentState;
import dev.koru.agent.storage.ModelSlot;
import dev.koru.protocol.Components;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.Directive;
import dev.koru.protocol.wire.DirectiveUpdate;
import dev.koru.protocol.wire.Grant;
import dev.koru.protocol.wire.GrantRequest;
import dev.koru.protocol.wire.Hold;
import dev.koru.protocol.wire.PromotionReport;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.SiteReport;
import dev.koru.protocol.wire.Summary;
import dev.koru.runtime.EventLoop;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One independently released model of a robot. Its supervisor knows nothing of the others: this class rewrites each message of
 * the gateway as if the robot had no other component, and names the component in each answer. Confined to the agent's event loop.
 */
final class Component {
    /** Receives what a component tells the cluster. */
    interface Listener {
        void onGrantRequest(GrantRequest request);

        void onStatusChanged();

        /** {@code granted} is false for a revert. */
        void onModelChanged(boolean granted);

        /** The status is about to name {@code modelId}, which is 0 if no model runs. */
        void onModelRunning(String component, long modelId);

        /** The cluster has named {@code component} for the first time. */
        void onRegistered(String component);

        void onSignal(Summary.Builder signal);

        void onHolds(String component, List<Hold> holds);
    }

    private final String name;
    private final ModelSupervisor supervisor;
    private final ReportAttributor attributor;
    private RobotStatus publishedStatus = RobotStatus.getDefaultInstance();

    Component(
            EventLoop eventLoop, RandomGenerator random, AgentConfig config, ComponentPorts ports, Listener listener) {
        name = ports.component();
        supervisor = new ModelSupervisor(eventLoop, random, config, ports, new SupervisorListener(eventLoop, listener));
        AgentState state = supervisor.getState();
        long knownGoodModelId = ModelDigests.toModelId(state.getKnownGood().getDigest());
        boolean revertsPreviousModel =
                state.hasRunningModelId() && ports.controlProcess().isPreviousRevertRunning();
        attributor = new ReportAttributor(revertsPreviousModel ? state.getRunningModelId() : knownGoodModelId);
        if (state.hasRunningModelId() && state.getRunningModelId() != knownGoodModelId) {
            attributor.setPreviousCandidate(state.getRunningModelId(), state.getRunningRolloutId());
        }
    }

    String getName() {
        return name;
    }

    ModelSupervisor getSupervisor() {
        return supervisor;
    }

    ReportAttributor getAttributor() {
        return attributor;
    }

    /** Returns the last status that the cluster may know. It confirms nothing that a power loss could undo. */
    RobotStatus getPublishedStatus() {
        return publishedStatus;
    }

    boolean runsCandidate() {
        return publishedStatus.getRunningModelId() != 0
                && publishedStatus.getRunningModelId() != publishedStatus.getKnownGoodModelId();
    }

    /** Returns empty unless a directive has named the known-good model. */
    Optional<PromotionReport> findPromotion() {
        return Optional.of(supervisor.getState().getKnownGood())
                .filter(ModelSlot::hasCohortId)
                .map(knownGood -> PromotionReport.newBuilder()
                        .setStableCohortId(knownGood.getCohortId())
                        .setDigest(knownGood.getDigest())
                        .setRolloutId(knownGood.getRolloutId())
                        .setComponent(name)
                        .build());
    }

    Optional<SiteReport.Model> describeRunningModel() {
        return supervisor
                .findRunningDigest()
                .map(digest -> SiteReport.Model.newBuilder()
                        .setComponent(name)
                        .setDigest(digest)
                        .setName(supervisor
                                .findModelName(ModelDigests.toModelId(digest))
                                .orElse(""))
                        .build());
    }

    List<Hold> labelHolds(List<Hold> holds) {
        return holds.stream()
                .map(hold -> hold.toBuilder().setComponent(name).build())
                .toList();
    }

    boolean hasOrder(DirectiveUpdate update) {
        return update.getRevertOrdersList().stream()
                .anyMatch(order -> order.getComponent().equals(name));
    }

    void prepareUpdate(DirectiveUpdate update) {
        supervisor.prepareUpdate(projectUpdate(update));
    }

    void onDirectiveUpdate(DirectiveUpdate update) {
        supervisor.onDirectiveUpdate(projectUpdate(update));
        attributor.applyDesiredState(supervisor.getDesiredState());
    }

    private DirectiveUpdate projectUpdate(DirectiveUpdate update) {
        DirectiveUpdate.Builder projection = update.toBuilder().clearRevertOrders();
        update.getRevertOrdersList().stream()
                .filter(order -> order.getComponent().equals(name))
                .forEach(projection::addRevertOrders);
        if (update.hasDirective()) {
            projection.setDirective(projectDirective(update.getDirective()));
        }
        return projection.build();
    }

    /** Another component's grant is only a directive, because its nonce answers no request of this one. */
    void onGrant(Grant grant) {
        supervisor.onGrant(grant.toBuilder()
                .setDirective(projectDirective(grant.getDirective()))
                .build());
        attributor.applyDesiredState(supervisor.getDesiredState());
    }

    /** Handles the confirmation of a lease nonce that was sent at {@code sendTimeMillis}. */
    void onContact(Acknowledgement acknowledgement, long sendTimeMillis) {
        supervisor.onContact(
                name.equals(Components.MAIN)
                        ? acknowledgement
                        : acknowledgement.toBuilder()
                                .setLeaseRolloutId(acknowledgement.getComponentLeaseRolloutIdsOrDefault(name, 0))
                                .build(),
                sendTimeMillis);
    }

    private Directive projectDirective(Directive directive) {
        return name.equals(Components.MAIN) && directive.getComponentsCount() == 0
                ? directive
                : directive.toBuilder()
                        .clearComponents()
                        .setDesired(Components.getDesiredState(directive, name))
                        .build();
    }

    private final class SupervisorListener implements ModelSupervisor.Listener {
        private final EventLoop eventLoop;
        private final Listener listener;

        SupervisorListener(EventLoop eventLoop, Listener listener) {
            this.eventLoop = eventLoop;
            this.listener = listener;
        }

        @Override
        public void onGrantRequest(GrantRequest request) {
            listener.onGrantRequest(request.toBuilder().setComponent(name).build());
        }

        @Override
        public void onStatus(RobotStatus status) {
            if (!status.equals(publishedStatus)) {
                publishedStatus = status;
                listener.onStatusChanged();
            }
        }

        @Override
        public void onModelChanged(@Nullable String digest, boolean granted, boolean betweenReports) {
            attributor.setRunningModel(digest, betweenReports, eventLoop.getTimeMillis());
            listener.onModelChanged(granted);
            if (!betweenReports) {
                listener.onModelRunning(name, attributor.getRunningSource().modelId());
            }
        }

        @Override
        public void onSignal(Summary.Builder signal) {
            if (!signal.hasOrigin() && !signal.getStopped() && attributor.isOmitted(signal.getModelId())) {
                return;
            }
            // The main component saves and repeats the undelivered signals of all.
            listener.onSignal(signal.hasOrigin() ? signal : attributor.attributeSignal(signal.setComponent(name)));
        }

        @Override
        public void onHolds(List<Hold> holds) {
            listener.onHolds(name, labelHolds(holds));
        }
    }
}
