import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { connect } from "node:net";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { launchBrowser, signIn } from "./browser.js";
import { LocalCluster, waitUntilPassing } from "./local-cluster.js";

const ROBOT_ID = "bonn-1";
const FAILED_NODE_NAMES = ["node-2", "node-3"];

const cluster = new LocalCluster();
let agent;
let browser;

before(async () => {
  await cluster.start();
  browser = await launchBrowser(cluster);
});

after(async () => {
  agent?.child.kill();
  await Promise.allSettled([agent]);
  await browser.close();
  await cluster.stop();
});

/** Starts a real agent that copies its running model to robot/active, and sends it a report every second. */
async function startRobot() {
  await cluster.startCommand("agent", "enroll", ROBOT_ID, "--directory", "robot", "--installed-model", "v1.bin");
  const config = await readFile(join(cluster.directory, "robot/agent.yaml"), "utf8");
  const hooks = JSON.stringify({
    activate: ["/bin/sh", "-c", 'cp -f "$KORU_MODEL_PATH" active'],
    safe_stop: ["/bin/true"],
  });
  await cluster.createFile("robot/agent.yaml", `${config.replace(/^hooks:.*$/m, "")}\nhooks: ${hooks}\n`);
  agent = cluster.startCommand("agent", "--directory", "robot");
  agent.catch((error) => error.killed || console.error(error.message));
  const socket = await waitUntilPassing(async () => {
    const attempt = connect(join(cluster.directory, "robot/control.sock"));
    await once(attempt, "connect");
    return attempt;
  });
  const report = JSON.stringify({ type: "report", interval_millis: 1000, working: true });
  const timer = setInterval(() => socket.write(`${report}\n`), 1000);
  socket.on("error", () => socket.destroy());
  socket.on("close", () => clearInterval(timer)).resume();
}

async function waitForModel(expectedModel) {
  await waitUntilPassing(async () =>
    assert.equal((await cluster.runCommand("robot", "list")).items[0].model, expectedModel),
  );
}

test("a robot's page names the rollback that was saved after the robot had obeyed it", async () => {
  const inventory = `robot_id,site,hardware_revision,task\n${ROBOT_ID},bonn,a,pick\nlyon-1,lyon,a,pick\n`;
  await cluster.runCommand("fleet", "import", await cluster.createFile("fleet.csv", inventory));
  await cluster.registerModels();
  await startRobot();
  await waitForModel("v1");
  await cluster.startSpec({
    name: "v2",
    model: "v2",
    shadow: true,
    stages: [{ percent: 100, require_approval: true }],
  });
  await waitForModel("v2");
  await cluster.createToken("operator");
  await cluster.runCommand("rollout", "approve", "v2", "--token-file", "operator.token");
  await cluster.runCommand("rollout", "advance", "v2", "--override", "--reason", "test");
  await cluster.runCommand("model", "register", await cluster.createFile("v3.bin", "newest"), "--name", "v3");
  await cluster.startSpec({ name: "v3", model: "v3", shadow: true, stages: [{ percent: 100 }] });
  await waitForModel("v3");

  await Promise.all(FAILED_NODE_NAMES.map((name) => cluster.signalNode(name, "SIGKILL")));
  await assert.rejects(cluster.runCommand("rollout", "rollback", "v3", "--site", "bonn"), { code: 7 });
  await waitUntilPassing(async () =>
    assert.equal(await readFile(join(cluster.directory, "robot/active"), "utf8"), "new"),
  );
  // This exceeds the timeline's margin for clock differences.
  await setTimeout(5000);
  await waitUntilPassing(() => cluster.runCommand("cluster", "start"));

  const page = await signIn(browser, `https://${cluster.addresses[0]}/#/robot/${ROBOT_ID}`, cluster.adminToken);
  await waitUntilPassing(async () => {
    const rows = await page
      .locator("#robot-timeline tr:has(td)")
      .evaluateAll((elements) => elements.map((row) => [...row.cells].slice(2).map((cell) => cell.textContent)));
    assert.deepEqual(rows.slice(0, 2), [
      ["v2", "v3", "cohort rollback by admin", ""],
      ["v3", "v3", "start by admin", ""],
    ]);
  });
  assert.deepEqual(await page.pageErrors(), []);
});
