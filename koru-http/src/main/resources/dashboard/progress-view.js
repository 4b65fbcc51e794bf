/** @import {ModelInfo, RolloutProgress, RolloutStatus} from "api-types" */
import { createElement, createMeter, createTable, setContent } from "./dom.js";
import { formatAge, formatConstant, formatCount, formatModel, formatQuantity } from "./format.js";
import { createLink } from "./routes.js";

/**
 * @param {RolloutProgress} progress
 * @param {RolloutStatus} rollout
 * @param {ModelInfo[]} models
 */
export function renderProgress(progress, rollout, models) {
  /** @type {[number, string, string][]} */
  const problems = [
    [progress.unreverted_count, "bad", "without a confirmed rollback"],
    [progress.out_of_service_count, "bad", "without a model to run"],
    [progress.remaining_count, "bad", "still on the model despite the rollback"],
    [progress.revoked_count, "bad", "revoked before confirming the rollback, and possibly still on the model"],
    [progress.missing_candidate_count, "warning", "assigned the model, but not yet on it"],
  ];
  const unlistedCount = problems.reduce((sum, [count]) => sum + count, 0) - progress.divergent_robots.length;
  const rows = progress.divergent_robots.map((robot) => [
    createLink(robot.robot_id, "robot", robot.robot_id),
    createLink(robot.site, "fleet", robot.site),
    formatConstant(robot.condition),
    formatModel(models, robot.desired_model),
    formatModel(models, robot.observed_model),
    formatAge(robot.last_report_age_millis),
  ]);
  setContent(
    "progress",
    createSummary(progress, rollout),
    ...problems
      .filter(([count]) => count > 0)
      .map(([count, colorClass, text]) => createElement("p", colorClass, `${formatQuantity(count, "robot")} ${text}.`)),
    progress.unsupported_count > 0
      ? createElement(
          "p",
          "warning",
          `${formatQuantity(progress.unsupported_count, "robot")} left out, with an agent that predates components.`,
        )
      : "",
    rows.length > 0 ? createTable(["Robot", "Site", "Condition", "Desired", "Observed", "Report age"], rows) : "",
    unlistedCount > 0
      ? createElement(
          "p",
          "caption",
          `The other ${formatCount(unlistedCount)} are in the `,
          createLink("fleet view", "fleet"),
          ".",
        )
      : "",
  );
}

/**
 * Later rollouts change what robots run, so the size of a promotion comes from the saved status.
 * @param {RolloutProgress} progress
 * @param {RolloutStatus} rollout
 */
function createSummary(progress, rollout) {
  const desiredCount = progress.desired_candidate_count;
  const runningCount = desiredCount - progress.missing_candidate_count;
  switch (rollout.state) {
    case "promoted":
      return `Promoted on ${formatQuantity(rollout.canary_robot_count, "robot")}; ${formatCount(progress.observed_candidate_count)} last reported the model.`;
    case "rolled_back":
      return progress.revert_confirmed ? createElement("span", "good", "Every robot has confirmed the rollback.") : "";
    case "cancelled":
      return "Every cohort has left this rollout.";
    default:
      return createElement(
        "div",
        "",
        createMeter("active", runningCount / Math.max(1, desiredCount)),
        createElement(
          "div",
          "",
          `${formatCount(runningCount)} of ${formatCount(desiredCount)} robots run the model; ${formatCount(progress.unreachable_count)} unreachable`,
        ),
      );
  }
}
