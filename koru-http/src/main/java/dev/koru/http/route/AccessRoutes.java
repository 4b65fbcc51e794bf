package dev.koru.http.route;

import dev.koru.api.access.AccessApi;
import dev.koru.api.access.EnrollmentApi;
import dev.koru.api.access.SignInOption;
import dev.koru.api.endpoint.AccessEndpoints;

/** Connects the {@link AccessEndpoints} to the {@link AccessApi} and the {@link EnrollmentApi}. */
final class AccessRoutes {
    private AccessRoutes() {}

    static void bindEndpoints(EndpointRouter router, Authorizer authorizer, EnrollmentApi enrollment) {
        AccessApi access = authorizer.access();
        router.bind(AccessEndpoints.GET_IDENTITY, call -> authorizer.confirmCaller(call.requireCaller()));
        router.bindList(AccessEndpoints.LIST_TOKENS, call -> access.listTokens());
        router.bind(AccessEndpoints.CREATE_TOKEN, call -> access.createToken(call.context(), call.request()));
        router.bind(AccessEndpoints.REVOKE_TOKEN, call -> access.revokeToken(call.context(), call.name()));
        router.bindList(AccessEndpoints.LIST_PROVIDERS, call -> access.listProviders());
        router.bind(AccessEndpoints.SET_PROVIDER, call -> access.setProvider(call.context(), call.request()));
        router.bindList(AccessEndpoints.DELETE_PROVIDER, call -> access.deleteProvider(call.context(), call.name()));
        router.bindList(
                AccessEndpoints.LIST_SIGN_IN_OPTIONS,
                call -> access.listAppliedProviders()
                        .thenApply(providers -> providers.stream()
                                .flatMap(provider -> SignInOption.fromProvider(provider).stream())
                                .toList()));
        router.bind(AccessEndpoints.ENROLL_ROBOT, call -> enrollment.enrollRobot(call.context(), call.request()));
        router.bind(AccessEndpoints.RENEW_CERTIFICATE, call -> enrollment.renewCertificate(call.request()));
        router.bind(AccessEndpoints.REVOKE_ROBOT, call -> enrollment.revokeRobot(call.context(), call.request()));
        router.bind(
                AccessEndpoints.RESET_ENROLLMENT, call -> enrollment.resetEnrollment(call.context(), call.request()));
        router.bind(AccessEndpoints.GET_ENROLLMENT_GATEWAYS, call -> enrollment.getGateways());
        router.bind(
                AccessEndpoints.SET_ENROLLMENT_GATEWAYS,
                call -> enrollment.setGateways(call.context(), call.request().checkNewHosts()));
        router.bindList(AccessEndpoints.LIST_AUDIT_ENTRIES, call -> access.listAuditEntries(call.request()));
    }
}
