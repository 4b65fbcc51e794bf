// The HTTP API client. The token is kept in sessionStorage, so it ends with the tab and is never sent as a cookie.

const TOKEN_KEY = "koru.token";
const TIMEOUT_MILLIS = 10_000;
/** A request also goes to the next controller after this time without an answer. */
const FAILOVER_DELAY_MILLIS = 1000;
const PREFETCH_LIFETIME_MILLIS = 1000;

const RETRYABLE_CODES = ["not_leader", "no_majority", "unavailable", "outcome_unknown"];

/** The controllers, the last one that answered first. */
let origins = [location.origin];

/** @type {Map<string, number>} */
const responseTimesByOrigin = new Map();

/** @type {Map<string, Promise<any>>} */
const prefetchedResponses = new Map();

/** @type {(message: string) => void} */
let handleRejectedToken = () => {};

/** @param {(message: string) => void} listener called when the cluster rejects the current token */
export function setRejectedTokenListener(listener) {
  handleRejectedToken = listener;
}

/** @param {string} origin */
function isSilent(origin) {
  return performance.now() - (responseTimesByOrigin.get(origin) ?? 0) > 1.5 * FAILOVER_DELAY_MILLIS;
}

/** @param {string[]} controllerOrigins */
export function addOrigins(controllerOrigins) {
  origins = [
    ...new Set([
      ...origins.filter((origin) => controllerOrigins.includes(origin) || origin === location.origin),
      ...controllerOrigins,
    ]),
  ];
}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/** @param {string} token */
export function setToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

export function clearToken() {
  sessionStorage.removeItem(TOKEN_KEY);
}

/**
 * Starts a read for the next {@link fetchForView} of the same path and query, which saves a page one round trip.
 * @param {string} path
 * @param {AbortSignal} signal discards the response
 */
export function prefetchPath(path, signal) {
  const response = callApi(path);
  prefetchedResponses.set(path, response);
  const discardResponse = () => prefetchedResponses.get(path) === response && prefetchedResponses.delete(path);
  signal.addEventListener("abort", discardResponse);
  response.then(() => setTimeout(discardResponse, PREFETCH_LIFETIME_MILLIS), discardResponse);
}

/** @typedef {{body: object, idempotencyKey: string}} Mutation */

/**
 * Like {@link callApi}, but rejects if `signal` has aborted meanwhile, so that a closed view renders nothing.
 * @param {string} path
 * @param {AbortSignal} signal
 * @param {Record<string, string | number | null | undefined>} [parameters] empty values are omitted
 */
export async function fetchForView(path, signal, parameters = {}) {
  const query = new URLSearchParams(
    Object.entries(parameters).flatMap(([name, value]) => (value ? [[name, String(value)]] : [])),
  );
  const target = query.size > 0 ? `${path}?${query}` : path;
  const response = prefetchedResponses.get(target) ?? callApi(target);
  prefetchedResponses.delete(target);
  const result = await response;
  signal.throwIfAborted();
  return result;
}

/**
 * Races the controllers with staggered starts, and resolves to the first response. It rejects with a refusal only if
 * no attempt can have had an effect.
 * @param {string} path relative to /v1/
 * @param {Mutation} [mutation]
 * @returns {Promise<any>}
 */
export function callApi(path, mutation) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  const candidates = [...origins];
  /** @type {ApiError[]} */
  const failures = [];
  let runningCount = 0;
  let timer = 0;
  return new Promise((resolve, reject) => {
    const startAttempt = async () => {
      clearInterval(timer);
      const origin = candidates.shift();
      if (origin === undefined) {
        if (runningCount === 0) {
          reject(mutation ? summarizeFailures(failures) : failures.at(-1));
        }
        return;
      }
      // A read that is merely slow is not repeated, which would multiply the load on a busy cluster.
      timer = setInterval(() => (mutation || isSilent(origin)) && startAttempt(), FAILOVER_DELAY_MILLIS);
      runningCount++;
      try {
        resolve(await sendRequest(origin, path, token, mutation));
        clearInterval(timer);
        candidates.length = 0;
        origins = [...new Set([origin, ...origins])];
      } catch (error) {
        const failure =
          error instanceof ApiError ? error : new ApiError("unavailable", `${origin} did not answer`, false);
        failures.push(failure);
        if (isFinal(failure)) {
          candidates.length = 0;
          if (!mutation || !failure.refused) {
            reject(failure);
          }
        }
        runningCount--;
        startAttempt();
      }
    };
    startAttempt();
  });
}

/**
 * Returns the result of a mutation whose attempts have all failed.
 * @param {ApiError[]} failures
 */
function summarizeFailures(failures) {
  const refusal = failures.find(isFinal) ?? failures.find((failure) => failure.provisional);
  const unknown = failures.find((failure) => !failure.refused);
  const result = failures.find((failure) => failure.code === "reverting") ?? unknown ?? refusal ?? failures.at(-1);
  return unknown && result?.code !== "reverting" && refusal?.refused
    ? new ApiError(unknown.code, `${unknown.message}, and another controller refused: ${refusal.message}`, false)
    : result;
}

/**
 * Returns whether no other controller needs to be asked. One that answers "reverting", or refuses provisionally, may be
 * cut off from a majority that can save the request.
 * @param {ApiError} failure
 */
function isFinal(failure) {
  return !RETRYABLE_CODES.includes(failure.code) && failure.code !== "reverting" && !failure.provisional;
}

/**
 * @param {string} origin
 * @param {string} path
 * @param {string | null} token
 * @param {Mutation} [mutation]
 */
async function sendRequest(origin, path, token, mutation) {
  const response = await fetch(`${origin}/v1/${path}`, {
    method: mutation ? "POST" : "GET",
    headers: {
      Authorization: `Bearer ${token}`,
      ...(mutation && { "Content-Type": "application/json", "Idempotency-Key": mutation.idempotencyKey }),
    },
    body: mutation && JSON.stringify(mutation.body),
    signal: AbortSignal.timeout(TIMEOUT_MILLIS),
  });
  responseTimesByOrigin.set(origin, performance.now());
  const result = await response.json();
  if (response.ok) {
    return result;
  }
  if (result.error === "unauthenticated" && token === sessionStorage.getItem(TOKEN_KEY)) {
    handleRejectedToken(result.message);
  }
  throw new ApiError(result.error, result.message, result.refused, response.headers.has("Koru-Provisional-Refusal"));
}

export class ApiError extends Error {
  /**
   * @param {string} code
   * @param {string} message
   * @param {boolean} refused whether the request is known to have had no effect
   * @param {boolean} provisional whether another controller may accept the request
   */
  constructor(code, message, refused, provisional = false) {
    super(message);
    this.code = code;
    this.refused = refused;
    this.provisional = provisional;
  }
}

/**
 * Returns whether the request named something that does not exist, so that repeating it is futile.
 * @param {unknown} error
 */
export function isUnknownName(error) {
  return error instanceof ApiError && ["invalid", "not_found"].includes(error.code);
}

/**
 * Returns whether no controller could serve the request, which another attempt may change.
 * @param {unknown} error
 */
export function isOutage(error) {
  return error instanceof ApiError && RETRYABLE_CODES.includes(error.code);
}

/** @param {unknown} error */
export function describeError(error) {
  return error instanceof Error ? error.message : String(error);
}
