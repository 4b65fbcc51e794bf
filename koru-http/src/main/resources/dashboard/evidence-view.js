/** @import {Evidence, Explanation} from "api-types" */
import { createElement, createMeter, createSegment, createTable, setContent } from "./dom.js";
import { formatConstant, formatCount, formatSeconds } from "./format.js";

/** The interval plot has a logarithmic axis from the inverse of this rate ratio to this rate ratio. */
const MAX_PLOTTED_RATIO = 20;
const MAX_ROW_COUNT = 100;
/** A test with at least this share of the rollback threshold is listed before the fleet-wide tests. */
const NOTABLE_EVIDENCE = 0.01;

/** @param {Explanation} explanation */
export function renderExplanation(explanation) {
  setContent(
    "reasons",
    ...explanation.reasons.map((reason) =>
      createElement("li", explanation.verdict === "roll_back" ? "bad" : "muted", reason),
    ),
  );
  const rows = explanation.evidence
    .toSorted((first, second) => computePriority(second) - computePriority(first))
    .slice(0, MAX_ROW_COUNT)
    .map(createCells);
  const headers = [
    "Metric",
    "Scope",
    "Canary events",
    "Control events",
    "Rate ratio and always-valid interval",
    "Evidence to roll back",
    "Evidence to advance",
  ];
  setContent("evidence", rows.length > 0 ? createTable(headers, rows) : "The gate has no evidence for this rollout.");
}

/** @param {Evidence} test */
function computePriority(test) {
  return Math.max(test.rollback_evidence, test.scope === "fleet" ? NOTABLE_EVIDENCE : 0);
}

/** @param {Evidence} test */
function createCells(test) {
  return [
    formatConstant(test.metric),
    test.scope_name || test.scope,
    `${formatCount(test.canary_event_count)} in ${formatSeconds(test.canary_exposure_seconds)}`,
    `${formatCount(test.control_event_count)} in ${formatSeconds(test.control_exposure_seconds)}`,
    createIntervalPlot(test),
    createMeter("bad", test.rollback_evidence),
    test.advance_evidence === null ? "" : createMeter("good", test.advance_evidence),
  ];
}

/** @param {Evidence} test */
function createIntervalPlot({ rate_ratio: ratio, rate_ratio_lower, rate_ratio_upper, control_event_count }) {
  const lower = rate_ratio_lower ?? 0;
  const upper = rate_ratio_upper ?? Infinity;
  if (lower === 0 && upper === Infinity) {
    return createElement("span", "muted", "too few events");
  }
  /** @param {number} value */
  const computePosition = (value) => 0.5 + Math.log(value) / (2 * Math.log(MAX_PLOTTED_RATIO));
  const track = createElement(
    "span",
    `track ${lower > 1 ? "bad" : "active"}`,
    createSegment("range", computePosition(lower), computePosition(upper)),
    createSegment("marker muted", 0.5, 0.5),
  );
  const interval = `(${lower.toFixed(2)} to ${rate_ratio_upper?.toFixed(2) ?? "∞"})`;
  if (ratio === null || control_event_count === 0) {
    return createElement("span", "", track, interval);
  }
  track.append(createSegment("marker", computePosition(ratio) - 0.015, computePosition(ratio) + 0.015));
  return createElement("span", "", track, `×${ratio.toFixed(2)} ${interval}`);
}
