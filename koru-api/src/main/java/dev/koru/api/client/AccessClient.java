package dev.koru.api.client;

import dev.koru.api.access.Enrollment;
import dev.koru.api.access.EnrollmentRequest;
import dev.koru.api.access.RenewalRequest;
import dev.koru.api.endpoint.AccessEndpoints;

/** Shorthands for frequent calls of {@link AccessEndpoints}. */
public record AccessClient(KoruClient client) {
    public Enrollment enrollRobot(EnrollmentRequest request) {
        return client.call(AccessEndpoints.ENROLL_ROBOT, request);
    }

    public Enrollment renewCertificate(RenewalRequest request) {
        return client.call(AccessEndpoints.RENEW_CERTIFICATE, request);
    }
}
