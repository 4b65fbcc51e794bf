import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { launchBrowser, signIn, submitToken } from "./browser.js";
import { LocalCluster, waitUntilPassing } from "./local-cluster.js";

const cluster = new LocalCluster();
let browser;

before(async () => {
  await cluster.start();
  await cluster.startRollout(300);
  browser = await launchBrowser(cluster);
});

after(async () => {
  await browser.close();
  await cluster.stop();
});

function openPage(fragment) {
  return signIn(browser, `https://${cluster.addresses[0]}/#${fragment}`, cluster.adminToken);
}

async function startNodes() {
  await waitUntilPassing(() => cluster.runCommand("cluster", "start"));
}

/** Runs `action` while only the node that serves the pages is alive. */
async function runWithoutMajority(action) {
  await Promise.all(["node-2", "node-3"].map((name) => cluster.signalNode(name, "SIGKILL")));
  try {
    await action();
  } finally {
    await startNodes();
  }
}

/** Confirms the open dialog, and returns the idempotency key. Without a majority, the rollback cannot be saved yet. */
async function confirmUnsavedRollback(page) {
  const request = page.waitForRequest((request) => request.method() === "POST");
  await page.getByRole("button", { name: "Confirm" }).click();
  const key = await (await request).headerValue("Idempotency-Key");
  await page.locator("#confirm:enabled").waitFor();
  assert.match(await page.locator("#confirmation-error").innerText(), /^reverting|^Outcome unknown/);
  return key;
}

async function waitForRollbacks(rollout, expectedKinds) {
  await waitUntilPassing(async () => {
    const { items } = await cluster.runCommand("rollout", "history", rollout);
    assert.deepEqual(
      items.map(({ kind }) => kind).filter((kind) => kind.endsWith("rollback")),
      expectedKinds,
    );
  });
}

test("a page that is opened without a majority rolls back", async () => {
  await runWithoutMajority(async () => {
    const page = await openPage("picker");
    await page.getByRole("button", { name: "Roll back" }).click();
    await page.getByRole("heading", { name: "Roll back: picker" }).waitFor();
    await confirmUnsavedRollback(page);
    assert.deepEqual(await page.pageErrors(), []);
    await page.close();
  });
  await waitForRollbacks("picker", ["rollback"]);
});

test("without a majority, the fleet page leads to the rollback of one site", async () => {
  await cluster.startRelease("named");
  let page;
  await runWithoutMajority(async () => {
    page = await openPage("/fleet");
    await page.getByRole("link", { name: "Roll back by name" }).click();
    await page.getByLabel("Rollout name").fill("named");
    await page.getByRole("button", { name: "Roll back" }).click();
    await page.locator("#scope").selectOption({ label: "Only one site" });
    await page.getByLabel("Site name").fill("site-1");
    await confirmUnsavedRollback(page);
    await page.getByRole("button", { name: "Close" }).click();
    await page
      .locator("#action-outcome")
      .getByText(/rollback of named: (reverting|Outcome unknown)/)
      .waitFor();
  });
  await waitForRollbacks("named", ["cohort_rollback"]);
  await page
    .locator("#timeline")
    .getByText(/by admin, stage 1: site-1\//)
    .waitFor();
  await page.close();
  await cluster.runCommand("rollout", "rollback", "named");
});

test("the rollback form appears before a read of a frozen controller times out", async () => {
  const page = await browser.newPage();
  await page.addInitScript(() => (AbortSignal.timeout = () => new AbortController().signal));
  await page.route("**/v1/rollouts", () => {});
  await page.goto(`https://${cluster.addresses[0]}/#picker`);
  await submitToken(page, cluster.adminToken);
  await page.getByLabel("Rollout name").waitFor();
  await page.close();
});

test("without any controller, the header names no leader and offers a suspension", async () => {
  const page = await openPage("picker");
  const summary = page.locator("#cluster-summary");
  await summary.getByText("Leader").waitFor();
  await page.route("**/v1/**", (route) => route.abort());
  await summary.getByText("koru rollout suspend NAME").waitFor();
  assert.doesNotMatch(await summary.innerText(), /Leader/);
  await page.unroute("**/v1/**");
  await summary.getByText("Leader").waitFor();
  await page.close();
});

test("one dialog rolls back a site and then the whole rollout", async () => {
  await cluster.startRelease("widened");
  const page = await openPage("widened");
  await page
    .locator("#map-legend")
    .getByText(/[1-9]\d* canary/)
    .waitFor();
  await runWithoutMajority(async () => {
    await page.locator("#rollback").click();
    await page.locator("#scope").selectOption({ label: "Only site site-1" });
    const siteKey = await confirmUnsavedRollback(page);
    assert.equal(await confirmUnsavedRollback(page), siteKey);
    await page.locator("#scope").selectOption({ label: "The whole rollout" });
    assert.notEqual(await confirmUnsavedRollback(page), siteKey);
  });
  await page.close();
  await waitUntilPassing(async () =>
    assert.equal((await cluster.runCommand("rollout", "status", "widened")).state, "rolled_back"),
  );
});

test("a rollback that one controller cannot save goes to the others", async () => {
  await cluster.startRelease("forwarded");
  const page = await openPage("forwarded");
  await page.locator("#cluster").getByText("node-3").first().waitFor();
  const json = { error: "reverting", message: "reverting, not yet saved", refused: false };
  await page.route("**/rollback", (route) => route.fulfill({ status: 504, json }), { times: 1 });
  await page.locator("#rollback").click();
  await page.getByRole("button", { name: "Confirm" }).click();
  await waitForRollbacks("forwarded", ["rollback"]);
  await page.close();
});

test("a provisional refusal of a rollback is the result only if no other controller accepts it", async () => {
  await cluster.startRelease("refused");
  const page = await openPage("refused");
  await page.locator("#cluster").getByText("node-3").first().waitFor();
  // The other headers are the server's own, which must let a page read the refusal of another origin.
  const { headers } = await page.evaluate(async () => ({ headers: [...(await fetch("/v1/cluster")).headers] }));
  const refusal = {
    status: 409,
    headers: {
      ...Object.fromEntries(headers.filter(([name]) => name.startsWith("access-control"))),
      "Koru-Provisional-Refusal": "true",
    },
    json: { error: "conflict", message: "an outdated objection", refused: true },
  };
  const askedOrigins = new Set();
  await page.route("**/rollback", (route) => {
    askedOrigins.add(new URL(route.request().url()).origin);
    return route.fulfill(refusal);
  });
  await page.locator("#rollback").click();
  await page.getByRole("button", { name: "Confirm" }).click();
  await page.getByText("This attempt was refused: an outdated objection").waitFor();
  assert.equal(askedOrigins.size, cluster.addresses.length);

  await page.unroute("**/rollback");
  await page.route("**/rollback", (route) => route.fulfill(refusal), { times: 1 });
  await page.getByRole("button", { name: "Confirm" }).click();
  await waitForRollbacks("refused", ["rollback"]);
  await page.close();
});

test("signing out and in works after the serving node is killed", async () => {
  const page = await openPage("picker");
  await page.locator("#cluster").getByText("node-3").first().waitFor();
  await cluster.signalNode("node-1", "SIGKILL");
  try {
    await page.getByRole("button", { name: "Sign out" }).click();
    await page.getByLabel("API token").waitFor();
    assert.doesNotMatch(await page.content(), /picker|node-3/);
    await submitToken(page, cluster.adminToken);
    await page.getByRole("heading", { name: /^picker/ }).waitFor();
    assert.deepEqual(await page.pageErrors(), []);
  } finally {
    await page.close();
    await startNodes();
  }
});

test("an open page drops the decisions that a restore has erased", async () => {
  await cluster.startRelease("restored");
  await cluster.runCommand("cluster", "backup", "koru.backup");
  await cluster.runCommand("rollout", "pause", "restored", "--reason", "erased by the restore");
  await cluster.runCommand("rollout", "resume", "restored");
  const page = await openPage("restored");
  await page.locator("#timeline").getByText("erased by the restore").waitFor();
  await cluster.runCommand("cluster", "stop");
  await cluster.runCommand("cluster", "restore", "koru.backup", "--node-directory", ".koru/nodes/node-1");
  await cluster.runCommand("cluster", "start");
  for (const name of ["node-2", "node-3"]) {
    await waitUntilPassing(() => cluster.runCommand("node", "rejoin", name, "--yes"));
  }
  await page.getByRole("heading", { name: "restored rolled back" }).waitFor();
  await page.locator("#timeline").getByText("rollback", { exact: true }).waitFor();
  assert.doesNotMatch(await page.locator("#timeline").innerText(), /erased by the restore/);
  // Robots can have a promotion that the restore lost, so the rollout can still be rolled back.
  assert.ok(await page.locator("#rollback").isVisible());
});
