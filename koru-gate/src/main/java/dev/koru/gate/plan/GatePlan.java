package dev.koru.gate.plan;

import com.google.protobuf.ByteString;
import dev.koru.gate.Metric;
import dev.koru.gate.Scope;
import dev.koru.gate.StoredFormat;
import dev.koru.gate.history.FleetHistory;
import dev.koru.gate.proto.Calibration;
import dev.koru.gate.proto.Plan;
import dev.koru.gate.proto.PlannedCohort;
import dev.koru.gate.proto.PlannedCohortOrBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The frozen statistical design of one rollout. Immutable and thread-safe. Stages are indexed from 0. */
public final class GatePlan {
    /** The index of the fleet in {@link #getPooledScopes}. */
    public static final int FLEET_SCOPE = 0;

    private final Plan message;
    private final List<StageSpec> stages;
    private final List<Scope> pooledScopes;
    private final Map<Integer, PlannedCohort> cohortsById = new HashMap<>();
    private final Map<Integer, List<PlannedCohort>> cohortsBySite = new TreeMap<>();
    private final Map<Integer, StageDesign> designCache = new ConcurrentHashMap<>();

    private volatile ByteString serialized = ByteString.EMPTY;

    GatePlan(Plan message) {
        this.message = message;
        stages = message.getStagesList().stream()
                .map(stage -> new StageSpec(
                        stage.getFraction(),
                        stage.getReleasesHoldback(),
                        stage.getFleetLimit(),
                        stage.getClassLimit(),
                        Duration.ofMillis(stage.getSoakMillis())))
                .toList();
        List<Scope> scopes = new ArrayList<>(List.of(Scope.FLEET));
        message.getHardwareRevisionsList().forEach(name -> scopes.add(Scope.ofHardwareRevision(name)));
        message.getTasksList().forEach(name -> scopes.add(Scope.ofTask(name)));
        pooledScopes = List.copyOf(scopes);
        for (PlannedCohort cohort : message.getCohortsList()) {
            cohortsById.put(cohort.getId(), cohort);
            cohortsBySite
                    .computeIfAbsent(cohort.getSiteId(), id -> new ArrayList<>())
                    .add(cohort);
        }
    }

    /**
     * Parses the result of {@link #toBytes}.
     *
     * @throws IllegalArgumentException if {@code bytes} are malformed
     */
    public static GatePlan fromBytes(byte[] bytes) {
        return new GatePlan(StoredFormat.parseMessage("gate plan", Plan.parser(), Plan::getFormatVersion, bytes));
    }

    /** Returns whether the plan puts {@code cohort} on the candidate in {@code stage}. */
    public static boolean isCanary(PlannedCohort cohort, int stage) {
        return cohort.hasFirstStage() && cohort.getFirstStage() <= stage;
    }

    /** Returns the pooled scopes of the hardware revision and the task of a targeted cohort; otherwise none. */
    public static List<Integer> listClassScopes(PlannedCohortOrBuilder cohort) {
        return cohort.getTargeted()
                ? cohort.getScopesList().subList(FLEET_SCOPE + 1, cohort.getScopesCount())
                : List.of();
    }

    public byte[] toBytes() {
        return message.toByteArray();
    }

    /** Like {@link #toBytes}, but serializes the plan only once. */
    public ByteString toByteString() {
        if (serialized.isEmpty()) {
            serialized = message.toByteString();
        }
        return serialized;
    }

    public List<StageSpec> getStages() {
        return stages;
    }

    /** Returns the cohorts on the candidate in {@code stage}, those of earlier stages included, sorted by id. */
    public List<Integer> getCanaryCohortIds(int stage) {
        return listCohortIds(cohort -> isCanary(cohort, stage));
    }

    public List<Integer> getHoldbackCohortIds() {
        return listCohortIds(PlannedCohort::getHoldback);
    }

    public List<UnwatchedCohort> getUnwatchedCohorts() {
        return message.getCohortsList().stream()
                .filter(cohort -> cohort.getTargeted() && (cohort.getLacksControls() || cohort.getLacksHistory()))
                .map(cohort -> new UnwatchedCohort(
                        cohort.getId(),
                        cohort.getLacksControls()
                                ? UnwatchedCohort.Reason.NO_CONTROLS
                                : UnwatchedCohort.Reason.NO_HISTORY))
                .toList();
    }

    /** Predicts the results of the plan. {@code history} is the one that it was created from. */
    public PlanEstimates computeEstimates(FleetHistory history) {
        return new PlanEstimator(this).computeEstimates(history, message.getHistoryDays());
    }

    /** Returns the fleet, the targeted hardware revisions and the targeted tasks, in the order of scope indexes. */
    public List<Scope> getPooledScopes() {
        return pooledScopes;
    }

    /** Returns the baseline and role of a cohort, or null if it had no robots when the plan was created. */
    public @Nullable PlannedCohort findCohort(int cohortId) {
        return cohortsById.get(cohortId);
    }

    public StageDesign getDesign(int stage) {
        return designCache.computeIfAbsent(stage, index -> new StageDesign(this, index));
    }

    boolean isGated(Metric metric) {
        return !message.getIgnoredMetricsList().contains(metric.ordinal());
    }

    public Calibration getCalibration(Metric metric) {
        return message.getCalibrations(metric.ordinal());
    }

    Collection<List<PlannedCohort>> getSites() {
        return cohortsBySite.values();
    }

    private List<Integer> listCohortIds(Predicate<PlannedCohort> filter) {
        return message.getCohortsList().stream()
                .filter(filter)
                .map(PlannedCohort::getId)
                .toList();
    }
}
