package dev.koru.agent;

import dev.koru.agent.fencing.ComponentPorts;
import dev.koru.agent.fencing.ModelSupervisor;
import dev.koru.agent.fencing.RequirementArbiter;
import dev.koru.agent.model.SharedModelSource;
import dev.koru.agent.report.ReportAttributor;
import dev.koru.agent.report.ReportSource;
import dev.koru.agent.storage.ComponentStates;
import dev.koru.protocol.Components;
import dev.koru.protocol.Stamps;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.Capability;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.Directive;
import dev.koru.protocol.wire.DirectiveUpdate;
import dev.koru.protocol.wire.Grant;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * A robot's components, which share its connection, storage and model store. One exists once the configuration, the saved state,
 * a control process or the cluster names it. It is <i>registered</i> once the cluster has, and only the activation log
 * names any other. Confined to the agent's event loop.
 */
final class ComponentSet {
    private static final Set<String> ONLY_MAIN = Set.of(Components.MAIN);

    private final EventLoop eventLoop;
    private final RandomGenerator random;
    private final AgentConfig config;
    private final AgentPorts ports;
    private final Component.Listener listener;
    private final ComponentStates states;
    private final SharedModelSource models;
    private final SortedMap<String, Component> components = new TreeMap<>();
    private final RequirementArbiter arbiter = new RequirementArbiter();
    private final Component main;

    /** False while the cluster's gateways may reject a status or a summary with several components. */
    private boolean clusterCapable;

    /** Lets the reports of a robot with only the main component bypass {@link #components}. */
    private boolean hasFurtherComponents;

    private boolean started;
    private boolean stopped;

    ComponentSet(
            EventLoop eventLoop,
            RandomGenerator random,
            AgentConfig config,
            AgentPorts ports,
            Component.Listener listener) {
        this.eventLoop = eventLoop;
        this.random = random;
        this.config = config;
        this.ports = ports;
        this.listener = listener;
        states = new ComponentStates(ports.storage(), eventLoop);
        clusterCapable = states.getRegisteredComponents().size() > 1;
        Set<String> names = new TreeSet<>(states.getRegisteredComponents());
        names.addAll(config.installedDigests().keySet());
        models = new SharedModelSource(ports.modelSource(), names);
        names.forEach(this::createComponent);
        main = findComponent(Components.MAIN).orElseThrow();
    }

    /** The main component also holds what concerns the whole robot, such as its site and its highest stamp. */
    ModelSupervisor getMainSupervisor() {
        return main.getSupervisor();
    }

    Optional<Component> findComponent(String name) {
        return Optional.ofNullable(components.get(name));
    }

    /** Returns the components sorted by name, so the main one is first. */
    Collection<Component> getComponents() {
        return components.values();
    }

    boolean isRegistered(String name) {
        return states.getRegisteredComponents().contains(name);
    }

    void start() {
        started = true;
        getComponents().forEach(component -> component.getSupervisor().start());
    }

    /** Runs {@code onDurable} once for each component. */
    void stop(Runnable onDurable) {
        stopped = true;
        getComponents().forEach(component -> component.getSupervisor().stop(onDurable));
    }

    /** Creates the component {@code name} if it is absent, or throws {@link IllegalArgumentException} if there are too many. */
    void openComponent(String name) {
        if (components.containsKey(name)) {
            return;
        }
        if (components.size() - states.getRegisteredComponents().size() >= Components.MAX_COUNT) {
            throw new IllegalArgumentException("the agent already has " + Components.MAX_COUNT
                    + " components that the cluster does not know, which it forgets when it restarts");
        }
        createComponent(name);
    }

    void onDirectiveUpdate(DirectiveUpdate update) {
        if (update.hasDirective() && isCurrent(update.getDirective())) {
            clusterCapable = update.getCapabilitiesList().contains(Capability.CAPABILITY_COMPONENTS);
            registerComponents(update.getDirective());
        }
        update.getRevertOrdersList().forEach(order -> registerComponent(order.getComponent()));
        prepareUpdate(update);
        for (Component component : getComponents()) {
            if (update.hasDirective() || component.hasOrder(update)) {
                component.onDirectiveUpdate(update);
            }
        }
    }

    void onGrant(Grant grant) {
        if (isCurrent(grant.getDirective())) {
            registerComponents(grant.getDirective());
        }
        prepareUpdate(
                DirectiveUpdate.newBuilder().setDirective(grant.getDirective()).build());
        getComponents().forEach(component -> component.onGrant(grant));
    }

    List<RevertOrder> listHeldOrders() {
        if (!hasFurtherComponents) {
            return main.getSupervisor().getState().getHeldOrdersList();
        }
        List<RevertOrder> orders = new ArrayList<>();
        getComponents()
                .forEach(component ->
                        orders.addAll(component.getSupervisor().getState().getHeldOrdersList()));
        return orders;
    }

    /** Applies {@code findSource} to the name and the attributor of each component that the cluster hears of. */
    Map<String, ReportSource> collectSources(BiFunction<String, ReportAttributor, ReportSource> findSource) {
        if (!hasFurtherComponents) {
            return Map.of(Components.MAIN, findSource.apply(Components.MAIN, main.getAttributor()));
        }
        Map<String, ReportSource> sources = new TreeMap<>();
        for (String name : getPublishedNames()) {
            sources.put(
                    name,
                    findSource.apply(name, findComponent(name).orElseThrow().getAttributor()));
        }
        return sources;
    }

    /** Returns the status for the cluster. */
    RobotStatus createPublishedStatus() {
        RobotStatus status = combineStatuses(Component::getPublishedStatus, getPublishedNames());
        return clusterCapable ? status.toBuilder().setSupportsComponents(true).build() : status;
    }

    /** Returns the present status of all components, for the robot's operator. */
    RobotStatus createLocalStatus() {
        return combineStatuses(component -> component.getSupervisor().getStatus(), components.keySet());
    }

    /** A dependent that acted first could leave its model, for lack of the version that the same directive gives another component. */
    private void prepareUpdate(DirectiveUpdate update) {
        Directive directive = update.getDirective();
        if (directive.getComponentsCount() > 0
                && components.keySet().stream()
                        .map(name -> Components.getDesiredState(directive, name))
                        .anyMatch(desired -> desired.getKnownGood().getRequiredVersionsCount() > 0)) {
            getComponents().forEach(component -> component.prepareUpdate(update));
        }
    }

    private Set<String> getPublishedNames() {
        return clusterCapable ? states.getRegisteredComponents() : ONLY_MAIN;
    }

    private RobotStatus combineStatuses(Function<Component, RobotStatus> getStatus, Set<String> names) {
        if (!hasFurtherComponents) {
            return getStatus.apply(main);
        }
        RobotStatus.Builder status = getStatus.apply(main).toBuilder();
        if (status.getCondition() == RobotStatus.Condition.CONDITION_NO_CONTROL_PROCESS && isMainUnused()) {
            status.clearCondition().clearCause();
        }
        getComponents().stream()
                .filter(component ->
                        !component.getName().equals(Components.MAIN) && names.contains(component.getName()))
                .forEach(component -> status.putComponentStatuses(component.getName(), getStatus.apply(component)));
        return status.build();
    }

    private boolean isMainUnused() {
        DesiredState desired = main.getSupervisor().getDesiredState();
        return !desired.hasKnownGood()
                && !desired.hasCandidate()
                && main.getSupervisor().getState().getKnownGood().getDigest().isEmpty();
    }

    private boolean isCurrent(Directive directive) {
        return !Stamps.isOlder(
                directive.getStamp(), main.getSupervisor().getState().getHighestStamp());
    }

    private void registerComponents(Directive directive) {
        directive.getComponentsList().forEach(state -> registerComponent(state.getComponent()));
    }

    private void registerComponent(String name) {
        if (!stopped
                && !isRegistered(name)
                && Components.isValidName(name)
                && states.getRegisteredComponents().size() < RobotLimits.MAX_COMPONENTS) {
            states.registerComponent(name);
            listener.onRegistered(name);
            if (!components.containsKey(name)) {
                createComponent(name);
            }
        }
    }

    private void createComponent(String name) {
        ComponentPorts componentPorts = new ComponentPorts(
                name,
                states.openStorage(name),
                models.openSource(name),
                ports.controlProcesses().apply(name),
                ports.verifier(),
                arbiter);
        Component component = new Component(eventLoop, random, config, componentPorts, listener);
        components.put(name, component);
        hasFurtherComponents |= !name.equals(Components.MAIN);
        if (started) {
            component.getSupervisor().start();
        }
    }
}
