package dev.koru.agent;

import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.ClusterAddresses;
import dev.koru.protocol.wire.ComponentState;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.Directive;
import dev.koru.protocol.wire.GrantRequest;
import dev.koru.protocol.wire.Hello;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.Stamp;
import dev.koru.protocol.wire.Summary;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.OrderSignatures;
import dev.koru.security.Signatures;
import dev.koru.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Gateways that serve a desired state that the test sets, and record what robots send. */
public final class FakeCluster {
    public static final String CLUSTER_ID = "test";
    public static final ClusterAuthority AUTHORITY = ClusterAuthority.create();
    public static final ModelManifest MODEL_A = createManifest(new byte[] {'a'});
    public static final ModelManifest MODEL_B = createManifest(new byte[] {'b'});
    public static final ModelManifest MODEL_C = createManifest(new byte[] {'c'});
    public static final long ROLLOUT_ID = 7;

    public final Simulation simulation;
    public final List<FakeGateway> gateways = new ArrayList<>();
    public final List<ReportFrame> frames = new ArrayList<>();
    public final List<RevertOrder> revertOrders = new ArrayList<>();
    public final List<GrantRequest> grantRequests = new ArrayList<>();
    public final List<String> unrenewedComponents = new ArrayList<>();
    public Hello lastHello;
    public final List<Long> settledOrderIds = new ArrayList<>();
    public final ClusterAddresses.Builder addresses = ClusterAddresses.newBuilder();
    public Directive directive = Directive.newBuilder()
            .setClusterId(CLUSTER_ID)
            .setStamp(Stamp.newBuilder().setGeneration(1).setEpoch(2))
            .setDesired(createStableState(MODEL_A))
            .setStableSiteId(3)
            .setGrantTtlMillis(1000)
            .setLeaseMillis(120_000)
            .build();
    public Duration grantDelay = Duration.ZERO;
    public Duration helloDelay = Duration.ZERO;
    public boolean granting = true;
    public boolean answersPings = true;
    public boolean acknowledging = true;
    public int summaryPeriodMillis;
    public boolean permitsDoublePeriod;
    public int permittedAcknowledgementDelayMillis;
    public int grantCount;
    public final List<Long> firstFrameTransitMillis = new ArrayList<>();
    public int helloCount;
    public int handshakeCount;
    public int acknowledgementCount;
    public Supplier<Duration> acknowledgementDelay = () -> Duration.ZERO;

    public FakeCluster(long seed) {
        this(seed, 3);
    }

    public FakeCluster(long seed, int gatewayCount) {
        simulation = new Simulation(seed);
        for (int index = 0; index < gatewayCount; index++) {
            gateways.add(new FakeGateway(this, simulation.addMachine("gateway" + index)));
        }
    }

    public static ModelManifest createManifest(byte[] content) {
        String digest = ModelDigests.computeDigest(content);
        return ModelManifest.newBuilder()
                .setDigest(digest)
                .setSizeBytes(content.length)
                .setSignature(Signatures.signModel(digest, AUTHORITY.operator()))
                .build();
    }

    public static RevertOrder signOrder(RevertOrder.Builder order) {
        return OrderSignatures.signAsOperator(order, AUTHORITY.operator());
    }

    public static DesiredState createStableState(ModelManifest knownGood, ModelManifest... revokedModels) {
        return DesiredState.newBuilder()
                .setKnownGood(knownGood)
                .addAllRevokedDigests(
                        Stream.of(revokedModels).map(ModelManifest::getDigest).toList())
                .build();
    }

    public static DesiredState createCanaryState(ModelManifest knownGood, ModelManifest candidate, long rolloutId) {
        return DesiredState.newBuilder()
                .setKnownGood(knownGood)
                .setCandidate(candidate)
                .setRolloutId(rolloutId)
                .build();
    }

    public void publishState(DesiredState desired) {
        publishDirective(directive.toBuilder().setDesired(desired));
    }

    public void publishState(String component, DesiredState desired) {
        Map<String, ComponentState> states = new TreeMap<>();
        directive.getComponentsList().forEach(state -> states.put(state.getComponent(), state));
        states.put(
                component,
                ComponentState.newBuilder()
                        .setComponent(component)
                        .setDesired(desired)
                        .build());
        publishDirective(directive.toBuilder().clearComponents().addAllComponents(states.values()));
    }

    public void publishDirective(Directive.Builder next) {
        next.getStampBuilder().setIndex(directive.getStamp().getIndex() + 1);
        directive = next.build();
        sendDirective(directive);
    }

    public void sendDirective(Directive sent) {
        gateways.forEach(gateway -> gateway.broadcastDirective(sent));
    }

    public void runSeconds(long seconds) {
        simulation.runFor(Duration.ofSeconds(seconds));
    }

    public List<String> listGatewayNames() {
        return gateways.stream().map(gateway -> gateway.machine.getName()).toList();
    }

    public List<Summary> listSummaries() {
        return frames.stream()
                .flatMap(frame -> frame.getSummariesList().stream())
                .toList();
    }

    public List<ReportBlock> listBlocks() {
        return frames.stream().flatMap(frame -> frame.getBlocksList().stream()).toList();
    }
}
