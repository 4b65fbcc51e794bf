/** @import {AuditEntry} from "api-types" */
import { describeError, fetchForView } from "./api.js";
import { createTable, getElement, setContent } from "./dom.js";
import { formatTime } from "./format.js";

const PAGE_SIZE = 100;

/** @param {AbortSignal} signal */
export function openAuditPage(signal) {
  const form = /** @type {HTMLFormElement} */ (getElement("audit-filter"));
  /** @param {number} [beforeSequence] */
  const showEntries = async (beforeSequence) => {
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
        before_sequence: beforeSequence,
        newest_first: "true",
        limit: PAGE_SIZE,
      });
      const rows = items.map((entry) => [
        formatTime(entry.saved_at),
        entry.actor,
        entry.action,
        entry.target_name,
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
    showEntries();
  };
  showEntries();
}
