package dev.koru.simulator.live;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.MetricEndpoints;
import dev.koru.api.endpoint.ReportEndpoints;
import dev.koru.api.json.Json;
import dev.koru.api.metric.MetricKind;
import dev.koru.api.metric.MetricSpec;
import dev.koru.api.model.ModelRegistration;
import dev.koru.api.report.SplitRequest;
import dev.koru.api.rollout.AdvanceRequest;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.api.rollout.DecisionQuery;
import dev.koru.api.rollout.RollbackRequest;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.protocol.Components;
import dev.koru.protocol.ModelDigests;
import dev.koru.security.Identity;
import dev.koru.security.Signatures;
import dev.koru.simulator.cluster.RunClock;
import dev.koru.simulator.history.History;
import dev.koru.simulator.history.Interval;
import dev.koru.simulator.robot.GeneratedModel;
import dev.koru.simulator.scenario.CustomMetric;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** Uses the HTTP API as an operator would, and records each mutation and each changed read of the log. Thread-safe. */
final class Operator {
    private static final String REASON = "scripted by the scenario";
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(15);

    /** The limit of the API's list of robots that have not confirmed a rollback. */
    private static final int MAX_LISTED_ROBOTS = 1_000;

    private final KoruClient client;
    private final Identity identity;
    private final RunClock clock;
    private final List<History.OperatorCall> calls = new CopyOnWriteArrayList<>();
    private final List<History.LogRead> logReads = new CopyOnWriteArrayList<>();
    private final List<History.ProgressRead> progressReads = new CopyOnWriteArrayList<>();
    private final Map<String, String> componentsByDigest = new ConcurrentHashMap<>();
    private volatile List<Decision> decisions = List.of();

    Operator(KoruClient client, Identity identity, RunClock clock) {
        this.client = client.withRetryTimeout(RETRY_TIMEOUT);
        this.identity = identity;
        this.clock = clock;
    }

    KoruClient getClient() {
        return client;
    }

    /** Registers a model of {@code component}, a display name, and returns its id. */
    long registerModel(String modelName, String component, long sizeBytes, boolean baseline, Path directory)
            throws IOException {
        Path file = directory.resolve(modelName + ".model");
        String digest = new GeneratedModel(modelName.hashCode()).writeFile(file, sizeBytes);
        String signature = Base64.getEncoder()
                .encodeToString(Signatures.signModel(digest, identity).toByteArray());
        componentsByDigest.put(digest, component);
        ModelRegistration registration =
                new ModelRegistration(modelName, digest, Files.size(file), signature, baseline);
        client.models()
                .registerModel(
                        registration.withComponent(component.equals(Components.MAIN_DISPLAY_NAME) ? null : component),
                        file);
        Files.delete(file);
        return ModelDigests.toModelId(digest);
    }

    /** Returns the display names, except for the models of {@code excludedComponent}. */
    Map<String, String> mapOtherComponents(String excludedComponent) {
        Map<String, String> others = new HashMap<>(componentsByDigest);
        others.values().removeIf(excludedComponent::equals);
        return others;
    }

    void defineMetric(CustomMetric metric) {
        MetricKind kind = switch (metric.kind()) {
            case INCIDENTS -> MetricKind.INCIDENTS;
            case FAILURES -> MetricKind.FAILURES;
            case COMPLETIONS -> MetricKind.COMPLETIONS;
            case MEAN, SHARE -> MetricKind.VALUES;
        };
        MetricSpec.Direction worse =
                kind == MetricKind.COMPLETIONS ? MetricSpec.Direction.LOWER : MetricSpec.Direction.HIGHER;
        Double limit = metric.kind() == CustomMetric.Kind.SHARE ? metric.getLimit() : null;
        client.call(MetricEndpoints.DEFINE_METRIC, new MetricSpec(metric.name(), kind, null, worse, null, limit));
    }

    void startRollout(RolloutSpec spec) {
        recordCall(DecisionKind.START, spec.name(), keyed -> keyed.rollouts().startRollout(spec));
    }

    /** Overrides the gate. The revision comes from the last read of the log, so the call is also made without a majority. */
    void advanceRollout(String rollout) {
        long revision = listDecisions(rollout).stream()
                .mapToLong(Decision::revision)
                .max()
                .orElseThrow();
        recordCall(
                DecisionKind.ADVANCE,
                rollout,
                keyed -> keyed.rollouts().advanceRollout(rollout, new AdvanceRequest(revision, true, REASON)));
    }

    void rollBack(String rollout) {
        recordCall(
                DecisionKind.ROLLBACK,
                rollout,
                keyed -> keyed.rollouts().rollBack(rollout, new RollbackRequest(List.of(), REASON)));
    }

    void splitPartitions() {
        int partitionCount =
                2 * client.cluster().getClusterStatus().partitions().size();
        clock.printProgress("Action: split into " + partitionCount + " partitions");
        client.call(ReportEndpoints.SPLIT_PARTITIONS, new SplitRequest(partitionCount));
        clock.printProgress("The cluster has " + partitionCount + " partitions");
    }

    /** Reads the log, and prints the new decisions. */
    History.LogRead readLog() {
        long startMillis = clock.getMillis();
        List<Decision> current =
                client.rollouts().listDecisions(new DecisionQuery(null, null, 0, Validation.MAX_PAGE_SIZE));
        History.LogRead read = new History.LogRead(new Interval(startMillis, clock.getMillis()), current);
        recordRead(read);
        return read;
    }

    /** Returns the decisions of {@code rollout} in the longest log read so far. */
    List<Decision> listDecisions(String rollout) {
        return decisions.stream()
                .filter(decision -> decision.rollout().equals(rollout))
                .toList();
    }

    /** Reads the progress of a rolled-back rollout, and records it if it names every robot that has not confirmed. */
    void readProgress(Decision rollback) {
        try {
            List<String> robotIds = client.rollouts().getProgress(rollback.rolloutId()).divergentRobots().stream()
                    .map(robot -> robot.robotId())
                    .toList();
            if (robotIds.size() < MAX_LISTED_ROBOTS) {
                progressReads.add(
                        new History.ProgressRead(clock.getMillis(), rollback.rolloutId(), Set.copyOf(robotIds)));
            }
        } catch (ApiException e) {
            clock.printProgress(rollback.rollout() + ": cannot read the progress: " + e.getMessage());
        }
    }

    List<History.ProgressRead> listProgressReads() {
        return List.copyOf(progressReads);
    }

    List<History.OperatorCall> listCalls() {
        return List.copyOf(calls);
    }

    /** Returns the recorded reads, followed by a new one. */
    List<History.LogRead> completeLogReads() {
        List<History.LogRead> reads = new ArrayList<>(logReads);
        reads.add(readLog());
        return reads;
    }

    static String describeDecision(Decision decision) {
        return "%s: %s by %s (stage %d, %d cohorts, epoch %d)%s"
                .formatted(
                        decision.rollout(),
                        Json.formatEnum(decision.kind()),
                        decision.actor(),
                        decision.stage(),
                        decision.cohortIds().size(),
                        decision.stamp().epoch(),
                        decision.reason().isEmpty() ? "" : ": " + decision.reason());
    }

    private synchronized void recordRead(History.LogRead read) {
        if (!read.decisions().equals(decisions)) {
            logReads.add(read);
        }
        if (read.decisions().size() > decisions.size()) {
            read.decisions().stream()
                    .skip(decisions.size())
                    .map(Operator::describeDecision)
                    .forEach(clock::printProgress);
            decisions = read.decisions();
        }
    }

    private void recordCall(DecisionKind kind, String rollout, Consumer<KoruClient> request) {
        String idempotencyKey = UUID.randomUUID().toString();
        long startMillis = clock.getMillis();
        History.Outcome outcome = History.Outcome.UNKNOWN;
        try {
            request.accept(client.withIdempotencyKey(idempotencyKey));
            outcome = History.Outcome.SAVED;
        } catch (ApiException e) {
            outcome = e.code().isRefusal() ? History.Outcome.REFUSED : outcome;
            throw e;
        } finally {
            calls.add(new History.OperatorCall(
                    new Interval(startMillis, clock.getMillis()), kind, rollout, idempotencyKey, outcome));
        }
        readLog();
    }

    /** Returns incompressible content that depends on {@code modelName} only. */
    static byte[] createModel(String modelName, int sizeBytes) {
        byte[] content = new byte[sizeBytes];
        new GeneratedModel(modelName.hashCode()).readBytes(0, ByteBuffer.wrap(content));
        return content;
    }
}
