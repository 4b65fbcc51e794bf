/** @import {Cohort, Decision, Evidence} from "api-types" */
import { createElement } from "./dom.js";
import { getTestKey, TEST_DECISION_KINDS } from "./evidence-view.js";
import { formatCohort, formatConstant, formatTime, formatTimeOfDay } from "./format.js";
import { COLOR_CLASSES } from "./rollout-view.js";

const HEIGHT = 190;
const [LEFT, TOP, BOTTOM] = [56, 34, HEIGHT - 20];
const LABEL_WIDTH = 100;

/** These decisions also end the canaries' line of any other metric in their cohorts. */
const COHORT_DECISION_KINDS = ["cohort_rollback", "exclude"];

/** @typedef {{time: number, label: string, className: string}} Marker */

/**
 * Plots the canaries and the controls of a test against their baselines, and marks the onset and the decisions.
 * @param {Evidence} test with at least one point in its series
 * @param {Decision[]} decisions from {@link selectDecisions}
 * @param {number} width in pixels
 */
export function createChart(test, decisions, width) {
  const { series } = test;
  const start = Date.parse(series[0].start_at);
  // The margin shows a decision that directly follows the last interval.
  const end = start + 1.05 * Math.max(1000, Date.parse(series[series.length - 1].end_at) - start);
  const ratios = series.flatMap((point) => [point.canary_ratio ?? 0, point.control_ratio ?? 0]);
  const maxRatio = roundUpAxisLimit(Math.max(2, ...ratios));
  /** @param {number} time */
  const toX = (time) => LEFT + ((width - LEFT - 1) * (time - start)) / (end - start);
  /** @param {number} ratio */
  const toY = (ratio) => BOTTOM - ((BOTTOM - TOP) * ratio) / maxRatio;
  /** @type {(field: "canary_ratio" | "control_ratio", className: string) => SVGElement} */
  const createLine = (field, className) => {
    const steps = series.map((point, index) => {
      const ratio = point[field];
      const command = (series[index - 1]?.[field] ?? null) === null ? "M" : "L";
      return ratio === null
        ? ""
        : `${command}${toX(Date.parse(point.start_at))},${toY(ratio)}H${toX(Date.parse(point.end_at))}`;
    });
    return createShape("path", { class: `series ${className}`, d: steps.join("") });
  };
  const markers = listMarkers(test, decisions).filter(({ time }) => time >= start && time <= end);
  const formatAxisTime = end - start < 43_200_000 ? formatTimeOfDay : formatTime;
  return createShape(
    "svg",
    {
      viewBox: `0 0 ${width} ${HEIGHT}`,
      role: "img",
      "aria-label": "Reported events of canaries and controls over time",
    },
    ...[0, maxRatio / 2, maxRatio].flatMap((ratio) => [
      createShape("path", { class: "grid", d: `M${LEFT},${toY(ratio)}H${width}` }),
      createLabel(`×${ratio}`, LEFT - 6, toY(ratio) + 4, "end", "muted"),
    ]),
    createLabel(formatAxisTime(start), LEFT, BOTTOM + 16, "start", "muted"),
    createLabel(formatAxisTime(end), width, BOTTOM + 16, "end", "muted"),
    ...createMarkers(markers, toX),
    createLine("control_ratio", "muted"),
    createLine("canary_ratio", "active"),
  );
}

/** The legend is outside the SVG image, so that it wraps on a narrow screen. */
export function createLegend() {
  return createElement(
    "p",
    "caption",
    createElement("span", "active", "━ canaries"),
    " ━ controls, each against its baseline",
  );
}

/**
 * Returns the decisions about `test`, about the cohorts of its scope unless that is the fleet, and about the whole rollout.
 * @param {Evidence} test
 * @param {Decision[]} decisions
 * @param {Cohort[]} cohorts
 */
export function selectDecisions(test, decisions, cohorts) {
  const cohortIds = new Set(
    cohorts
      .filter(
        (cohort) =>
          test.scope !== "fleet" &&
          test.scope_name === (test.scope === "cohort" ? formatCohort(cohort) : cohort[test.scope]),
      )
      .map(({ id }) => id),
  );
  return decisions.filter(
    ({ kind, evidence, cohort_ids }) =>
      evidence.some((other) => getTestKey(other) === getTestKey(test)) ||
      (COHORT_DECISION_KINDS.includes(kind)
        ? cohort_ids.some((id) => cohortIds.has(id))
        : !TEST_DECISION_KINDS.includes(kind)),
  );
}

/**
 * Returns a limit of at least `ratio` whose half is a round number.
 * @param {number} ratio at least 2
 */
function roundUpAxisLimit(ratio) {
  const step = 2 * 10 ** Math.floor(Math.log10(ratio / 2));
  return step * Math.ceil(ratio / step);
}

/**
 * @param {Evidence} test
 * @param {Decision[]} decisions
 * @returns {Marker[]} those whose labels matter most first
 */
function listMarkers(test, decisions) {
  return [
    ...(test.onset_at ? [{ time: Date.parse(test.onset_at), label: "onset", className: "warning" }] : []),
    ...decisions.toReversed().map(({ saved_at, kind }) => ({
      time: Date.parse(saved_at),
      label: formatConstant(kind),
      className: COLOR_CLASSES[kind],
    })),
  ];
}

/**
 * Labels take one of two rows, and are omitted where they would overlap in both.
 * @param {Marker[]} markers
 * @param {(time: number) => number} toX
 */
function createMarkers(markers, toX) {
  /** @type {number[][]} */
  const labelRows = [[], []];
  return markers.flatMap(({ time, label, className }) => {
    const x = toX(time);
    const line = createShape(
      "path",
      { class: `event ${className}`, d: `M${x},${TOP - 4}V${BOTTOM}` },
      createShape("title", {}, `${label}, ${formatTime(time)}`),
    );
    const rowIndex = labelRows.findIndex((row) => row.every((other) => Math.abs(other - x) > LABEL_WIDTH));
    labelRows[rowIndex]?.push(x);
    return rowIndex < 0
      ? [line]
      : [line, createLabel(label, x, TOP - 8 - 13 * rowIndex, x < LABEL_WIDTH ? "start" : "end", className)];
  });
}

/** @type {(text: string, x: number, y: number, anchor: string, className: string) => SVGElement} */
function createLabel(text, x, y, anchor, className) {
  return createShape("text", { x, y, "text-anchor": anchor, class: className }, text);
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {(Node | string)[]} children
 */
function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, String(value)));
  shape.append(...children);
  return shape;
}
