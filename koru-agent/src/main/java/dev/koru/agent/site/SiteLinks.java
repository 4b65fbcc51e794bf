package dev.koru.agent.site;

import dev.koru.agent.fencing.HoldResult;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.wire.ClusterAddresses;
import dev.koru.protocol.wire.Hold;
import dev.koru.protocol.wire.SiteReport;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** A robot's links to the nodes of its site. Without a node, it has no timer and does no work. Confined to the agent's event loop. */
public final class SiteLinks {
    /** What the links need of the agent. */
    public interface Robot {
        boolean isOffline();

        List<SiteReport.Model> listRunningModels();

        /** Returns whether {@code hold} names the robot's cluster and site. */
        boolean isOwnSite(Hold hold);

        HoldResult placeHold(Hold hold);
    }

    private final EventLoop eventLoop;
    private final Network network;
    private final Robot robot;
    private final List<SiteLink> links = new ArrayList<>(0);

    public SiteLinks(EventLoop eventLoop, Network network, Robot robot) {
        this.eventLoop = eventLoop;
        this.network = network;
        this.robot = robot;
    }

    /** Connects to those of {@code caches} that have a key, and closes every other link. That revokes its key. */
    public void setCaches(List<ClusterAddresses.Address> caches) {
        links.stream().filter(link -> !caches.contains(link.getAddress())).forEach(SiteLink::close);
        links.removeIf(link -> !caches.contains(link.getAddress()));
        for (ClusterAddresses.Address cache : caches) {
            if (!cache.getKeyDigest().isEmpty()
                    && links.stream().noneMatch(link -> link.getAddress().equals(cache))) {
                links.add(new SiteLink(eventLoop, network, robot, cache));
            }
        }
    }

    /** Copies a report that ended at {@code endMillis}. {@code modelIds} has the models for which it counts. */
    public void addReport(HealthReport report, long endMillis, Supplier<List<Long>> modelIds) {
        for (int index = 0; index < links.size(); index++) {
            links.get(index).addReport(report, endMillis, modelIds.get());
        }
    }
}
