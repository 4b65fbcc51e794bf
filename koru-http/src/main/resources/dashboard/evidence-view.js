/** @import {Evidence, Explanation} from "api-types" */
import { createElement, createMeter, createSegment, createTable, getElement, setContent } from "./dom.js";
import { formatBaseline, formatConstant, formatRatio, formatSeconds, formatTime, formatValue } from "./format.js";

/** The interval plot has a logarithmic axis from the inverse of this rate ratio to this rate ratio. */
const MAX_PLOTTED_RATIO = 20;
const MAX_ROW_COUNT = 100;
/** A test with at least this share of the rollback threshold is listed before the fleet-wide tests. */
const NOTABLE_EVIDENCE = 0.01;

/** These decisions concern only the test in their evidence, which their reason does not name. */
export const TEST_DECISION_KINDS = ["probe_start", "probe_clear", "probe_undecided", "page", "alarm"];

/** @param {Evidence} test */
export function getTestKey(test) {
  return JSON.stringify([test.metric, test.scope, test.scope_name]);
}

/**
 * Returns the metric, the scope and the numbers of a test, in one line.
 * @param {Evidence} test
 */
export function summarizeTest(test) {
  const canaries = formatLevel(test.canary_value, test.canary_event_count, test.canary_exposure_seconds);
  const controls = formatLevel(test.control_value, test.control_event_count, test.control_exposure_seconds);
  const ratio = test.rate_ratio === null ? "" : `, ratio ${formatRatio(test.rate_ratio)}`;
  return `${formatConstant(test.metric)} in ${test.scope_name || "the fleet"}: canaries ${canaries}, controls ${controls}${ratio}`;
}

/** @type {(value: number | null, eventCount: number, exposureSeconds: number) => string} */
function formatLevel(value, eventCount, exposureSeconds) {
  return value === null ? `${formatValue(eventCount)} in ${formatSeconds(exposureSeconds)}` : formatValue(value);
}

/**
 * Returns the tests with an alarm or a probe first, and then the others by their evidence of harm.
 * @param {Explanation} explanation
 */
export function rankTests(explanation) {
  const tests = [...explanation.probes.map((probe) => probe.evidence), ...explanation.evidence];
  const { alarming = [], other = [] } = Object.groupBy(tests, (test) =>
    test.rule || test.rollback_evidence >= 1 ? "alarming" : "other",
  );
  return [
    ...alarming,
    ...other.toSorted((first, second) => computePriority(second) - computePriority(first)).slice(0, MAX_ROW_COUNT),
  ];
}

/**
 * @param {Explanation} explanation
 * @param {(key: string) => void} onSelect receives the {@link getTestKey} of a row that the user selects
 */
export function renderExplanation(explanation, onSelect) {
  getElement("evidence").onclick = ({ target }) => {
    if (target instanceof HTMLButtonElement) {
      onSelect(target.value);
    }
  };
  setContent(
    "reasons",
    ...explanation.probes.map((probe) =>
      createElement(
        "li",
        "warning",
        `A probe of ${formatConstant(probe.evidence.metric)} in ${probe.evidence.scope_name || "the fleet"} began on ${formatTime(probe.started_at)}: ${probe.old_model_cohort_count} of its ${probe.cohort_count} cohorts run the old model now. ${probe.evidence.notes.join(" ")}`,
      ),
    ),
    ...explanation.reasons.map((reason) =>
      createElement("li", explanation.verdict === "roll_back" ? "bad" : "muted", reason),
    ),
  );
  const rows = rankTests(explanation).map(createCells);
  const headers = ["Metric", "Scope", "Canaries", "Controls", "Ratio and 99% interval", "To roll back", "To advance"];
  setContent("evidence", rows.length > 0 ? createTable(headers, rows) : "The gate has no evidence for this rollout.");
}

/** @param {Evidence} test */
function computePriority(test) {
  return Math.max(test.rollback_evidence, test.scope === "fleet" ? NOTABLE_EVIDENCE : 0);
}

/** @param {Evidence} test */
function createCells(test) {
  const button = createElement("button", test.rule ? "link bad" : "link", formatConstant(test.metric));
  button.setAttribute("value", getTestKey(test));
  return [
    button,
    test.scope_name || test.scope,
    createArmCell(test.canary_value, test.canary_event_count, test.canary_exposure_seconds, test.canary_baseline),
    createArmCell(test.control_value, test.control_event_count, test.control_exposure_seconds, test.control_baseline),
    createIntervalPlot(test),
    createMeter("bad", test.rollback_evidence),
    test.advance_evidence === null ? "" : createMeter("good", test.advance_evidence),
  ];
}

/** @type {(value: number | null, eventCount: number, exposureSeconds: number, baseline: number | null) => HTMLElement} */
function createArmCell(value, eventCount, exposureSeconds, baseline) {
  return createDetailedCell(formatLevel(value, eventCount, exposureSeconds), formatBaseline(baseline));
}

/** @param {Evidence} test */
function createIntervalPlot({ rate_ratio: ratio, rate_ratio_lower, rate_ratio_upper }) {
  const lower = rate_ratio_lower ?? 0;
  const upper = rate_ratio_upper ?? Infinity;
  if (ratio === null) {
    return createElement("span", "muted", "too few events");
  }
  if (lower === 0 && upper === Infinity) {
    return formatRatio(ratio);
  }
  /** @param {number} value */
  const computePosition = (value) => 0.5 + Math.log(value) / (2 * Math.log(MAX_PLOTTED_RATIO));
  const track = createElement(
    "span",
    `track ${lower > 1 ? "bad" : "active"}`,
    createSegment("range", computePosition(lower), computePosition(upper)),
    createSegment("marker muted", 0.5, 0.5),
  );
  const interval = `${formatRatio(lower)} to ${rate_ratio_upper === null ? "∞" : formatRatio(upper)}`;
  track.append(createSegment("marker", computePosition(ratio) - 0.015, computePosition(ratio) + 0.015));
  return createDetailedCell(createElement("span", "", track, formatRatio(ratio)), interval);
}

/** @type {(content: Node | string, detail: string) => HTMLElement} */
function createDetailedCell(content, detail) {
  return createElement("div", "unwrapped", content, createElement("small", "muted", detail));
}
