/** @import {Decision, RolloutProgress, RolloutStatus} from "api-types" */
import { createElement, createMeter, createTable, setContent } from "./dom.js";
import { formatAge, formatConstant, formatCount, formatDigest, formatTime } from "./format.js";

/** The gate does not advance on older data. */
const STALE_DATA_MILLIS = 5000;
const MAX_ROBOT_ROW_COUNT = 100;

/** @type {Record<RolloutStatus["state"] | Decision["kind"], string>} */
const COLOR_CLASSES = {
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
};

/** @param {keyof typeof COLOR_CLASSES} constant */
function createBadge(constant) {
  return createElement("span", `badge ${COLOR_CLASSES[constant]}`, formatConstant(constant));
}

/**
 * @param {RolloutStatus[]} rollouts
 * @param {RolloutStatus | undefined} selected
 */
export function renderRolloutList(rollouts, selected) {
  const links = rollouts.toReversed().map((rollout) => {
    const link = createElement("a", "", rollout.name, createBadge(rollout.state));
    link.setAttribute("href", `#${rollout.name}`);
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
    rollout.overdue && "overdue",
  ];
  setContent(
    "rollout-title",
    createElement(
      "h1",
      "",
      `${rollout.name} `,
      createBadge(rollout.state),
      ...warnings.flatMap((text) => (text ? [" ", createElement("span", "badge warning", text)] : [])),
    ),
    createElement(
      "span",
      "muted",
      `Model ${rollout.model_name} (${formatDigest(rollout.model_digest)}), started ${formatTime(rollout.started_at)}`,
    ),
  );
  renderStages(rollout);
  const figures = [
    createFigure(
      "Cohorts assigned the model",
      `${formatCount(rollout.canary_cohort_count)} of ${formatCount(rollout.target_cohort_count)}`,
      false,
    ),
    createFigure("Robots assigned the model", formatCount(rollout.canary_robot_count), false),
    createFigure(
      "Cohorts rolled back",
      formatCount(rollout.rolled_back_cohort_count),
      rollout.rolled_back_cohort_count > 0,
    ),
  ];
  if (rollout.state === "running" || rollout.state === "paused") {
    figures.push(
      createFigure(
        "Data age",
        formatAge(rollout.data_age_millis),
        (rollout.data_age_millis ?? Infinity) > STALE_DATA_MILLIS,
      ),
    );
  }
  setContent("figures", ...figures);
}

/** @param {RolloutStatus} rollout */
function renderStages(rollout) {
  const items = rollout.stages.map((stage, index) => {
    const number = index + 1;
    const colorClass =
      number === rollout.stage ? COLOR_CLASSES[rollout.state] : number < rollout.stage ? "good" : "muted";
    const share = stage.holdback ? "all but the holdback" : `${stage.percent}%`;
    return createElement(
      "li",
      colorClass,
      `Stage ${number}: ${share}${stage.require_approval ? ", then approval" : ""}`,
    );
  });
  setContent("stages", ...items);
}

/**
 * @param {string} label
 * @param {string} value
 * @param {boolean} isAlarming
 */
function createFigure(label, value, isAlarming) {
  return createElement(
    "div",
    "",
    createElement("dt", "muted", label),
    createElement("dd", isAlarming ? "bad" : "", value),
  );
}

/** @param {Decision[]} decisions */
export function renderTimeline(decisions) {
  const items = decisions.toReversed().map((decision) => {
    const cohorts = decision.cohort_ids.length > 0 ? `, cohorts: ${formatCount(decision.cohort_ids.length)}` : "";
    return createElement(
      "li",
      "",
      createBadge(decision.kind),
      ` by ${decision.actor}, stage ${decision.stage}${cohorts}`,
      createElement("div", "muted", formatTime(decision.saved_at) + (decision.reason && `: ${decision.reason}`)),
    );
  });
  setContent("timeline", ...items);
}

/**
 * @param {RolloutStatus} rollout
 * @param {RolloutProgress} progress
 */
export function renderProgress(rollout, progress) {
  /** @type {(label: string, colorClass: string, count: number, total: number) => HTMLElement[]} */
  const createLine = (label, colorClass, count, total) =>
    total > 0
      ? [
          createElement(
            "div",
            "",
            createMeter(colorClass, count / total),
            ` ${label}: ${formatCount(count)} of ${formatCount(total)} robots`,
          ),
        ]
      : [];
  const rolledBackCount = progress.robot_count - progress.desired_candidate_count;
  const rows = progress.divergent_robots.slice(0, MAX_ROBOT_ROW_COUNT).map((robot) => {
    const isUnreverted = robot.desired_model !== rollout.model_digest;
    return [
      createElement("span", isUnreverted ? "bad" : "", robot.robot_id),
      robot.site,
      formatConstant(robot.condition),
      formatDigest(robot.desired_model),
      formatDigest(robot.observed_model ?? "unknown"),
      formatAge(robot.last_report_age_millis),
    ];
  });
  setContent(
    "progress",
    ...createLine(
      "running the model",
      "active",
      Math.min(progress.observed_candidate_count, progress.desired_candidate_count),
      progress.desired_candidate_count,
    ),
    ...createLine("off the rolled-back model", "good", rolledBackCount - progress.unreverted_count, rolledBackCount),
    createElement(
      "p",
      progress.unreverted_count > 0 ? "bad" : "muted",
      (rolledBackCount > 0 ? `${formatCount(progress.unreverted_count)} have not confirmed the rollback, ` : "") +
        `${formatCount(progress.unreachable_count)} unreachable`,
    ),
    ...(rows.length > 0
      ? [createTable(["Robot", "Site", "Condition", "Desired", "Observed", "Report age"], rows)]
      : []),
    ...(progress.divergent_robots.length > rows.length
      ? [createElement("p", "caption", `'koru rollout status ${rollout.name} --json' lists more robots.`)]
      : []),
  );
}
