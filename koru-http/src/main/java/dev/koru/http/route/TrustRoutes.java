package dev.koru.http.route;

import dev.koru.api.endpoint.TrustEndpoints;
import dev.koru.api.trust.TrustApi;

/** Connects the {@link TrustEndpoints} to the {@link TrustApi}. */
final class TrustRoutes {
    private TrustRoutes() {}

    static void bindEndpoints(EndpointRouter router, TrustApi trust) {
        router.bind(TrustEndpoints.GET_STATUS, call -> trust.getStatus());
        router.bind(TrustEndpoints.GET_VERSION, call -> trust.getVersion());
        router.bind(TrustEndpoints.GET_CHAIN, call -> trust.getChain());
        router.bind(TrustEndpoints.EXTEND_CHAIN, call -> trust.extendChain(call.context(), call.request()));
        router.bindList(TrustEndpoints.LIST_EMERGENCY_KEYS, call -> trust.listEmergencyKeys());
        router.bind(
                TrustEndpoints.CREATE_EMERGENCY_KEY, call -> trust.createEmergencyKey(call.context(), call.request()));
        router.bind(TrustEndpoints.REVOKE_EMERGENCY_KEY, call -> trust.revokeEmergencyKey(call.context(), call.name()));
    }
}
