import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:net";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { LocalCluster, REPOSITORY_ROOT, waitUntilPassing } from "./local-cluster.js";

const MONITORING_DIRECTORY = join(REPOSITORY_ROOT, "packaging/monitoring");

const cluster = new LocalCluster();
let prometheus;
let prometheusAddress;

before(async () => {
  await cluster.start();
  await cluster.startSimulation({
    fleet: { robots: 200, sites: 3, cohorts: 12 },
    rates: { per_robot_hour: 40 },
    nuisance: { enabled: false },
    rollout: { stages: [{ percent: 25, require_approval: true }, { percent: 100 }] },
    live: { warm_up: "2s", timeout: "10m" },
  });
  const config = {
    global: { scrape_interval: "2s", evaluation_interval: "1s" },
    rule_files: [join(MONITORING_DIRECTORY, "alerts.yaml")],
    scrape_configs: [
      {
        job_name: "koru",
        scheme: "https",
        tls_config: { ca_file: cluster.caFile },
        static_configs: [{ targets: cluster.addresses }],
      },
    ],
  };
  const configFile = await cluster.createFile("prometheus.yml", JSON.stringify(config));
  prometheusAddress = `127.0.0.1:${await findFreePort()}`;
  prometheus = spawn(
    "prometheus",
    [`--config.file=${configFile}`, "--storage.tsdb.path=metrics", `--web.listen-address=${prometheusAddress}`],
    {
      cwd: cluster.directory,
      stdio: "ignore",
    },
  );
  await once(prometheus, "spawn");
});

after(async () => {
  if (prometheus?.kill()) {
    await once(prometheus, "exit");
  }
  await cluster.stop();
});

async function findFreePort() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address();
  await once(server.close(), "close");
  return port;
}

async function callPrometheus(path) {
  const response = await (await fetch(`http://${prometheusAddress}/api/v1/${path}`)).json();
  assert.equal(response.status, "success", response.error);
  return response.data;
}

async function evaluateQuery(query) {
  return (await callPrometheus(`query?${new URLSearchParams({ query })}`)).result;
}

function waitForSeries(query) {
  return waitUntilPassing(async () => assert.notEqual((await evaluateQuery(query)).length, 0, `no series: ${query}`));
}

test("every Grafana query returns series, and every panel shows activity", async () => {
  const { panels } = JSON.parse(await readFile(join(MONITORING_DIRECTORY, "grafana.json"), "utf8"));
  for (const { title, targets } of panels) {
    // The test ends before the first segment is sealed.
    const lowerBound = title === "Sealed report segments" ? ">= 0" : "> 0";
    await waitForSeries(`(${targets[0].expr}) ${lowerBound} < +Inf`);
    await Promise.all(targets.map(({ expr }) => waitForSeries(expr)));
  }
});

test("every alert rule evaluates, and names only metrics that the servers export", async () => {
  const { groups } = await callPrometheus("rules");
  for (const rule of groups[0].rules) {
    assert.equal(rule.health, "ok", rule.name);
    await Promise.all(rule.query.match(/(koru|disk)[_:]\w+|\bup\b/g).map(waitForSeries));
  }
});

test("alerts follow a pending approval, a rollback and an outage", async () => {
  await waitForSeries('ALERTS{alertname="KoruApprovalPending"}');
  assert.deepEqual(await evaluateQuery('ALERTS{alertname=~"KoruRollback|KoruNoLeader",alertstate="firing"}'), []);
  await cluster.runCommand("rollout", "rollback", "release-1");
  await waitForSeries('ALERTS{alertname="KoruRollback",alertstate="firing"}');
  cluster.simulation.child.kill();
  await waitForSeries('ALERTS{alertname="KoruSiteOffline"}');
  await cluster.runCommand("cluster", "stop");
  await waitForSeries('ALERTS{alertname="KoruNoLeader",alertstate="firing"}');
  await waitForSeries('ALERTS{alertname="KoruNodeDown"}');
  await waitForSeries('ALERTS{alertname="KoruPartitionWithoutLeader",alertstate="firing"}');
});
