/** @import {Cohort, Contribution, Decision, Evidence, Explanation, WorstRobot} from "api-types" */
import { fetchForView, isUnknownName } from "./api.js";
import { createChart, createLegend, selectDecisions } from "./chart.js";
import { createElement, createFigure, createTable, getElement, setContent } from "./dom.js";
import { getTestKey, rankTests } from "./evidence-view.js";
import {
  formatBaseline,
  formatCohort,
  formatConstant,
  formatCount,
  formatRatio,
  formatTimeOfDay,
  formatValue,
} from "./format.js";
import { pollOnChange } from "./poller.js";
import { createLink } from "./routes.js";

/** The share of the rollback threshold from which a test shows an onset, and its worst sites and cohorts. */
const MIN_FINDING_EVIDENCE = 0.5;
const WORST_ROBOT_COUNT = 5;
const WORST_ROBOT_PERIOD_MILLIS = 10_000;

/** The details of one test: its onset, its chart, and where the events were. By default it is the most alarming test. */
export class FindingView {
  /** @type {Evidence[]} */
  #tests = [];
  /** @type {Decision[]} */
  #decisions = [];
  /** @type {Cohort[]} */
  #cohorts = [];
  #selectedKey = "";
  #rankedKey = "";
  #ranking = new AbortController();
  #rolloutName;
  #signal;

  /**
   * @param {string} rolloutName
   * @param {AbortSignal} signal
   */
  constructor(rolloutName, signal) {
    this.#rolloutName = rolloutName;
    this.#signal = signal;
    this.#renderTest();
  }

  /** @param {Explanation} explanation */
  setExplanation(explanation) {
    this.#tests = rankTests(explanation);
    this.#renderTest();
  }

  /** @param {Decision[]} decisions */
  setDecisions(decisions) {
    this.#decisions = decisions;
    this.#renderTest();
  }

  /** @param {Cohort[]} cohorts */
  setCohorts(cohorts) {
    this.#cohorts = cohorts;
    this.#renderTest();
  }

  /** @param {string} key */
  selectTest(key) {
    this.#selectedKey = key;
    this.#renderTest();
  }

  #renderTest() {
    const selected = this.#tests.find((candidate) => getTestKey(candidate) === this.#selectedKey) ?? this.#tests.at(0);
    const test = selected && omitUnsupportedFindings(selected);
    getElement("finding").hidden = !test;
    if (test) {
      setContent("finding-title", `${formatConstant(test.metric)} in ${test.scope_name || "the fleet"}`);
      setContent("finding-figures", ...createFigures(test));
      setContent(
        "chart",
        ...(test.series.length > 0
          ? [
              createChart(test, selectDecisions(test, this.#decisions, this.#cohorts), getElement("chart").clientWidth),
              createLegend(),
            ]
          : []),
        ...test.notes.map((note) => createElement("p", "caption", note)),
      );
      setContent(
        "worst-sites",
        createContributions(
          "Worst sites",
          ["site", "cohort"].includes(test.scope) ? [] : test.worst_sites,
          test.canary_value === null,
        ),
      );
      setContent("worst-cohorts", createContributions("Worst cohorts", test.worst_cohorts, test.canary_value === null));
      if (getTestKey(test) !== this.#rankedKey) {
        this.#pollWorstRobots(test);
      }
    }
  }

  /** @param {Evidence} test */
  #pollWorstRobots(test) {
    this.#rankedKey = getTestKey(test);
    this.#ranking.abort();
    this.#ranking = new AbortController();
    const signal = AbortSignal.any([this.#signal, this.#ranking.signal]);
    setContent("worst-robots");
    const refresh = async () => {
      /** @type {{items: WorstRobot[]}} */
      const { items } = await fetchForView(`rollouts/${this.#rolloutName}/robots`, signal, {
        metric: test.metric,
        scope: test.scope,
        scope_name: test.scope_name,
        limit: WORST_ROBOT_COUNT,
      })
        // Only metrics that count events have a ranking.
        .catch((error) => (isUnknownName(error) ? { items: [] } : Promise.reject(error)));
      const rows = items.map((robot) => [
        createLink(robot.robot_id, "robot", robot.robot_id),
        formatCohort(robot),
        formatCount(robot.event_count),
      ]);
      setContent(
        "worst-robots",
        rows.length > 0 ? createTable(["Worst robots", "Cohort", "Reported in this rollout"], rows) : "",
      );
    };
    pollOnChange("worst robots", () => String(Math.floor(Date.now() / WORST_ROBOT_PERIOD_MILLIS)), refresh, signal);
  }
}

/**
 * Any series has a most likely onset and a worst cohort. Without evidence of harm they are noise with alarming ratios.
 * @param {Evidence} test
 * @returns {Evidence}
 */
function omitUnsupportedFindings(test) {
  return test.rule || test.rollback_evidence >= MIN_FINDING_EVIDENCE
    ? test
    : { ...test, onset_at: null, rate_ratio_since_onset: null, worst_sites: [], worst_cohorts: [] };
}

/** @param {Evidence} test */
function createFigures(test) {
  /** @type {(arm: string, value: number | null, rawCount: number | null, count: number, baseline: number | null) => HTMLElement} */
  const createArmFigure = (arm, value, rawCount, count, baseline) =>
    value !== null
      ? createFigure(`${arm} value`, formatValue(value), "", formatBaseline(baseline))
      : createFigure(
          `${arm} events`,
          `${formatCount(rawCount ?? count)} reported`,
          "",
          [`${formatCount(count)} counted`, formatBaseline(baseline)].filter(Boolean).join(", "),
        );
  const ratio = test.rate_ratio_since_onset ?? test.rate_ratio;
  return [
    test.onset_at
      ? createFigure(
          "Estimated onset",
          formatTimeOfDay(test.onset_at),
          "",
          new Date(test.onset_at).toLocaleDateString(undefined, { dateStyle: "medium" }),
        )
      : "",
    ratio === null
      ? ""
      : createFigure(
          test.rate_ratio_since_onset === null ? "Ratio" : "Ratio since the onset",
          formatRatio(ratio),
          test.rule ? "bad" : "",
          test.canary_value === null ? "of counted events" : "",
        ),
    createArmFigure(
      "Canary",
      test.canary_value,
      test.canary_raw_event_count,
      test.canary_event_count,
      test.canary_baseline,
    ),
    createArmFigure(
      "Control",
      test.control_value,
      test.control_raw_event_count,
      test.control_event_count,
      test.control_baseline,
    ),
  ];
}

/**
 * @param {string} heading
 * @param {Contribution[]} contributions
 * @param {boolean} countsEvents the sums of a measured value mean nothing to an operator
 */
function createContributions(heading, contributions, countsEvents) {
  const rows = contributions.map(({ name, cohort_id, event_count, expected_count, rate_ratio }) => [
    cohort_id === null ? createLink(name, "fleet", name) : createLink(name, "fleet", "", cohort_id),
    ...(countsEvents ? [formatCount(event_count), formatValue(expected_count)] : []),
    formatRatio(rate_ratio),
  ]);
  return rows.length > 0 ? createTable([heading, ...(countsEvents ? ["Counted", "Expected"] : []), "Ratio"], rows) : "";
}
