/** @import {TokenInfo} from "api-types" */
import { enableActions } from "./actions.js";
import { clearToken, fetchForView, setToken } from "./api.js";
import { openAuditPage } from "./audit-page.js";
import { pollCluster } from "./cluster-view.js";
import { getElement, getInput, setContent, showMissing, showPage } from "./dom.js";
import { openFleetPage } from "./fleet-page.js";
import { pollOnChange, renderSession } from "./poller.js";
import { openRobotPage } from "./robot-page.js";
import { pollRollouts } from "./rollout-page.js";
import { formatRoute, parseRoute } from "./routes.js";

/** @type {Map<string, (signal: AbortSignal, ...parameters: string[]) => void>} */
const PAGES = new Map([
  ["fleet", openFleetPage],
  ["robot", openRobotPage],
  ["audit", openAuditPage],
]);

/** The roles that may read the fleet and its rollouts. */
const VIEWING_ROLES = ["viewer", "operator", "admin"];

let view = new AbortController();
/** @type {TokenInfo | undefined} */
let identity;

/** Shows the page that the URL fragment names. Responses for the previous view are discarded. */
function openView() {
  view.abort();
  view = new AbortController();
  const { signal } = view;
  renderSession();
  const isLimited = identity !== undefined && !VIEWING_ROLES.includes(identity.role);
  document.body.classList.toggle("limited", isLimited);
  if (identity?.role === "auditor") {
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
  pollCluster(signal);
  if (!identity) {
    pollOnChange(
      "identity",
      () => "",
      async () => setIdentity(await fetchForView("identity", signal)),
      signal,
    );
  }
}

/** @param {TokenInfo} token */
function setIdentity(token) {
  identity = token;
  setContent("identity", `${token.name} (${token.role})`);
  enableActions(token);
  getElement("audit-link").hidden = token.role !== "admin";
  if (!VIEWING_ROLES.includes(token.role)) {
    openView();
  }
}

getElement("sign-in").onsubmit = (event) => {
  event.preventDefault();
  setToken(getInput("token").value.trim());
  getInput("token").value = "";
  identity = undefined;
  openView();
};
getElement("sign-out").onclick = () => {
  clearToken();
  location.reload();
};
addEventListener("hashchange", openView);
openView();
