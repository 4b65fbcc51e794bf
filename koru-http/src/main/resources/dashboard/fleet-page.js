/** @import {ComponentInfo, LiveRobotPage, RobotCounts} from "api-types" */
import { fetchForView } from "./api.js";
import { createElement, createTable, getElement, getInput, setContent } from "./dom.js";
import { formatCohort, formatCount, formatQuantity, toComponentParameter } from "./format.js";
import { pollNamedSubject } from "./poller.js";
import { createRobotTable } from "./robot-page.js";
import { createLink, formatRoute } from "./routes.js";

getElement("robot-search").onsubmit = (event) => {
  event.preventDefault();
  location.hash = formatRoute("robot", getInput("robot-id").value.trim());
};

/**
 * Shows all sites or the cohorts of one, and the robots of that selection or of one cohort.
 * @param {AbortSignal} pageSignal
 */
export function openFleetPage(pageSignal, site = "", cohortId = "") {
  const selection = new AbortController();
  const signal = AbortSignal.any([pageSignal, selection.signal]);
  const component = toComponentParameter(getInput("fleet-component").value);
  getElement("fleet-component").onchange = () => {
    selection.abort();
    openFleetPage(pageSignal, site, cohortId);
  };
  // The other requests of this page report an outage, and an older controller has no components.
  fetchForView("components", signal).then(
    ({ items }) => renderComponents(items),
    () => {},
  );
  setContent("fleet-title", site ? `Site ${site}` : "Fleet");
  ["fleet-counts", "robots-title", "robots"].forEach((id) => setContent(id));
  getInput("fleet-filter").value = "";
  /** @type {RobotCounts[]} */
  let groups = [];
  getInput("fleet-filter").oninput = () => renderCounts(groups);
  const refresh = async () => {
    groups = (await fetchForView("fleet/live", signal, { site, component })).items;
    renderCounts(groups);
  };
  getElement("fleet-groups").hidden = cohortId !== "";
  if (cohortId === "") {
    pollNamedSubject("fleet", "fleet", refresh, signal);
  }
  pollRobots({ site, cohort_id: cohortId, component }, signal);
}

/** @param {ComponentInfo[]} components */
function renderComponents(components) {
  const select = getInput("fleet-component");
  const selected = select.value;
  select.replaceChildren(...components.map(({ name }) => new Option(name, name, false, name === selected)));
  select.hidden = components.length < 2;
}

/** @param {RobotCounts[]} groups */
function renderCounts(groups) {
  const query = getInput("fleet-filter").value.trim().toLowerCase();
  /** @param {number} count */
  const createProblemCount = (count) => createElement("span", count > 0 ? "bad" : "muted", formatCount(count));
  const rows = groups.flatMap((group) => {
    const link =
      group.cohort_id === null
        ? createLink(group.site, "fleet", group.site)
        : createLink(formatCohort(group), "fleet", group.site, group.cohort_id);
    const models = group.models.map(({ model, robot_count }) => `${model} (${formatCount(robot_count)})`).join(", ");
    const counts = [group.stuck_count, group.offline_count, group.never_connected_count].map(createProblemCount);
    return `${link.textContent} ${models}`.toLowerCase().includes(query)
      ? [[link, models, formatCount(group.robot_count), ...counts]]
      : [];
  });
  setContent(
    "fleet-counts",
    createTable(["Name", "Running models", "Robots", "Stuck", "Offline", "Never connected"], rows),
  );
}

/**
 * Polls one page of robots until the user selects another page or state.
 * @param {Record<string, string | null>} parameters
 * @param {AbortSignal} viewSignal
 */
function pollRobots(parameters, viewSignal) {
  const selection = new AbortController();
  const signal = AbortSignal.any([viewSignal, selection.signal]);
  /** @param {string | null} cursor */
  const selectPage = (cursor) => {
    selection.abort();
    pollRobots({ ...parameters, cursor }, viewSignal);
  };
  getElement("robot-state").onchange = getElement("first-robots").onclick = () => selectPage(null);
  getElement("first-robots").hidden = !parameters.cursor;
  const refresh = async () => {
    /** @type {LiveRobotPage} */
    const page = await fetchForView("fleet/live/robots", signal, {
      ...parameters,
      state: getInput("robot-state").value,
    });
    setContent(
      "robots-title",
      `${formatQuantity(page.match_count, "robot")}${parameters.cohort_id && page.robots.length > 0 ? ` of ${formatCohort(page.robots[0])}` : ""}`,
    );
    setContent("robots", createRobotTable(page.robots));
    getElement("next-robots").hidden = page.next_cursor === null;
    getElement("next-robots").onclick = () => selectPage(page.next_cursor);
  };
  pollNamedSubject("fleet", "robots", refresh, signal);
}
