import assert from "node:assert/strict";
import { readFile, rm } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { launchBrowser, signIn } from "./browser.js";
import { LocalCluster, waitUntilPassing } from "./local-cluster.js";

const ROBOT_COUNT = 600;
const HOURLY_TAKEOVER_COUNT = 5;

const cluster = new LocalCluster();
let browser;
let page;

before(async () => {
  await cluster.start();
  browser = await launchBrowser(cluster);
  await cluster.startSimulation({
    fleet: { robots: ROBOT_COUNT, sites: 20, cohorts: 120 },
    rates: { by_metric: { takeover: HOURLY_TAKEOVER_COUNT } },
    nuisance: { enabled: false },
    // A rise on both models, so that the probe lasts.
    scripted_nuisance: [{ metrics: ["takeover"], factor: 7, stage: 2, onset: "50s" }],
    rollout: { stages: [{ percent: 50 }, { percent: 100 }] },
    live: {
      warm_up: "2s",
      start_stage: 2,
      timeout: "10m",
      until: "actions",
      actions: [{ kind: "advance" }, { kind: "wait", duration: "9m" }],
    },
  });
  page = await signIn(browser, cluster.followerUrl, cluster.adminToken, { viewport: { width: 1280, height: 1500 } });
});

after(async () => {
  await browser.close();
  await cluster.stop();
});

async function readFigure(label) {
  const text = await page.locator("#figures > *", { hasText: label }).innerText();
  return Number(text.match(/\d+/)[0]);
}

async function readLegendCount(state) {
  return Number((await page.locator("#map-legend").innerText()).match(new RegExp(`(\\d+) ${state}`))[1]);
}

test("the map and the counts follow a probe", { timeout: 400_000 }, async () => {
  await page.getByText("Cohorts on the old model for a probe or swap").waitFor({ timeout: 300_000 });
  await waitUntilPassing(async () => {
    const oldArmCount = await readFigure("Cohorts on the old model");
    assert.equal(await readLegendCount("on the old model for a probe or swap"), oldArmCount);
    assert.equal(await readLegendCount("promoted"), 120 - oldArmCount);
    assert.equal(await readFigure("Cohorts assigned the model"), 120 - oldArmCount);
    assert.ok((await readFigure("Robots assigned the model")) <= ROBOT_COUNT - oldArmCount);
  });
});

test("a probe's decision names its metric, scope and numbers", async () => {
  await page
    .locator("#timeline li", { hasText: "probe start" })
    .getByText(/^takeover in .+: canaries \d+.* in .+, controls /)
    .first()
    .waitFor();
  const { items } = await cluster.runCommand("audit", "--action", "rollout.probe");
  assert.ok(
    items.some(({ detail }) => /^Metric takeover in .+: /.test(detail)),
    JSON.stringify(items),
  );
});

/** Returns, for each arm, the takeovers that each point of the fleet's chart implies and those that an export has. */
async function readChartedAndExportedCounts() {
  const { evidence } = await cluster.runCommand("rollout", "explain", "release-1");
  const { series } = evidence.find(({ metric, scope }) => metric === "takeover" && scope === "fleet");
  const { model_digest } = await cluster.runCommand("rollout", "status", "release-1");
  const exportFile = join(cluster.directory, "reports.jsonl");
  await rm(exportFile, { force: true });
  await cluster.runCommand("report", "export", exportFile, "--from", series[0].start_at);
  const reports = (await readFile(exportFile, "utf8"))
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line))
    .map((row) => ({ ...row, time: Date.parse(row.received_at) - row.age_millis }));
  return ["canary_ratio", "control_ratio"].map((field) => {
    const armReports = reports.filter(
      ({ model_id }) => model_digest.startsWith(model_id) === (field === "canary_ratio"),
    );
    const points = series
      .filter((point) => point[field] !== null)
      .map((point) => {
        const [start, end] = [point.start_at, point.end_at].map(Date.parse);
        const rows = armReports.filter(({ time }) => time >= start && time < end);
        const workingHours = sumValues(rows, (row) => (row.working ? row.interval_millis : 0)) / 3_600_000;
        return {
          startAt: point.start_at,
          workingHours,
          impliedCount: point[field] * HOURLY_TAKEOVER_COUNT * workingHours,
          eventCount: sumValues(rows, (row) => row.events.takeovers),
        };
      });
    return { field, points, exportedCount: sumValues(points, (point) => point.eventCount) };
  });
}

function sumValues(items, getValue) {
  return items.reduce((sum, item) => sum + getValue(item), 0);
}

test("the chart agrees with an export across the promotion and the probe", { timeout: 300_000 }, async () => {
  // The first probe can have a small scope, so the old model's events take a varying time to accumulate.
  let arms;
  do {
    await setTimeout(30_000);
    arms = await readChartedAndExportedCounts();
  } while (arms.some(({ exportedCount }) => exportedCount <= 20));
  for (const { field, points, exportedCount } of arms) {
    for (const { startAt, workingHours, impliedCount, eventCount } of points) {
      assert.ok(workingHours > 0, `${field} has a line without robots from ${startAt}`);
      // The gate gets a report about a second later, which can move it to the next point.
      assert.ok(
        Math.abs(impliedCount - eventCount) <= 0.3 * eventCount + 6,
        `${field} implies ${impliedCount} takeovers from ${startAt}, and the export has ${eventCount}`,
      );
    }
    const chartedCount = sumValues(points, (point) => point.impliedCount);
    assert.ok(Math.abs(chartedCount / exportedCount - 1) < 0.3, `${field}: ${chartedCount} for ${exportedCount}`);
  }
});

test("a chart marks only the decisions of its test, its cohorts and the whole rollout", async () => {
  const labels = await page.evaluate(async () => {
    const { selectDecisions } = await import("./chart.js");
    const createTest = (metric, site) => ({ metric, scope: "cohort", scope_name: `${site}/a/pick` });
    const cohorts = ["bonn", "oslo"].map((site, id) => ({ id, site, hardware_revision: "a", task: "pick" }));
    const decisions = [
      ["own probe", "probe_start", createTest("takeover", "bonn"), [0]],
      ["other cohort's probe", "probe_clear", createTest("takeover", "oslo"), [1]],
      ["other metric's probe", "probe_clear", createTest("stuck", "bonn"), [0]],
      ["other cohort's rollback", "cohort_rollback", createTest("takeover", "oslo"), [1]],
      ["own rollback", "cohort_rollback", createTest("stuck", "bonn"), [0]],
      ["whole rollback", "rollback", createTest("stuck", "oslo"), [0, 1]],
    ].map(([reason, kind, evidence, cohort_ids]) => ({ reason, kind, evidence: [evidence], cohort_ids }));
    return selectDecisions(createTest("takeover", "bonn"), decisions, cohorts).map(({ reason }) => reason);
  });
  assert.deepEqual(labels, ["own probe", "own rollback", "whole rollback"]);
});

test("a later rollout supersedes the promoted one", { timeout: 200_000 }, async () => {
  await cluster.startRelease("next");
  await cluster.runCommand("rollout", "advance", "next", "--override", "--reason", "test");
  await page.locator("#rollout-title").getByText("superseded").waitFor();
  await waitUntilPassing(async () => assert.equal(await readLegendCount("superseded"), 120));
  assert.equal(await readFigure("Robots assigned the model"), 0);
  assert.deepEqual(await page.pageErrors(), []);
});
