package dev.koru.http.route;

import dev.koru.api.access.AccessApi;
import dev.koru.api.endpoint.AccessEndpoints;

/** Connects the {@link AccessEndpoints} to the {@link AccessApi}. */
final class AccessRoutes {
    private AccessRoutes() {}

    static void bindEndpoints(EndpointRouter router, AccessApi access) {
        router.bind(
                AccessEndpoints.GET_IDENTITY,
                call -> access.confirmToken(call.requireCaller().name()));
        router.bindList(AccessEndpoints.LIST_TOKENS, call -> access.listTokens());
        router.bind(AccessEndpoints.CREATE_TOKEN, call -> access.createToken(call.context(), call.request()));
        router.bind(AccessEndpoints.REVOKE_TOKEN, call -> access.revokeToken(call.context(), call.name()));
        router.bind(AccessEndpoints.ENROLL_ROBOT, call -> access.enrollRobot(call.context(), call.request()));
        router.bind(AccessEndpoints.RENEW_CERTIFICATE, call -> access.renewCertificate(call.request()));
        router.bind(AccessEndpoints.REVOKE_ROBOT, call -> access.revokeRobot(call.context(), call.request()));
        router.bindList(AccessEndpoints.LIST_AUDIT_ENTRIES, call -> access.listAuditEntries(call.request()));
    }
}
