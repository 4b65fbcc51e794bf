import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { launchBrowser, signIn } from "./browser.js";
import { LocalCluster, waitUntilPassing } from "./local-cluster.js";

const INCIDENT_COUNT = 1000;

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

/** Returns the ratios of the chart's canary line, oldest first. */
async function readCanaryRatios(page) {
  const { line, gridLines, axisLabels } = await page.locator("#chart svg").evaluate((chart) => ({
    line: chart.querySelector(".series.active").getAttribute("d"),
    gridLines: [...chart.querySelectorAll(".grid")].map((path) => path.getAttribute("d")).join(""),
    axisLabels: [...chart.querySelectorAll("text")].map((label) => label.textContent),
  }));
  const parseHeights = (path) => [...path.matchAll(/,([\d.]+)H/g)].map((match) => Number(match[1]));
  const [bottom, , top] = parseHeights(gridLines);
  return parseHeights(line).map((y) => (Number(axisLabels[2].slice(1)) * (bottom - y)) / (bottom - top));
}

test("the chart shows the reported events that the debounce drops", { timeout: 400_000 }, async () => {
  await cluster.startSimulation({
    fleet: { robots: 240, sites: 4, cohorts: 24, hardware_revisions: ["rev-a", "rev-b"], tasks: ["a", "b", "c"] },
    rates: { per_robot_hour: 6 },
    nuisance: { enabled: false },
    rollout: { stages: [{ percent: 50, require_approval: true }, { percent: 100 }] },
    live: { warm_up: "2s", timeout: "10m" },
  });
  const page = await signIn(browser, cluster.followerUrl, cluster.adminToken);
  await page.locator("#chart svg").waitFor({ timeout: 120_000 });
  await page.locator(`#evidence button[value*='"takeover","fleet"']`).click();
  const { model_name } = await cluster.runCommand("rollout", "status", "release-1");
  const canary = await waitUntilPassing(async () => {
    const { items } = await cluster.runCommand("robot", "list");
    return items.find(({ model }) => model === model_name) ?? assert.fail("no robot runs the candidate");
  });
  const time = new Date().toISOString();
  const rows = Array.from(
    { length: INCIDENT_COUNT },
    (_, index) => `${canary.robot_id},takeover,${time},key-${index}\n`,
  );
  const file = await cluster.createFile("incidents.csv", `robot_id,metric,time,idempotency_key\n${rows.join("")}`);
  await cluster.runCommand("report", "post-incidents", file);
  await waitUntilPassing(async () => {
    // The canaries usually have 0.2 events per second, and a point covers at most 14 s before the test's timeout.
    const ratios = await readCanaryRatios(page);
    assert.ok(Math.max(...ratios) > INCIDENT_COUNT / 10, ratios.join(" "));
  });
  const { stdout: explanation } = await cluster.startCommand("rollout", "explain", "release-1");
  assert.match(explanation, new RegExp(`Worst robots for takeover in fleet.*\n.*${canary.robot_id}`));

  await page.setViewportSize({ width: 320, height: 800 });
  const legend = await page.locator("#chart").getByText("each against its baseline").boundingBox();
  assert.ok(legend.x + legend.width <= 320, `the legend ends at ${legend.x + legend.width} px`);
  assert.match(await page.locator("#chart svg").textContent(), /\d\d:\d\d:\d\d [A-Z]{3}/);
  assert.deepEqual(await page.pageErrors(), []);
});
