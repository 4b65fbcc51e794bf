import { describeError, isUnknownName } from "./api.js";
import { getElement, setContent, showMissing, showPage } from "./dom.js";

const POLL_INTERVAL_MILLIS = 1000;
/** A panel whose refresh takes longer is marked as out of date. */
const OVERDUE_MILLIS = 1500;

/** @type {Map<string, string>} */
const failures = new Map();

/**
 * Calls `refresh` once a second until `signal` aborts. Each panel has its own loop, so a slow one
 * delays no other. While a call fails or is overdue, the banner says that the panel is out of date.
 * @param {string} subject
 * @param {() => Promise<void>} refresh
 * @param {AbortSignal} signal
 */
export async function startPolling(subject, refresh, signal) {
  signal.addEventListener("abort", () => setFailure(subject, null));
  while (!signal.aborted) {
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
 * Like {@link startPolling}, for a page about a robot or site that the URL names, which may not exist yet.
 * @param {string} pageId
 * @param {string} subject
 * @param {() => Promise<void>} refresh
 * @param {AbortSignal} signal
 */
export function pollNamedSubject(pageId, subject, refresh, signal) {
  let isMissing = false;
  const refreshPage = async () => {
    try {
      await refresh();
      if (isMissing) {
        isMissing = false;
        showPage(pageId);
      }
    } catch (error) {
      if (!isUnknownName(error) || signal.aborted) {
        throw error;
      }
      isMissing = true;
      showMissing(`Not found: ${describeError(error)}.`);
    }
  };
  return startPolling(subject, refreshPage, signal);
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
  setContent("error-banner", `Out of date: ${[...failures.keys()].join(", ")} (${causes})`);
  getElement("error-banner").hidden = failures.size === 0;
  document.body.classList.toggle("stale-status", failures.has("rollouts"));
  document.body.classList.toggle("stale-cluster", failures.has("cluster"));
}
