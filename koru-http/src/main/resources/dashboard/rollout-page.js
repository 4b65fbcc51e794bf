/** @import {Cohort, Decision, FleetSummary, ModelInfo, RolloutStatus} from "api-types" */
import { renderActions, setSiteNames } from "./actions.js";
import { fetchForView, hasToken, prefetchPath } from "./api.js";
import { CohortMap } from "./cohort-map.js";
import { setContent, showMissing, showPage } from "./dom.js";
import { renderExplanation } from "./evidence-view.js";
import { FindingView } from "./finding-view.js";
import { pollOnChange, startPolling } from "./poller.js";
import { renderProgress } from "./progress-view.js";
import { renderLabels, renderRolloutList, renderStatus, renderTimeline } from "./rollout-view.js";

const cohortMap = new CohortMap();

/**
 * Keeps the list of rollouts current, and shows one of them.
 * @param {AbortSignal} signal
 * @param {string | null} name empty for the newest rollout, and null for none
 */
export function pollRollouts(signal, name) {
  /** @type {RolloutStatus | undefined} */
  let selected;
  let fleetVersion = "";
  const refresh = async () => {
    /** @type {[{items: RolloutStatus[]}, FleetSummary]} */
    const [{ items: rollouts }, fleet] = await Promise.all([
      fetchForView("rollouts", signal),
      fetchForView("fleet", signal),
    ]);
    const rollout =
      name === "" ? rollouts.at(-1) : rollouts.find((candidate) => [candidate.name, candidate.id].includes(name ?? ""));
    fleetVersion = JSON.stringify([fleet, rollouts.map(({ revision }) => revision)]);
    renderRolloutList(rollouts, rollout);
    if (rollout) {
      // The view stays on its rollout when a newer one starts, so that no button changes its target.
      name = rollout.name;
      showPage("rollout");
      renderStatus(rollout);
      renderActions(rollout);
      if (!selected) {
        pollDetails(
          () => selected ?? rollout,
          () => fleetVersion,
          signal,
        );
      }
      selected = rollout;
    } else if (name) {
      showMissing(`No rollout is named '${name}'.`);
    }
  };
  startPolling("rollouts", refresh, signal);
  if (name && hasToken()) {
    const path = `rollouts/${encodeURIComponent(name)}`;
    [
      `${path}/explanation`,
      "cohorts",
      `${path}/progress`,
      "models",
      `decisions?rollout=${encodeURIComponent(name)}`,
    ].forEach((detailPath) => prefetchPath(detailPath, signal));
  }
}

/**
 * @param {() => RolloutStatus} getStatus
 * @param {() => string} getFleetVersion changes with the size of the fleet and with each decision
 * @param {AbortSignal} signal
 */
function pollDetails(getStatus, getFleetVersion, signal) {
  const { name } = getStatus();
  const finding = new FindingView(name, signal);
  /** @type {ModelInfo[]} */
  let models = [];
  /** @type {Decision[]} */
  const decisions = [];
  ["action-outcome", "model-labels", "reasons", "evidence", "timeline", "progress"].forEach((elementId) =>
    setContent(elementId),
  );
  cohortMap.setDecisions([]);

  const refreshEvidence = async () => {
    const explanation = await fetchForView(`rollouts/${name}/explanation`, signal);
    renderExplanation(explanation, (key) => finding.selectTest(key));
    finding.setExplanation(explanation);
  };
  const refreshDecisions = async () => {
    const { items } = await fetchForView("decisions", signal, {
      rollout: name,
      after_sequence: decisions.at(-1)?.sequence,
    });
    if (items.length > 0) {
      decisions.push(...items);
      renderTimeline(decisions);
      cohortMap.setDecisions(decisions);
      finding.setDecisions(decisions);
    }
  };
  const refreshCohorts = async () => {
    /** @type {[{items: ModelInfo[]}, {items: Cohort[]}]} */
    const [modelList, { items: cohorts }] = await Promise.all([
      fetchForView("models", signal),
      fetchForView("cohorts", signal),
    ]);
    models = modelList.items;
    renderLabels(models.find(({ digest }) => digest === getStatus().model_digest)?.labels ?? []);
    cohortMap.setCohorts(cohorts, models);
    setSiteNames([...new Set(cohorts.map(({ site }) => site))].sort());
  };
  startPolling("evidence", refreshEvidence, signal);
  startPolling("decisions", refreshDecisions, signal);
  pollOnChange("cohorts", getFleetVersion, refreshCohorts, signal);
  startPolling(
    "observed models",
    async () => renderProgress(await fetchForView(`rollouts/${name}/progress`, signal), getStatus(), models),
    signal,
  );
}
