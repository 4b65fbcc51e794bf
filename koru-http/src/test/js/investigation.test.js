import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { after, before, test } from "node:test";
import { launchBrowser, signIn } from "./browser.js";
import { LocalCluster } from "./local-cluster.js";

const SITE = "site-007";
const ONSET_SECONDS = 40;

const cluster = new LocalCluster();
const receiver = createServer();
let browser;

before(async () => {
  await cluster.start();
  browser = await launchBrowser(cluster);
  await once(receiver.listen(0, "127.0.0.1"), "listening");
});

after(async () => {
  receiver.close();
  await browser.close();
  await cluster.stop();
});

test("a notification leads to the harmed robots and the onset", { timeout: 300_000 }, async () => {
  const url = `http://127.0.0.1:${receiver.address().port}`;
  await cluster.runCommand(
    "webhook",
    "create",
    "pager",
    "--url",
    url,
    "--events",
    "urgent,probe_start",
    "--secret-file",
    "secret",
  );
  await cluster.startSimulation({
    fleet: {
      robots: 1200,
      sites: 20,
      cohorts: 120,
      hardware_revisions: ["rev-a", "rev-b"],
      tasks: ["bin-pick", "tote-move", "pack"],
    },
    rates: { per_robot_hour: 0.2 },
    nuisance: { enabled: false },
    // The harm is extreme only so that the gate finds it within seconds.
    effects: [{ scope: "site", name: SITE, factor: 2000, onset: `${ONSET_SECONDS}s` }],
    rollout: { stages: [{ percent: 50, require_approval: true }, { percent: 100 }] },
    live: { warm_up: "2s", timeout: "10m" },
  });
  const notification = once(receiver, "request");
  const healthyPage = await signIn(browser, cluster.followerUrl, cluster.adminToken);
  await healthyPage.locator("#chart svg").waitFor({ timeout: 120_000 });
  assert.doesNotMatch(await healthyPage.locator("#finding").innerText(), /onset|Worst cohorts/, "before the harm");
  await healthyPage.close();
  const [request, response] = await notification;
  const event = await json(request);
  response.end();
  assert.match(event.summary, new RegExp(`takeover is worse on the candidate in site ${SITE}: .* Since about `));

  const page = await signIn(browser, event.url, cluster.adminToken, { viewport: { width: 1280, height: 1340 } });
  await page.locator("#worst-robots").getByText(SITE).first().waitFor();
  await page.locator("#chart text").getByText("onset").waitFor();
  await page.locator("#progress:not(:empty)").waitFor();
  assert.equal(
    await page.locator("#worst-robots tr", { hasNotText: SITE }).count(),
    1,
    "only the header names no harmed cohort",
  );

  assert.match(await page.locator("#worst-cohorts a").first().innerText(), new RegExp(`^${SITE}/`));
  assert.equal(await page.locator("#evidence button").first().getAttribute("class"), "link bad");
  assert.ok(await page.locator("#evidence").evaluate((panel) => panel.scrollWidth <= panel.clientWidth));
  const { started_at } = await cluster.runCommand("rollout", "status", event.decision.rollout);
  const estimatedOnsetSeconds = (Date.parse(event.decision.evidence[0].onset_at) - Date.parse(started_at)) / 1000;
  assert.ok(Math.abs(estimatedOnsetSeconds - ONSET_SECONDS) < 20, `onset after ${estimatedOnsetSeconds} s`);

  await page.locator("#worst-robots a").first().click();
  await page
    .locator("#robot-timeline")
    .getByRole("row", { name: /release-1 start by admin/ })
    .waitFor();
  await page
    .locator("#robot-status")
    .getByRole("link", { name: `${SITE}/` })
    .click();
  await page.getByRole("heading", { name: `robots of ${SITE}/` }).waitFor();
  await page.getByRole("link", { name: "Fleet", exact: true }).click();
  await page.getByRole("heading", { name: "1,200 robots" }).waitFor();
  await page.getByLabel("Filter rows").fill(SITE);
  await page.locator("#fleet-counts").getByRole("link", { name: SITE }).waitFor();
  assert.equal(await page.locator("#fleet-counts a").count(), 1);
  assert.deepEqual(await page.pageErrors(), []);
});
