package dev.koru.controller.policy;

import static java.util.Objects.requireNonNullElse;

import dev.koru.api.ApiException;
import dev.koru.api.policy.Policy;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.StageSpec;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Inventory;
import dev.koru.controller.proto.Lineage;
import dev.koru.controller.proto.PinRecord;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.TokenRecord;
import dev.koru.controller.state.AccessControl;
import dev.koru.controller.state.BaselineExposure;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.ImportExposure;
import dev.koru.controller.state.Lineages;
import dev.koru.controller.state.Rollouts;
import dev.koru.controller.state.StageShares;
import dev.koru.controller.state.StoredDocuments;
import dev.koru.protocol.wire.FleetTable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Applies a {@link Policy} to the rollout commands of one token. No rule restricts a rollback or a pause. */
final class RolloutRules {
    private final Policy policy;
    private final TokenRecord token;
    private final List<String> violations = new ArrayList<>();

    RolloutRules(Policy policy, TokenRecord token) {
        this.policy = policy;
        this.token = token;
    }

    /** Throws {@link ApiException} with every violation. */
    void checkCommand(ControllerState state, Command command) {
        if (AccessControl.isExempt(state, token)) {
            return;
        }
        if (command.hasStartRollout()) {
            checkStart(state.getInventory(), command.getStartRollout().getRollout());
            checkConcurrentFirstStages(state, command.getStartRollout().getRollout());
        }
        if (command.hasSetBaseline() || command.getRegisterModel().getBaseline()) {
            checkBaseline(state, command);
            checkBaselineOfMovedRobots(state, command);
        }
        if (command.getChangePins().hasAdded()) {
            checkPin(state, command.getChangePins().getAdded());
        }
        if (command.getOperation().getAction().equals("rollout.override")) {
            require(AccessControl.mayOverride(state, token), "an override needs a token in override_tokens");
        }
        require(
                command.getStepRollout().getUnfrozenSiteIdsCount() == 0 || AccessControl.mayOverride(state, token),
                "ignoring a freeze needs a token in override_tokens");
        if (command.getChangeRollout().hasApproveAtRevision() && !policy.allowSelfApproval()) {
            require(
                    !Policies.hasStarted(
                            state, token, command.getChangeRollout().getRollout()),
                    "it started this rollout, so another token must approve");
        }
        throwViolations();
    }

    /** Returns the rules that the specification of {@code rollout} violates. */
    List<String> listStartViolations(ControllerState state, RolloutRecord rollout) {
        checkStart(state.getInventory(), rollout);
        checkConcurrentFirstStages(state, rollout);
        return violations;
    }

    /** A pin is not gated, so many of them would be a rollout without stages. */
    private void checkPin(ControllerState state, PinRecord added) {
        int maxCount = Math.max(
                1, Cohorts.countRobots(state.getInventory(), Cohorts.findOccupied(state.getInventory())) / 100);
        require(
                AccessControl.mayOverride(state, token)
                        || state.getPinsList().stream()
                                        .filter(pin -> pin.getDigest().equals(added.getDigest())
                                                && pin.getRobotId() != added.getRobotId())
                                        .count()
                                < maxCount,
                "more than " + maxCount + " pins of one model need a token in override_tokens");
    }

    /** A baseline is not gated, so after a recall or a restore it would put any model on the fleet at once. */
    private void checkBaseline(ControllerState state, Command command) {
        if (AccessControl.mayOverride(state, token)) {
            return;
        }
        String digest = command.hasSetBaseline()
                ? command.getSetBaseline().getDigest()
                : command.getRegisterModel().getManifest().getDigest();
        require(
                !selectsRobots(state, command, BaselineExposure::hasLostLastModel),
                "a baseline for cohorts whose last model was recalled needs a token in override_tokens");
        require(
                !selectsRobots(state, command, lineage -> BaselineExposure.extendsClearedHistory(lineage, digest)),
                "after a restore, a baseline of a model that the cohorts' history lacks needs a token in override_tokens");
    }

    /** Returns whether the baseline {@code command} selects a cohort that has robots, and a lineage that matches {@code filter}. */
    private static boolean selectsRobots(ControllerState state, Command command, Predicate<Lineage> filter) {
        BitSet cohortIds = Lineages.findCohorts(state.getLineages(), filter);
        if (command.hasSetBaseline()) {
            cohortIds.and(Cohorts.toSet(command.getSetBaseline().getCohortIdsList()));
        }
        // A retired robot returns to its last cohort without a change of its model.
        return IntStream.of(Cohorts.getLastCohortIds(state.getInventory()))
                .anyMatch(cohortId -> cohortId != Cohorts.RETIRED && cohortIds.get(cohortId));
    }

    private void checkBaselineOfMovedRobots(ControllerState state, Command command) {
        int robotCount = command.hasSetBaseline()
                ? BaselineExposure.countExposedRobots(
                        state,
                        command.getSetBaseline().getDigest(),
                        Cohorts.toSet(command.getSetBaseline().getCohortIdsList())::get)
                : BaselineExposure.countExposedRobots(
                        state, command.getRegisterModel().getManifest().getDigest(), cohortId -> true);
        require(
                robotCount == 0 || AccessControl.mayOverride(state, token),
                "a baseline that switches " + robotCount
                        + " robots from the models of their former cohorts needs a token in override_tokens");
    }

    /** An import that moves many robots to a model widens its use as an override does. */
    void checkImport(ControllerState before, ControllerState after) {
        if (AccessControl.mayOverride(before, token)) {
            return;
        }
        ImportExposure exposure = new ImportExposure(before, after);
        exposure.listWidenedRollouts()
                .forEach(name -> violations.add("the imports of one stage move too many robots to the model of the "
                        + "active rollout '" + name + "'; that needs a token in override_tokens"));
        exposure.listSpreadModels()
                .forEach(name -> violations.add("an import that moves this many robots to the model '" + name
                        + "' needs a token in override_tokens"));
        throwViolations();
    }

    /** Each stage has at least one cohort, so many small rollouts of one model could cover the fleet at once. */
    private void checkConcurrentFirstStages(ControllerState state, RolloutRecord rollout) {
        BitSet targets = Rollouts.getTargetCohorts(rollout);
        int otherCohortCount = Rollouts.listActive(state).stream()
                .filter(other -> other.getStageIndex() == 0
                        && other.getModel()
                                .getDigest()
                                .equals(rollout.getModel().getDigest()))
                .mapToInt(other ->
                        countFirstStage(state, other, Cohorts.subtract(Rollouts.getMemberCohorts(other), targets)))
                .sum();
        if (otherCohortCount == 0 || policy.requiredStages().isEmpty()) {
            return;
        }
        int cohortCount = otherCohortCount + countFirstStage(state, rollout, targets);
        int fleetCohortCount = Cohorts.findOccupied(state.getInventory()).cardinality();
        double maxPercent = policy.requiredStages().get(0).maxPercent();
        require(
                100.0 * cohortCount <= maxPercent * fleetCohortCount,
                "the first stages of all active rollouts of this model need a percent of at most " + maxPercent
                        + " together, but would have " + cohortCount + " of " + fleetCohortCount + " cohorts");
    }

    /** Counts the first stage among {@code cohortIds}. Its stated size applies until it has drawn more. */
    private static int countFirstStage(ControllerState state, RolloutRecord rollout, BitSet cohortIds) {
        StageSpec stage = StoredDocuments.readSpec(rollout).stages().get(0);
        int poolCount = Cohorts.intersect(Cohorts.matchCohorts(state.getInventory(), stage.toSelector()), cohortIds)
                .cardinality();
        return Math.max(
                Cohorts.intersect(Rollouts.getExposedCohorts(rollout), cohortIds)
                        .cardinality(),
                Math.max(Math.min(1, poolCount), (int) (poolCount * stage.percent() / 100)));
    }

    private void throwViolations() {
        if (!violations.isEmpty()) {
            throw ApiException.forbidden("the policy forbids this for token '%s': %s. See 'koru policy show'"
                    .formatted(token.getName(), String.join("; ", violations)));
        }
    }

    private void checkStart(Inventory inventory, RolloutRecord rollout) {
        FleetTable table = inventory.getTable();
        RolloutSpec spec = StoredDocuments.readSpec(rollout);
        require(
                (!spec.shadow() && spec.probes()) || policy.shadowTokens().contains(token.getName()),
                "'shadow: true' and 'probes: false' need a token in shadow_tokens");

        require(
                spec.warmUpSeconds() <= policy.maxWarmUpSeconds(),
                "warm_up_seconds must be at most " + policy.maxWarmUpSeconds());
        require(
                spec.watchSeconds() >= policy.minWatchSeconds(),
                "watch_seconds must be at least " + policy.minWatchSeconds());

        require(
                spec.metrics().isEmpty() || spec.metrics().containsAll(policy.requiredMetrics()),
                "metrics must include " + policy.requiredMetrics());
        require(
                spec.stages().stream()
                        .flatMap(stage -> Stream.of(stage.maxFleetRateRatio(), stage.maxClassRateRatio()))
                        .allMatch(ratio -> ratio == null || ratio <= policy.maxRateRatio()),
                "no stage may allow a rate ratio above " + policy.maxRateRatio());
        List<StageShares.Share> shares =
                StageShares.computeShares(spec.stages(), inventory, Rollouts.getTargetCohorts(rollout));
        double maxPercent = 0;
        // A specification cannot have too few stages: its last has 100 percent, which no required stage permits.
        for (int index = 0;
                index < Math.min(spec.stages().size(), policy.requiredStages().size());
                index++) {
            StageSpec stage = spec.stages().get(index);
            Set<String> pilotSites = Set.copyOf(stage.pilotSites());
            double pilotPercent = Rollouts.getTargetCohorts(rollout).stream()
                    .mapToDouble(cohortId ->
                            pilotSites.contains(Cohorts.getSite(table, cohortId).getName()) ? 100 : 0)
                    .average()
                    .orElse(0);
            // Pilot sites count toward the percentage, but can exceed it together with the earlier stages.
            // A stage with labels adds its cohorts to those of earlier pilot sites.
            double percent = shares.get(index).percent();
            maxPercent = stage.labels().isEmpty() || index == 0
                    ? Math.max(percent, maxPercent + pilotPercent)
                    : maxPercent + percent - shares.get(index - 1).percent();
            checkStage(
                    "stage " + (index + 1) + " needs ",
                    stage,
                    maxPercent,
                    policy.requiredStages().get(index));
        }
    }

    private void checkStage(String prefix, StageSpec stage, double percent, Policy.RequiredStage required) {
        require(
                percent <= required.maxPercent(),
                prefix + "a percent of at most " + required.maxPercent()
                        + (!stage.labels().isEmpty()
                                ? " of all target cohorts"
                                : percent > stage.percent() ? ", including its pilot sites" : ""));
        require(
                requireNonNullElse(stage.minSoakSeconds(), 0L) >= required.minSoakSeconds(),
                prefix + "min_soak_seconds of at least " + required.minSoakSeconds());
        require(stage.requireApproval() || !required.requireApproval(), prefix + "require_approval");
        Double limit = required.maxFleetRateRatio();
        require(
                limit == null || (stage.maxFleetRateRatio() != null && stage.maxFleetRateRatio() <= limit),
                prefix + "a max_fleet_rate_ratio of at most " + limit);
    }

    private void require(boolean condition, String violation) {
        if (!condition) {
            violations.add(violation);
        }
    }
}
