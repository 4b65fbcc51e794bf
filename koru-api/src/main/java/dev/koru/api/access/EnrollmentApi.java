package dev.koru.api.access;

import dev.koru.api.MutationContext;
import dev.koru.api.fleet.Robot;
import java.util.concurrent.CompletableFuture;

/** The certificates of robots. See {@link dev.koru.api.ControllerApi} for the threading and durability contract. */
public interface EnrollmentApi {
    /** Issues a certificate to a robot of the inventory. Only an admin can replace the key of an enrolled robot. */
    CompletableFuture<Enrollment> enrollRobot(MutationContext context, EnrollmentRequest request);

    /** Certifies the subject and key of a certificate again, even after its expiry, unless the key was withdrawn. */
    CompletableFuture<Enrollment> renewCertificate(RenewalRequest request);

    /** Makes the gateways refuse the robot's certificates. */
    CompletableFuture<Robot> revokeRobot(MutationContext context, RobotRevocation request);

    /** Ends the renewal of the robot's key, and lets the next enrollment choose another. */
    CompletableFuture<Robot> resetEnrollment(MutationContext context, RobotRevocation request);

    CompletableFuture<EnrollmentGateways> getGateways();

    CompletableFuture<EnrollmentGateways> setGateways(MutationContext context, EnrollmentGateways gateways);
}
