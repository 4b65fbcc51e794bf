package dev.koru.agent.site;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.cluster.SiteSync;
import dev.koru.api.cluster.SiteSyncResult;
import dev.koru.protocol.wire.SitePlan;
import dev.koru.runtime.EventLoop;
import dev.koru.security.SiteKey;
import java.time.Duration;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells every controller the state of a {@link SiteNode}, and asks one of them for its plan. Confined to the node's event loop. */
public final class SiteSynchronizer {
    private static final Logger LOG = LoggerFactory.getLogger(SiteSynchronizer.class);
    private static final Duration PERIOD = Duration.ofSeconds(10);

    /** A failure is reported once no controller has answered for this long. */
    private static final long FAILURE_DELAY_MILLIS = 2 * PERIOD.toMillis();

    /** The controllers' API. */
    public interface Controllers {
        List<String> listAddresses();

        /** The future may complete on any thread, and must complete. */
        CompletableFuture<SiteSyncResult> sendRequest(String address, SiteSync request);
    }

    private final SiteNode node;
    private final SiteKey key;
    private final EventLoop eventLoop;
    private final Controllers controllers;
    private final Set<String> pendingAddresses = new HashSet<>();

    /** The controller that last gave a usable plan. While there is none, all are asked for it. */
    private @Nullable String planAddress;

    private @Nullable Long successMillis;
    private @Nullable String failure;

    public SiteSynchronizer(SiteNode node, SiteKey key, EventLoop eventLoop, Controllers controllers) {
        this.node = node;
        this.key = key;
        this.eventLoop = eventLoop;
        this.controllers = controllers;
    }

    public void start() {
        sendRequests();
        eventLoop.scheduleRepeating(PERIOD, this::sendRequests);
    }

    public SiteNodeStatus getStatus() {
        Long ageMillis = successMillis == null ? null : eventLoop.getTimeMillis() - successMillis;
        return node.getStatus(
                ageMillis,
                Optional.ofNullable(failure).filter(text -> ageMillis == null || ageMillis > FAILURE_DELAY_MILLIS));
    }

    private void sendRequests() {
        List<String> addresses = controllers.listAddresses();
        if (planAddress != null && (!addresses.contains(planAddress) || pendingAddresses.contains(planAddress))) {
            planAddress = null;
        }
        for (String address : addresses) {
            if (pendingAddresses.add(address)) {
                boolean needsPlan = planAddress == null || address.equals(planAddress);
                ByteString request = node.createSyncRequest(needsPlan).toByteString();
                Base64.Encoder encoder = Base64.getEncoder();
                SiteSync sync = new SiteSync(
                        encoder.encodeToString(request.toByteArray()),
                        encoder.encodeToString(key.publicKey().getEncoded()),
                        encoder.encodeToString(key.signSync(request).toByteArray()));
                controllers
                        .sendRequest(address, sync)
                        .whenComplete((result, cause) -> eventLoop.execute(() -> {
                            pendingAddresses.remove(address);
                            boolean usable = cause == null
                                    ? acceptResult(result)
                                    : recordFailure(ApiException.classifyFailure(cause));
                            if (needsPlan && (planAddress == null || address.equals(planAddress))) {
                                planAddress = usable ? address : null;
                            }
                        }));
            }
        }
    }

    private boolean acceptResult(SiteSyncResult result) {
        try {
            boolean current = result.plan() == null
                    || node.acceptPlan(SitePlan.parseFrom(Base64.getDecoder().decode(result.plan())));
            successMillis = eventLoop.getTimeMillis();
            failure = null;
            return current;
        } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
            return recordFailure(ApiException.invalid("the plan is malformed: " + e.getMessage()));
        }
    }

    private boolean recordFailure(ApiException cause) {
        String text = cause.code() == ErrorCode.FORBIDDEN
                ? cause.getMessage() + "; an admin can run: koru site trust " + node.getName() + " "
                        + key.computeDigest()
                : "cannot get the baselines from a controller: " + cause.getMessage();
        failure = text;
        LOG.debug("A request to a controller has failed: {}", text);
        return false;
    }
}
