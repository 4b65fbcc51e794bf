/** @import {TokenInfo} from "api-types" */
import { clearToken, fetchForView, setToken } from "./api.js";
import { openAuditPage } from "./audit-page.js";
import { pollCluster } from "./cluster-view.js";
import { getElement, getInput, setContent, showPage } from "./dom.js";
import { openFleetPage } from "./fleet-page.js";
import { pollOnChange, renderSession } from "./poller.js";
import { openRobotPage } from "./robot-page.js";
import { pollRollouts } from "./rollout-page.js";
import { parseRoute } from "./routes.js";

/** @type {Map<string, (signal: AbortSignal, ...parameters: string[]) => void>} */
const PAGES = new Map([
  ["fleet", openFleetPage],
  ["robot", openRobotPage],
  ["audit", openAuditPage],
]);

let view = new AbortController();

/** Shows the page that the URL fragment names. Responses for the previous view are discarded. */
function openView() {
  view.abort();
  view = new AbortController();
  const { signal } = view;
  const [page, ...parameters] = parseRoute();
  renderSession();
  setContent("missing-text", "This page does not exist.");
  showPage(page === "rollout" ? null : PAGES.has(page) ? page : "missing");
  pollOnChange(
    "identity",
    () => "",
    async () => renderIdentity(await fetchForView("identity", signal)),
    signal,
  );
  pollCluster(signal);
  pollRollouts(signal, page === "rollout" ? parameters[0] : null);
  PAGES.get(page)?.(signal, ...parameters);
}

/** @param {TokenInfo} identity */
function renderIdentity({ name, role }) {
  setContent("identity", `${name} (${role})`);
  getElement("actions").hidden = role === "viewer";
  getElement("audit-link").hidden = role !== "admin" && role !== "auditor";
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
