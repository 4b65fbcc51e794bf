package dev.koru.controller.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.api.cluster.ClusterStatus;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.api.cluster.SiteSync;
import dev.koru.api.cluster.SiteSyncResult;
import dev.koru.controller.gate.GateRunner;
import dev.koru.controller.proto.ControllerState;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.StableIds;
import dev.koru.protocol.wire.SiteCache;
import dev.koru.protocol.wire.SitePlan;
import dev.koru.protocol.wire.SiteSyncRequest;
import dev.koru.security.SiteKey;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Sends site nodes their baselines, and remembers their last requests for the cluster status. It saves nothing. Thread-safe. */
public final class SiteNodeService {
    /** A node asks every controller every 10 s. Behind a load balancer, it reaches each only now and then. */
    private static final long CONTACT_TIMEOUT_MILLIS = 180_000;

    private static final int MAX_PROBLEM_LENGTH = 200;

    private record Contact(SiteSyncRequest request, long timeMillis) {}

    private final RequestExecutor requests;
    private final GateRunner gates;
    private final SiteRosters rosters = new SiteRosters();
    private final Map<String, Contact> contactsByName = new ConcurrentHashMap<>();

    /** When a status first listed each node. One that has just been registered has had no time for a request. */
    private final Map<String, Long> firstListedMillis = new ConcurrentHashMap<>();

    public SiteNodeService(RequestExecutor requests, GateRunner gates) {
        this.requests = requests;
        this.gates = gates;
    }

    static void checkKeys(ControllerState state, List<SiteCache> changes) {
        if (changes.stream().anyMatch(SiteCache::hasKeyDigest)
                && !FeatureLevels.supportsSiteNodes(state.getSettings())) {
            throw ApiException.conflict("a site node's key needs feature level 7, but the cluster has level "
                    + FeatureLevels.getCommittedLevel(state.getSettings()) + "; upgrade every node first");
        }
    }

    /** The request has no token, so its signature is verified before it may cause any work on the replica or the gates. */
    CompletableFuture<SiteSyncResult> syncNode(SiteSync sync) {
        ControllerState state = requests.getReplica().getState();
        return CompletableFuture.supplyAsync(() -> verifyRequest(state, sync), requests.getBulkWorker())
                .thenCompose(request -> {
                    SiteRosters.Roster roster = rosters.findRoster(state, request.getName())
                            .orElseThrow(() -> ApiException.forbidden(
                                    "robot " + Validation.quote(request.getName()) + " is retired or revoked"));
                    contactsByName.put(request.getName(), new Contact(request, getTimeMillis()));
                    return request.hasKnownVersion()
                            ? gates.describeSite(state, roster.siteId())
                                    .thenApplyAsync(
                                            watches -> createResult(state, roster, watches, request.getKnownVersion()),
                                            requests.getBulkWorker())
                            : CompletableFuture.completedFuture(new SiteSyncResult(null));
                });
    }

    ClusterStatus addSiteNodes(ClusterStatus status) {
        ControllerState state = requests.getReplica().getState();
        List<ClusterStatus.SiteNode> nodes = new ArrayList<>();
        List<String> warnings = new ArrayList<>();
        for (SiteCache cache : state.getSettings().getSiteCachesList()) {
            if (cache.getKeyDigest().isEmpty()) {
                continue;
            }
            String name = cache.getRobotName();
            Optional<Contact> contact = Optional.ofNullable(contactsByName.get(name));
            Optional<SiteSyncRequest> request = contact.map(Contact::request);
            long sinceMillis = contact.map(Contact::timeMillis)
                    .orElse(firstListedMillis.computeIfAbsent(name, absent -> getTimeMillis()));
            nodes.add(new ClusterStatus.SiteNode(
                    name,
                    rosters.findRoster(state, name)
                            .map(roster -> getSiteName(state, roster))
                            .orElse(""),
                    NodeSpec.formatAddress(cache.getHost(), cache.getBasePort()),
                    contact.isPresent() ? getTimeMillis() - sinceMillis : null,
                    request.map(SiteSyncRequest::getConnectedRobotCount).orElse(null),
                    request.map(SiteSyncRequest::getWatchCount).orElse(null),
                    request.map(SiteSyncRequest::getHoldCount).orElse(null)));
            if (getTimeMillis() - sinceMillis > CONTACT_TIMEOUT_MILLIS) {
                warnings.add(
                        "Site node " + name
                                + " has not reached this controller for over 3 minutes. Unless its uplink is down, run on it: koru site status");
            } else if (request.isPresent() && !request.get().getProblem().isEmpty()) {
                String problem = request.get().getProblem().replaceAll("\\p{Cc}", " ");
                warnings.add("Site node " + name + " reports: "
                        + problem.substring(0, Math.min(problem.length(), MAX_PROBLEM_LENGTH)));
            }
        }
        return status.withSiteNodes(nodes, warnings);
    }

    private static SiteSyncRequest verifyRequest(ControllerState state, SiteSync sync) {
        ByteString content = decodeField("request", sync.request());
        ByteString publicKey = decodeField("public_key", sync.publicKey());
        ByteString signature = decodeField("signature", sync.signature());
        SiteSyncRequest request;
        try {
            request = SiteSyncRequest.parseFrom(content);
        } catch (InvalidProtocolBufferException e) {
            throw ApiException.invalid("request is malformed: " + e.getMessage());
        }
        if (state.getSettings().getSiteCachesList().stream()
                .noneMatch(cache -> cache.getRobotName().equals(request.getName())
                        && SiteKey.isAuthenticSync(content, signature, publicKey, cache.getKeyDigest()))) {
            throw ApiException.forbidden(
                    "this key is not registered for site node " + Validation.quote(request.getName()));
        }
        return request;
    }

    private static ByteString decodeField(String field, String text) {
        return ByteString.copyFrom(EnrollmentService.<byte[]>parseField(field, text, Base64.getDecoder()::decode));
    }

    private static SiteSyncResult createResult(
            ControllerState state, SiteRosters.Roster roster, List<SitePlan.Watch> watches, long knownVersion) {
        SitePlan.Builder plan = SitePlan.newBuilder()
                .setClusterId(state.getSettings().getClusterId())
                .setStableSiteId(StableIds.getStableSiteId(state.getInventory().getTable(), roster.siteId()))
                .setSiteName(getSiteName(state, roster))
                .addAllRobots(roster.robots());

        watches.forEach(watch -> plan.addWatches(watch.toBuilder().clearBaselines()));
        long version =
                ModelDigests.toModelId(ModelDigests.computeDigest(plan.build().toByteArray())) | 1;
        return new SiteSyncResult(
                version == knownVersion
                        ? null
                        : Base64.getEncoder()
                                .encodeToString(plan.clearWatches()
                                        .addAllWatches(watches)
                                        .setStamp(state.getStamp())
                                        .setVersion(version)
                                        .build()
                                        .toByteArray()));
    }

    private static String getSiteName(ControllerState state, SiteRosters.Roster roster) {
        return state.getInventory().getTable().getSites(roster.siteId()).getName();
    }

    private long getTimeMillis() {
        return requests.getReplica().getEventLoop().getTimeMillis();
    }
}
