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

test("each page shows the models of its component", async () => {
  await cluster.startRollout(20);
  for (const [name, ...options] of [["grip-1", "--known-good"], ["grip-2"]]) {
    const file = await cluster.createFile(`${name}.bin`, name);
    await cluster.runCommand("model", "register", file, "--name", name, "--component", "grasping", ...options);
  }
  await cluster.startSpec({ name: "grip", model: "grip-2", stages: [{ percent: 50 }, { percent: 100 }] });
  const page = await signIn(browser, cluster.leaderUrl, cluster.adminToken);

  await page.getByText("Model grip-2 of component grasping").waitFor();
  await page.goto(`${cluster.leaderUrl}/#/fleet`);
  await page.locator("#robots").getByText("grasping: grip-2").first().waitFor();
  await page.getByLabel("Component").selectOption("grasping");
  await page.locator("#robots").getByText("grip-2", { exact: true }).first().waitFor();
  assert.equal(await page.locator("#robots").getByText("v1", { exact: true }).count(), 0);
  await page.goto(`${cluster.leaderUrl}/#/robot/robot-0`);
  await page.getByRole("heading", { name: "Component grasping" }).waitFor();
});
