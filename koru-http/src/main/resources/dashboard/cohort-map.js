/** @import {Cohort, Decision} from "api-types" */
import { createElement, getElement, getInput, setContent } from "./dom.js";
import { formatCount } from "./format.js";
import { computeLayout } from "./map-layout.js";

const STATE_COLORS = {
  canary: "--active",
  control: "--control",
  promoted: "--good",
  "rolled back": "--bad",
  "not involved": "--line",
};

/** @typedef {keyof typeof STATE_COLORS} CohortState */

/** @type {Partial<Record<Decision["kind"], CohortState>>} */
const STATES_BY_DECISION = {
  start: "canary",
  advance: "canary",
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

  constructor() {
    this.#filter.oninput = () => this.#drawMap();
    this.#canvas.onmousemove = (event) => this.#showDetail(this.#findCohort(event));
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

  /** @param {Cohort[]} cohorts */
  setCohorts(cohorts) {
    this.#cohorts = cohorts;
    this.setDecisions(this.#decisions);
  }

  /** @param {Decision[]} decisions of one rollout, in log order */
  setDecisions(decisions) {
    this.#decisions = decisions;
    this.#states = computeStates(this.#cohorts, decisions);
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

  /** @param {Cohort} cohort */
  #getState(cohort) {
    return this.#states.get(cohort.id) ?? "not involved";
  }

  /** @param {MouseEvent} event */
  #findCohort({ offsetX, offsetY }) {
    const { cells, cellSize } = this.#layout;
    return cells.find(({ x, y }) => offsetX >= x && offsetX < x + cellSize && offsetY >= y && offsetY < y + cellSize)
      ?.cohort;
  }

  /** @param {Cohort | undefined} cohort */
  #showDetail(cohort) {
    if (cohort) {
      setContent(
        "map-detail",
        `Cohort ${cohort.id}: ${formatCohort(cohort)}; robots: ${cohort.robot_count}; ${this.#getState(cohort)}`,
      );
    }
  }
}

/** @param {Cohort} cohort */
function formatCohort(cohort) {
  return `${cohort.site} / ${cohort.hardware_revision} / ${cohort.task}`;
}

/**
 * @param {Cohort[]} cohorts
 * @param {Decision[]} decisions
 */
function computeStates(cohorts, decisions) {
  /** @type {Map<number, CohortState>} */
  const states = new Map();
  for (const decision of decisions) {
    const state = STATES_BY_DECISION[decision.kind];
    if (state) {
      decision.cohort_ids.forEach((id) => states.set(id, state));
    }
  }
  const canarySites = new Set(cohorts.filter((cohort) => states.has(cohort.id)).map((cohort) => cohort.site_id));
  for (const cohort of cohorts) {
    if (canarySites.has(cohort.site_id) && !states.has(cohort.id) && cohort.rollout === null) {
      states.set(cohort.id, "control");
    }
  }
  return states;
}
