package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.Validation;
import dev.koru.api.access.IdentityProvider;
import dev.koru.api.access.Role;
import dev.koru.api.rollout.Decision;
import dev.koru.controller.migration.ControllerFeature;
import dev.koru.controller.proto.AccessState;
import dev.koru.controller.proto.ChangeAccess;
import dev.koru.controller.proto.CommandOrBuilder;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.StoredIdentityProvider;
import dev.koru.controller.proto.TokenRecord;
import dev.koru.protocol.wire.Revocations;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalInt;

/** Applies the commands on API tokens, the policy, signing keys and robot certificates. */
public final class AccessControl {
    private static final Duration DEFAULT_ENROLLER_VALIDITY = Duration.ofDays(30);
    private static final int MAX_TOKEN_COUNT = 10_000;
    private static final int MAX_PROVIDER_COUNT = 16;

    private AccessControl() {}

    public static Optional<TokenRecord> findToken(ControllerStateOrBuilder state, String name) {
        return state.getTokensList().stream()
                .filter(token -> token.getName().equals(name))
                .findFirst();
    }

    /** Returns the token that limits {@code command}, or empty if the gate or the system has issued it. */
    public static Optional<TokenRecord> findActorToken(ControllerStateOrBuilder state, CommandOrBuilder command) {
        String actor = command.getOrigin().getActor();
        if (!IdentityProvider.isExternalActor(actor)) {
            return findToken(state, actor);
        }
        if (!command.hasExternalToken()) {
            throw ApiException.forbidden("the command of " + Validation.quote(actor) + " has no role");
        }
        return Optional.of(command.getExternalToken());
    }

    public static boolean isAdmin(TokenRecord token) {
        return token.getRole().equals(Role.ADMIN.name());
    }

    /** Returns whether the policy lets {@code token} skip the gate. */
    public static boolean mayOverride(ControllerState state, TokenRecord token) {
        return isExempt(state, token)
                || state.getAccess().getPolicy().getOverrideTokensList().contains(token.getName());
    }

    /** Returns whether the policy does not apply to {@code token}. */
    public static boolean isExempt(ControllerState state, TokenRecord token) {
        return isAdmin(token) && !state.getAccess().getPolicy().getAppliesToAdmins();
    }

    static void changeAccess(Transaction transaction, ChangeAccess command) {
        AccessState.Builder access = transaction.getState().getAccess().toBuilder();
        switch (command.getChangeCase()) {
            case POLICY -> access.setPolicy(command.getPolicy());
            case CREATE_SIGNING_KEY -> {
                String name = command.getCreateSigningKey().getName();
                if (transaction
                        .getState()
                        .getRevocations()
                        .getSigningKeyNamesList()
                        .contains(name)) {
                    throw ApiException.conflict(
                            "signing key '" + name + "' was revoked before a restore; use another name");
                }
                SigningKeys.createKey(access, command.getCreateSigningKey(), transaction.getOrigin());
            }
            case REVOKE_SIGNING_KEY -> SigningKeys.revokeKey(access, command.getRevokeSigningKey());
            case ENROLL -> Enrollments.enrollRobot(transaction, access, command.getEnroll());
            case RESET_ENROLLMENT_ROBOT_ID -> Enrollments.withdrawKey(access, command.getResetEnrollmentRobotId());
            case ENROLLMENT_GATEWAYS -> access.setEnrollmentGateways(command.getEnrollmentGateways());
            case TRUST_CHAIN -> TrustControl.extendChain(transaction, command.getTrustChain());
            case EMERGENCY_KEY -> TrustControl.saveEmergencyKey(transaction, command.getEmergencyKey());
            case SET_IDENTITY_PROVIDER -> setProvider(access, command.getSetIdentityProvider());
            case DELETE_IDENTITY_PROVIDER ->
                access.removeIdentityProviders(findProviderIndex(access, command.getDeleteIdentityProvider())
                        .orElseThrow(() -> ApiException.notFound("identity provider "
                                + Validation.quote(command.getDeleteIdentityProvider()) + " does not exist")));
            case CHANGE_NOT_SET -> throw ApiException.invalid("the command has no change");
        }
        transaction.getState().setAccess(access);
    }

    /** An issuer has one provider, because a person with two names could approve their own rollout. */
    private static void setProvider(AccessState.Builder access, StoredIdentityProvider provider) {
        findProviderIndex(access, provider.getName()).ifPresent(access::removeIdentityProviders);
        for (StoredIdentityProvider other : access.getIdentityProvidersList()) {
            if (other.getIssuer().equals(provider.getIssuer())) {
                throw ApiException.conflict("identity provider '" + other.getName() + "' has the same issuer");
            }
        }
        if (access.getIdentityProvidersCount() >= MAX_PROVIDER_COUNT) {
            throw ApiException.conflict(
                    "the cluster has reached the limit of " + MAX_PROVIDER_COUNT + " identity providers");
        }
        access.addIdentityProviders(provider);
    }

    private static OptionalInt findProviderIndex(AccessState.Builder access, String name) {
        return Lists.findIndex(
                access.getIdentityProvidersList(),
                provider -> provider.getName().equals(name));
    }

    /** Rejects a command that was authenticated before its token was revoked. */
    static void checkActor(Transaction transaction) {
        String actor = transaction.getOrigin().getActor();
        if (findToken(transaction.getState(), actor)
                .filter(TokenRecord::getRevoked)
                .isPresent()) {
            throw new ApiException(ErrorCode.UNAUTHENTICATED, "token '" + actor + "' was revoked");
        }
    }

    /** Names are never reused, so an actor in the audit log is unambiguous. */
    static void createToken(Transaction transaction, TokenRecord token) {
        ControllerState.Builder state = transaction.getState();
        String name = token.getName();
        if (name.equals(Decision.GATE_ACTOR)
                || name.equals(Commands.SYSTEM_ACTOR)
                || findIndex(state, name).isPresent()
                || state.getRevocations().getTokenNamesList().contains(name)) {
            throw ApiException.conflict("token name '" + name + "' is reserved or already used");
        }
        if (state.getTokensList().stream()
                .anyMatch(existing -> existing.getSecretSha256().equals(token.getSecretSha256()))) {
            throw ApiException.conflict("another token has the same secret");
        }
        if (state.getTokensCount() >= MAX_TOKEN_COUNT) {
            throw ApiException.conflict("the cluster has reached the limit of " + MAX_TOKEN_COUNT + " tokens");
        }
        if (token.hasExpiryEpochMillis()
                && token.getExpiryEpochMillis() <= transaction.getOrigin().getEpochMillis()) {
            throw ApiException.invalid(
                    "expires_at " + Instant.ofEpochMilli(token.getExpiryEpochMillis()) + " is in the past");
        }
        TokenRecord.Builder created = token.toBuilder().setOrigin(transaction.getOrigin());
        if (token.getRole().equals(Role.ENROLLER.name())
                && !token.hasExpiryEpochMillis()
                && transaction.supports(ControllerFeature.EXPIRING_ENROLLER_TOKENS)) {
            created.setExpiryEpochMillis(
                    transaction.getOrigin().getEpochMillis() + DEFAULT_ENROLLER_VALIDITY.toMillis());
        }
        state.addTokens(created);
    }

    static void revokeToken(Transaction transaction, String name) {
        ControllerState.Builder state = transaction.getState();
        int index = findIndex(state, name)
                .orElseThrow(() -> ApiException.notFound("token " + Validation.quote(name) + " does not exist"));
        state.setTokens(index, state.getTokens(index).toBuilder().setRevoked(true));
        if (state.getTokensList().stream()
                .noneMatch(token -> !token.getRevoked() && !token.hasExpiryEpochMillis() && isAdmin(token))) {
            throw ApiException.conflict(
                    "token '" + name + "' is the last admin token that does not expire; create another one first");
        }
    }

    static void revokeRobot(Transaction transaction, String robotName) {
        Revocations revocations = transaction.getState().getRevocations();
        if (!revocations.getRobotNamesList().contains(robotName)) {
            transaction.getState().setRevocations(revocations.toBuilder().addRobotNames(robotName));
        }
    }

    private static OptionalInt findIndex(ControllerState.Builder state, String name) {
        return Lists.findIndex(state.getTokensList(), token -> token.getName().equals(name));
    }
}
