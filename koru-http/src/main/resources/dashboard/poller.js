import { describeError, hasToken, isUnknownName } from "./api.js";
import { getElement, setContent, showMissing } from "./dom.js";

const POLL_INTERVAL_MILLIS = 1000;
/** A panel whose refresh takes longer is marked as out of date. */
const OVERDUE_MILLIS = 1500;

/** @type {Map<string, string>} */
const failures = new Map();

/**
 * Calls `refresh` once a second while signed in, until `signal` aborts. Each panel has its own loop, so a slow one
 * delays no other. While a call fails or is overdue, the banner says that the panel is out of date.
 * @param {string} subject
 * @param {() => Promise<void>} refresh
 * @param {AbortSignal} signal
 */
export async function startPolling(subject, refresh, signal) {
  signal.addEventListener("abort", () => setFailure(subject, null));
  while (!signal.aborted && hasToken()) {
    const timer = setTimeout(
      () => signal.aborted || setFailure(subject, "no controller has answered yet"),
      OVERDUE_MILLIS,
    );
    const failure = await refresh().then(() => null, describeError);
    clearTimeout(timer);
    if (signal.aborted) {
      return;
    }
    setFailure(subject, failure);
    renderSession();
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLIS));
  }
}

/**
 * Like {@link startPolling}, for data that is expensive to fetch: it refreshes only when the version has changed.
 * @param {string} subject
 * @param {() => string} getVersion
 * @param {() => Promise<void>} refresh
 * @param {AbortSignal} signal
 */
export function pollOnChange(subject, getVersion, refresh, signal) {
  /** @type {string | undefined} */
  let renderedVersion;
  const refreshIfChanged = async () => {
    const version = getVersion();
    if (version !== renderedVersion) {
      await refresh();
      renderedVersion = version;
    }
  };
  return startPolling(subject, refreshIfChanged, signal);
}

/**
 * Like {@link startPolling}, for a page about a robot or site that the URL names, which may not exist.
 * @param {string} subject
 * @param {() => Promise<void>} refresh
 * @param {AbortSignal} signal
 */
export function pollNamedSubject(subject, refresh, signal) {
  /** @param {unknown} error */
  const handleError = (error) =>
    isUnknownName(error) && !signal.aborted
      ? showMissing(`Not found: ${describeError(error)}.`)
      : Promise.reject(error);
  return startPolling(subject, () => refresh().catch(handleError), signal);
}

/** Shows either the sign-in form or the application. */
export function renderSession() {
  getElement("sign-in").hidden = hasToken();
  for (const id of ["application", "identity", "sign-out"]) {
    getElement(id).hidden = !hasToken();
  }
}

/**
 * @param {string} subject
 * @param {string | null} message
 */
function setFailure(subject, message) {
  if (message === null) {
    failures.delete(subject);
  } else {
    failures.set(subject, message);
  }
  const causes = [...new Set(failures.values())].join("; ");
  setContent(
    "error-banner",
    hasToken() ? `Out of date: ${[...failures.keys()].join(", ")} (${causes})` : `Not signed in: ${causes}`,
  );
  getElement("error-banner").hidden = failures.size === 0;
  document.body.classList.toggle("stale-status", failures.has("rollouts"));
  document.body.classList.toggle("stale-cluster", failures.has("cluster"));
}
