package dev.koru.http.oidc;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.BadJWSException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWT;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.JWTParser;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.BadJWTException;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import com.nimbusds.jwt.proc.ExpiredJWTException;
import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.Validation;
import dev.koru.api.access.IdentityProvider;
import java.text.ParseException;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;

/** Verifies one JWT. Each refusal is an {@link ApiException} that names its cause. */
final class JwtVerifier {
    /** Only asymmetric algorithms, so that a public key can never serve as an HMAC secret. */
    private static final Set<JWSAlgorithm> ALGORITHMS = Set.of(
            JWSAlgorithm.RS256,
            JWSAlgorithm.RS384,
            JWSAlgorithm.RS512,
            JWSAlgorithm.PS256,
            JWSAlgorithm.PS384,
            JWSAlgorithm.PS512,
            JWSAlgorithm.ES256,
            JWSAlgorithm.ES384,
            JWSAlgorithm.ES512);

    private final SignedJWT jwt;
    private final JWTClaimsSet claims;

    JwtVerifier(String encodedJwt) {
        try {
            JWT parsed = JWTParser.parse(encodedJwt);
            if (!(parsed instanceof SignedJWT signed)
                    || !ALGORITHMS.contains(signed.getHeader().getAlgorithm())) {
                throw createRefusal("has the algorithm "
                        + Validation.quote(parsed.getHeader().getAlgorithm().getName())
                        + ", expected an RSA or ECDSA signature");
            }
            jwt = signed;
            claims = signed.getJWTClaimsSet();
        } catch (ParseException | IllegalArgumentException e) {
            throw createRefusal("is malformed");
        }
    }

    static ApiException createRefusal(String cause) {
        return new ApiException(ErrorCode.UNAUTHENTICATED, "the JWT " + cause);
    }

    String getUnverifiedIssuer() {
        return String.valueOf(claims.getIssuer());
    }

    boolean hasKeyIn(JWKSet keys) {
        return !new JWKSelector(JWKMatcher.forJWSHeader(jwt.getHeader()))
                .select(keys)
                .isEmpty();
    }

    /** Returns the claims, which have an expiry. The times may be off by 60 s. */
    JWTClaimsSet verifyClaims(IdentityProvider provider, JWKSet keys) {
        if (!hasKeyIn(keys)) {
            throw createRefusal("is signed with a key that provider '" + provider.name() + "' does not publish");
        }
        Set<String> audiences = new HashSet<>(provider.listAcceptedAudiences());
        DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();
        processor.setJWSTypeVerifier(
                new DefaultJOSEObjectTypeVerifier<>(JOSEObjectType.JWT, new JOSEObjectType("at+jwt"), null));
        processor.setJWSKeySelector(new JWSVerificationKeySelector<>(ALGORITHMS, new ImmutableJWKSet<>(keys)));
        processor.setJWTClaimsSetVerifier(new DefaultJWTClaimsVerifier<>(
                audiences,
                new JWTClaimsSet.Builder().issuer(provider.issuer().toString()).build(),
                null,
                null));
        try {
            processor.process(jwt, null);
        } catch (BadJWSException e) {
            throw createRefusal("has an invalid signature");
        } catch (ExpiredJWTException e) {
            throw createRefusal("expired at " + claims.getExpirationTime().toInstant() + "; sign in again");
        } catch (BadJOSEException | JOSEException e) {
            throw createRefusal(
                    e instanceof BadJWTException && Collections.disjoint(audiences, claims.getAudience())
                            ? "has the audience " + claims.getAudience() + ", expected one of "
                                    + provider.listAcceptedAudiences()
                            : "is invalid: " + e.getMessage());
        }
        // The library's check of required claims would accept the value null.
        if (claims.getExpirationTime() == null) {
            throw createRefusal("has no expiry");
        }
        return claims;
    }
}
