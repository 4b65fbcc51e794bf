package dev.koru.api;

import dev.koru.api.access.AccessApi;
import dev.koru.api.access.EnrollmentApi;
import dev.koru.api.cluster.ClusterApi;
import dev.koru.api.fleet.FleetApi;
import dev.koru.api.metric.MetricApi;
import dev.koru.api.model.DownloadApi;
import dev.koru.api.model.ModelApi;
import dev.koru.api.model.UploadApi;
import dev.koru.api.policy.PolicyApi;
import dev.koru.api.report.ReportApi;
import dev.koru.api.robot.HoldApi;
import dev.koru.api.robot.PinApi;
import dev.koru.api.robot.RobotApi;
import dev.koru.api.rollout.RolloutApi;
import dev.koru.api.trust.TrustApi;
import dev.koru.api.webhook.WebhookApi;

/**
 * The operations of one controller replica.
 *
 * <p>Every method may be called from any thread and returns without blocking. Futures fail with {@link ApiException}.
 * A mutation completes once a majority has saved it. A read reflects every mutation that completed before the read
 * began, unless its documentation states otherwise.
 */
public interface ControllerApi {
    FleetApi fleet();

    ModelApi models();

    UploadApi uploads();

    DownloadApi downloads();

    RolloutApi rollouts();

    ReportApi reports();

    MetricApi metrics();

    RobotApi robots();

    HoldApi holds();

    PinApi pins();

    ClusterApi cluster();

    AccessApi access();

    EnrollmentApi enrollment();

    PolicyApi policy();

    TrustApi trust();

    WebhookApi webhooks();
}
