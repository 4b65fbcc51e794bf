package dev.koru.http.oidc;

import dev.koru.api.access.Grant;
import dev.koru.api.access.IdentityProvider;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Derives a caller's name and roles from the verified claims of a JWT. */
record ClaimMapper(IdentityProvider provider, Map<String, Object> claims) {
    /** The name goes into the audit log, terminals and revert orders. */
    private static final Pattern USER_NAME = Pattern.compile("[^\\p{C}\\p{Zl}\\p{Zp}]{1,255}");

    String getActor() {
        if (findClaim(provider.nameClaim()) instanceof String userName
                && USER_NAME.matcher(userName).matches()) {
            return provider.formatActor(userName);
        }
        throw JwtVerifier.createRefusal(
                "has no verified claim '" + provider.nameClaim() + "' of 1 to 255 printable characters");
    }

    List<Grant> listGrants() {
        return provider.rules().stream()
                .filter(rule -> rule.claims().stream().allMatch(this::meetsCondition))
                .map(rule -> new Grant(rule.role(), rule.components()))
                .distinct()
                .toList();
    }

    private boolean meetsCondition(String condition) {
        int separatorIndex = condition.indexOf('=');
        Object claim = findClaim(condition.substring(0, separatorIndex));
        String expected = condition.substring(separatorIndex + 1);
        return claim instanceof List<?> values
                ? values.stream().anyMatch(value -> hasValue(value, expected))
                : hasValue(claim, expected);
    }

    private static boolean hasValue(@Nullable Object claim, String expected) {
        return (claim instanceof String || claim instanceof Boolean || claim instanceof Number)
                && claim.toString().equals(expected);
    }

    /** Some providers let a person enter any address, so an unverified one counts as absent. */
    private @Nullable Object findClaim(String name) {
        boolean isUnverified = name.equals("email") && !hasValue(claims.getOrDefault("email_verified", true), "true");
        return isUnverified ? null : findNestedClaim(claims, name);
    }

    /** A period separates nested objects, and can also be part of a name, as in {@code kubernetes.io.namespace}. */
    private static @Nullable Object findNestedClaim(Map<?, ?> object, String path) {
        if (object.containsKey(path)) {
            return object.get(path);
        }
        for (int index = path.indexOf('.'); index >= 0; index = path.indexOf('.', index + 1)) {
            if (object.get(path.substring(0, index)) instanceof Map<?, ?> nested) {
                return findNestedClaim(nested, path.substring(index + 1));
            }
        }
        return null;
    }
}
