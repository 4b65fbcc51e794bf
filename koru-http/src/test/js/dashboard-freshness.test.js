// An open page must follow changes that are made elsewhere.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import { launchBrowser, signIn, submitToken } from "./browser.js";
import { LocalCluster, waitUntilPassing } from "./local-cluster.js";

const cluster = new LocalCluster();
let browser;
let page;

before(async () => {
  await cluster.start();
  await cluster.startRollout(300);
  browser = await launchBrowser(cluster);
});

afterEach(async () => {
  const errors = await page.pageErrors();
  await page.close();
  assert.deepEqual(errors, []);
});

after(async () => {
  await browser.close();
  await cluster.stop();
});

async function openPage(fragment, token = cluster.adminToken) {
  page = await signIn(browser, `${cluster.followerUrl}/#${fragment}`, token);
}

async function importFleet(editInventory) {
  const inventory = editInventory(await readFile(join(cluster.directory, "fleet.csv"), "utf8"));
  await cluster.runCommand("fleet", "import", await cluster.createFile("fleet.csv", inventory));
}

async function overrideGate(rollout) {
  await cluster.runCommand("rollout", "advance", rollout, "--override", "--reason", "test");
}

/** Passes the JSON responses of the requests that match `pattern` through `editBody`. */
async function editResponses(pattern, editBody) {
  await page.exposeFunction(`edit ${pattern}`, editBody);
  await page.evaluate((pattern) => {
    const fetchOriginal = globalThis.fetch;
    globalThis.fetch = async (url, options) => {
      const response = await fetchOriginal(url, options);
      return response.ok && url.endsWith(pattern)
        ? Response.json(await globalThis[`edit ${pattern}`](await response.json()))
        : response;
    };
  }, pattern);
}

test("a robot that was revoked before it confirmed a rollback is a warning", async () => {
  await cluster.runCommand("rollout", "rollback", "picker");
  await openPage("picker");
  const progress = page.locator("#progress");
  await progress.getByText("without a confirmed rollback").waitFor();
  const robotIds = await progress.locator("td:first-child").allInnerTexts();
  for (const robotId of robotIds) {
    await cluster.runCommand("fleet", "revoke", robotId);
  }
  await progress.getByText(`${robotIds.length} robots revoked before confirming the rollback`).waitFor();
  assert.doesNotMatch(await progress.innerText(), /Every robot/);
});

test("progress from before a rollback does not confirm it", async () => {
  await cluster.startRelease("overtaken");
  await openPage("overtaken");
  await page.locator("#progress").getByText("robots run the model").waitFor();
  // Delays the next response, and never answers the request after it.
  await page.evaluate(() => {
    const fetchOriginal = globalThis.fetch;
    globalThis.fetch = async (url, options) => {
      if (!url.endsWith("/progress")) {
        return fetchOriginal(url, options);
      }
      if (globalThis.releaseProgress) {
        return new Promise(() => (globalThis.hasNextRequest = true));
      }
      const body = await (await fetchOriginal(url, options)).json();
      await new Promise((resolve) => (globalThis.releaseProgress = resolve));
      return Response.json(body);
    };
  });
  await waitUntilPassing(async () => assert.ok(await page.evaluate(() => "releaseProgress" in globalThis)));
  await cluster.runCommand("rollout", "rollback", "overtaken");
  await page.getByRole("heading", { name: "overtaken rolled back" }).waitFor();
  await page.evaluate(() => globalThis.releaseProgress());
  await waitUntilPassing(async () => assert.ok(await page.evaluate(() => globalThis.hasNextRequest)));
  assert.doesNotMatch(await page.locator("#progress").innerText(), /Every robot/);
});

test("a robot appears once it is imported", async () => {
  await openPage("/robot/newcomer");
  await page.getByText("Not found: robot 'newcomer'").waitFor();
  await importFleet((inventory) => `${inventory}newcomer,site-1,rev-0,task-0\n`);
  await page.locator("#robot-status").getByRole("link", { name: "newcomer" }).waitFor();
  assert.ok(await page.locator("#missing").isHidden());
});

test("a notice does not outdate an open approval dialog", async () => {
  await cluster.runCommand("model", "register", await cluster.createFile("model.bin", "noticed"), "--name", "noticed");
  const stages = [{ percent: 50, require_approval: true, min_soak_seconds: 1, timeout_seconds: 1 }, { percent: 100 }];
  const { revision } = await cluster.startSpec({ name: "noticed", model: "noticed", stages });
  await openPage("/fleet");
  // The dialog opens on the status from before the notice.
  await editResponses("/rollouts", ({ items }) => ({ items: items.map((item) => ({ ...item, revision })) }));
  await page.evaluate(() => (globalThis.location.hash = "noticed"));
  await page.locator("#timeline").getByText("has exceeded its timeout").waitFor();
  await page.locator("#approve").click();
  await page.getByRole("button", { name: "Confirm" }).click();
  await page.locator("#timeline").getByText("approve", { exact: true }).waitFor();
  await cluster.runCommand("rollout", "rollback", "noticed");
});

test("an open rollback dialog names the stage that it affects", async () => {
  await cluster.startRelease("advancing");
  await openPage("advancing");
  await page.locator("#rollback").click();
  await page.getByRole("heading", { name: "Roll back: advancing, stage 1" }).waitFor();
  await overrideGate("advancing");
  await page.getByRole("heading", { name: "Roll back: advancing, stage 2" }).waitFor();
  await overrideGate("advancing");
  await page.getByRole("heading", { name: "Roll back: advancing, promoted" }).waitFor();
  await page.getByRole("button", { name: "Confirm" }).click();
  await page.getByRole("heading", { name: "advancing rolled back" }).waitFor();
});

test("the cohorts follow saved changes that are no decisions", async () => {
  await cluster.startRelease("probed");
  await overrideGate("probed");
  await overrideGate("probed");
  await openPage("probed");
  await page.getByLabel("Filter cohorts").fill("site-1/rev-0/task-0");
  const row = page.locator("#map-table tr").nth(1);
  await row.filter({ hasText: /2promotedprobed$/ }).waitFor();
  // The numbers of robots, sites and cohorts stay the same.
  await importFleet((inventory) => inventory.replace("newcomer,site-1,rev-0", "newcomer,site-1,rev-1"));
  await row.filter({ hasText: /1promotedprobed$/ }).waitFor();

  // A probe's periods take minutes and need evidence, so their responses are edited. Like each period, a token adds a log entry.
  const { digest } = (await cluster.runCommand("model", "list")).items.find(({ name }) => name === "v1");
  await editResponses("/cohorts", ({ items }) => ({
    items: items.map((cohort) => ({ ...cohort, desired_model: digest, old_arm_rollout: "probed" })),
  }));
  await editResponses("/rollouts", ({ items }) => ({
    items: items.map((status) => ({ ...status, old_arm_cohort_count: 300 })),
  }));
  await cluster.createToken("viewer");
  await row.filter({ hasText: /on the old model for a probe or swapv1$/ }).waitFor();
  await page.locator("#figures div", { hasText: "Cohorts on the old model" }).getByText("300").waitFor();
  await page.getByText(/^Promoted on \d+ robots; 0 last reported the model\./).waitFor();
});

test("the audit log shows new entries and outages, until its token is revoked", async () => {
  await openPage("/audit", await cluster.createToken("auditor"));
  await page.getByRole("cell", { name: "fleet.import" }).first().waitFor();
  await cluster.createNamedToken("latecomer", "viewer");
  await page.getByRole("cell", { name: "latecomer" }).waitFor();
  await page.route("**/v1/audit?*", (route) => route.abort());
  await page.getByText(/Out of date: .*audit log/).waitFor();
  assert.equal(await page.getByRole("cell", { name: "latecomer" }).count(), 1);
  await page.getByLabel("Target").fill("v1");
  await page.getByRole("button", { name: "Filter" }).click();
  await page.getByRole("cell", { name: "latecomer" }).waitFor({ state: "detached" });
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.getByLabel("Target").clear();
  await page.getByRole("button", { name: "Filter" }).click();
  await page.getByRole("cell", { name: "latecomer" }).waitFor();
  await cluster.runCommand("token", "revoke", "auditor");
  await page.getByLabel("API token").waitFor();
  assert.doesNotMatch(await page.content(), /latecomer/);
});

test("a revoked token leaves only the sign-in form", async () => {
  await openPage("probed", await cluster.createToken("operator"));
  await page.locator("#map-legend").getByText("300 promoted").waitFor();
  await page.locator("#rollback").click();
  await cluster.runCommand("token", "revoke", "operator");
  await page.getByText("Not signed in").waitFor();
  assert.ok(await page.locator("#confirmation").isHidden());
  assert.doesNotMatch(await page.content(), /site-1|probed/);
  await submitToken(page, cluster.adminToken);
  await page.getByRole("heading", { name: "probed promoted" }).waitFor();
});

test("the late rejection of a token does not end the next session", async () => {
  page = await browser.newPage();
  await page.goto(`${cluster.followerUrl}/#probed`);
  // Delays one rejection of the first token.
  await page.evaluate(() => {
    const fetchOriginal = globalThis.fetch;
    globalThis.releases = [];
    globalThis.fetch = async (url, options) => {
      const response = await fetchOriginal(url, options);
      if (response.status !== 401 || !url.endsWith("/cluster")) {
        return response;
      }
      const body = await response.json();
      await new Promise((resolve) => globalThis.releases.push(resolve));
      return { ok: false, json: () => body };
    };
  });
  await submitToken(page, "unknown");
  await page.getByText("Not signed in").waitFor();
  await waitUntilPassing(async () => assert.ok(await page.evaluate(() => globalThis.releases.length > 0)));
  await submitToken(page, cluster.adminToken);
  await page.getByRole("heading", { name: "probed promoted" }).waitFor();
  await page.evaluate(() => globalThis.releases.forEach((release) => release()));
  assert.equal(await page.evaluate(() => globalThis.sessionStorage.length), 1);
});

test("a table that changes keeps the focus and a click in progress", async () => {
  await openPage("/audit");
  await page.locator("#audit-entries table").waitFor();
  const renderRows = (...rows) =>
    page.evaluate(async (rows) => {
      const { createMeter, createTable, setContent, showPage } = await import("./dom.js");
      const { createLink } = await import("./routes.js");
      const cells = rows.map(([name, share]) => [createLink(name, "robot", name), createMeter("good", share)]);
      showPage("missing");
      setContent("missing-text", createTable(["Robot", "Share"], cells));
    }, rows);
  const readFocusedText = () => page.evaluate(() => globalThis.document.activeElement.textContent);
  await renderRows(["first", 0.1], ["second", 0.2], ["third", 0.3]);
  await page.getByRole("link", { name: "second" }).focus();

  await renderRows(["second", 0.5], ["first", 0.1]);
  assert.equal(await readFocusedText(), "second");
  assert.match(await page.locator("#missing-text").innerText(), /^Robot\s+Share\s+second\s+50%\s+first\s+10%\s*$/);
  assert.equal(
    await page
      .locator("#missing-text .good")
      .first()
      .evaluate(({ style }) => style.width),
    "50%",
  );

  await page.getByRole("link", { name: "first" }).hover();
  await page.mouse.down();
  await renderRows(["second", 0.6], ["first", 0.2]);
  await page.mouse.up();
  await page.waitForURL("**/#/robot/first");
});
