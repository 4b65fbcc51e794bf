import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { Agent, request } from "node:https";
import { json } from "node:stream/consumers";
import { launchBrowser } from "../../test/js/browser.js";

/** Times an operator's requests, commands and page loads against one cluster. */
export class TimedClient {
  #cluster;
  #agent;
  #millisByLabel = new Map();

  constructor(cluster) {
    this.#cluster = cluster;
    this.#agent = new Agent({ keepAlive: true, ca: readFileSync(cluster.caFile) });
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

  timeRequest(label, path, method) {
    return this.#timeCall(`API ${label}`, () => this.callApi(path, method));
  }

  timeCommand(label, ...commandArguments) {
    return this.#timeCall(`CLI ${label}`, () => this.#cluster.startCommand(...commandArguments));
  }

  /** Times a new browser from the start of navigation until the first animation frame in which every panel has data. */
  async timeDashboard(screenshotFile) {
    const browser = await launchBrowser(this.#cluster);
    try {
      const page = await browser.newPage({ viewport: { width: 1440, height: 1100 } });
      await page.addInitScript((token) => sessionStorage.setItem("koru.token", token), this.#cluster.adminToken);
      await page.goto(this.#cluster.followerUrl, { waitUntil: "commit" });
      const loadTime = await page.waitForFunction(
        () =>
          ["cluster", "figures", "evidence", "timeline", "progress"].every(
            (id) => document.getElementById(id)?.textContent,
          ) &&
          /[1-9]/.test(document.getElementById("map-legend").textContent) &&
          performance.now(),
      );
      this.#recordTime("dashboard", await loadTime.jsonValue());
      await page.screenshot({ path: screenshotFile, fullPage: true });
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
