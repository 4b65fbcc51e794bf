/** @import {AuditEntry} from "api-types" */
import { describeError, fetchForView } from "./api.js";
import { createTable, getElement, setContent } from "./dom.js";
import { formatTime } from "./format.js";

const PAGE_SIZE = 500;

/** @param {AbortSignal} signal */
export function openAuditPage(signal) {
  const form = /** @type {HTMLFormElement} */ (getElement("audit-filter"));
  /** @param {number} afterSequence */
  const showEntries = async (afterSequence) => {
    const filters = Object.fromEntries(
      [...form.querySelectorAll("input")].map(({ name, type, value }) => [
        name,
        value && type === "datetime-local" ? new Date(value).toISOString() : value.trim(),
      ]),
    );
    try {
      /** @type {{items: AuditEntry[]}} */
      const { items } = await fetchForView("audit", signal, {
        ...filters,
        after_sequence: afterSequence,
        limit: PAGE_SIZE,
      });
      const rows = items.map((entry) => [
        formatTime(entry.saved_at),
        entry.actor,
        entry.action,
        entry.target,
        entry.detail,
      ]);
      setContent("audit-entries", createTable(["Time", "Actor", "Action", "Target", "Detail"], rows));
      getElement("next-entries").hidden = items.length < PAGE_SIZE;
      getElement("next-entries").onclick = () => showEntries(items[items.length - 1].sequence);
    } catch (error) {
      setContent("audit-entries", describeError(error));
    }
  };
  form.onsubmit = (event) => {
    event.preventDefault();
    showEntries(0);
  };
  showEntries(0);
}
