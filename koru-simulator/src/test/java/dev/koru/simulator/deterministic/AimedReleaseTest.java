package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.protobuf.ByteString;
import dev.koru.api.json.Json;
import dev.koru.api.model.ModelRegistration;
import dev.koru.api.model.RecallRequest;
import dev.koru.api.rollout.ApprovalRequest;
import dev.koru.api.rollout.RollbackRequest;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.ReleaseFile;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Aims releases at production agents. {@code robot-0} is at {@code site-0}, and the last robot is at another site. */
class AimedReleaseTest {
    private final Simulation simulation = new Simulation(1);
    private VirtualClient client;
    private List<VirtualRobot> robots;

    @BeforeEach
    void startFleet() throws IOException {
        RunningFleet fleet = RunningFleet.start(simulation);
        client = fleet.client();
        robots = fleet.robots();
    }

    @Test
    void releaseOfSeveralFilesReachesItsPilotSiteAndHasOneRecall() throws IOException {
        String digest = registerRelease("multi");
        startRollout(
                "{name: multi, model: multi, stages: [{percent: 1, pilot_sites: [site-0]}, {percent: 50}, {percent: 100}]}");
        assertThat(robots.subList(0, 4)).allMatch(robot -> robot.isRunning(digest));

        client.mutate((api, context) -> api.models().recallModel(context, "multi", new RecallRequest(null, false)));
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(robots).allMatch(robot -> robot.isRunning(VirtualModel.INSTALLED.getDigest()));
    }

    @Test
    void hotfixTakesOneSiteWhileTheEarlierRolloutContinues() throws IOException {
        String mainDigest = registerRelease("main");
        String hotfixDigest = registerRelease("hotfix");
        startRollout("{name: main, model: main, stages: [{percent: 100}]}");
        startRollout(
                "{name: hotfix, model: hotfix, take_over: true, selector: {sites: [site-0]}, stages: [{percent: 100}]}");

        assertThat(robots.get(0).isRunning(hotfixDigest)).isTrue();
        assertThat(robots.get(robots.size() - 1).isRunning(mainDigest)).isTrue();
        assertThat(client.call(api -> api.rollouts().getStatus("main")).excludedCohortCount())
                .isEqualTo(2);
    }

    @Test
    void acknowledgementLiftsTheHoldOfACohortRollback() throws IOException {
        registerRelease("main");
        startRollout("{name: main, model: main, stages: [{percent: 100}]}");
        RolloutStatus held = client.mutate(
                (api, context) -> api.rollouts().rollBack(context, "main", new RollbackRequest(List.of(0), null)));
        RolloutStatus continued = client.mutate((api, context) ->
                api.rollouts().acknowledgeRollbacks(context, "main", new ApprovalRequest(held.revision(), null)));

        assertThat(held.holdReasons()).anyMatch(reason -> reason.contains("rolled back"));
        assertThat(continued.holdReasons()).noneMatch(reason -> reason.contains("rolled back"));
    }

    private void startRollout(String yaml) throws IOException {
        RolloutSpec spec = Json.configure(YAMLMapper.builder()).readValue(yaml, RolloutSpec.class);
        client.mutate((api, context) -> api.rollouts().startRollout(context, spec));
        simulation.runFor(Duration.ofSeconds(20));
    }

    /** Registers a release with a common file and one for the fleet's hardware revision, and returns its digest. */
    private String registerRelease(String name) {
        List<ReleaseFile> files = new ArrayList<>();
        ByteString contents = ByteString.EMPTY;
        for (String revision : List.of("", "r1")) {
            ByteString content = ByteString.copyFromUtf8(name + revision);
            files.add(ReleaseFile.newBuilder()
                    .setPath("file" + revision)
                    .setHardwareRevision(revision)
                    .setDigest(ModelDigests.computeDigest(content.toByteArray()))
                    .setSizeBytes(content.size())
                    .build());
            contents = contents.concat(content);
        }
        String digest = Releases.computeDigest(files);
        ByteString listing = ByteString.copyFrom(Releases.formatListing(files));
        byte[] body = listing.concat(contents).toByteArray();
        ModelRegistration registration = new ModelRegistration(
                name, digest, body.length, SharedCredentials.signModel(digest), false, false, listing.size());
        client.mutate((api, context) -> api.models()
                .openUpload(registration)
                .thenCompose(upload -> upload.write(body).thenCompose(written -> upload.commit(context))));
        return digest;
    }
}
