/** @import {Decision, FleetSummary, RolloutStatus, TokenInfo} from "api-types" */
import { renderActions } from "./actions.js";
import { callApi, clearToken, setToken } from "./api.js";
import { renderCluster } from "./cluster-view.js";
import { CohortMap } from "./cohort-map.js";
import { getElement, getInput, setContent } from "./dom.js";
import { renderExplanation } from "./evidence-view.js";
import { renderSession, startPolling } from "./poller.js";
import { renderProgress, renderRolloutList, renderStatus, renderTimeline } from "./rollout-view.js";

const cohortMap = new CohortMap();
let view = new AbortController();

/** Shows the rollout that the URL fragment names. Responses for the previous view are discarded. */
function openView() {
  view.abort();
  view = new AbortController();
  const { signal } = view;
  renderSession();
  getElement("rollout").hidden = true;
  ["reasons", "evidence", "timeline", "progress"].forEach((id) => setContent(id));
  cohortMap.setDecisions([]);
  startPolling("cluster", async () => renderCluster(await fetchForView("cluster", signal)), signal);
  pollRollouts(signal);
}

/**
 * @param {string} path
 * @param {AbortSignal} signal
 */
async function fetchForView(path, signal) {
  const result = await callApi(path);
  signal.throwIfAborted();
  return result;
}

/** @param {AbortSignal} signal */
function pollRollouts(signal) {
  /** @type {RolloutStatus | undefined} */
  let selected;
  let cohortsVersion = "";
  const refresh = async () => {
    /** @type {[TokenInfo, {items: RolloutStatus[]}, FleetSummary]} */
    const [identity, { items: rollouts }, fleet] = await Promise.all([
      fetchForView("identity", signal),
      fetchForView("rollouts", signal),
      fetchForView("fleet", signal),
    ]);
    const previous = selected;
    // The view stays on its rollout when a newer one starts, so that no button changes its target.
    const name = previous?.name ?? location.hash.slice(1);
    const rollout = rollouts.findLast((candidate) => candidate.name === name) ?? rollouts.at(-1);
    selected = rollout;
    cohortsVersion = JSON.stringify([
      fleet,
      rollouts.filter((other) => other !== rollout).map((other) => other.revision),
    ]);
    setContent("identity", `${identity.name} (${identity.role})`);
    renderRolloutList(rollouts, rollout);
    if (rollout) {
      getElement("rollout").hidden = false;
      renderStatus(rollout);
      renderActions(rollout, identity.role !== "viewer");
      if (!previous) {
        pollCohorts(() => cohortsVersion, signal);
        pollDetails(rollout, signal);
      }
    }
  };
  startPolling("rollouts", refresh, signal);
}

/**
 * @param {RolloutStatus} rollout
 * @param {AbortSignal} signal
 */
function pollDetails(rollout, signal) {
  const path = `rollouts/${rollout.id}`;
  startPolling("evidence", async () => renderExplanation(await fetchForView(`${path}/explanation`, signal)), signal);
  startPolling(
    "observed models",
    async () => renderProgress(rollout, await fetchForView(`${path}/progress`, signal)),
    signal,
  );
  /** @type {Decision[]} */
  const decisions = [];
  const refreshDecisions = async () => {
    const query = `decisions?rollout=${rollout.id}&after_sequence=${decisions.at(-1)?.sequence ?? 0}`;
    const { items } = await fetchForView(query, signal);
    if (items.length > 0) {
      decisions.push(...items);
      renderTimeline(decisions);
      cohortMap.setDecisions(decisions);
    }
  };
  startPolling("decisions", refreshDecisions, signal);
}

/**
 * The cohort list is large, so it is fetched again only when the fleet's size or another rollout changes.
 * @param {() => string} getVersion
 * @param {AbortSignal} signal
 */
function pollCohorts(getVersion, signal) {
  let drawnVersion = "";
  const refresh = async () => {
    const version = getVersion();
    if (version !== drawnVersion) {
      cohortMap.setCohorts((await fetchForView("cohorts", signal)).items);
      drawnVersion = version;
    }
  };
  startPolling("cohorts", refresh, signal);
}

getElement("sign-in").onsubmit = (event) => {
  event.preventDefault();
  setToken(getInput("token").value.trim());
  getInput("token").value = "";
  openView();
};
getElement("sign-out").onclick = () => {
  clearToken();
  location.reload();
};
addEventListener("hashchange", openView);
openView();
