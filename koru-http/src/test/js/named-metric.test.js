import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { launchBrowser, signIn } from "./browser.js";
import { LocalCluster } from "./local-cluster.js";

const cluster = new LocalCluster();
let browser;

before(async () => {
  await cluster.start();
  browser = await launchBrowser(cluster);
});

after(async () => {
  await browser.close();
  await cluster.stop();
});

test("a rollback for a measured value shows both arms with their baselines", { timeout: 400_000 }, async () => {
  await cluster.startSimulation({
    fleet: {
      robots: 1200,
      sites: 20,
      cohorts: 120,
      hardware_revisions: ["rev-a", "rev-b"],
      tasks: ["pick", "move", "pack"],
    },
    metrics: [{ name: "cycle_time", kind: "mean", per_robot_hour: 3600, median: 4 }],
    nuisance: { enabled: false },
    effects: [{ metrics: ["cycle_time"], factor: 1.5 }],
    rollout: { stages: [{ percent: 50, require_approval: true }, { percent: 100 }] },
    live: { warm_up: "20s", timeout: "10m", releases: ["scripted", "harmless"] },
  });
  const page = await signIn(browser, cluster.followerUrl, cluster.adminToken, {
    viewport: { width: 1280, height: 1340 },
  });
  await page.getByRole("link", { name: "release-1" }).first().click({ timeout: 120_000 });
  await page.getByRole("heading", { name: "release-1 rolled back" }).waitFor({ timeout: 240_000 });

  const row = page.locator("#evidence tr", { has: page.locator("button.bad") }).first();
  await row.waitFor();
  const [metric, , canary, control, ratio] = await row.locator("td").allInnerTexts();
  const computeChange = (cell) =>
    cell
      .split(/\s*baseline /)
      .map(Number)
      .reduce((value, baseline) => value / baseline);
  assert.equal(metric, "cycle time");
  assert.ok(
    Math.abs(computeChange(canary) / computeChange(control) - Number(ratio.slice(1))) < 0.02,
    `${canary}; ${control}; ${ratio}`,
  );
  assert.ok(await page.locator("#evidence").evaluate((panel) => panel.scrollWidth <= panel.clientWidth));
  await page.getByText("Every robot has confirmed the rollback.").waitFor({ timeout: 120_000 });
  assert.deepEqual(await page.pageErrors(), []);
});
