package dev.koru.count;

import dev.koru.count.proto.CountUpdate;
import dev.koru.protocol.BuiltInMetrics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The cumulative counts of one cohort. A getter without a model sums over all models. */
public final class CohortCounts {
    /** The share of a robot's working time that the debounce may block at the cohort's mean rate. */
    private static final double MAX_DEBOUNCED_SHARE = 0.05;

    /** Keeps a burst in a cohort's first minutes from passing for its mean rate. */
    private static final double PRIOR_WORKING_SECONDS = 7200;

    private static final int MAX_MODEL_COUNT = 6;

    /** A summary holds the events of at least this time, as one incident. */
    private static final long MIN_WEIGHED_DEBOUNCE_MILLIS = 1000;

    /** Bounds the time that one row can take. A cohort's filters pass far fewer events between two updates. */
    private static final int MAX_ANNOUNCED_EVENT_COUNT = 10_000;

    private record Subscription(CountListener listener, int index) {}

    private final int id;
    private final FleetCounts fleet;
    private final MetricSums sums;
    private final CohortStops stops;
    private final LateCounts lateCounts;
    private final RecentTotals recentTotals = new RecentTotals(this);

    /** Oldest first. */
    private ModelCounts[] models = new ModelCounts[0];

    private Subscription[] subscriptions = new Subscription[0];
    private @Nullable RobotCounter robotCounter;
    private @Nullable DistinctFilter unstoredEventFilter;
    private boolean usesGatewayGauges;
    private int publishedDeferredSilenceCount;
    private boolean published;
    private boolean provisional;
    private long generation;
    private long evictionVersion;

    CohortCounts(int id, FleetCounts fleet) {
        this.id = id;
        this.fleet = fleet;
        sums = new MetricSums(fleet.sums);
        stops = new CohortStops(fleet);
        lateCounts = new LateCounts(fleet, id);
    }

    /** Returns false until the cohort is published or provisional. All counts are 0 until then. */
    public boolean isKnown() {
        return published || provisional;
    }

    /**
     * Returns whether the cohort's partition has published it. Until then its counts can be <em>provisional</em>: they have only what
     * gateways have sent to this process, so they must not be saved, or compared with saved ones.
     */
    public boolean isPublished() {
        return published;
    }

    /** Returns the generation of the log that has the counts. Those of another one can be lower, or count other events. */
    public long getGeneration() {
        return generation;
    }

    /** Returns the counts on one model. The result is valid until the counts next change. */
    public ModelCounts getModel(long modelId) {
        for (int index = models.length - 1; index >= 0; index--) {
            if (models[index].modelId == modelId) {
                return models[index];
            }
        }
        return fleet.emptyModel;
    }

    public MetricSums getSums() {
        return sums;
    }

    public CohortStops getStops() {
        return stops;
    }

    public LateCounts getLateCounts() {
        return lateCounts;
    }

    /** Returns the working robots that timed out during a failure of the cluster, and are silent unless they return soon. */
    public int countDeferredSilences() {
        return robotCounter == null ? publishedDeferredSilenceCount : robotCounter.countDeferredSilences();
    }

    public RecentTotals getRecentTotals() {
        return recentTotals;
    }

    public int getRobotCount(RobotGauge gauge) {
        int count = 0;
        for (ModelCounts model : models) {
            count += model.getRobotCount(gauge);
        }
        return count;
    }

    /** Returns the {@link RobotGauge#CRASHED} robots of the models that most robots have not left, without {@code omittedModelId}. */
    public int countCrashedRobotsOnKeptModels(long omittedModelId) {
        return Arrays.stream(models)
                .filter(model -> model.modelId != omittedModelId
                        && 2 * model.getRobotCount(RobotGauge.REPORTING) >= getRobotCount(RobotGauge.REPORTING))
                .mapToInt(model -> model.getRobotCount(RobotGauge.CRASHED))
                .sum();
    }

    public double getWorkingSeconds() {
        double seconds = 0;
        for (ModelCounts model : models) {
            seconds += model.getWorkingSeconds();
        }
        return seconds;
    }

    /** Returns the number of events that passed both filters. */
    public long getEventCount(int metricId) {
        return getCount(metricId, IncidentKind.TIMELY) + getCount(metricId, IncidentKind.UNTIMED);
    }

    /**
     * Returns the time after an event in which its robot's next one is part of the same burst. It is shorter for a frequent
     * metric: with 30 s, a rise from 60 to 180 events per robot-hour would add only a tenth to the count.
     */
    public long getDebounceMillis(int metricId) {
        double meanGapSeconds = (getWorkingSeconds() + PRIOR_WORKING_SECONDS) / (double) (getEventCount(metricId) + 1);
        return Math.round(Math.min(Debounce.MAX_MILLIS, 1000 * MAX_DEBOUNCED_SHARE * meanGapSeconds));
    }

    public long getDebouncedCount(int metricId) {
        return getEventCount(metricId) + getCount(metricId, IncidentKind.REPEAT);
    }

    /** Returns the number of events of a {@code kind} other than {@link IncidentKind#DROPPED}. */
    public long getCount(int metricId, IncidentKind kind) {
        long count = 0;
        for (ModelCounts model : models) {
            count += model.getCount(metricId, kind);
        }
        return count;
    }

    public long getRawCount(int metricId) {
        long count = 0;
        for (ModelCounts model : models) {
            count += model.getRawCount(metricId);
        }
        return count;
    }

    /** Returns how many robots had an event in the 15 minutes before the latest event. */
    public int countAffectedRobots(int metricId) {
        if (robotCounter != null) {
            return robotCounter.countAffectedRobots(metricId, fleet.getTimeMillis());
        }
        return Arrays.stream(models)
                .max(Comparator.comparingLong(model -> model.getLastEventMillis(metricId)))
                .orElse(fleet.emptyModel)
                .getPublishedAffectedCount(metricId);
    }

    /**
     * Returns how many robots on {@code modelId} <em>flood</em>: their events follow each other so closely that the debounce
     * drops nearly all. That takes over 20 times the cohort's mean rate.
     */
    public int countFloodingRobots(int metricId, long modelId) {
        if (robotCounter != null) {
            return robotCounter.countFloodingRobots(metricId, modelId, fleet.getTimeMillis());
        }
        return getModel(modelId).getPublishedFloodingCount(metricId);
    }

    /** Returns the same over all models. */
    public int countFloodingRobots(int metricId) {
        return Arrays.stream(models)
                .mapToInt(model -> countFloodingRobots(metricId, model.modelId))
                .sum();
    }

    /** Returns how many events one {@link IncidentKind#RECOUNT} stands for: those that the debounce has room for in its minute, less one. */
    public double getRecountWeight(int metricId) {
        return (double) Debounce.RECOUNT_MILLIS
                        / (double) Math.max(MIN_WEIGHED_DEBOUNCE_MILLIS, getDebounceMillis(metricId))
                - 1;
    }

    /** Sends each later change to {@code listener}, with {@code index} as the cohort. */
    public void subscribe(CountListener listener, int index) {
        subscriptions = Arrays.copyOf(subscriptions, subscriptions.length + 1);
        subscriptions[subscriptions.length - 1] = new Subscription(listener, index);
    }

    public void unsubscribe(CountListener listener) {
        subscriptions = Arrays.stream(subscriptions)
                .filter(subscription -> !subscription.listener().equals(listener))
                .toArray(Subscription[]::new);
    }

    /** Declares that the cohort's robots are counted in this process. */
    void attachRobots(RobotCounter newRobotCounter) {
        robotCounter = newRobotCounter;
        published = true;
        evictionVersion = fleet.recordChange(id);
    }

    long prefetchReferences() {
        return (models.length == 0 ? 0 : models[models.length - 1].modelId)
                + (subscriptions.length == 0 ? 0 : subscriptions[0].index());
    }

    long prefetchModels() {
        return (long) models.length + sums.getOffset();
    }

    long prefetchWork() {
        long sum =
                (long) (sums.getNumerator(BuiltInMetrics.WORKING_SHARE) + sums.getNumerator(BuiltInMetrics.THROUGHPUT));
        for (int index = Math.max(0, models.length - 2); index < models.length; index++) {
            sum += models[index].modelId + (long) models[index].getWorkingSeconds();
        }
        return sum;
    }

    ModelCounts reserveModel(long modelId) {
        ModelCounts model = getModel(modelId);
        return model.equals(fleet.emptyModel) ? addModel(modelId) : model;
    }

    void addIncident(int metricId, long modelId, IncidentKind kind, long rawCount, long occurredMillis) {
        reserveModel(modelId).addIncident(metricId, kind, rawCount, occurredMillis);
        announceRawEvents(metricId, modelId, rawCount);
        announceIncident(metricId, modelId, kind);
    }

    void addStaleEvents(int metricId, long modelId, long count, long occurredMillis) {
        reserveModel(modelId).addStaleEvents(metricId, count, occurredMillis);
        announceIncident(metricId, modelId, IncidentKind.DROPPED);
    }

    int getId() {
        return id;
    }

    /** Applies the distinct filter to a debounced event from a gateway. The partition's result replaces this one. */
    boolean acceptUnstoredEvent(int robotId, int metricId) {
        if (unstoredEventFilter == null) {
            unstoredEventFilter = new DistinctFilter();
        }
        return unstoredEventFilter.acceptEvent(robotId, metricId, this, Integer.MAX_VALUE);
    }

    /** Events without their working time would look like a rise. */
    boolean acceptsCounters() {
        return published || usesGatewayGauges;
    }

    /** See {@link GatewayGauges}. The first gauges of an unpublished cohort make it provisional. */
    void selectGauges(boolean fromGateways) {
        if (fromGateways || usesGatewayGauges) {
            usesGatewayGauges = fromGateways;
            boolean announce = !isKnown();
            if (announce) {
                provisional = true;
                recentTotals.reset(fleet.getTimeMillis());
            }
            for (ModelCounts model : models) {
                announce |= model.selectGauges(fromGateways);
            }
            if (announce) {
                announceRobotChange();
            }
        }
    }

    /** Announces events that have been added, and returns the debounced ones. {@code increases} has the layout of {@link UnstoredEvents#counts}. */
    long announceIncreases(int metricId, long modelId, long[] increases) {
        announceRawEvents(metricId, modelId, increases[UnstoredEvents.RAW_INDEX]);
        long debouncedCount = 0;
        for (IncidentKind kind : IncidentKind.STORED) {
            for (long i = Math.min(increases[kind.ordinal()], MAX_ANNOUNCED_EVENT_COUNT); i > 0; i--) {
                announceIncident(metricId, modelId, kind);
                debouncedCount += kind == IncidentKind.RECOUNT ? 0 : 1;
            }
        }
        announceIncident(metricId, modelId, IncidentKind.DROPPED);
        return debouncedCount;
    }

    long getTimeMillis() {
        return fleet.getTimeMillis();
    }

    void addStop(List<CountUpdate.StopLoop> loops) {
        stops.addStop(loops, fleet.recordChange(id));
        announceRobotChange();
    }

    void removeUnusedEventTimes() {
        Arrays.stream(models).forEach(ModelCounts::removeUnusedEventTimes);
    }

    void changeRobotCount(long modelId, RobotGauge gauge, int change) {
        if (reserveModel(modelId).changeRobotCount(gauge, change)) {
            announceRobotChange();
        }
    }

    /** Adds the work of {@link IncidentKind#UNTIMED} events, which must not drain the fast detectors as a backlog does. */
    void addUntimedWork(long modelId, double seconds) {
        ModelCounts model = reserveModel(modelId);
        model.addWorkingSeconds(seconds);
        model.markChanged();
    }

    void addBacklog(long modelId, double seconds) {
        addUntimedWork(modelId, seconds);
        reserveModel(modelId).backlogSeconds += seconds;
        announceBacklog(modelId, seconds);
    }

    /** Announces the work of {@code seconds} in which no update arrived. */
    void announceGap(double seconds) {
        for (ModelCounts model : models) {
            announceBacklog(model.modelId, seconds * model.getRobotCount(RobotGauge.WORKING));
        }
    }

    /** Puts the working time and sums of reporting robots in the next update. */
    void markWorkChanged() {
        for (ModelCounts model : models) {
            if (model.getRobotCount(RobotGauge.REPORTING) > 0) {
                model.markChanged();
            }
        }
    }

    CountUpdate.Cohort createRow(long sinceVersion, boolean withFloods) {
        boolean complete = evictionVersion > sinceVersion;
        CountUpdate.Cohort.Builder row =
                CountUpdate.Cohort.newBuilder().setCohortId(id).setListsAllModels(complete);
        for (ModelCounts model : models) {
            if (complete || model.version > sinceVersion) {
                row.addModels(model.createRow(
                        sinceVersion,
                        this::countAffectedRobots,
                        metricId -> withFloods ? countFloodingRobots(metricId, model.modelId) : 0));
            }
        }
        sums.writeRow(row);
        lateCounts.writeRow(row, sinceVersion);
        if (withFloods) {
            stops.writeRow(row, sinceVersion);
            row.setDeferredSilenceCount(countDeferredSilences());
        }
        return row.build();
    }

    void shiftClock(long shiftMillis) {
        for (ModelCounts model : models) {
            model.shiftClock(shiftMillis);
        }
        sums.shiftClock(shiftMillis);
        stops.shiftClock(shiftMillis);
        lateCounts.shiftClock(shiftMillis);
        recentTotals.shiftClock(shiftMillis);
    }

    /**
     * Forgets the counts of another generation once {@code row} is complete, because a row omits the metrics that have no events.
     *
     * @param moved whether {@code row} is from the child of a split, which continues the counts
     */
    void adoptGeneration(long newGeneration, CountUpdate.Cohort row, boolean moved) {
        if (moved) {
            generation = newGeneration;
        } else if (newGeneration != generation && row.getListsAllModels()) {
            generation = newGeneration;
            retainModels(List.of());
            lateCounts.clear();
            published = false;
        }
    }

    /**
     * Copies {@code row}, announces what it adds, and returns the debounced events among that. The first row is history, and announces no event.
     *
     * @param gapSeconds the time that the caller's next {@link #announceGap} stands for, which covers that much of the row's backlog
     * @param backlogShare see {@link PartitionStream#getAnnouncedShare}
     */
    long applyRow(CountUpdate.Cohort row, long clockOffsetMillis, double gapSeconds, double backlogShare) {
        if (row.getListsAllModels()) {
            retainModels(row.getModelsList());
        }
        long announcedCount = 0;
        for (CountUpdate.Model modelRow : row.getModelsList()) {
            ModelCounts model = reserveModel(modelRow.getModelId());
            boolean announces = published && model.modelId != ModelCounts.RETIRED_MODEL_ID;
            double backlogSeconds = modelRow.getBacklogSeconds() - model.backlogSeconds;
            if (model.applyWork(modelRow, usesGatewayGauges)) {
                announceRobotChange();
            }
            for (CountUpdate.Incidents incidents : modelRow.getIncidentsList()) {
                long[] increases = model.applyIncidents(incidents, clockOffsetMillis);
                announcedCount += announceIncreases(
                        incidents.getMetricId(), model.modelId, announces ? increases : new long[increases.length]);
            }
            announceBacklog(
                    model.modelId,
                    announces
                            ? backlogShare * (backlogSeconds - gapSeconds * model.getRobotCount(RobotGauge.WORKING))
                            : 0);
        }
        publishedDeferredSilenceCount = row.getDeferredSilenceCount();
        lateCounts.applyRow(row, clockOffsetMillis);
        if (row.getLateRowsCount() > 0) {
            announceLateCounts();
        }
        sums.applyRow(row, published, fleet.getTimeMillis());
        if (row.hasStops()) {
            stops.applyRow(row.getStops(), clockOffsetMillis);
            announceRobotChange();
        }
        if (!published) {
            published = true;
            recentTotals.reset(fleet.getTimeMillis());
            announceRobotChange();
        }
        return announcedCount;
    }

    int getMetricIdLimit() {
        int limit = 0;
        for (ModelCounts model : models) {
            limit = Math.max(limit, model.getMetricIdLimit());
        }
        return limit;
    }

    /** Forgets the stored counts of the models that {@code rows} omit. */
    private void retainModels(List<CountUpdate.Model> rows) {
        List<ModelCounts> retained = new ArrayList<>();
        for (ModelCounts model : models) {
            if (rows.stream().anyMatch(row -> row.getModelId() == model.modelId)) {
                retained.add(model);
            } else if (model.hasGatewayCounts()) {
                model.clearStoredCounts();
                fleet.gatewayGauges.markChanged(id);
                retained.add(model);
            }
        }
        models = retained.toArray(ModelCounts[]::new);
        fleet.recordWorkingCountChange(id);
    }

    private ModelCounts addModel(long modelId) {
        if (robotCounter != null && models.length >= MAX_MODEL_COUNT && modelId != ModelCounts.RETIRED_MODEL_ID) {
            Arrays.stream(models).filter(ModelCounts::isEvictable).findFirst().ifPresent(this::evictModel);
        }
        ModelCounts model = new ModelCounts(fleet, id, modelId);
        models = Arrays.copyOf(models, models.length + 1);
        models[models.length - 1] = model;
        return model;
    }

    private void evictModel(ModelCounts evicted) {
        models = Arrays.stream(models).filter(model -> !model.equals(evicted)).toArray(ModelCounts[]::new);
        reserveModel(ModelCounts.RETIRED_MODEL_ID).addCounts(evicted);
        evictionVersion = fleet.recordChange(id);
    }

    private void announceIncident(int metricId, long modelId, IncidentKind kind) {
        for (Subscription subscription : subscriptions) {
            subscription.listener().onIncident(subscription.index(), metricId, modelId, kind);
        }
    }

    private void announceRawEvents(int metricId, long modelId, long eventCount) {
        for (int i = 0; eventCount > 0 && i < subscriptions.length; i++) {
            subscriptions[i].listener().onRawEvents(subscriptions[i].index(), metricId, modelId, eventCount);
        }
    }

    private void announceBacklog(long modelId, double seconds) {
        for (int i = 0; seconds > 0 && i < subscriptions.length; i++) {
            subscriptions[i].listener().onBacklog(subscriptions[i].index(), modelId, seconds);
        }
    }

    void announceLateCounts() {
        for (Subscription subscription : subscriptions) {
            subscription.listener().onLateCounts(subscription.index());
        }
    }

    private void announceRobotChange() {
        for (Subscription subscription : subscriptions) {
            subscription.listener().onRobotChange(subscription.index());
        }
    }
}
