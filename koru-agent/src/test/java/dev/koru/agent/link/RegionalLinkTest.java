package dev.koru.agent.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.FakeCluster;
import dev.koru.agent.FakeGateway;
import dev.koru.agent.SimulatedRobot;
import dev.koru.runtime.Network;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two gateways in each of three regions, whose round trips are up to 30, 120 and 300 ms. */
class RegionalLinkTest {
    private static final int ROBOT_COUNT = 90;
    private static final List<String> REGIONS = List.of("near", "middle", "far");
    private static final List<Integer> ONE_WAY_MILLIS = List.of(15, 60, 150);

    private enum Fault {
        KILLED,
        FROZEN,
        CUT_OFF_FROM_THE_SERVERS
    }

    private final FakeCluster cluster = new FakeCluster(4, 6);
    private final List<FakeGateway> nearGateways = cluster.gateways.subList(0, 2);
    private final List<SimulatedRobot> robots = IntStream.range(0, ROBOT_COUNT)
            .mapToObj(index -> new SimulatedRobot(cluster, "robot" + index))
            .toList();
    private int dialCount;

    RegionalLinkTest() {
        for (int index = 0; index < cluster.gateways.size(); index++) {
            cluster.simulation
                    .getNetwork()
                    .setLatency(
                            cluster.gateways.get(index).machine.getName(),
                            Duration.ofMillis(ONE_WAY_MILLIS.get(index / 2)));
        }
        robots.forEach(robot -> robot.networkWrapper = this::countDials);
    }

    @Test
    void usesTheNearestRegionAfterOneDialPerRegion() {
        startRobots();

        assertSettledPlacement();
        cluster.runSeconds(1500);
        assertSettledPlacement();
        assertThat(dialCount).isBetween(3 * ROBOT_COUNT, 3 * ROBOT_COUNT + 5);
    }

    @Test
    void followsRegionsThatARunningClusterIsGiven() {
        robots.forEach(SimulatedRobot::start);
        cluster.runSeconds(30);

        assignRegions();
        cluster.sendDirective(cluster.directive);
        cluster.runSeconds(1500);

        assertSettledPlacement();
        assertThat(dialCount).isLessThan(5 * ROBOT_COUNT);
    }

    @ParameterizedTest
    @EnumSource
    void lossOfTheNearestRegionCostsOneDialAndItsReturnIsGradual(Fault fault) {
        startRobots();
        dialCount = 0;
        for (FakeGateway gateway : nearGateways) {
            switch (fault) {
                case KILLED -> gateway.machine.kill();
                case FROZEN -> gateway.machine.pause();
                case CUT_OFF_FROM_THE_SERVERS -> gateway.degraded = true;
            }
        }

        cluster.runSeconds(4);
        assertThat(countRobots("near")).isZero();
        cluster.runSeconds(96);
        assertThat(countRobots("middle")).isEqualTo(ROBOT_COUNT);
        assertStandbysInOtherRegions(cluster.gateways.subList(2, 6));
        assertThat(dialCount).isBetween(ROBOT_COUNT, ROBOT_COUNT * 5 / 4);

        for (FakeGateway gateway : nearGateways) {
            gateway.degraded = false;
            gateway.start();
        }
        for (int period = 0; period < 30; period++) {
            dialCount = 0;
            cluster.runSeconds(10);
            assertThat(dialCount).isLessThan(ROBOT_COUNT / 4);
        }
        assertSettledPlacement();
    }

    @Test
    void returnsWithoutDialsAfterLateAnswers() {
        startRobots();
        dialCount = 0;
        RandomGenerator random = cluster.simulation.getRandom();
        cluster.acknowledgementDelay = () -> Duration.ofMillis(random.nextInt(100) == 0 ? 450 : 0);
        cluster.runSeconds(600);
        cluster.acknowledgementDelay = () -> Duration.ZERO;
        cluster.runSeconds(65);

        assertSettledPlacement();
        assertThat(dialCount).isLessThan(ROBOT_COUNT / 2);
    }

    @Test
    void findsTheNearestRegionAgainAfterItsOwnOutage() {
        startRobots();
        robots.forEach(SimulatedRobot::disconnect);
        cluster.runSeconds(40);
        cluster.simulation.getNetwork().heal();
        cluster.runSeconds(90);

        assertThat(countRobots("near")).isEqualTo(ROBOT_COUNT);
        assertStandbysInOtherRegions(cluster.gateways);
    }

    /** The robots' own outage has closed their connections, excluded regions and used up their dials. */
    @ParameterizedTest
    @CsvSource({"4, 1", "7, 0", "7, 1", "7, 3", "12, 0", "12, 2", "12, 5", "30, 0", "30, 4", "30, 8", "30, 20"})
    void survivesTheLossOfARegionSoonAfterItsOwnOutage(int outageSeconds, int intervalSeconds) {
        startRobots();
        robots.forEach(SimulatedRobot::disconnect);
        cluster.runSeconds(outageSeconds);
        cluster.simulation.getNetwork().heal();
        cluster.runSeconds(intervalSeconds);

        nearGateways.forEach(gateway -> gateway.machine.pause());
        cluster.runSeconds(5);

        assertThat(robots).allMatch(robot -> robot.agent.findLinkFailure().isEmpty());
        assertThat(countRobots("near")).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 7, 12, 30})
    void hasTwoRegionsSoonAfterItsOwnOutage(int outageSeconds) {
        startRobots();
        robots.forEach(SimulatedRobot::disconnect);
        cluster.runSeconds(outageSeconds);
        cluster.simulation.getNetwork().heal();
        cluster.runSeconds(25);

        assertStandbysInOtherRegions(cluster.gateways);
    }

    @Test
    void movesARejectedStandbyToTheThirdRegion() {
        startRobots();
        cluster.gateways.subList(2, 4).forEach(FakeGateway::rejectStandbyConnections);
        cluster.runSeconds(30);

        assertStandbysInOtherRegions(cluster.gateways.subList(4, 6));
    }

    @Test
    void opensItsStandbyAtTheGatewaysRetryTime() {
        cluster.gateways.forEach(gateway -> gateway.retryAfterMillis = 20_000);
        robots.forEach(SimulatedRobot::start);
        cluster.runSeconds(19);
        assertThat(cluster.helloCount).isEqualTo(ROBOT_COUNT);

        cluster.runSeconds(4);
        assertThat(cluster.helloCount).isEqualTo(2 * ROBOT_COUNT);
    }

    private void startRobots() {
        assignRegions();
        robots.forEach(SimulatedRobot::start);
        cluster.runSeconds(60);
    }

    private void assignRegions() {
        cluster.addresses.setListId(1);
        for (int index = 0; index < cluster.gateways.size(); index++) {
            FakeGateway gateway = cluster.gateways.get(index);
            gateway.region = REGIONS.get(index / 2);
            cluster.addresses
                    .addGatewaysBuilder()
                    .setHost(gateway.machine.getName())
                    .setRegion(gateway.region);
        }
    }

    private void assertSettledPlacement() {
        assertThat(countRobots("near")).isEqualTo(ROBOT_COUNT);
        assertThat(robots.stream()
                        .filter(robot -> robot.getGateway() == nearGateways.get(0))
                        .count())
                .isBetween(33L, 57L);
        assertStandbysInOtherRegions(cluster.gateways);
    }

    private void assertStandbysInOtherRegions(List<FakeGateway> gateways) {
        assertThat(robots)
                .allMatch(robot -> gateways.stream()
                        .anyMatch(gateway -> gateway.hasStandby(robot.machine.getName())
                                && !gateway.region.equals(robot.getGateway().region)));
    }

    private long countRobots(String region) {
        return robots.stream()
                .filter(robot -> robot.getGateway().region.equals(region))
                .count();
    }

    private Network countDials(Network network) {
        return (Network) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Network.class}, (proxy, method, arguments) -> {
                    dialCount++;
                    return method.invoke(network, arguments);
                });
    }
}
