package dev.koru.simulator.deterministic;

import dev.koru.agent.site.SiteNode;
import dev.koru.agent.site.SiteNodeStatus;
import dev.koru.agent.site.SiteSynchronizer;
import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.cluster.SiteSync;
import dev.koru.api.cluster.SiteSyncResult;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.security.SiteKey;
import dev.koru.testkit.SimulatedMachine;
import dev.koru.testkit.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A production site node on a simulated machine, without its cache. Its methods with a result run the simulation. */
final class VirtualSiteNode implements SiteSynchronizer.Controllers {
    private static final Duration TIMEOUT = Duration.ofSeconds(4);

    private record Instance(EventLoop eventLoop, SiteNode node, SiteSynchronizer synchronizer) {}

    private final Simulation simulation;
    private final VirtualCluster cluster;
    private final SimulatedMachine machine;
    private final SiteKey key;
    private @Nullable Instance process;
    private boolean uplinkUp = true;

    VirtualSiteNode(Simulation simulation, VirtualCluster cluster, String name, SiteKey key) {
        this.simulation = simulation;
        this.cluster = cluster;
        this.key = key;
        machine = simulation.addMachine(name);
        machine.setClockRate(VirtualCluster.drawClockRate(simulation));
        start();
    }

    SimulatedMachine getMachine() {
        return machine;
    }

    /** The API is no simulated port, so a partition of the network does not cut it. */
    void setUplink(boolean up) {
        uplinkUp = up;
    }

    void start() {
        Environment environment = machine.start();
        EventLoop eventLoop = environment.createEventLoop("site");
        SiteNode node = new SiteNode(machine.getName(), key, environment, eventLoop, environment.getDisk());
        SiteSynchronizer synchronizer = new SiteSynchronizer(node, key, eventLoop, this);
        node.start(environment.getNetwork());
        eventLoop.execute(synchronizer::start);
        process = new Instance(eventLoop, node, synchronizer);
    }

    SiteNodeStatus getStatus() {
        return callProcess(running -> running.synchronizer.getStatus());
    }

    List<String> revertSite(@Nullable String model, String reason) {
        return callProcess(running -> running.node.revertSite(model, reason));
    }

    @Override
    public List<String> listAddresses() {
        return cluster.listControllers().stream().map(VirtualNode::getName).toList();
    }

    @Override
    public CompletableFuture<SiteSyncResult> sendRequest(String address, SiteSync request) {
        CompletableFuture<SiteSyncResult> response = new CompletableFuture<>();
        simulation.schedule(
                TIMEOUT,
                () -> response.completeExceptionally(
                        new ApiException(ErrorCode.UNAVAILABLE, "no response within " + TIMEOUT)));
        cluster.listControllers().stream()
                .filter(node -> uplinkUp && node.getName().equals(address))
                .forEach(node -> node.callApi(api -> api.cluster().syncSiteNode(request))
                        .whenComplete((result, failure) -> {
                            if (failure == null) {
                                response.complete(result);
                            } else {
                                response.completeExceptionally(failure);
                            }
                        }));
        return response;
    }

    private <T> T callProcess(Function<Instance, T> call) {
        Instance running = Objects.requireNonNull(process);
        return simulation.awaitResult(
                CompletableFuture.supplyAsync(() -> call.apply(running), running.eventLoop), TIMEOUT);
    }
}
