package dev.koru.http.route;

import dev.koru.api.endpoint.PolicyEndpoints;
import dev.koru.api.policy.PolicyApi;

/** Connects the {@link PolicyEndpoints} to the {@link PolicyApi}. */
final class PolicyRoutes {
    private PolicyRoutes() {}

    static void bindEndpoints(EndpointRouter router, PolicyApi policy) {
        router.bind(PolicyEndpoints.GET_POLICY, call -> policy.getPolicy());
        router.bind(PolicyEndpoints.SET_POLICY, call -> policy.setPolicy(call.context(), call.request()));
        router.bindList(PolicyEndpoints.LIST_SIGNING_KEYS, call -> policy.listSigningKeys());
        router.bind(
                PolicyEndpoints.CREATE_SIGNING_KEY, call -> policy.createSigningKey(call.context(), call.request()));
        router.bind(PolicyEndpoints.REVOKE_SIGNING_KEY, call -> policy.revokeSigningKey(call.context(), call.name()));
    }
}
