package dev.koru.api.endpoint;

import static dev.koru.api.access.Role.ADMIN;
import static dev.koru.api.access.Role.VIEWER;
import static dev.koru.api.endpoint.Endpoint.Kind.ACTION;
import static dev.koru.api.endpoint.Endpoint.Kind.READ;
import static dev.koru.api.endpoint.Endpoint.Kind.SLOW_ACTION;
import static dev.koru.api.endpoint.Endpoint.Kind.SLOW_READ;

import dev.koru.api.trust.EmergencyKeyInfo;
import dev.koru.api.trust.EmergencyKeyRequest;
import dev.koru.api.trust.TrustChainInfo;
import dev.koru.api.trust.TrustChange;
import dev.koru.api.trust.TrustStatus;
import dev.koru.api.trust.TrustVersion;

/** The endpoints of root keys and emergency keys. */
public final class TrustEndpoints {
    public static final Endpoint<NoParameters, TrustStatus> GET_STATUS = Endpoint.of(
            SLOW_READ,
            "/trust",
            VIEWER,
            NoParameters.class,
            TrustStatus.class,
            "Get the root keys, and who depends on replaced ones");
    public static final Endpoint<NoParameters, TrustVersion> GET_VERSION = Endpoint.of(
            READ, "/trust/version", null, NoParameters.class, TrustVersion.class, "Get the version of the root keys");
    public static final Endpoint<NoParameters, TrustChainInfo> GET_CHAIN = Endpoint.of(
            READ,
            "/trust/chain",
            VIEWER,
            NoParameters.class,
            TrustChainInfo.class,
            "Get the signed versions of the root keys");
    public static final Endpoint<TrustChange, TrustVersion> EXTEND_CHAIN = Endpoint.of(
            SLOW_ACTION, "/trust/chain", ADMIN, TrustChange.class, TrustVersion.class, "Rotate or retire root keys");
    public static final Endpoint<NoParameters, ItemList<EmergencyKeyInfo>> LIST_EMERGENCY_KEYS = Endpoint.ofList(
            READ, "/emergency-keys", VIEWER, NoParameters.class, EmergencyKeyInfo.class, "List emergency keys");
    public static final Endpoint<EmergencyKeyRequest, EmergencyKeyInfo> CREATE_EMERGENCY_KEY = Endpoint.of(
            ACTION,
            "/emergency-keys",
            ADMIN,
            EmergencyKeyRequest.class,
            EmergencyKeyInfo.class,
            "Record an emergency key");
    public static final Endpoint<NoParameters, EmergencyKeyInfo> REVOKE_EMERGENCY_KEY = Endpoint.of(
            ACTION,
            "/emergency-keys/{name}/revoke",
            ADMIN,
            NoParameters.class,
            EmergencyKeyInfo.class,
            "Revoke an emergency key");

    private TrustEndpoints() {}
}
