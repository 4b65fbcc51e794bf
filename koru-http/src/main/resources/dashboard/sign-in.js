// Sign-in at an OpenID Connect provider: the authorization code flow with PKCE. The ID token is the bearer token.

/** @import {SignInOption} from "api-types" */
import { describeError, setToken } from "./api.js";
import { createElement, getElement, setContent } from "./dom.js";

const REQUEST_KEY = "koru.sign-in-request";
const RENEWAL_KEY = "koru.renewal";
const TIMEOUT_MILLIS = 10_000;
const RETRY_DELAY_MILLIS = 5000;
const MAX_TIMER_MILLIS = 2 ** 31 - 1;
/** The share of an ID token's lifetime after which it is renewed. */
const RENEWAL_FRACTION = 0.75;
const REDIRECT_URI = `${location.origin}/`;

/** @typedef {{tokenEndpoint: string, clientId: string}} Client */
/** @typedef {Client & {issuer: string, state: string, nonce: string, verifier: string, route: string}} SignInRequest */
/** @typedef {Client & {refreshToken: string, dueMillis: number}} Renewal */

let renewalTimer = 0;

/** Adds a button for each provider to the sign-in form. The form still takes an API token if this fails. */
export async function renderProviders() {
  /** @type {SignInOption[]} */
  const options = await fetchJson("/v1/sign-in-options").then(
    ({ items }) => items ?? [],
    () => [],
  );
  const buttons = options.map((option) => {
    const button = createElement("button", "primary", `Continue with ${option.name}`);
    button.setAttribute("type", "button");
    button.onclick = () => beginSignIn(option).catch(showSignInError);
    return button;
  });
  getElement("providers").replaceChildren(...buttons);
  getElement("providers").hidden = buttons.length === 0;
}

/** @param {unknown} error */
export function showSignInError(error) {
  setContent("error-banner", `Not signed in: ${describeError(error)}`);
  getElement("error-banner").hidden = false;
}

/** Returns whether a provider has redirected the browser to this page. */
export function hasAuthorizationResponse() {
  return new URLSearchParams(location.search).has("state");
}

/** Exchanges the code in the URL for an ID token, and restores the page that was open before the sign-in. */
export async function completeSignIn() {
  const response = new URLSearchParams(location.search);
  /** @type {SignInRequest | null} */
  const request = JSON.parse(sessionStorage.getItem(REQUEST_KEY) ?? "null");
  sessionStorage.removeItem(REQUEST_KEY);
  history.replaceState(null, "", `/${request?.route ?? ""}`);
  if (request?.state !== response.get("state") || (response.get("iss") ?? request.issuer) !== request.issuer) {
    throw new Error("the provider's response belongs to no sign-in of this tab");
  }
  checkResponse(Object.fromEntries(response));
  const tokens = await requestTokens(request, {
    grant_type: "authorization_code",
    code: response.get("code") ?? "",
    code_verifier: request.verifier,
    redirect_uri: REDIRECT_URI,
  });
  checkResponse(tokens);
  if (decodeClaims(tokens.id_token).nonce !== request.nonce) {
    throw new Error("the ID token has another nonce than the request");
  }
  saveTokens(request, tokens.id_token, tokens.refresh_token);
}

/** Renews the ID token before it expires, if the provider has issued a refresh token. */
export function scheduleRenewal(minDelayMillis = 0) {
  clearTimeout(renewalTimer);
  const renewal = readRenewal();
  if (renewal) {
    const delayMillis = Math.max(minDelayMillis, renewal.dueMillis - Date.now());
    renewalTimer = setTimeout(() => renewToken(renewal), Math.min(delayMillis, MAX_TIMER_MILLIS));
  }
}

export function cancelRenewal() {
  clearTimeout(renewalTimer);
  sessionStorage.removeItem(RENEWAL_KEY);
}

/** @param {SignInOption} option */
async function beginSignIn(option) {
  const configuration = await fetchJson(`${option.issuer.replace(/\/$/, "")}/.well-known/openid-configuration`);
  if (configuration.issuer !== option.issuer || !configuration.authorization_endpoint?.startsWith("https://")) {
    throw new Error(`${option.issuer} does not serve its own OpenID configuration`);
  }
  /** @type {SignInRequest} */
  const request = {
    issuer: option.issuer,
    tokenEndpoint: configuration.token_endpoint,
    clientId: option.client_id,
    state: generateSecret(),
    nonce: generateSecret(),
    verifier: generateSecret(),
    route: location.hash,
  };
  const challenge = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(request.verifier));
  const url = new URL(configuration.authorization_endpoint);
  Object.entries({
    response_type: "code",
    client_id: request.clientId,
    redirect_uri: REDIRECT_URI,
    scope: (option.scopes ?? []).join(" "),
    state: request.state,
    nonce: request.nonce,
    code_challenge: encodeBase64Url(new Uint8Array(challenge)),
    code_challenge_method: "S256",
  }).forEach(([name, value]) => url.searchParams.set(name, value));
  sessionStorage.setItem(REQUEST_KEY, JSON.stringify(request));
  location.assign(url);
}

/**
 * The current token stays in use while the provider is down, and after it has refused the renewal.
 * @param {Renewal} renewal
 */
async function renewToken(renewal) {
  const parameters = { grant_type: "refresh_token", refresh_token: renewal.refreshToken };
  const tokens = await requestTokens(renewal, parameters).catch(() => ({}));
  if (readRenewal()?.refreshToken !== renewal.refreshToken) {
    return; // The user has signed out meanwhile.
  }
  if (tokens.id_token) {
    saveTokens(renewal, tokens.id_token, tokens.refresh_token ?? renewal.refreshToken);
  } else if (tokens.error === "invalid_grant" || tokens.access_token) {
    cancelRenewal();
  } else {
    scheduleRenewal(RETRY_DELAY_MILLIS);
  }
}

/**
 * @param {Client} client
 * @param {string} idToken
 * @param {string} [refreshToken]
 */
function saveTokens({ tokenEndpoint, clientId }, idToken, refreshToken) {
  setToken(idToken);
  cancelRenewal();
  if (refreshToken) {
    // The lifetime does not depend on the browser's clock.
    const { exp, iat } = decodeClaims(idToken);
    const dueMillis = Date.now() + RENEWAL_FRACTION * 1000 * (exp - iat);
    sessionStorage.setItem(RENEWAL_KEY, JSON.stringify({ tokenEndpoint, clientId, refreshToken, dueMillis }));
    scheduleRenewal(1000);
  }
}

/** @returns {Renewal | null} */
function readRenewal() {
  return JSON.parse(sessionStorage.getItem(RENEWAL_KEY) ?? "null");
}

/**
 * @param {Client} client
 * @param {Record<string, string>} parameters
 */
function requestTokens(client, parameters) {
  const body = new URLSearchParams({ ...parameters, client_id: client.clientId });
  return fetchJson(client.tokenEndpoint, { method: "POST", body });
}

/**
 * @param {string} url
 * @param {RequestInit} [options]
 */
async function fetchJson(url, options) {
  try {
    return await (await fetch(url, { ...options, signal: AbortSignal.timeout(TIMEOUT_MILLIS) })).json();
  } catch (cause) {
    throw new Error(`${url} did not answer, or does not allow this origin. An API token still works`, { cause });
  }
}

/** @param {Record<string, string>} response */
function checkResponse({ error, error_description: description }) {
  if (error) {
    throw new Error(`the provider answered ${error}${description ? ` (${description})` : ""}`);
  }
}

/**
 * The controllers verify the signature.
 * @param {string} jwt
 */
function decodeClaims(jwt) {
  return JSON.parse(atob(jwt.split(".")[1].replaceAll("-", "+").replaceAll("_", "/")));
}

function generateSecret() {
  return encodeBase64Url(crypto.getRandomValues(new Uint8Array(32)));
}

/** @param {Uint8Array} bytes */
function encodeBase64Url(bytes) {
  return btoa(String.fromCharCode(...bytes))
    .replaceAll("+", "-")
    .replaceAll("/", "_")
    .replaceAll("=", "");
}
