/** @import {HoldList} from "api-types" */
import { createElement, createTable, setContent } from "./dom.js";
import { formatConstant, formatCount, formatQuantity, formatTime } from "./format.js";
import { createLink } from "./routes.js";

const MAX_GROUP_COUNT = 10;

/**
 * Shows the largest groups of held robots, or nothing if there is none.
 * @param {HoldList | null} holds
 */
export function renderHolds(holds) {
  if (!holds || holds.robot_count === 0) {
    setContent("holds");
    return;
  }
  const rows = holds.groups
    .slice(0, MAX_GROUP_COUNT)
    .map((group) => [
      createLink(group.site, "fleet", group.site),
      group.robot_count === 1
        ? createLink(group.robot_ids[0], "robot", group.robot_ids[0])
        : formatCount(group.robot_count),
      formatConstant(group.source),
      group.reason,
      formatTime(group.reported_at),
    ]);
  const total = `${formatQuantity(holds.robot_count, "robot")} at ${formatQuantity(holds.site_count, "site")}`;
  setContent(
    "holds",
    createElement("div", "bad", `Held off this model: ${total}`),
    createTable(["Site", "Robots", "Source", "Reason", "Reported"], rows),
  );
}
