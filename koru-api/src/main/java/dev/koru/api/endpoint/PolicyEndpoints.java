package dev.koru.api.endpoint;

import static dev.koru.api.access.Role.ADMIN;
import static dev.koru.api.access.Role.VIEWER;
import static dev.koru.api.endpoint.Endpoint.Kind.ACTION;
import static dev.koru.api.endpoint.Endpoint.Kind.READ;

import dev.koru.api.policy.Policy;
import dev.koru.api.policy.SigningKeyInfo;
import dev.koru.api.policy.SigningKeyRequest;

/** The endpoints of the policy and the signing keys. */
public final class PolicyEndpoints {
    public static final Endpoint<NoParameters, Policy> GET_POLICY =
            Endpoint.of(READ, "/policy", VIEWER, NoParameters.class, Policy.class, "Get the rollout policy");
    public static final Endpoint<Policy, Policy> SET_POLICY =
            Endpoint.of(ACTION, "/policy", ADMIN, Policy.class, Policy.class, "Replace the rollout policy");
    public static final Endpoint<NoParameters, ItemList<SigningKeyInfo>> LIST_SIGNING_KEYS = Endpoint.ofList(
            READ, "/signing-keys", VIEWER, NoParameters.class, SigningKeyInfo.class, "List signing keys");
    public static final Endpoint<SigningKeyRequest, SigningKeyInfo> CREATE_SIGNING_KEY = Endpoint.of(
            ACTION, "/signing-keys", ADMIN, SigningKeyRequest.class, SigningKeyInfo.class, "Let a key sign models");
    public static final Endpoint<NoParameters, SigningKeyInfo> REVOKE_SIGNING_KEY = Endpoint.of(
            ACTION,
            "/signing-keys/{name}/revoke",
            ADMIN,
            NoParameters.class,
            SigningKeyInfo.class,
            "Revoke a signing key");

    private PolicyEndpoints() {}
}
