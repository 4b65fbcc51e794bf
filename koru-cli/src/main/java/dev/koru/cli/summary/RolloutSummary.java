package dev.koru.cli.summary;

import dev.koru.api.PageQuery;
import dev.koru.api.Stamp;
import dev.koru.api.access.AuditEntry;
import dev.koru.api.access.AuditQuery;
import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.AccessEndpoints;
import dev.koru.api.endpoint.ClusterEndpoints;
import dev.koru.api.endpoint.ModelEndpoints;
import dev.koru.api.endpoint.PolicyEndpoints;
import dev.koru.api.endpoint.RobotEndpoints;
import dev.koru.api.endpoint.RolloutEndpoints;
import dev.koru.api.fleet.ComponentQuery;
import dev.koru.api.json.Json;
import dev.koru.api.model.ModelInfo;
import dev.koru.api.policy.Policy;
import dev.koru.api.policy.SigningKeyInfo;
import dev.koru.api.robot.HoldList;
import dev.koru.api.robot.HoldQuery;
import dev.koru.api.robot.ReleaseRequest;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionQuery;
import dev.koru.api.rollout.RolloutPlan;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutState;
import dev.koru.api.rollout.RolloutStatus;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Everything on a rollout's page.
 *
 * @param modelSigningKey the name of the key that signed the model; absent for the operator key
 * @param policy the policy at the rollout's start
 * @param policyChanges the changes of the policy from then until the last decision
 * @param holdReleases the releases in that time that name the model, or name no model and so ended the holds of any
 * @param exposureComplete false if the retention may have removed some of the exposure's reports
 */
record RolloutSummary(
        Instant createdAt,
        RolloutStatus status,
        ModelInfo model,
        @Nullable String modelSigningKey,
        RolloutSpec spec,
        Policy policy,
        List<AuditEntry> policyChanges,
        List<StageOutcome> stages,
        List<RolloutPlan.PlannedTest> testsLeftToWatch,
        List<Decision> decisions,
        HoldList holds,
        List<AuditEntry> holdReleases,
        Exposure exposure,
        boolean exposureComplete) {
    /** Reports that arrived more recently may not be readable yet. */
    private static final Duration STORAGE_DELAY = Duration.ofSeconds(10);

    /** The exposure includes the reverts that follow the last decision. */
    private static final Duration EXPOSURE_AFTER_END = Duration.ofHours(1);

    /** @param requestedEnd the end of the exposure, or null for the default */
    static RolloutSummary fetchSummary(KoruClient client, String rollout, Instant now, @Nullable Instant requestedEnd)
            throws IOException {
        RolloutStatus status = client.rollouts().getRolloutStatus(rollout);
        // Decisions that follow the status would contradict it.
        List<Decision> decisions =
                client.rollouts().listDecisions(new DecisionQuery(status.id(), null, 0, null)).stream()
                        .filter(decision -> decision.revision() <= status.revision())
                        .toList();
        Decision first = decisions.get(0);
        Decision last = decisions.get(decisions.size() - 1);
        Set<Stamp> overrideStamps = listAuditEntries(client, "rollout.override").stream()
                .map(AuditEntry::stamp)
                .collect(Collectors.toSet());

        Policy policy = Policy.DEFAULT;
        List<AuditEntry> policyEntries = listAuditEntries(client, "policy.set");
        for (AuditEntry entry : policyEntries) {
            if (precedes(entry.stamp(), first.stamp())) {
                policy = Json.MAPPER.readValue(entry.detail(), Policy.class);
            }
        }

        boolean isMonitored = status.state() == RolloutState.RUNNING
                || status.state() == RolloutState.PAUSED
                || status.watchedUntil() != null;
        Predicate<AuditEntry> duringRollout = entry ->
                precedes(first.stamp(), entry.stamp()) && (isMonitored || precedes(entry.stamp(), last.stamp()));
        List<AuditEntry> holdReleases = new ArrayList<>();
        for (AuditEntry entry : listAuditEntries(client, "robot.release")) {
            String model =
                    Json.MAPPER.readValue(entry.detail(), ReleaseRequest.class).model();
            if (duringRollout.test(entry)
                    && (model == null || model.equals(status.modelName()) || model.equals(status.modelDigest()))) {
                holdReleases.add(entry);
            }
        }
        Instant latestEnd = now.minus(STORAGE_DELAY).truncatedTo(ChronoUnit.SECONDS);
        Instant end = Collections.min(List.of(
                latestEnd,
                Objects.requireNonNullElse(
                        requestedEnd, isMonitored ? latestEnd : last.savedAt().plus(EXPOSURE_AFTER_END))));
        int retentionDays = Objects.requireNonNull(
                client.call(ClusterEndpoints.GET_SETTINGS).reportRetentionDays());

        return new RolloutSummary(
                now,
                status,
                client.call(ModelEndpoints.LIST_MODELS, PageQuery.ALL).items().stream()
                        .filter(model -> model.digest().equals(status.modelDigest()))
                        .findFirst()
                        .orElseThrow(),
                client.call(PolicyEndpoints.LIST_SIGNING_KEYS).items().stream()
                        .filter(key -> key.models().contains(status.modelName()))
                        .map(SigningKeyInfo::name)
                        .findFirst()
                        .orElse(null),
                client.call(RolloutEndpoints.GET_SPEC.forName(status.id())),
                policy,
                policyEntries.stream().filter(duringRollout).toList(),
                StageOutcome.listOutcomes(status, decisions, decision -> overrideStamps.contains(decision.stamp())),
                client.rollouts().getPlan(status.id()).testsLeftToWatch(),
                decisions,
                client.call(RobotEndpoints.LIST_HOLDS, new HoldQuery(status.modelDigest(), null, null)),
                holdReleases,
                Exposure.fetchExposure(
                        client,
                        status.startedAt().truncatedTo(ChronoUnit.SECONDS),
                        end.truncatedTo(ChronoUnit.SECONDS),
                        status.component().equals(ComponentQuery.MAIN_NAME) ? null : status.component()),
                status.startedAt().plus(Duration.ofDays(retentionDays)).isAfter(now));
    }

    private static List<AuditEntry> listAuditEntries(KoruClient client, String action) {
        return client.call(
                        AccessEndpoints.LIST_AUDIT_ENTRIES,
                        new AuditQuery(0, null, null, null, null, action, null, null, false))
                .items();
    }

    private static boolean precedes(Stamp earlier, Stamp later) {
        return earlier.generation() != later.generation()
                ? earlier.generation() < later.generation()
                : earlier.index() < later.index();
    }

    boolean isCandidate(String modelId) {
        return !modelId.isEmpty() && status.modelDigest().startsWith(modelId);
    }
}
