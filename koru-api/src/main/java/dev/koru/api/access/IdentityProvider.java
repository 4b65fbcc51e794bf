package dev.koru.api.access;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.koru.api.Validation;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An OpenID Connect provider whose JWTs the API accepts as bearer tokens.
 *
 * @param name the prefix of its callers' names, as in {@code corp:alice@example.com}
 * @param issuer the HTTPS URL in the claim {@code iss}
 * @param clientId the public client of the dashboard and of {@code koru login}, which is also an accepted audience; absent for workloads
 * @param audiences further accepted values of the claim {@code aud}
 * @param scopes what a sign-in requests beside {@code openid}
 * @param nameClaim the claim that names the caller; by default {@code sub}
 * @param caCertificatePem the authorities of the provider's HTTPS certificate; absent for those of the JDK
 * @param rules a caller has the role of every rule that matches
 */
public record IdentityProvider(
        String name,
        URI issuer,
        @Nullable String clientId,
        List<String> audiences,
        List<String> scopes,
        @JsonSetter(nulls = Nulls.SET) String nameClaim,
        @Nullable String caCertificatePem,
        List<RoleRule> rules) {
    /** No token name contains this, so the name of a provider's caller never equals one. */
    private static final String ACTOR_SEPARATOR = ":";

    /**
     * Gives a role to the callers whose JWT has certain claims.
     *
     * @param claims conditions of the form {@code NAME=VALUE}, which must all hold. An array must contain the value
     * @param role what such a caller may do
     * @param components the components that an operator or approver may change; empty for all
     */
    public record RoleRule(List<String> claims, Role role, List<String> components) {
        public RoleRule {
            // A public issuer signs tokens for anyone, with any audience.
            Validation.require(!claims.isEmpty(), "a rule needs at least one entry in claims");
            claims.forEach(condition -> Validation.require(
                    condition.matches("[^=]+=.+"),
                    "an entry of claims must have the form NAME=VALUE, but is " + Validation.quote(condition)));
            Validation.require(
                    components.isEmpty() || role.supportsComponents(),
                    "components applies only to the roles operator and approver");
        }
    }

    public IdentityProvider {
        Validation.requireName("name", name);
        Validation.require(
                "https".equals(issuer.getScheme())
                        && issuer.getHost() != null
                        && issuer.getRawUserInfo() == null
                        && issuer.getRawQuery() == null
                        && issuer.getRawFragment() == null,
                "issuer must be an https URL without credentials, query or fragment, but is "
                        + Validation.quote(issuer.toString()));
        Validation.require(clientId != null || !audiences.isEmpty(), "a provider needs client_id or audiences");
        nameClaim = Objects.requireNonNullElse(nameClaim, "sub");
        Stream.of(Stream.ofNullable(clientId), audiences.stream(), scopes.stream(), Stream.of(nameClaim))
                .flatMap(values -> values)
                .forEach(value -> Validation.require(
                        value.matches("\\p{Graph}+"),
                        "client_id, audiences, scopes and name_claim must be printable ASCII without spaces, but one is "
                                + Validation.quote(value)));
        Validation.requireRange("the number of rules", rules.size(), 1, 1000);
    }

    /** Returns whether {@code actor} names a caller of any provider, instead of a token. */
    public static boolean isExternalActor(String actor) {
        return actor.contains(ACTOR_SEPARATOR);
    }

    /** Returns whether {@code actor} names a caller of the provider {@code providerName}. */
    public static boolean isActorOf(String actor, String providerName) {
        return actor.startsWith(providerName + ACTOR_SEPARATOR);
    }

    /** Returns the actor for a JWT whose {@code nameClaim} is {@code userName}. */
    public String formatActor(String userName) {
        return name + ACTOR_SEPARATOR + userName;
    }

    public List<String> listAcceptedAudiences() {
        return Stream.concat(Stream.ofNullable(clientId), audiences.stream()).toList();
    }
}
