// The buttons that change a rollout, and their confirmation dialog.

/** @import {RolloutStatus, Selector, TokenInfo} from "api-types" */
import { ApiError, callApi, describeError } from "./api.js";
import { getElement, getInput, setContent } from "./dom.js";

/** @type {{name: string, effect: string, isOffered: (rollout: RolloutStatus) => boolean}[]} */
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
  {
    name: "rollback",
    effect: "Every robot of these cohorts returns to its previous model. This cannot be undone.",
    isOffered: (rollout) => rollout.state !== "rolled_back" && rollout.state !== "cancelled",
  },
];

/** @type {RolloutStatus | undefined} */
let newestStatus;
/** The idempotency key of the action that the dialog shows. */
let openKey = "";
/** @type {Selector | null} */
let tokenSelector = null;
/** @type {string[]} */
let siteNames = [];

const dialog = /** @type {HTMLDialogElement} */ (getElement("confirmation"));
getElement("cancel").onclick = () => dialog.close();

/** @param {TokenInfo} token */
export function enableActions(token) {
  getElement("actions").hidden = token.role === "viewer";
  tokenSelector = token.selector;
}

/** @param {string[]} names the sites that can be rolled back alone */
export function setSiteNames(names) {
  siteNames = names;
}

/** Offers the scopes of a rollback, and returns their selectors. The first is the default. */
function renderScopes() {
  const scopes = [
    ...(tokenSelector ? [{ label: "Those of this token", selector: tokenSelector }] : []),
    { label: "The whole rollout", selector: null },
    ...siteNames.map((site) => ({ label: `Only site ${site}`, selector: { sites: [site] } })),
  ];
  getElement("scope").replaceChildren(...scopes.map(({ label }, index) => new Option(label, String(index))));
  return scopes.map(({ selector }) => selector);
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
  for (const { name, effect, isOffered } of ACTIONS) {
    const button = getElement(name);
    button.hidden = !isOffered(rollout);
    button.onclick = () => {
      setContent("confirmation-title", `${button.textContent}: ${rollout.name}, stage ${rollout.stage}`);
      setContent("confirmation-text", effect);
      openDialog(name, rollout);
    };
  }
}

/**
 * An action that lets the rollout proceed names the revision that was displayed when the dialog opened, so it cannot
 * undo a colleague's later decision.
 * @param {string} action
 * @param {RolloutStatus} rollout
 */
function openDialog(action, rollout) {
  const idempotencyKey = crypto.randomUUID();
  openKey = idempotencyKey;
  const selectors = renderScopes();
  getElement("scope-label").hidden = action !== "rollback";
  getInput("reason").value = "";
  getElement("confirm").toggleAttribute("disabled", false);
  setContent("confirmation-error");
  getElement("confirmation-form").onsubmit = async (event) => {
    event.preventDefault();
    const body = {
      reason: getInput("reason").value || null,
      ...(action === "rollback" && { selector: selectors[Number(getInput("scope").value)] }),
      ...(action !== "pause" && action !== "rollback" && { expected_revision: rollout.revision }),
    };
    getElement("confirm").toggleAttribute("disabled", true);
    setContent("action-outcome");
    const failure = await callApi(`rollouts/${rollout.name}/${action}`, { body, idempotencyKey }).then((status) => {
      if (status.id === newestStatus?.id) {
        renderActions(status);
      }
    }, describeFailure);
    // By now the dialog can be closed, or belong to another action.
    if (!dialog.open || openKey !== idempotencyKey) {
      setContent("action-outcome", failure ? `${action} of ${rollout.name}: ${failure}` : "");
    } else if (failure) {
      setContent("confirmation-error", failure);
      getElement("confirm").toggleAttribute("disabled", false);
    } else {
      dialog.close();
    }
  };
  dialog.showModal();
}

/** @param {unknown} error */
function describeFailure(error) {
  if (error instanceof ApiError && error.code === "reverting") {
    return error.message;
  }
  const outcome =
    error instanceof ApiError && error.refused
      ? "This attempt was refused"
      : "Outcome unknown; confirming again is safe";
  return `${outcome}: ${describeError(error)}`;
}
