/** @import {LiveRobot, RobotTimeline} from "api-types" */
import { fetchForView } from "./api.js";
import { createElement, createTable, setContent } from "./dom.js";
import { formatAge, formatCohort, formatConstant, formatTime } from "./format.js";
import { pollNamedSubject } from "./poller.js";
import { createLink } from "./routes.js";

/** @param {AbortSignal} signal */
export function openRobotPage(signal, robotId = "") {
  setContent("robot-title", `Robot ${robotId}`);
  ["robot-status", "robot-timeline"].forEach((id) => setContent(id));
  const refresh = async () => {
    /** @type {RobotTimeline} */
    const { robot, changes } = await fetchForView("fleet/timeline", signal, { robot_id: robotId });
    const otherTimelines = await Promise.all(
      (robot?.components ?? []).map(async ({ name }) => {
        /** @type {RobotTimeline} */
        const timeline = await fetchForView("fleet/timeline", signal, { robot_id: robotId, component: name });
        return [createElement("h2", "", `Component ${name}`), createTimelineTable(timeline.changes)];
      }),
    );
    setContent("robot-status", robot ? createRobotTable([robot]) : "This robot is retired.");
    setContent("robot-timeline", createTimelineTable(changes), ...otherTimelines.flat());
  };
  pollNamedSubject("robot", "robot", refresh, signal);
}

/** @param {RobotTimeline["changes"]} changes */
function createTimelineTable(changes) {
  const rows = changes.map((change, index) => [
    formatTime(change.time),
    index + 1 < changes.length ? formatTime(changes[index + 1].time) : "",
    change.model,
    change.rollout ? createLink(change.rollout, "rollout", change.rollout) : "",
    change.decision ? `${formatConstant(change.decision)} by ${change.actor}` : "",
    change.approved_by ?? "",
  ]);
  return createTable(["From", "Until", "Model", "Rollout", "Decision", "Approved by"], rows.toReversed());
}

/**
 * Returns the value of the robot itself, and a line for each of its other components that has one.
 * @param {LiveRobot} robot
 * @param {(subject: LiveRobot | LiveRobot["components"][number]) => string | null} getValue
 */
function createComponentLines(robot, getValue) {
  const lines = (robot.components ?? [])
    .filter(getValue)
    .map((component) => createElement("div", "", `${component.name}: ${getValue(component)}`));
  return createElement("div", "", getValue(robot) ?? "", ...lines);
}

/** @param {LiveRobot[]} robots */
export function createRobotTable(robots) {
  const rows = robots.map((robot) => [
    createLink(robot.robot_id, "robot", robot.robot_id),
    createLink(formatCohort(robot), "fleet", robot.site, robot.cohort_id),
    createElement("span", robot.state === "connected" ? "good" : "bad", formatConstant(robot.state)),
    createComponentLines(robot, ({ cause, condition }) => cause ?? formatConstant(condition ?? "")),
    createComponentLines(robot, ({ model }) => model),
    createComponentLines(robot, ({ desired_model }) => desired_model),
    formatAge(robot.last_contact_age_millis),
    robot.agent_version ?? "",
    robot.certificate_expires_at?.slice(0, "YYYY-MM-DD".length) ?? "",
  ]);
  return createTable(
    ["Robot", "Cohort", "State", "Detail", "Running", "Assigned", "Last contact", "Agent", "Certificate until"],
    rows,
  );
}
