/** @import {TokenInfo} from "api-types" */
import { enableActions, resetActions, setSiteNames } from "./actions.js";
import { clearToken, fetchForView, hasToken, isOutage, setRejectedTokenListener, setToken } from "./api.js";
import { openAuditPage } from "./audit-page.js";
import { pollCluster } from "./cluster-view.js";
import { getElement, getInput, setContent, showMissing, showPage } from "./dom.js";
import { openFleetPage } from "./fleet-page.js";
import { pollOnChange } from "./poller.js";
import { openRobotPage } from "./robot-page.js";
import { pollRollouts } from "./rollout-page.js";
import { formatRoute, parseRoute } from "./routes.js";
import {
  cancelRenewal,
  completeSignIn,
  hasAuthorizationResponse,
  renderProviders,
  scheduleRenewal,
  showSignInError,
} from "./sign-in.js";

/** @type {Map<string, (signal: AbortSignal, ...parameters: string[]) => void>} */
const PAGES = new Map([
  ["fleet", openFleetPage],
  ["robot", openRobotPage],
  ["audit", openAuditPage],
]);

/** The roles that may read the rollouts. */
const VIEWING_ROLES = ["viewer", "operator", "admin", "approver"];

/** The elements that hold a session's data. They are empty in index.html. */
const DATA_ELEMENTS = document.querySelectorAll("[id]:empty:not(#providers)");

let view = new AbortController();
/** @type {TokenInfo | undefined} */
let identity;

/** Shows the page that the URL fragment names. Responses for the previous view are discarded. */
function openView() {
  view.abort();
  view = new AbortController();
  const { signal } = view;
  resetActions();
  getElement("error-banner").hidden = getElement("audit-note").hidden = true;
  getElement("sign-in").hidden = hasToken();
  ["application", "identity", "sign-out"].forEach((id) => (getElement(id).hidden = !hasToken()));
  if (!hasToken()) {
    return;
  }
  const isLimited = identity !== undefined && !VIEWING_ROLES.includes(identity.role);
  document.body.classList.toggle("limited", isLimited);
  if (identity?.role === "auditor") {
    const [page, name] = parseRoute();
    getElement("audit-note").hidden = page === "audit" || (page === "rollout" && !name);
    showPage("audit");
    openAuditPage(signal);
  } else if (isLimited) {
    showMissing(`A token with the role ${identity?.role} cannot use the dashboard.`);
  } else {
    openRoute(signal);
  }
}

/** @param {AbortSignal} signal */
function openRoute(signal) {
  const [page, ...parameters] = parseRoute();
  document
    .querySelectorAll("#pages a")
    .forEach((link) => link.setAttribute("aria-current", String(link.getAttribute("href") === formatRoute(page))));
  if (page === "rollout" || PAGES.has(page)) {
    showPage(page === "rollout" ? null : page);
  } else {
    showMissing("This page does not exist.");
  }
  pollRollouts(signal, page === "rollout" ? parameters[0] : null);
  PAGES.get(page)?.(signal, ...parameters);
  pollCluster(signal, openView);
  if (!identity) {
    pollOnChange(
      "identity",
      () => "",
      () => fetchIdentity(signal),
      signal,
    );
  }
}

/** @param {AbortSignal} signal */
async function fetchIdentity(signal) {
  try {
    setIdentity(await fetchForView("identity", signal));
  } catch (error) {
    if (isOutage(error) && !signal.aborted) {
      // The read needs a majority and a rollback does not. The controller that receives an action checks the role.
      enableActions([{ role: "operator", components: [] }]);
    }
    throw error;
  }
}

/** @param {TokenInfo} token */
function setIdentity(token) {
  identity = token;
  const grants = token.grants?.length ? token.grants : [token];
  const roles = [...new Set(grants.map(({ role }) => role))];
  setContent("identity", `${token.name} (${roles.join(", ")})`);
  enableActions(grants, token.selector);
  getElement("audit-link").hidden = token.role !== "admin" && !(token.role !== "auditor" && roles.includes("auditor"));
  getElement("fleet-link").hidden = token.role === "approver";
  if (!VIEWING_ROLES.includes(token.role)) {
    openView();
  }
}

/** Removes the token and its data. The page is not reloaded, because the node that served it may be down. */
function endSession() {
  clearToken();
  cancelRenewal();
  identity = undefined;
  openView();
  enableActions(null);
  setSiteNames(null);
  getElement("audit-link").hidden = true;
  getElement("fleet-link").hidden = false;
  document.querySelectorAll("form").forEach((form) => form.reset());
  DATA_ELEMENTS.forEach((element) => element.replaceChildren());
}

getElement("sign-in").onsubmit = (event) => {
  event.preventDefault();
  setToken(getInput("token").value.trim());
  getInput("token").value = "";
  openView();
};
getElement("sign-out").onclick = endSession;
setRejectedTokenListener((message) => {
  endSession();
  showSignInError(message);
});
addEventListener("hashchange", openView);
if (hasAuthorizationResponse()) {
  completeSignIn().then(openView, (error) => {
    openView();
    showSignInError(error);
  });
} else {
  scheduleRenewal();
  openView();
}
renderProviders();
