import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { Agent, request } from "node:https";
import { json, text } from "node:stream/consumers";
import { launchBrowser } from "../../test/js/browser.js";

/** Times an operator's requests, commands and page loads against one cluster. */
export class TimedClient {
  #cluster;
  #agent;
  #millisByLabel = new Map();

  constructor(cluster) {
    this.#cluster = cluster;
    // An idle connection is closed before the server's idle timeout can race with a request.
    this.#agent = new Agent({ keepAlive: true, timeout: 10_000, ca: readFileSync(cluster.caFile) });
  }

  /** Requests go through a follower, which is the slower case, and share a connection. */
  async callApi(path, method = "GET") {
    const headers = { Authorization: `Bearer ${this.#cluster.adminToken}` };
    const pending = request(`${this.#cluster.followerUrl}/v1/${path}`, { method, headers, agent: this.#agent });
    const [response] = await once(pending.end(), "response");
    const result = await json(response);
    assert.equal(response.statusCode, 200, `${method} ${path}: ${result.message}`);
    return result;
  }

  async scrapeMetrics() {
    const scrapeNode = async (address) =>
      text((await once(request(`https://${address}/metrics`, { agent: this.#agent }).end(), "response"))[0]);
    return (await Promise.all(this.#cluster.addresses.map(scrapeNode))).join("");
  }

  timeRequest(label, path, method) {
    return this.#timeCall(`API ${label}`, () => this.callApi(path, method));
  }

  timeCommand(label, ...commandArguments) {
    return this.#timeCall(`CLI ${label}`, () => this.#cluster.startCommand(...commandArguments));
  }

  /** Times a new browser from the start of navigation until the first animation frame in which every panel has data. */
  async timePage(fragment, panelIds) {
    const browser = await launchBrowser(this.#cluster);
    try {
      const page = await browser.newPage({ viewport: { width: 1440, height: 1100 } });
      await page.addInitScript((token) => sessionStorage.setItem("koru.token", token), this.#cluster.adminToken);
      await page.goto(`${this.#cluster.followerUrl}/#${fragment}`, { waitUntil: "commit" });
      const loadTime = await page.waitForFunction(
        (ids) =>
          ids.every((id) => /[1-9]|no evidence/.test(document.getElementById(id)?.textContent)) && performance.now(),
        panelIds,
      );
      this.#recordTime(`Page #${fragment}`, await loadTime.jsonValue());
    } finally {
      await browser.close();
    }
  }

  formatResults() {
    const lines = [...this.#millisByLabel].map(([label, millis]) => {
      const sorted = millis.toSorted((first, second) => first - second);
      const figures = millis.length > 1 ? [millis[0], sorted[sorted.length >> 1], sorted.at(-1)] : millis;
      return `  ${label}: ${figures.map(Math.round).join(" / ")} (n=${millis.length})`;
    });
    return lines.join("\n");
  }

  async #timeCall(label, call) {
    const startMillis = performance.now();
    const result = await call();
    this.#recordTime(label, performance.now() - startMillis);
    return result;
  }

  #recordTime(label, millis) {
    this.#millisByLabel.set(label, [...(this.#millisByLabel.get(label) ?? []), millis]);
  }
}
