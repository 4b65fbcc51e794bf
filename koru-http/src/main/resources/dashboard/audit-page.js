/** @import {AuditEntry} from "api-types" */
import { describeError, fetchForView, isOutage } from "./api.js";
import { createTable, getElement, setContent } from "./dom.js";
import { formatTime } from "./format.js";
import { startPolling } from "./poller.js";

const PAGE_SIZE = 100;

/** @param {AbortSignal} viewSignal */
export function openAuditPage(viewSignal) {
  const form = /** @type {HTMLFormElement} */ (getElement("audit-filter"));
  let selection = new AbortController();
  /**
   * Polls one page of entries until the user selects another page or filter.
   * @param {Record<string, string | number>} parameters
   */
  const pollEntries = (parameters) => {
    selection.abort();
    selection = new AbortController();
    const signal = AbortSignal.any([viewSignal, selection.signal]);
    let hasResponse = false;
    const refresh = async () => {
      try {
        /** @type {{items: AuditEntry[]}} */
        const { items } = await fetchForView("audit", signal, {
          ...parameters,
          newest_first: "true",
          limit: PAGE_SIZE,
        });
        hasResponse = true;
        renderEntries(items);
        getElement("next-entries").onclick = () =>
          pollEntries({ ...parameters, before_sequence: items[items.length - 1].sequence });
      } catch (error) {
        if (signal.aborted || (isOutage(error) && hasResponse)) {
          throw error;
        }
        // The displayed entries can belong to the previous page or filter.
        renderEntries();
        if (isOutage(error)) {
          throw error;
        }
        setContent("audit-entries", describeError(error));
      }
    };
    startPolling("audit log", refresh, signal);
  };
  form.onsubmit = (event) => {
    event.preventDefault();
    pollEntries(readFilters(form));
  };
  renderEntries();
  pollEntries(readFilters(form));
}

/** @param {HTMLFormElement} form */
function readFilters(form) {
  return Object.fromEntries(
    [...form.querySelectorAll("input")].map(({ name, type, value }) => [
      name,
      value && type === "datetime-local" ? new Date(value).toISOString() : value.trim(),
    ]),
  );
}

/** @param {AuditEntry[]} [entries] absent while they are unknown */
function renderEntries(entries) {
  const rows = entries?.map((entry) => [
    formatTime(entry.saved_at),
    entry.actor,
    entry.action,
    entry.target_name,
    entry.detail,
  ]);
  setContent("audit-entries", rows ? createTable(["Time", "Actor", "Action", "Target", "Detail"], rows) : "");
  getElement("next-entries").hidden = (entries?.length ?? 0) < PAGE_SIZE;
}
