package dev.koru.api.endpoint;

import static dev.koru.api.access.Role.ADMIN;
import static dev.koru.api.access.Role.ENROLLER;
import static dev.koru.api.access.Role.VIEWER;
import static dev.koru.api.endpoint.Endpoint.Kind.ACTION;
import static dev.koru.api.endpoint.Endpoint.Kind.READ;

import dev.koru.api.access.AuditEntry;
import dev.koru.api.access.AuditQuery;
import dev.koru.api.access.Enrollment;
import dev.koru.api.access.EnrollmentGateways;
import dev.koru.api.access.EnrollmentRequest;
import dev.koru.api.access.IdentityProvider;
import dev.koru.api.access.RenewalRequest;
import dev.koru.api.access.RobotRevocation;
import dev.koru.api.access.Role;
import dev.koru.api.access.SignInOption;
import dev.koru.api.access.TokenInfo;
import dev.koru.api.access.TokenRequest;
import dev.koru.api.fleet.Robot;

/** The endpoints of tokens, robot certificates and the audit log. */
public final class AccessEndpoints {
    public static final Endpoint<NoParameters, TokenInfo> GET_IDENTITY =
            Endpoint.of(READ, "/identity", VIEWER, NoParameters.class, TokenInfo.class, "Describe the caller's token");
    public static final Endpoint<NoParameters, ItemList<TokenInfo>> LIST_TOKENS =
            Endpoint.ofList(READ, "/tokens", ADMIN, NoParameters.class, TokenInfo.class, "List tokens");
    public static final Endpoint<TokenRequest, TokenInfo> CREATE_TOKEN =
            Endpoint.of(ACTION, "/tokens", ADMIN, TokenRequest.class, TokenInfo.class, "Create a token");
    public static final Endpoint<NoParameters, TokenInfo> REVOKE_TOKEN =
            Endpoint.of(ACTION, "/tokens/{name}/revoke", ADMIN, NoParameters.class, TokenInfo.class, "Revoke a token");
    public static final Endpoint<NoParameters, ItemList<IdentityProvider>> LIST_PROVIDERS = Endpoint.ofList(
            READ, "/identity-providers", ADMIN, NoParameters.class, IdentityProvider.class, "List identity providers");
    public static final Endpoint<IdentityProvider, IdentityProvider> SET_PROVIDER = Endpoint.of(
            ACTION,
            "/identity-providers",
            ADMIN,
            IdentityProvider.class,
            IdentityProvider.class,
            "Add or replace an identity provider");
    public static final Endpoint<NoParameters, ItemList<IdentityProvider>> DELETE_PROVIDER = Endpoint.ofList(
            ACTION,
            "/identity-providers/{name}/delete",
            ADMIN,
            NoParameters.class,
            IdentityProvider.class,
            "Delete an identity provider, and list the others");
    public static final Endpoint<NoParameters, ItemList<SignInOption>> LIST_SIGN_IN_OPTIONS = Endpoint.ofList(
            READ,
            "/sign-in-options",
            null,
            NoParameters.class,
            SignInOption.class,
            "List the providers at which a person can sign in");
    public static final Endpoint<EnrollmentRequest, Enrollment> ENROLL_ROBOT = Endpoint.of(
            ACTION, "/robots/enroll", ENROLLER, EnrollmentRequest.class, Enrollment.class, "Enroll a robot");
    public static final Endpoint<RenewalRequest, Enrollment> RENEW_CERTIFICATE = Endpoint.of(
            ACTION, "/robots/renew", null, RenewalRequest.class, Enrollment.class, "Renew a robot certificate");
    public static final Endpoint<RobotRevocation, Robot> REVOKE_ROBOT =
            Endpoint.of(ACTION, "/robots/revoke", ADMIN, RobotRevocation.class, Robot.class, "Revoke a robot");
    public static final Endpoint<RobotRevocation, Robot> RESET_ENROLLMENT = Endpoint.of(
            ACTION,
            "/enrollment/reset",
            ADMIN,
            RobotRevocation.class,
            Robot.class,
            "Let a robot enroll with a new key");
    public static final Endpoint<NoParameters, EnrollmentGateways> GET_ENROLLMENT_GATEWAYS = Endpoint.of(
            READ,
            "/enrollment/gateways",
            VIEWER,
            NoParameters.class,
            EnrollmentGateways.class,
            "Get the gateway addresses for new robots");
    public static final Endpoint<EnrollmentGateways, EnrollmentGateways> SET_ENROLLMENT_GATEWAYS = Endpoint.of(
            ACTION,
            "/enrollment/gateways",
            ADMIN,
            EnrollmentGateways.class,
            EnrollmentGateways.class,
            "Set the gateway addresses for new robots");
    public static final Endpoint<AuditQuery, ItemList<AuditEntry>> LIST_AUDIT_ENTRIES =
            Endpoint.ofList(READ, "/audit", Role.AUDITOR, AuditQuery.class, AuditEntry.class, "Read the audit log");

    private AccessEndpoints() {}
}
