// The buttons that change a rollout, and their confirmation dialog.

/** @import {Decision, Grant, RolloutStatus, Selector} from "api-types" */
import { ApiError, callApi, describeError, hasToken } from "./api.js";
import { getElement, getInput, setContent, showPage } from "./dom.js";
import { formatConstant, formatTimeOfDay } from "./format.js";

/** @typedef {{name: string, effect: string, isOffered: (rollout: RolloutStatus) => boolean}} Action */

/** @type {Action} */
const ROLLBACK = {
  name: "rollback",
  effect:
    "Every robot of these cohorts returns to its previous model, also if the rollout advances first. This cannot be undone.",
  isOffered: (rollout) => (rollout.state !== "rolled_back" && rollout.state !== "cancelled") || wasEndedByRestore(),
};

/** @type {Action[]} */
const ACTIONS = [
  {
    name: "approve",
    effect: "The rollout leaves this stage as soon as the gate passes.",
    isOffered: (rollout) => rollout.awaiting_approval,
  },
  {
    name: "acknowledge",
    effect: "The rollout continues under the gate, without the cohorts that were rolled back.",
    isOffered: (rollout) => rollout.awaiting_acknowledgement,
  },
  {
    name: "pause",
    effect: "No further stage begins. The gate can still roll back.",
    isOffered: (rollout) => rollout.state === "running",
  },
  {
    name: "resume",
    effect: "The rollout advances again when the gate passes.",
    isOffered: (rollout) => rollout.state === "paused",
  },
  ROLLBACK,
];

/** These apply to whichever stage the rollout has reached when they arrive. */
const UNCONDITIONAL_ACTIONS = ["pause", "rollback"];

/** @type {RolloutStatus | undefined} */
let newestStatus;
// `openOutcome` describes a request that had or may have an effect, and outlasts the dialog.
/** @type {{action: string, rolloutName: string, openOutcome: string} | undefined} */
let dialogTarget;
/** @type {Grant[]} */
let tokenGrants = [];
/** @type {Selector | null} */
let tokenSelector = null;
/** @type {string[] | null} */
let siteNames = null;
/** @type {Decision[]} */
let knownDecisions = [];

const dialog = /** @type {HTMLDialogElement} */ (getElement("confirmation"));
getElement("cancel").onclick = () => dialog.close();
dialog.onclose = () => {
  if (dialogTarget?.openOutcome) {
    showOutcome(dialogTarget, dialogTarget.openOutcome);
  }
};
getElement("rollback-form").onsubmit = (event) => {
  event.preventDefault();
  openDialog(ROLLBACK, getInput("rollout-name").value.trim());
};

/**
 * @param {Grant[] | null} grants null while they are unknown
 * @param {Selector | null} [selector]
 */
export function enableActions(grants, selector = null) {
  tokenGrants = grants ?? [];
  tokenSelector = selector;
  getElement("actions").hidden = !ACTIONS.some((action) => listGrants(action).length > 0);
  getElement("rollback-form").hidden = grants !== null && listGrants(ROLLBACK).length === 0;
  if (newestStatus) {
    renderActions(newestStatus);
  }
}

/** @param {Action} action */
function listGrants(action) {
  return tokenGrants.filter(
    ({ role }) => role === "admin" || role === "operator" || (role === "approver" && action.name === "approve"),
  );
}

/**
 * @param {Action} action
 * @param {RolloutStatus} rollout
 */
function isPermitted(action, rollout) {
  return listGrants(action).some(
    ({ components }) => !components?.length || components.includes(rollout.component ?? "main"),
  );
}

/** Closes the dialog, and forgets the rollout of the previous view. */
export function resetActions() {
  dialogTarget = undefined;
  dialog.close();
  setContent("action-outcome");
  newestStatus = undefined;
  knownDecisions = [];
}

/** @param {Decision[]} decisions those of the displayed rollout, oldest first */
export function setDecisions(decisions) {
  knownDecisions = decisions;
  if (newestStatus) {
    renderActions(newestStatus);
  }
}

/** A restore saves its rollbacks at log index 1. They revoke nothing, and robots can have the lost promotion. */
function wasEndedByRestore() {
  return knownDecisions.filter(({ kind }) => kind === "rollback").at(-1)?.stamp.index === 1;
}

/**
 * Returns the revision after the notices that directly follow `revision`. A notice changes nothing else.
 * @param {number} revision
 * @returns {number}
 */
function skipNotices(revision) {
  const isNotice = knownDecisions.some((next) => next.revision === revision + 1 && next.kind === "notice");
  return isNotice ? skipNotices(revision + 1) : revision;
}

/** @param {string[] | null} names the sites that can be rolled back alone, or null while they are unknown */
export function setSiteNames(names) {
  siteNames = names;
}

/**
 * Offers a rollback in place of a rollout's page that cannot be read.
 * @param {string} rolloutName may be empty
 */
export function showRollbackForm(rolloutName) {
  if (getElement("unavailable").hidden) {
    getInput("rollout-name").value = rolloutName;
    showPage("unavailable");
  }
}

/** Offers the scopes of a rollback, and returns a function that reads the selected one. The first is the default. */
function renderScopes() {
  /** @type {{label: string, selector?: Selector | null}[]} */
  const scopes = [
    ...(tokenSelector ? [{ label: "Those of this token", selector: tokenSelector }] : []),
    { label: "The whole rollout", selector: null },
    ...(siteNames?.map((site) => ({ label: `Only site ${site}`, selector: { sites: [site] } })) ?? [
      { label: "Only one site" },
    ]),
  ];
  const getScope = () => scopes[Number(getInput("scope").value)];
  const needsSiteName = () => getScope().selector === undefined;
  const renderSiteInput = () => {
    getElement("site-label").hidden = getInput("site").disabled = !needsSiteName();
  };
  getElement("scope").replaceChildren(...scopes.map(({ label }, index) => new Option(label, String(index))));
  getElement("scope").onchange = renderSiteInput;
  getInput("site").value = "";
  renderSiteInput();
  return () => (needsSiteName() ? { sites: [getInput("site").value.trim()] } : getScope().selector);
}

/** @param {RolloutStatus} rollout */
export function renderActions(rollout) {
  // A status poll that began before an action can finish after it.
  if (
    rollout.id === newestStatus?.id &&
    rollout.stamp.generation === newestStatus.stamp.generation &&
    rollout.revision < newestStatus.revision
  ) {
    return;
  }
  newestStatus = rollout;
  for (const action of ACTIONS) {
    const button = getElement(action.name);
    button.hidden = !action.isOffered(rollout) || !isPermitted(action, rollout);
    button.onclick = () => openDialog(action, rollout.name, rollout);
  }
  if (dialogTarget?.rolloutName === rollout.name && UNCONDITIONAL_ACTIONS.includes(dialogTarget.action)) {
    renderDialogTitle(dialogTarget.action, rollout.name, rollout);
  }
}

/**
 * @param {string} action
 * @param {string} rolloutName
 * @param {RolloutStatus} [rollout]
 */
function renderDialogTitle(action, rolloutName, rollout) {
  const isActive = rollout?.state === "running" || rollout?.state === "paused";
  const position = rollout ? `, ${isActive ? `stage ${rollout.stage}` : formatConstant(rollout.state)}` : "";
  setContent("confirmation-title", `${getElement(action).textContent}: ${rolloutName}${position}`);
}

/**
 * An action that lets the rollout proceed names the revision that was displayed when the dialog opened, so it cannot
 * undo a colleague's later decision.
 * @param {Action} action
 * @param {string} rolloutName
 * @param {RolloutStatus} [rollout] absent if it cannot be read
 */
function openDialog({ name: action, effect }, rolloutName, rollout) {
  const target = { action, rolloutName, openOutcome: "" };
  dialogTarget = target;
  /** @type {Map<string, string>} */
  const idempotencyKeysByBody = new Map();
  const getSelector = renderScopes();
  renderDialogTitle(action, rolloutName, rollout);
  setContent("confirmation-text", effect);
  getElement("scope-label").hidden = action !== "rollback";
  getInput("reason").value = "";
  getElement("confirm").toggleAttribute("disabled", false);
  setContent("cancel", "Cancel");
  setContent("confirmation-error");
  getElement("confirmation-form").onsubmit = async (event) => {
    event.preventDefault();
    const body = {
      reason: getInput("reason").value || null,
      ...(action === "rollback" && { selector: getSelector() }),
      ...(!UNCONDITIONAL_ACTIONS.includes(action) && { expected_revision: rollout && skipNotices(rollout.revision) }),
    };
    // A repeated request keeps its key, and one with another scope or reason needs its own.
    const idempotencyKey = idempotencyKeysByBody.get(JSON.stringify(body)) ?? crypto.randomUUID();
    idempotencyKeysByBody.set(JSON.stringify(body), idempotencyKey);
    getElement("confirm").toggleAttribute("disabled", true);
    // A request that has been sent cannot be cancelled.
    setContent("cancel", "Close");
    setContent("confirmation-error");
    setContent("action-outcome");
    const path = `rollouts/${encodeURIComponent(rolloutName)}/${action}`;
    const failure = await callApi(path, { body, idempotencyKey }).then(
      (status) => {
        if (status.id === newestStatus?.id) {
          renderActions(status);
        }
        target.openOutcome = describeOmissions(status);
        return target.openOutcome;
      },
      async (error) => {
        if (error instanceof ApiError && error.refused) {
          const changes = error.code === "conflict" ? await describeChanges(rolloutName, body.expected_revision) : "";
          return `This attempt was refused: ${changes || error.message}`;
        }
        target.openOutcome = describeOpenOutcome(error);
        return target.openOutcome;
      },
    );
    // By now the dialog can be closed, or belong to another action.
    if (!dialog.open || dialogTarget !== target) {
      showOutcome(target, failure);
    } else if (failure) {
      setContent("confirmation-error", failure);
      setContent("cancel", target.openOutcome ? "Close" : "Cancel");
      getElement("confirm").toggleAttribute("disabled", false);
    } else {
      dialog.close();
    }
  };
  dialog.showModal();
}

/**
 * Returns the empty string unless a rollback has left the model in some of its cohorts.
 * @param {RolloutStatus} status
 */
function describeOmissions({ omitted_cohorts: names = [] }) {
  return names.length === 0
    ? ""
    : `Saved, but ${names.length} cohort(s), such as ${names[0]}, keep the model: they have no fallback, or another decision assigns it.`;
}

/** @param {unknown} error a failure other than a refusal */
function describeOpenOutcome(error) {
  return error instanceof ApiError && error.code === "reverting"
    ? error.message
    : `Outcome unknown; confirming again is safe: ${describeError(error)}`;
}

/**
 * Names the decisions after `revision`. Returns the empty string if there are none, or they cannot be read.
 * @param {string} rolloutName
 * @param {number} [revision]
 */
async function describeChanges(rolloutName, revision = Infinity) {
  const olderSequence = knownDecisions.findLast((decision) => decision.revision <= revision)?.sequence ?? 0;
  /** @type {{items: Decision[]}} */
  const { items } = await callApi(
    `decisions?rollout=${encodeURIComponent(rolloutName)}&after_sequence=${olderSequence}`,
  ).catch(() => ({ items: [] }));
  const changes = items
    .filter((decision) => decision.revision > revision)
    .map(({ kind, actor, reason }) => `${formatConstant(kind)} by ${actor}${reason && ` (${reason})`}`);
  return changes.length > 0
    ? `the rollout has changed since this dialog opened: ${changes.join(", ")}. Review it, and open the dialog again.`
    : "";
}

/**
 * Shows the result of an action whose dialog is closed. The time tells it from the rollout's later state.
 * @param {{action: string, rolloutName: string}} target
 * @param {string} outcome empty for a success
 */
function showOutcome({ action, rolloutName }, outcome) {
  setContent(
    "action-outcome",
    ...(outcome && hasToken() ? [`${formatTimeOfDay(Date.now())}, ${action} of ${rolloutName}: ${outcome}`] : []),
  );
}
