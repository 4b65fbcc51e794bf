package dev.koru.agent.site;

import dev.koru.agent.storage.SiteNodeState;
import dev.koru.gate.site.SiteDetector;
import dev.koru.protocol.HoldLimits;
import dev.koru.protocol.Services;
import dev.koru.protocol.Stamps;
import dev.koru.protocol.wire.Hold;
import dev.koru.protocol.wire.SiteHolds;
import dev.koru.protocol.wire.SitePlan;
import dev.koru.protocol.wire.SiteReport;
import dev.koru.protocol.wire.SiteReport.HoldOutcome;
import dev.koru.protocol.wire.SiteSyncRequest;
import dev.koru.runtime.Disk;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Network;
import dev.koru.security.SiteKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a model on the robots of one site: on command, and when its incidents rise while the uplink is down. It reads no wall clock.
 * A hold goes out before it is saved, because each robot saves it too. Call it on its event loop, except where stated.
 */
public final class SiteNode {
    private static final Logger LOG = LoggerFactory.getLogger(SiteNode.class);
    private static final Duration CHECK_PERIOD = Duration.ofMillis(250);

    /** The detectors keep their evidence through a shorter return of the uplink. */
    private static final long MAX_FLAP_MILLIS = 60_000;

    /** By then the robots have uploaded a hold, and the controllers decide for those that missed it. */
    private static final long HOLD_RETENTION_MILLIS = 600_000;

    private static final long BASELINE_REFRESH_MILLIS = 600_000;

    private final String name;
    private final SiteKey key;
    private final EventLoop eventLoop;
    private final RandomGenerator random;
    private final SiteStateFile stateFile;
    private final SiteSessions sessions;
    private final List<Hold> holds;
    private final Set<String> robotNames = new HashSet<>();

    /** By digest. Empty unless the uplink is down, or was a moment ago. */
    private final Map<String, ModelWatch> watches = new TreeMap<>();

    /** By digest, why the baselines of the present plan are unusable. */
    private final Map<String, String> watchFailures = new TreeMap<>();

    private SitePlan plan;
    private boolean uplinkDown;

    /** When a connected robot last showed that the uplink is down, or a hold was placed. */
    private long outageMillis;

    private long baselineRefreshMillis = Long.MIN_VALUE;

    /** Reads the saved state from {@code disk}, and therefore blocks. {@code name} is the robot id under which the node is enrolled. */
    public SiteNode(String name, SiteKey key, Environment environment, EventLoop eventLoop, Disk disk) {
        this.name = name;
        this.key = key;
        this.eventLoop = eventLoop;
        random = environment.createRandom();
        stateFile = new SiteStateFile(disk, environment.createWorker("site-state"), eventLoop);
        sessions = new SiteSessions(eventLoop, new SessionListener());
        SiteNodeState state = stateFile.loadState();
        plan = state.getPlan();
        plan.getRobotsList().forEach(robot -> robotNames.add(robot.getName()));
        holds = new ArrayList<>(state.getHoldsList());
    }

    /** Accepts robots. It blocks, so call it outside the event loop. */
    public void start(Network network) {
        eventLoop.execute(() -> {
            outageMillis = eventLoop.getTimeMillis();
            eventLoop.scheduleRepeating(CHECK_PERIOD, this::runChecks);
            eventLoop.scheduleRepeating(Duration.ofMillis(SiteLink.HEARTBEAT_MILLIS), sessions::sendHolds);
        });
        network.listen(Services.SITE, List.of(eventLoop), sessions::acceptConnection);
    }

    public String getName() {
        return name;
    }

    /** Returns the request for a controller. Only one controller of each round should be asked for the plan. */
    SiteSyncRequest createSyncRequest(boolean needsPlan) {
        SiteSyncRequest.Builder request = SiteSyncRequest.newBuilder()
                .setName(name)
                .setConnectedRobotCount(sessions.countRobots())
                .setWatchCount(plan.getWatchesCount())
                .setHoldCount(holds.size())
                .setProblem(listProblems().stream().findFirst().orElse(""));
        if (needsPlan) {
            request.setKnownVersion(eventLoop.getTimeMillis() < baselineRefreshMillis ? plan.getVersion() : 0);
        }
        return request.build();
    }

    /** Adopts and saves a controller's plan. Returns false, and ignores it, if that controller is behind the one of the present plan. */
    boolean acceptPlan(SitePlan next) {
        boolean sameCluster = next.getClusterId().equals(plan.getClusterId());
        if (sameCluster && Stamps.isOlder(next.getStamp(), plan.getStamp())) {
            return false;
        }
        if (!sameCluster || next.getStableSiteId() != plan.getStableSiteId()) {
            holds.clear();
        }
        plan = next;
        baselineRefreshMillis = eventLoop.getTimeMillis() + BASELINE_REFRESH_MILLIS;
        robotNames.clear();
        plan.getRobotsList().forEach(robot -> robotNames.add(robot.getName()));
        watchFailures.clear();
        watches.keySet()
                .removeIf(digest -> plan.getWatchesList().stream()
                        .noneMatch(watch -> watch.getDigest().equals(digest)));
        saveState();
        return true;
    }

    /**
     * Holds {@code model} on every robot, or if that is null the models that are new at the site. A repeated call takes no second step.
     *
     * @return the ids of the holds, as in the status
     * @throws IllegalArgumentException if the node has no plan, finds no such model, or {@code reason} is too long
     */
    public List<String> revertSite(@Nullable String model, String reason) {
        if (plan.getClusterId().isEmpty()) {
            throw new IllegalArgumentException(
                    "the node has never reached a controller with a registered key, so no robot accepts its holds;"
                            + " run 'koru agent revert' on each robot");
        }
        RevertSelector selector = new RevertSelector(plan, sessions.streamReports());
        if (model == null && !holds.isEmpty()) {
            return holds.stream().map(SiteNode::formatId).toList();
        }
        return (model == null ? selector.selectRecentModels() : List.of(selector.selectModel(model)))
                .stream()
                        .map(selected -> placeHold(Hold.newBuilder()
                                .setSource(Hold.Source.SOURCE_SITE_COMMAND)
                                .setComponent(selected.getComponent())
                                .setDigest(selected.getDigest())
                                .setReason(reason)))
                        .map(SiteNode::formatId)
                        .toList();
    }

    /** The caller knows the arguments from its requests to the controllers. */
    SiteNodeStatus getStatus(@Nullable Long syncAgeMillis, Optional<String> syncFailure) {
        RevertSelector selector = new RevertSelector(plan, sessions.streamReports());
        return new SiteNodeStatus(
                name,
                plan.getSiteName().isEmpty() ? null : plan.getSiteName(),
                key.computeDigest(),
                uplinkDown,
                syncAgeMillis,
                (int) robotNames.stream()
                        .filter(robotName -> !robotName.equals(name))
                        .count(),
                sessions.countRobots(),
                plan.getWatchesList().stream().map(SitePlan.Watch::getModelName).toList(),
                holds.stream()
                        .map(hold -> new SiteNodeStatus.SiteHold(
                                formatId(hold),
                                selector.describeModel(hold.getDigest()),
                                hold.getReason(),
                                countOutcomes(hold, HoldOutcome.Kind.KIND_HELD),
                                countOutcomes(hold, HoldOutcome.Kind.KIND_ALERT_ONLY),
                                countOutcomes(hold, HoldOutcome.Kind.KIND_REJECTED),
                                sessions.countRobots()
                                        - (int) streamOutcomes(hold).count()))
                        .toList(),
                stateFile.isSaved(),
                Stream.concat(syncFailure.stream(), listProblems().stream()).toList());
    }

    private void runChecks() {
        long nowMillis = eventLoop.getTimeMillis();
        long offlineCount =
                sessions.streamReports().filter(SiteReport::getOffline).count();
        boolean wasDown = uplinkDown;
        uplinkDown = offlineCount > 0 && 2 * offlineCount >= sessions.countRobots();
        if (uplinkDown != wasDown) {
            LOG.info("{} of {} connected robots have no gateway", offlineCount, sessions.countRobots());
        }
        if (uplinkDown || sessions.countRobots() == 0) {
            outageMillis = nowMillis;
        }
        if (uplinkDown) {
            plan.getWatchesList().forEach(this::startWatch);
        } else if (nowMillis - outageMillis > MAX_FLAP_MILLIS) {
            watches.clear();
        }
        for (ModelWatch watch : List.copyOf(watches.values())) {
            watch.detectHarm(nowMillis)
                    .filter(harm -> uplinkDown)
                    .ifPresent(harm -> holdHarmfulModel(watch.getWatch(), harm));
        }
        if (holds.removeIf(
                hold -> nowMillis - outageMillis > HOLD_RETENTION_MILLIS || (!uplinkDown && hasEnded(hold)))) {
            saveState();
        }
    }

    /** A release, a rollback and a later promotion each end the need for the hold. A robot keeps its own until the cluster ends it. */
    private boolean hasEnded(Hold hold) {
        return countOutcomes(hold, HoldOutcome.Kind.KIND_RELEASED) > 0
                || (sessions.countRobots() > 0
                        && countOutcomes(hold, HoldOutcome.Kind.KIND_NOT_ASSIGNED) == sessions.countRobots());
    }

    /** A rise that continues on the fallback of a held model is no reason for a second step. */
    private void startWatch(SitePlan.Watch watch) {
        if (watches.containsKey(watch.getDigest())
                || watchFailures.containsKey(watch.getDigest())
                || holds.stream().anyMatch(hold -> hold.getComponent().equals(watch.getComponent()))) {
            return;
        }
        try {
            ModelWatch started = new ModelWatch(plan, watch, eventLoop.getTimeMillis());
            sessions.forEachReport(
                    (robotName, report) -> started.addReport(robotName, report, eventLoop.getTimeMillis()));
            watches.put(watch.getDigest(), started);
        } catch (IllegalArgumentException e) {
            watchFailures.put(
                    watch.getDigest(),
                    "cannot watch model " + watch.getModelName() + "; upgrade the node: " + e.getMessage());
            LOG.error("The site node {}", watchFailures.get(watch.getDigest()));
        }
    }

    private void holdHarmfulModel(SitePlan.Watch watch, SiteDetector.Harm harm) {
        if (watches.containsKey(watch.getDigest()) && holds.size() < HoldLimits.MAX_HOLD_COUNT) {
            placeHold(Hold.newBuilder()
                    .setSource(Hold.Source.SOURCE_SITE_DETECTOR)
                    .setComponent(watch.getComponent())
                    .setDigest(watch.getDigest())
                    .setRolloutId(watch.getRolloutId())
                    .setMetric(harm.metricName())
                    .setFlooded(harm.flood())
                    .setRateRatio(harm.getRoundedRatio())
                    .setReason(
                            harm.flood()
                                    ? "without an uplink, the site node saw a flood of " + harm.metricName()
                                    : String.format(
                                            Locale.ROOT,
                                            "without an uplink, the site node saw %s at about %.0f times its baseline",
                                            harm.metricName(),
                                            harm.ratio())));
        }
    }

    private Hold placeHold(Hold.Builder request) {
        Optional<Hold> existing = holds.stream()
                .filter(hold -> hold.getDigest().equals(request.getDigest()))
                .findAny();
        if (existing.isPresent()) {
            return existing.get();
        }
        if (holds.size() >= HoldLimits.MAX_HOLD_COUNT) {
            throw new IllegalArgumentException("the node already has " + HoldLimits.MAX_HOLD_COUNT + " holds");
        }
        Hold hold = key.signHold(
                HoldLimits.validateHold(request.setHoldId(random.nextLong() | 1).build()).toBuilder()
                        .setRolloutId(request.getRolloutId())
                        .setClusterId(plan.getClusterId())
                        .setStableSiteId(plan.getStableSiteId()));
        LOG.warn("Hold {} takes the site off model {}: {}", formatId(hold), hold.getDigest(), hold.getReason());
        holds.add(hold);
        outageMillis = eventLoop.getTimeMillis();
        watches.values().removeIf(watch -> watch.getWatch().getComponent().equals(hold.getComponent()));
        sessions.sendHolds();
        saveState();
        return hold;
    }

    private int countOutcomes(Hold hold, HoldOutcome.Kind kind) {
        return (int) streamOutcomes(hold)
                .filter(outcome -> outcome.getKind() == kind)
                .count();
    }

    private Stream<HoldOutcome> streamOutcomes(Hold hold) {
        return sessions.streamReports()
                .flatMap(report -> report.getOutcomesList().stream()
                        .filter(outcome -> outcome.getHoldId() == hold.getHoldId())
                        .limit(1));
    }

    private List<String> listProblems() {
        return Stream.concat(stateFile.findFailure().stream(), watchFailures.values().stream())
                .toList();
    }

    private void saveState() {
        stateFile.saveState(SiteNodeState.newBuilder().setPlan(plan).addAllHolds(holds));
    }

    private static String formatId(Hold hold) {
        return HexFormat.of().toHexDigits(hold.getHoldId());
    }

    private final class SessionListener implements SiteSessions.Listener {
        @Override
        public boolean isMember(String robotName) {
            return robotNames.contains(robotName);
        }

        @Override
        public void onReport(String robotName, SiteReport report) {
            watches.values().forEach(watch -> watch.addReport(robotName, report, eventLoop.getTimeMillis()));
        }

        @Override
        public SiteHolds getHolds() {
            return SiteHolds.newBuilder().addAllHolds(holds).build();
        }
    }
}
