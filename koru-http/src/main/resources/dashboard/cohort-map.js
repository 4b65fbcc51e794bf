/** @import {Cohort, Decision, ModelInfo, RolloutStatus} from "api-types" */
import { createElement, createTable, getElement, getInput, setContent } from "./dom.js";
import { formatCohort, formatCount, formatModel, formatQuantity } from "./format.js";
import { computeLayout } from "./map-layout.js";
import { createLink } from "./routes.js";

const MAX_TABLE_ROW_COUNT = 1000;

const STATE_COLORS = {
  canary: "--active",
  promoted: "--good",
  "on the old model for a probe or swap": "--warning",
  "rolled back": "--bad",
  superseded: "--muted",
  "without the model": "--control",
};

/** @typedef {keyof typeof STATE_COLORS} CohortState */

/** @type {Partial<Record<Decision["kind"], CohortState>>} */
const STATES_BY_DECISION = {
  start: "canary",
  advance: "canary",
  draw: "canary",
  exclude: "without the model",
  promote: "promoted",
  rollback: "rolled back",
  cohort_rollback: "rolled back",
  suspend: "rolled back",
  recall: "rolled back",
};

/** Draws every cohort on one canvas. It redraws only when the data, the filter or the width changes. */
export class CohortMap {
  #canvas = /** @type {HTMLCanvasElement} */ (getElement("map"));
  #filter = getInput("map-filter");
  #layout = computeLayout([], 0);
  #width = 0;
  /** @type {Cohort[]} */
  #cohorts = [];
  /** @type {Decision[]} */
  #decisions = [];
  /** @type {Map<number, CohortState>} */
  #states = new Map();
  /** @type {ModelInfo[]} */
  #models = [];
  /** @type {RolloutStatus | undefined} */
  #rollout;
  /** @type {number | undefined} */
  #detailCohortId;

  constructor() {
    this.#filter.oninput = () => this.#drawMap();
    this.#canvas.onmousemove = (event) => {
      this.#detailCohortId = this.#findCohort(event)?.id ?? this.#detailCohortId;
      this.#renderDetail();
    };
    this.#canvas.onclick = (event) => {
      const site = this.#findCohort(event)?.site ?? "";
      this.#filter.value = site === this.#filter.value ? "" : site;
      this.#drawMap();
    };
    new ResizeObserver(() => {
      if (this.#canvas.clientWidth !== this.#width) {
        requestAnimationFrame(() => this.#drawMap());
      }
    }).observe(this.#canvas);
  }

  /**
   * @param {Cohort[]} cohorts
   * @param {ModelInfo[]} models
   * @param {RolloutStatus} rollout no newer than `cohorts`
   */
  setCohorts(cohorts, models, rollout) {
    this.#rollout = rollout;
    this.#models = models;
    this.#cohorts = cohorts;
    this.setDecisions(this.#decisions);
  }

  /** @param {Decision[]} decisions of one rollout, in log order */
  setDecisions(decisions) {
    this.#decisions = decisions;
    this.#states = computeStates(decisions);
    this.#drawMap();
  }

  #drawMap() {
    this.#width = this.#canvas.clientWidth;
    this.#layout = computeLayout(this.#filterCohorts(), this.#width);
    const { cells, cellSize, height } = this.#layout;
    this.#canvas.width = this.#width * devicePixelRatio;
    this.#canvas.height = height * devicePixelRatio;
    const context = /** @type {CanvasRenderingContext2D} */ (this.#canvas.getContext("2d"));
    context.scale(devicePixelRatio, devicePixelRatio);
    const paintedSize = cellSize > 4 ? cellSize - 1 : cellSize;
    /** @type {Map<string, typeof cells>} */
    const cellsByState = Map.groupBy(cells, (cell) => this.#getState(cell.cohort));
    const legend = Object.entries(STATE_COLORS).map(([state, colorProperty]) => {
      const stateCells = cellsByState.get(state) ?? [];
      context.fillStyle = getComputedStyle(this.#canvas).getPropertyValue(colorProperty);
      stateCells.forEach(({ x, y }) => context.fillRect(x, y, paintedSize, paintedSize));
      const swatch = createElement("span", "", "■ ");
      swatch.style.color = `var(${colorProperty})`;
      return createElement("span", "", swatch, `${formatCount(stateCells.length)} ${state}`);
    });
    setContent("map-legend", ...legend);
    this.#renderDetail();
    this.#renderTable();
  }

  /** Lists the filtered cohorts, which the canvas shows only to someone with a pointer. */
  #renderTable() {
    const cohorts = this.#filter.value.trim() === "" ? [] : this.#layout.cells.map((cell) => cell.cohort);
    const rows = cohorts
      .slice(0, MAX_TABLE_ROW_COUNT)
      .map((cohort) => [
        createLink(formatCohort(cohort), "fleet", cohort.site, cohort.id),
        formatCount(cohort.robot_count),
        this.#getState(cohort),
        formatModel(this.#models, cohort.desired_model),
      ]);
    setContent(
      "map-table",
      rows.length > 0 ? createTable(["Cohort", "Robots", "In this rollout", "Assigned model now"], rows) : "",
      cohorts.length > rows.length
        ? `Narrow the filter to see the other ${formatCount(cohorts.length - rows.length)}.`
        : "",
    );
  }

  /** Selects the site or the state that the filter names exactly, or else the cohorts whose names contain it. */
  #filterCohorts() {
    const query = this.#filter.value.trim();
    if (query === "") {
      return this.#cohorts;
    }
    const text = query.toLowerCase();
    const exactMatches = this.#cohorts.filter((cohort) => cohort.site === query || this.#getState(cohort) === text);
    return exactMatches.length > 0
      ? exactMatches
      : this.#cohorts.filter((cohort) => formatCohort(cohort).toLowerCase().includes(text));
  }

  /**
   * The decisions of one rollout omit the periods of its probes and swaps, and later rollouts.
   * @param {Cohort} cohort
   * @returns {CohortState}
   */
  #getState(cohort) {
    const state = this.#states.get(cohort.id) ?? "without the model";
    const rollout = this.#rollout;
    if (!rollout || state === "rolled back") {
      return state;
    }
    if (cohort.old_arm_rollout === rollout.name) {
      return "on the old model for a probe or swap";
    }
    if (cohort.desired_model !== rollout.model_digest) {
      return state === "promoted" && rollout.state === "promoted" ? "superseded" : state;
    }
    return state === "without the model" && cohort.rollout === rollout.name ? "canary" : state;
  }

  /** @param {MouseEvent} event */
  #findCohort({ offsetX, offsetY }) {
    const { cells, cellSize } = this.#layout;
    return cells.find(({ x, y }) => offsetX >= x && offsetX < x + cellSize && offsetY >= y && offsetY < y + cellSize)
      ?.cohort;
  }

  #renderDetail() {
    const cohort = this.#layout.cells.find((cell) => cell.cohort.id === this.#detailCohortId)?.cohort;
    setContent(
      "map-detail",
      cohort
        ? `${formatCohort(cohort)}: ${formatQuantity(cohort.robot_count, "robot")}, ${this.#getState(cohort)}; assigned ${formatModel(this.#models, cohort.desired_model)}`
        : "Each block is a site. Select one, or type a filter, to list its cohorts.",
    );
  }
}

/** @param {Decision[]} decisions */
function computeStates(decisions) {
  /** @type {Map<number, CohortState>} */
  const states = new Map();
  for (const decision of decisions) {
    const state = STATES_BY_DECISION[decision.kind];
    if (state) {
      decision.cohort_ids.forEach((id) => states.set(id, state));
    }
  }
  return states;
}
