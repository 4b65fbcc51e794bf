/** @import {Decision, RolloutStatus} from "api-types" */
import { createElement, createFigure, setContent } from "./dom.js";
import { summarizeTest, TEST_DECISION_KINDS } from "./evidence-view.js";
import { formatAge, formatConstant, formatCount, formatQuantity, formatTime, toComponentParameter } from "./format.js";
import { createLink } from "./routes.js";

/** The gate does not advance on older data. */
const STALE_DATA_MILLIS = 5000;
const MAX_NAMED_COHORT_COUNT = 3;

/** @type {Record<RolloutStatus["state"] | Decision["kind"], string>} */
export const COLOR_CLASSES = {
  cancelled: "muted",
  running: "active",
  paused: "warning",
  promoted: "good",
  rolled_back: "bad",
  start: "active",
  advance: "active",
  promote: "good",
  pause: "warning",
  resume: "muted",
  approve: "muted",
  rollback: "bad",
  cohort_rollback: "bad",
  suspend: "bad",
  recall: "bad",
  notice: "warning",
  draw: "active",
  swap_start: "active",
  probe_start: "warning",
  probe_clear: "good",
  probe_undecided: "warning",
  page: "bad",
  alarm: "bad",
  watch_end: "muted",
  exclude: "muted",
  acknowledge: "muted",
};

/** @param {keyof typeof COLOR_CLASSES} constant */
function createBadge(constant) {
  return createElement("span", `badge ${COLOR_CLASSES[constant]}`, formatConstant(constant));
}

/** @param {RolloutStatus} rollout */
function createStateBadge(rollout) {
  return rollout.state === "promoted" && rollout.assigned_cohort_count === 0 && rollout.old_arm_cohort_count === 0
    ? createElement("span", "badge muted", "superseded")
    : createBadge(rollout.state);
}

/**
 * @param {RolloutStatus[]} rollouts
 * @param {RolloutStatus | undefined} selected
 */
export function renderRolloutList(rollouts, selected) {
  const hasComponents = rollouts.some(({ component }) => toComponentParameter(component));
  const links = rollouts.toReversed().map((rollout) => {
    const link = createLink(rollout.name, "rollout", rollout.name);
    if (hasComponents) {
      link.append(createElement("span", "muted", ` ${rollout.component} `));
    }
    link.append(createStateBadge(rollout));
    link.setAttribute("aria-current", String(rollout === selected));
    return link;
  });
  setContent("rollout-list", ...(links.length > 0 ? links : ["None yet. Start one with 'koru rollout start'."]));
}

/** @param {RolloutStatus} rollout */
export function renderStatus(rollout) {
  const warnings = [
    rollout.shadow && "shadow mode: no automatic rollback",
    rollout.awaiting_approval && "awaiting approval",
    rollout.awaiting_acknowledgement && "awaiting acknowledgement",
    rollout.overdue && "overdue",
  ];
  setContent(
    "rollout-title",
    createElement(
      "h1",
      "",
      `${rollout.name} `,
      createStateBadge(rollout),
      ...warnings.flatMap((text) => (text ? [" ", createElement("span", "badge warning", text)] : [])),
    ),
    createElement(
      "span",
      "muted",
      `Model ${rollout.model_name}${toComponentParameter(rollout.component) ? ` of component ${rollout.component}` : ""}` +
        `, started ${formatTime(rollout.started_at)}` +
        (rollout.watched_until ? `, watched until ${formatTime(rollout.watched_until)}` : ""),
    ),
  );
  renderStages(rollout);
  const figures = [
    createFigure(
      "Cohorts assigned the model",
      `${formatCount(rollout.assigned_cohort_count ?? rollout.canary_cohort_count)} of ${formatCount(rollout.target_cohort_count)}`,
    ),
    createFigure("Robots assigned the model", formatCount(rollout.assigned_robot_count ?? rollout.canary_robot_count)),
    createFigure(
      "Cohorts rolled back",
      formatCount(rollout.rolled_back_cohort_count),
      rollout.rolled_back_cohort_count > 0 ? "bad" : "",
    ),
  ];
  if (rollout.old_arm_cohort_count > 0) {
    figures.push(
      createFigure(
        "Cohorts on the old model for a probe or swap",
        formatCount(rollout.old_arm_cohort_count),
        "warning",
      ),
    );
  }
  if (rollout.state === "running" || rollout.state === "paused") {
    figures.push(
      createFigure(
        "Data age",
        formatAge(rollout.data_age_millis),
        (rollout.data_age_millis ?? Infinity) > STALE_DATA_MILLIS ? "data-age bad" : "data-age",
      ),
    );
  }
  setContent("figures", ...figures);
}

/** @param {string[]} labels of the rollout's model, such as its commit */
export function renderLabels(labels) {
  setContent("model-labels", ...labels.map((label) => createElement("span", "badge muted", label)));
}

/** @param {RolloutStatus} rollout */
function renderStages(rollout) {
  const items = rollout.stages.map((stage, index) => {
    const number = index + 1;
    const colorClass =
      number === rollout.stage ? COLOR_CLASSES[rollout.state] : number < rollout.stage ? "good" : "muted";
    const pool = stage.labels ? ` of ${stage.labels.join(", ")}` : "";
    const share = stage.holdback ? "all but the holdback" : `${stage.percent}%${pool}`;
    return createElement(
      "li",
      colorClass,
      `Stage ${number}: ${share}${stage.require_approval ? ", then approval" : ""}`,
    );
  });
  setContent("stages", ...items);
}

/** @param {Decision} decision */
function formatCohorts({ cohorts, cohort_ids }) {
  const names = cohorts.slice(0, MAX_NAMED_COHORT_COUNT);
  const unnamedCount = cohort_ids.length - names.length;
  return names.join(", ") + (unnamedCount > 0 ? ` and ${formatQuantity(unnamedCount, "more cohort")}` : "");
}

/** @param {Decision[]} decisions */
export function renderTimeline(decisions) {
  const items = decisions.toReversed().map((decision) => {
    const cohorts = decision.cohort_ids.length > 0 ? `: ${formatCohorts(decision)}` : "";
    return createElement(
      "li",
      "",
      createBadge(decision.kind),
      ` by ${decision.actor}, stage ${decision.stage}${cohorts}`,
      createElement("div", "muted", formatTime(decision.saved_at) + (decision.reason && `: ${decision.reason}`)),
      ...(TEST_DECISION_KINDS.includes(decision.kind) ? decision.evidence : []).map((test) =>
        createElement("div", "muted", summarizeTest(test)),
      ),
    );
  });
  setContent("timeline", ...items);
}
