/** @import {Cohort, Decision, ModelInfo, RolloutStatus} from "api-types" */
import { renderActions, setDecisions, setSiteNames, showRollbackForm } from "./actions.js";
import { fetchForView, isOutage, prefetchPath } from "./api.js";
import { getAppliedStamp } from "./cluster-view.js";
import { CohortMap } from "./cohort-map.js";
import { getElement, setContent, showMissing, showPage } from "./dom.js";
import { renderDownloads } from "./download-view.js";
import { renderExplanation } from "./evidence-view.js";
import { FindingView } from "./finding-view.js";
import { toComponentParameter } from "./format.js";
import { renderHolds } from "./hold-view.js";
import { pollOnChange, startPolling } from "./poller.js";
import { renderProgress } from "./progress-view.js";
import { renderLabels, renderRolloutList, renderStatus, renderTimeline } from "./rollout-view.js";
import { createLink } from "./routes.js";

const ROLLBACK_OFFER_DELAY_MILLIS = 3000;

const cohortMap = new CohortMap();

/**
 * Keeps the list of rollouts current, and shows one of them.
 * @param {AbortSignal} signal
 * @param {string | null} name empty for the newest rollout, and null for none
 */
export function pollRollouts(signal, name) {
  /** @type {RolloutStatus | undefined} */
  let selected;
  /** @type {number[]} */
  let revisions = [];
  const offerRollback = () => {
    if (!signal.aborted && !selected) {
      if (name !== null) {
        showRollbackForm(name);
      } else if (!getElement("rollout-list").hasChildNodes()) {
        setContent("rollout-list", createLink("Roll back by name", "rollout", ""));
      }
    }
  };
  // A frozen controller delays the failure of a read until its timeout.
  const offerTimer = setTimeout(offerRollback, ROLLBACK_OFFER_DELAY_MILLIS);
  /** @param {unknown} error */
  const handleFailure = (error) => {
    if (isOutage(error)) {
      offerRollback();
    }
    throw error;
  };
  const refresh = async () => {
    /** @type {{items: RolloutStatus[]}} */
    const { items: rollouts } = await fetchForView("rollouts", signal)
      .catch(handleFailure)
      .finally(() => clearTimeout(offerTimer));
    const rollout =
      name === "" ? rollouts.at(-1) : rollouts.find((candidate) => [candidate.name, candidate.id].includes(name ?? ""));
    revisions = rollouts.map(({ revision }) => revision);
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
          () => JSON.stringify([getAppliedStamp(), revisions]),
          signal,
        );
      }
      selected = rollout;
    } else if (name) {
      showMissing(`No rollout is named '${name}'.`);
    } else if (name === "") {
      showPage(null);
    }
  };
  startPolling("rollouts", refresh, signal);
  if (name) {
    // The cohorts and the progress must be at least as new as the status, so they are not prefetched.
    prefetchPath(`rollouts/${encodeURIComponent(name)}/explanation`, signal);
    prefetchPath(`decisions?rollout=${encodeURIComponent(name)}`, signal);
  }
}

/**
 * @param {() => RolloutStatus} getStatus
 * @param {() => string} getStateVersion changes with each saved change, such as a decision or a probe's next period
 * @param {AbortSignal} signal
 */
function pollDetails(getStatus, getStateVersion, signal) {
  const { name } = getStatus();
  const finding = new FindingView(name, signal);
  /** @type {ModelInfo[]} */
  let models = [];
  /** @type {Decision[]} */
  const decisions = [];
  ["model-labels", "reasons", "evidence", "timeline", "progress", "holds", "downloads"].forEach((elementId) =>
    setContent(elementId),
  );
  cohortMap.setCohorts([], [], getStatus());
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
      setDecisions(decisions);
      cohortMap.setDecisions(decisions);
      finding.setDecisions(decisions);
    }
  };
  const refreshCohorts = async () => {
    /** @type {[{items: ModelInfo[]}, {items: Cohort[]}]} */
    const [modelList, { items: cohorts }] = await Promise.all([
      fetchForView("models", signal),
      fetchForView("cohorts", signal, { component: toComponentParameter(getStatus().component) }),
    ]);
    models = modelList.items;
    renderLabels(models.find(({ digest }) => digest === getStatus().model_digest)?.labels ?? []);
    cohortMap.setCohorts(cohorts, models, getStatus());
    finding.setCohorts(cohorts);
    setSiteNames([...new Set(cohorts.map(({ site }) => site))].sort());
  };
  const refreshProgress = async () => {
    // Progress from before a rollback has no unreverted robots, so it must not meet the status after it.
    const status = getStatus();
    const progress = await fetchForView(`rollouts/${name}/progress`, signal);
    renderProgress(progress, status, models);
  };
  const refreshDownloads = async () => {
    const { state, model_digest: digest } = getStatus();
    // The observed models show an outage of the partitions, and a cluster of feature level 6 has no progress.
    const isActive = !["promoted", "rolled_back", "cancelled"].includes(state);
    const downloads = isActive ? await fetchForView(`models/${digest}/downloads`, signal).catch(() => null) : null;
    if (!signal.aborted) {
      renderDownloads(downloads);
    }
  };
  const refreshHolds = async () => {
    // A controller of the previous release has no such endpoint, and the other polls show an outage.
    const holds = await fetchForView("holds", signal, { model: getStatus().model_digest }).catch(() => null);
    if (!signal.aborted) {
      renderHolds(holds);
    }
  };
  startPolling("holds", refreshHolds, signal);
  startPolling("downloads", refreshDownloads, signal);
  startPolling("evidence", refreshEvidence, signal);
  startPolling("decisions", refreshDecisions, signal);
  pollOnChange("cohorts", getStateVersion, refreshCohorts, signal);
  startPolling("observed models", refreshProgress, signal);
}
