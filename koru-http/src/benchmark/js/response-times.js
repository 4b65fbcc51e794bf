import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";
import { parseArgs } from "node:util";
import { LocalCluster } from "../../test/js/local-cluster.js";
import { COHORT_COUNT, formatHistory, formatInventory, ROBOT_COUNT } from "./inputs.js";
import { measureSideLoad } from "./side-load.js";
import { TimedClient } from "./timed-client.js";

/** The name that the simulator gives its first rollout. */
const ROLLOUT = "release-1";
const WIDEST_GATED_STAGE = 3;
const ACTIVATION_MILLIS = 20_000;

const { values: options } = parseArgs({
  options: {
    robots: { type: "string", default: "42000" },
    "skip-browser": { type: "boolean" },
    "skip-side-load": { type: "boolean" },
    "skip-inventory": { type: "boolean" },
  },
});

async function repeatCall(count, call) {
  for (let index = 0; index < count; index++) {
    await call();
  }
}

/** The dashboard comes first, so that no earlier query has warmed up the servers for it. */
async function measureQueries(client) {
  const [robot] = (await client.callApi("robots?cohort_id=0")).items;
  const robotId = encodeURIComponent(robot.robot_id);
  const panelsByPage = {
    [ROLLOUT]: ["cluster", "figures", "evidence", "timeline", "progress", "map-legend"],
    "/fleet": ["fleet-counts", "robots"],
    [`/robot/${robotId}`]: ["robot-status"],
    "/audit": ["audit-entries"],
  };
  await repeatCall(options["skip-browser"] ? 0 : 5, async () => {
    for (const [fragment, panelIds] of Object.entries(panelsByPage)) {
      await client.timePage(fragment, panelIds);
    }
  });
  for (const verb of ["status", "explain"]) {
    await repeatCall(5, () => client.timeCommand(verb, "rollout", verb, ROLLOUT));
  }
  const rolloutPaths = ["", "/explanation", "/progress", "/robots"].map((suffix) => `rollouts/${ROLLOUT}${suffix}`);
  const [{ site }] = (await client.callApi("cohorts")).items;
  for (const path of [
    ...rolloutPaths,
    `decisions?rollout=${ROLLOUT}`,
    "cohorts",
    "fleet/live",
    `fleet/live?site=${encodeURIComponent(site)}`,
    "fleet/live/robots",
    "fleet/live/robots?state=stuck",
    `fleet/timeline?robot_id=${robotId}`,
    "audit?actor=gate",
  ]) {
    await repeatCall(51, () => client.timeRequest(path, path));
  }
}

async function measureConnectedFleet(cluster, client) {
  const scenario = {
    fleet: { robots: Number(options.robots), site_size_sigma: 0.6, cohort_size_sigma: 0.6 },
    live: { warm_up: "2s", start_stage: WIDEST_GATED_STAGE, timeout: "10m" },
  };
  const simulator = await cluster.startSimulation(scenario);
  simulator.stderr.pipe(process.stderr);
  while (!(await client.callApi("decisions")).items.some(({ stage }) => stage === WIDEST_GATED_STAGE)) {
    assert.equal(simulator.exitCode ?? simulator.signalCode, null, "the simulator exited");
    await setTimeout(2000);
  }
  await setTimeout(ACTIVATION_MILLIS);
  await measureQueries(client);
  const sideLoad = options["skip-side-load"] ? "" : await measureSideLoad(cluster, client, ROLLOUT);
  assert.equal((await client.callApi(`rollouts/${ROLLOUT}`)).state, "running");
  const { nodes } = await client.callApi("cluster");
  return `${nodes.reduce((sum, node) => sum + node.connected_robot_count, 0)} connected robots\n${sideLoad}`;
}

async function measureLargeInventory(cluster, client) {
  const getEpoch = async () => (await client.callApi("cluster")).stamp.epoch;
  const initialEpoch = await getEpoch();
  await client.timeCommand("import", "fleet", "import", await cluster.createFile("fleet.csv", formatInventory(0)));
  assert.equal((await client.callApi("fleet")).robot_count, ROBOT_COUNT);
  const historyFile = await cluster.createFile("history.csv", formatHistory());
  await client.timeCommand("import-history", "fleet", "import-history", historyFile);
  await cluster.registerModels();
  const specFile = await cluster.createFile("rollout.yaml", JSON.stringify({ name: ROLLOUT, model: "v2" }));
  await client.timeCommand("start", "rollout", "start", specFile);
  await measureQueries(client);
  await measureDecisionsDuringImport(client, await cluster.createFile("moved.csv", formatInventory(1)));
  await client.timeRequest("rollback", `rollouts/${ROLLOUT}/rollback`, "POST");
  return `${ROBOT_COUNT} offline robots in ${COHORT_COUNT} cohorts, ${(await getEpoch()) - initialEpoch} elections`;
}

async function measureDecisionsDuringImport(client, inventoryFile) {
  let isImporting = true;
  const saveDecisions = async () => {
    while (isImporting) {
      for (const action of ["pause", "resume"]) {
        await client.timeRequest("decision during an import", `rollouts/${ROLLOUT}/${action}`, "POST");
        await setTimeout(20);
      }
    }
  };
  await Promise.all([
    saveDecisions(),
    client
      .timeCommand("import that moves every robot", "fleet", "import", inventoryFile)
      .finally(() => (isImporting = false)),
  ]);
}

async function runOnNewCluster(measure, ...initOptions) {
  const cluster = new LocalCluster();
  try {
    await cluster.start(...initOptions);
    const client = new TimedClient(cluster);
    return `${await measure(cluster, client)}\n${client.formatResults()}`;
  } finally {
    await cluster.stop();
  }
}

const results = [
  await runOnNewCluster(measureConnectedFleet, "--extra-gateways", "1"),
  options["skip-inventory"] ? "" : await runOnNewCluster(measureLargeInventory),
];
console.log(`Milliseconds: first / median / worst\n${results.join("\n")}`);
