import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { after, before, test } from "node:test";
import generateTypes, { astToString } from "openapi-typescript";
import { launchBrowser, signIn, submitAction } from "./browser.js";
import { LocalCluster, MARKUP_TEXT, runProgram } from "./local-cluster.js";

const COHORT_COUNT = 60_000;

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

function openDashboard(token) {
  return signIn(browser, cluster.followerUrl, token);
}

async function confirmAction(page, buttonName, reason) {
  await submitAction(page, buttonName, reason);
  const error = page.locator("#confirmation-error");
  await page
    .locator("#timeline")
    .getByText(reason)
    .or(error.filter({ hasText: /./ }))
    .waitFor();
  assert.equal(await error.textContent(), "");
}

test("the modules type-check against the served OpenAPI document", async () => {
  const page = await browser.newPage();
  const document = await (await page.goto(`${cluster.followerUrl}/openapi.json`)).json();
  await writeFile(
    "target/api-types.d.ts",
    astToString(await generateTypes(document, { rootTypes: true, rootTypesNoSchemaPrefix: true })),
  );
  await runProgram("node_modules/.bin/tsc").catch((error) => assert.fail(error.stdout));
});

test("an unknown token returns to the sign-in form", async () => {
  const page = await openDashboard("unknown");
  await page.getByText("Not signed in: the bearer token is missing, unknown, expired or revoked").waitFor();
  assert.ok(await page.getByLabel("API token").isVisible());
});

test("a rollout to 60,000 cohorts, through a follower", async (context) => {
  const page = await openDashboard(await cluster.createToken("operator"));
  await page.getByText("None yet").waitFor();
  const rollout = await cluster.startRollout(COHORT_COUNT);

  await context.test("the map shows every cohort, and names stay text", async () => {
    const countDrawnCohorts = async () =>
      (await page.locator("#map-legend").innerText())
        .match(/[\d,]+/g)
        .reduce((sum, count) => sum + Number(count.replace(",", "")), 0);
    await page.locator("#map-legend").getByText(` ${rollout.canary_cohort_count} canary`).waitFor();
    assert.equal(await countDrawnCohorts(), COHORT_COUNT);
    await page.locator("#model-labels").getByText(`ticket=${MARKUP_TEXT}`).waitFor();
    await page.locator("#map").click({ position: { x: 1, y: 1 } });
    await page.locator("#map-detail").getByText(MARKUP_TEXT).waitFor();
    assert.equal(await countDrawnCohorts(), 150);
    await page.getByLabel("Filter cohorts").fill("canary");
    assert.equal(await countDrawnCohorts(), rollout.canary_cohort_count);
    await page.getByLabel("Filter cohorts").clear();
  });

  await context.test("a viewer has no action buttons", async () => {
    const viewerPage = await openDashboard(await cluster.createToken("viewer"));
    await viewerPage.getByRole("heading", { name: "picker running" }).waitFor();
    await viewerPage.locator("#identity").getByText("(viewer)").waitFor();
    assert.equal(await viewerPage.locator("#actions").getByRole("button").count(), 0);
    await viewerPage.close();
  });

  await context.test("an operator pauses, resumes, approves and rolls back", async () => {
    await confirmAction(page, "Pause", "shift change");
    // The approval must name the revision that the resume produced, even before the next status poll.
    await page.getByRole("button", { name: "Resume" }).waitFor();
    await page.route("**/v1/rollouts", (route) => route.abort());
    await confirmAction(page, "Resume", "shift started");
    await confirmAction(page, "Approve stage", "reviewed");
    await page.unrouteAll();
    await confirmAction(page, "Roll back", MARKUP_TEXT);
    const { items } = await cluster.runCommand("rollout", "history", "picker");
    assert.deepEqual(
      items.filter(({ actor }) => actor === "operator").map(({ kind }) => kind),
      ["pause", "resume", "approve", "rollback"],
    );
    await page.locator("#map-legend").getByText(` ${rollout.canary_cohort_count} rolled back`).waitFor();
    assert.equal(await page.locator("#injected").count(), 0);
    await page.locator("#progress tr").nth(rollout.canary_robot_count).waitFor();
  });

  await context.test("an outage marks the data as out of date", async () => {
    await cluster.runCommand("cluster", "stop");
    await page.getByText(/Out of date: .*rollouts/).waitFor();
    assert.deepEqual(await page.pageErrors(), []);
  });
});
