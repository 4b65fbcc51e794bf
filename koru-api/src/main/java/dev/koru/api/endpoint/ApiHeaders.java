package dev.koru.api.endpoint;

/** The HTTP headers that the API defines. */
public final class ApiHeaders {
    public static final String IDEMPOTENCY_KEY = "Idempotency-Key";
    /** If present, a follower answers {@code not_leader} instead of forwarding the request to the leader. */
    public static final String NO_FORWARD = "Koru-No-Forward";
    /** If present in the refusal of a rollback or recall, another controller may accept the request. */
    public static final String PROVISIONAL_REFUSAL = "Koru-Provisional-Refusal";
    /** The message of a response with status 401, whose body some HTTP clients discard. */
    public static final String AUTHENTICATION_ERROR = "Koru-Authentication-Error";

    private ApiHeaders() {}
}
