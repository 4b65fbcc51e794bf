package dev.koru.simulator.worker;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.koru.agent.fencing.SignatureVerifier;
import dev.koru.netty.SystemEnvironment;
import dev.koru.protocol.Components;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Network;
import dev.koru.runtime.NodeAddress;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Credentials;
import dev.koru.security.Identity;
import dev.koru.simulator.fleet.FleetLayout;
import dev.koru.simulator.fleet.FleetModel;
import dev.koru.simulator.fleet.Sampling;
import dev.koru.simulator.robot.Bottleneck;
import dev.koru.simulator.robot.LinkModel;
import dev.koru.simulator.robot.SimulatedRobot;
import dev.koru.simulator.robot.SiteUplink;
import dev.koru.simulator.scenario.Action;
import dev.koru.simulator.scenario.LiveRun;
import dev.koru.simulator.wire.FleetEvent;
import dev.koru.testkit.SimulatedDisk;
import java.security.KeyPair;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Derives the identity and the properties of each robot from the scenario and its seed. Thread-safe.
 *
 * @param keyPair shared by the certificates of a worker's robots, which halves the time to issue them
 * @param range the robots of this worker
 * @param installedModels by the wire name of the component
 * @param deadlineLoop ends the leases of all control processes, and does nothing else
 */
record RobotFactory(
        SystemEnvironment environment,
        ClusterAuthority authority,
        KeyPair keyPair,
        SignatureVerifier verifier,
        FleetModel model,
        RobotRange range,
        List<NodeAddress> gateways,
        Map<String, String> regionsByGateway,
        Map<String, ByteString> installedModels,
        LongSupplier clock,
        WorkerMetrics metrics,
        EventLoop deadlineLoop,
        ConcurrentMap<Integer, Bottleneck> siteLinks,
        ConcurrentMap<Integer, Map<String, Duration>> roundTripsBySite) {

    RobotProcess.Machine createMachine(int robotIndex, EventLoop sharedLoop) {
        SplittableRandom random = createRandom("robot", robotIndex);
        X509Certificate certificate = authority
                .robots()
                .issueCertificate(
                        model.getLayout().getRobotName(robotIndex),
                        keyPair.getPublic(),
                        List.of(),
                        ClusterAuthority.ROBOT_VALIDITY);
        Network network = environment.createNetwork(
                new Credentials(new Identity(keyPair.getPrivate(), certificate), authority.getTrustRoots()));
        double clockRate = 1 + random.nextDouble(-1, 1) * getSettings().clockSkewPpm() / 1e6;
        Duration wallClockOffset = Duration.ofMillis((long)
                (random.nextDouble(-1, 1) * getSettings().maxWallClockOffset().toMillis()));
        return new RobotProcess.Machine(
                sharedLoop, network, new SimulatedDisk(random.split()), random, clockRate, wallClockOffset);
    }

    SimulatedRobot.Config createConfig(int robotIndex) {
        FleetLayout layout = model.getLayout();
        long roundTripMillis = createRandom(
                        "round trip", layout.getCohortOfRobot(robotIndex).siteIndex())
                .nextLong(
                        getSettings().minRoundTrip().toMillis(),
                        getSettings().maxRoundTrip().toMillis() + 1);
        boolean restarts = model.getScenario().live().hasAction(Action.Kind.REBOOT, Action.Kind.CRASH_AGENT);
        return new SimulatedRobot.Config(
                layout.getRobotName(robotIndex),
                gateways,
                requireNonNull(installedModels.get(Components.MAIN)),
                verifier,
                getSettings().switchTime(),
                new LinkModel(
                        Duration.ofMillis(roundTripMillis),
                        roundTripsBySite.computeIfAbsent(
                                layout.getCohortOfRobot(robotIndex).siteIndex(), this::mapGatewayRoundTrips),
                        getSettings().packetLoss(),
                        createDownlinks(layout.getCohortOfRobot(robotIndex).siteIndex()),
                        model.getScenario().live().hasAction(Action.Kind.LIMIT_UPLINK) ? getUplink(robotIndex) : null),
                restarts);
    }

    /** A site that spans workers has a part of its capacity and of its queue on each. */
    void limitUplink(int robotIndex, FleetEvent.UplinkLimit limit) {
        SiteUplink uplink = getUplink(robotIndex);
        FleetLayout.Site site = model.getLayout()
                .getSites()
                .get(model.getLayout().getCohortOfRobot(robotIndex).siteIndex());
        int localCount = Math.min(range.end(), site.firstRobot() + site.robotCount())
                - Math.max(range.first(), site.firstRobot());
        double localShare = (double) localCount / site.robotCount();
        if (limit.getLoadShare() > 0) {
            uplink.setLimit(limit.getLoadShare() * uplink.measureLoad(), localShare * limit.getQueueBytes());
        } else if (limit.getMegabitsPerSecond() > 0) {
            uplink.setLimit(
                    localShare * limit.getMegabitsPerSecond() * 1e6 / Byte.SIZE, localShare * limit.getQueueBytes());
        } else {
            uplink.removeLimit();
        }
    }

    /** A site belongs to the zone of its middle robot. */
    private Map<String, Duration> mapGatewayRoundTrips(int siteIndex) {
        FleetLayout.Site site = model.getLayout().getSites().get(siteIndex);
        Map<String, Duration> roundTripsByRegion = model.getScenario()
                .live()
                .geography()
                .getZoneRoundTrips((site.firstRobot() + site.robotCount() / 2.0)
                        / model.getLayout().getRobotCount());
        return regionsByGateway.entrySet().stream()
                .filter(gateway -> roundTripsByRegion.containsKey(gateway.getValue()))
                .collect(Collectors.toMap(Map.Entry::getKey, gateway -> roundTripsByRegion.get(gateway.getValue())));
    }

    private SiteUplink getUplink(int robotIndex) {
        return metrics.uplinks.computeIfAbsent(
                model.getLayout().getCohortOfRobot(robotIndex).siteIndex(), absent -> new SiteUplink(clock));
    }

    private List<Bottleneck> createDownlinks(int siteIndex) {
        Stream<Bottleneck> site = Stream.ofNullable(getSettings().siteMegabitsPerSecond())
                .map(capacity -> siteLinks.computeIfAbsent(
                        siteIndex,
                        absent -> new Bottleneck(capacity, getSettings().linkBuffer(), clock)));
        Stream<Bottleneck> robot = Stream.ofNullable(getSettings().robotMegabitsPerSecond())
                .map(capacity -> new Bottleneck(capacity, getSettings().linkBuffer(), clock));
        return Stream.concat(site, robot).toList();
    }

    LiveRun.Robots getSettings() {
        return model.getScenario().live().robots();
    }

    SplittableRandom createRandom(String streamName, int index) {
        return new SplittableRandom(Sampling.deriveSeed(model.getRunSeed(), streamName, index));
    }
}
