import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import { launchBrowser, signIn, submitAction } from "./browser.js";
import { LocalCluster, MARKUP_TEXT, waitUntilPassing } from "./local-cluster.js";
import { NodeLinks } from "./node-links.js";

const links = new NodeLinks();
const cluster = new LocalCluster(links);
let browser;
let page;

before(async () => {
  await cluster.start();
  await cluster.startRollout(300);
  browser = await launchBrowser(cluster);
});

afterEach(async () => {
  assert.deepEqual(await page.pageErrors(), []);
  await page.close();
});

after(async () => {
  await browser.close();
  await cluster.stop();
});

/** Opens the dashboard of the current leader, and returns that node's name. */
async function openPage(fragment, pageOptions) {
  const { node } = await waitUntilPassing(async () => {
    const status = await cluster.runCommand("cluster", "status");
    return status.nodes.find(({ node }) => node.name === status.leader) ?? assert.fail("no leader");
  });
  page = await signIn(browser, `https://${node.host}:${node.base_port}/#${fragment}`, cluster.adminToken, pageOptions);
  await page.locator("#cluster").getByText("node-3").first().waitFor();
  return node.name;
}

async function assertState(rollout, expectedState) {
  assert.equal((await cluster.runCommand("rollout", "status", rollout)).state, expectedState);
}

/** Holds the requests that match `pattern` until the returned function is called. */
async function holdRequests(pattern) {
  let release;
  const released = new Promise((resolve) => (release = resolve));
  await page.route(pattern, (route) => released.then(() => route.continue()));
  return release;
}

async function rollBackInBrowser(rollout) {
  await submitAction(page, "Roll back");
  await page.getByRole("heading", { name: `${rollout} rolled back`, includeHidden: true }).waitFor();
  await assertState(rollout, "rolled_back");
}

test("an unknown name shows no other rollout", async () => {
  await openPage("packer");
  await page.getByText("No rollout is named 'packer'.").waitFor();
  assert.ok(await page.locator("#rollout").isHidden());
});

test("a rollout shows the sites that download its model, until none does", async () => {
  await openPage("picker");
  const counts = { robot_count: 8, ready_count: 2, downloading_count: 5, failing_count: 1, paused_count: 0 };
  const total = { ...counts, site: "", percent: 41, remaining_seconds: 90 };
  let sites = [{ ...total, site: "site-0" }];
  await page.route("**/downloads", (route) => route.fulfill({ json: { total, sites } }));
  const downloads = page.locator("#downloads");
  await downloads.getByRole("row", { name: "site-0 41% 2 of 8 1" }).waitFor();
  sites = [];
  await downloads.getByRole("table").waitFor({ state: "detached" });
});

test("a rollback that omits cohorts says so", async () => {
  await openPage("picker");
  const status = await cluster.runCommand("rollout", "status", "picker");
  await page.route("**/rollback", (route) =>
    route.fulfill({ json: { ...status, omitted_cohorts: ["site-0/r1/pick"] } }),
  );
  await submitAction(page, "Roll back");
  await page.getByText("1 cohort(s), such as site-0/r1/pick, keep the model").waitFor();
});

for (const [cause, stamp, isOffered] of [
  ["a restore", { generation: 2, epoch: 1, index: 1 }, true],
  ["an operator", { generation: 2, epoch: 2, index: 9 }, false],
]) {
  test(`a rollout that ${cause} has ended ${isOffered ? "offers a" : "offers no"} rollback`, async () => {
    await openPage("picker");
    const status = await cluster.runCommand("rollout", "status", "picker");
    const [start] = await page.evaluate(async () => {
      const { callApi } = await import("./api.js");
      return (await callApi("decisions?rollout=picker")).items;
    });
    const decisions = [start, { ...start, sequence: start.sequence + 1, kind: "rollback", reason: "ended", stamp }];
    await page.route("**/v1/rollouts", (route) =>
      route.fulfill({ json: { items: [{ ...status, state: "rolled_back", stamp }] } }),
    );
    await page.route("**/v1/decisions?*", (route) => {
      const afterSequence = Number(new URL(route.request().url()).searchParams.get("after_sequence") ?? -1);
      return route.fulfill({ json: { items: decisions.filter(({ sequence }) => sequence > afterSequence) } });
    });
    await page.reload();
    await page.locator("#timeline").getByText("ended").waitFor();
    // The buttons appear with the token's role, which another request reads.
    await page.locator("#identity").getByText("(admin)").waitFor();
    assert.equal(await page.getByRole("button", { name: "Roll back" }).isVisible(), isOffered);
  });
}

test("a slow pause does not close the dialog of a rollback", async () => {
  await openPage("picker");
  const release = await holdRequests("**/pause");
  await submitAction(page, "Pause");
  assert.equal(await page.locator("#cancel").innerText(), "Close");
  await page.keyboard.press("Escape");
  await page.getByRole("button", { name: "Roll back" }).click();
  release();
  await page.locator("#timeline").getByText("pause").waitFor();
  assert.ok(await page.getByRole("heading", { name: "Roll back: picker" }).isVisible());
  assert.ok(await page.getByRole("button", { name: "Confirm" }).isEnabled());
});

test("a resume does not lift a colleague's later pause", async () => {
  await cluster.runCommand("rollout", "pause", "picker");
  await openPage("picker");
  await page.getByRole("button", { name: "Resume" }).click();
  await cluster.runCommand("rollout", "resume", "picker");
  await cluster.runCommand("rollout", "pause", "picker");
  await page.getByRole("button", { name: "Confirm" }).click();
  await page.getByText(/This attempt was refused: .*resume by admin, pause by admin/).waitFor();
  await assertState("picker", "paused");
});

test("a phone lists the models of a filtered site by name", async () => {
  await openPage("picker", { viewport: { width: 390, height: 800 }, hasTouch: true, isMobile: true });
  await page.getByLabel("Filter cohorts").fill("site-1");
  await page
    .locator("#map-table")
    .getByRole("row", { name: /site-1\/rev-0\/task-0 .* v[12]$/ })
    .waitFor();
  assert.equal(await page.locator("html").evaluate((root) => root.scrollWidth), 390);
});

test("the map's detail line follows a rollback", async () => {
  await openPage("picker");
  await page.getByLabel("Filter cohorts").fill("canary");
  await page.locator("#map-table tr").nth(1).waitFor();
  await page.locator("#map").hover({ position: { x: 1, y: 1 } });
  await page.mouse.move(0, 0);
  await page.getByLabel("Filter cohorts").clear();
  await page.locator("#map-detail").getByText("canary; assigned v2").waitFor();
  await cluster.runCommand("rollout", "rollback", "picker");
  await page.locator("#map-detail").getByText("rolled back; assigned v1").waitFor();
});

test("the audit log can be filtered", async () => {
  await openPage("/audit");
  await page.getByRole("cell", { name: "fleet.import" }).waitFor();
  assert.match(await page.locator("#audit-entries tr").nth(1).innerText(), /rollout\.rollback\spicker/);
  await page.getByLabel("Target").fill("v2");
  await page.getByRole("button", { name: "Filter" }).click();
  await page.getByRole("cell", { name: "fleet.import" }).waitFor({ state: "detached" });
  assert.equal(await page.getByRole("cell", { name: "model.register" }).count(), 1);
});

test("an auditor gets the audit log and no error", async () => {
  page = await signIn(browser, cluster.followerUrl, await cluster.createToken("auditor"));
  await page.getByRole("cell", { name: "fleet.import" }).waitFor();
  assert.ok(await page.locator("#error-banner").isHidden());
  assert.ok(await page.locator("#audit-note").isHidden());
  await page.goto(`${cluster.followerUrl}/#/robot/robot-1`);
  await page.getByText("This link needs the role viewer").waitFor();
});

test("an unknown robot is not reported as an outage", async () => {
  await openPage("/robot/stranger");
  await page.getByText("Not found: robot 'stranger' is not in the inventory.").waitFor();
  assert.ok(await page.locator("#error-banner").isHidden());
});

test("a site is rolled back alone, by its own team or by selection", async () => {
  await cluster.startRelease("wide");
  const readRolledBackCount = async () =>
    (await cluster.runCommand("rollout", "status", "wide")).rolled_back_cohort_count;
  const teamPage = await signIn(
    browser,
    `${cluster.followerUrl}/#wide`,
    await cluster.createToken("operator", "--task", "task-0"),
  );
  await submitAction(teamPage, "Roll back");
  await teamPage.locator("#timeline").getByText("cohort rollback").waitFor();
  await teamPage.close();
  assert.equal(await readRolledBackCount(), 20);

  await openPage("wide");
  await page.locator("#map-legend").getByText("20 rolled back").waitFor();
  await page.getByRole("button", { name: "Roll back" }).click();
  await page.locator("#scope").selectOption({ label: `Only site ${MARKUP_TEXT}` });
  await page.getByRole("button", { name: "Confirm" }).click();
  await page.locator("#map-legend").getByText("160 rolled back").waitFor();
  assert.equal(await readRolledBackCount(), 160);
  await cluster.runCommand("rollout", "rollback", "wide");
});

test("a promoted rollout shows the canaries of the next one as superseded, not as rolled back", async () => {
  await cluster.startRelease("promoted");
  for (const reason of ["stage 2", "promotion"]) {
    await cluster.runCommand("rollout", "advance", "promoted", "--override", "--reason", reason);
  }
  await openPage("promoted");
  await page.locator("#map-legend").getByText("300 promoted").waitFor();
  await cluster.startRelease("next");
  await page.getByRole("link", { name: "next" }).waitFor();
  await page.waitForResponse("**/progress");
  await page.waitForResponse("**/progress");
  await waitUntilPassing(async () =>
    assert.deepEqual(await page.locator("#figures, #map-legend").allInnerTexts(), [
      "Cohorts assigned the model\n150 of 300\nRobots assigned the model\n150\nCohorts rolled back\n0",
      "■ 0 canary■ 150 promoted■ 0 on the old model for a probe or swap■ 0 rolled back■ 150 superseded■ 0 without the model",
    ]),
  );
  assert.match(await page.locator("#progress").innerText(), /^Promoted on 300 robots(?![^]*roll(ed-)?back)/);
  await cluster.runCommand("rollout", "rollback", "next");
});

test("a rollback gets through while the serving node is frozen, and frozen data is marked stale", async () => {
  await cluster.startRelease("frozen");
  const servingName = await openPage("frozen");
  const otherNames = ["node-1", "node-2", "node-3"].filter((name) => name !== servingName);
  await page.locator(".data-age").waitFor();
  await Promise.all([servingName, ...otherNames].map((name) => cluster.signalNode(name, "SIGSTOP")));
  // This cause appears only before the requests time out.
  await page.getByText(/Out of date: .*rollouts.*\(no controller has answered yet\)/).waitFor();
  assert.equal(await page.locator(".stale-status .data-age").count(), 1);
  await Promise.all(otherNames.map((name) => cluster.signalNode(name, "SIGCONT")));
  await rollBackInBrowser("frozen");
  await cluster.signalNode(servingName, "SIGCONT");
});

test("a rollback gets through while the serving node is cut off from its peers", async () => {
  await cluster.startRelease("partitioned");
  links.isolatedName = await openPage("partitioned");
  await page.locator("#cluster-summary").filter({ hasNotText: links.isolatedName }).waitFor();
  await rollBackInBrowser("partitioned");
  links.isolatedName = null;
});

test("a rollback gets through after the serving node is killed", async () => {
  await cluster.startRelease("killed");
  await cluster.signalNode(await openPage("killed"), "SIGKILL");
  await rollBackInBrowser("killed");
});
