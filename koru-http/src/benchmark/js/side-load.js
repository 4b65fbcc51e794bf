import { rm, truncate } from "node:fs/promises";
import { constants, setPriority } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";

const DURATION_MILLIS = 60_000;
const EXPORT_COUNT = 8;
const POLLER_COUNT = 50;
const UPLOAD_BYTES = 2 ** 30;

/** Returns the freshness of evidence without other load, and then during exports, dashboard polls and an upload. */
export async function measureSideLoad(cluster, client, rollout) {
  const idle = await measureFreshness(client, () => setTimeout(DURATION_MILLIS / 2));
  const modelFile = await cluster.createFile("large.bin", "");
  await truncate(modelFile, UPLOAD_BYTES);
  const deadline = performance.now() + DURATION_MILLIS;
  const outcomeCounts = {};
  const repeatUntilDeadline = async (name, task) => {
    while (performance.now() < deadline) {
      const [{ status }] = await Promise.allSettled([task(), setTimeout(1000)]);
      outcomeCounts[`${name} ${status}`] = (outcomeCounts[`${name} ${status}`] ?? 0) + 1;
    }
  };
  const exportReports = async (index) => {
    const command = cluster.startCommand("report", "export", `export-${index}.csv`);
    // Real clients do not compete with the servers for processors.
    setPriority(command.child.pid, constants.priority.PRIORITY_LOW);
    const timer = globalThis.setTimeout(() => command.child.kill(), deadline - performance.now());
    await command.catch((error) => error.killed || Promise.reject(error)).finally(() => clearTimeout(timer));
    await rm(join(cluster.directory, `export-${index}.csv`), { force: true });
  };
  const polledPaths = [
    "cluster",
    "rollouts",
    "fleet",
    `rollouts/${rollout}/explanation`,
    `rollouts/${rollout}/progress`,
  ];
  const loaded = await measureFreshness(client, () =>
    Promise.all([
      client.timeCommand("1 GiB upload under load", "model", "register", modelFile, "--name", "large"),
      ...Array.from({ length: EXPORT_COUNT }, (_, index) => repeatUntilDeadline("exports", () => exportReports(index))),
      ...Array(POLLER_COUNT)
        .fill(polledPaths)
        .flat()
        .map((path) => repeatUntilDeadline("polls", () => client.timeRequest(`${path} under load`, path))),
    ]),
  );
  return `Idle: ${idle}\nWith side load: ${loaded}; ${JSON.stringify(outcomeCounts)}`;
}

async function measureFreshness(client, load) {
  const before = await readFreshnessBuckets(client);
  const initialEpoch = (await client.callApi("cluster")).stamp.epoch;
  await load();
  const counts = [...(await readFreshnessBuckets(client))].map(([bound, count]) => [bound, count - before.get(bound)]);
  const [bound] = counts.find(([, count]) => count >= 0.99 * counts.at(-1)[1]);
  return `freshness p99 of at most ${bound} s over ${counts.at(-1)[1]} samples, ${(await client.callApi("cluster")).stamp.epoch - initialEpoch} elections`;
}

/** Returns the cumulative counts by ascending upper bound, summed over the nodes. */
async function readFreshnessBuckets(client) {
  const counts = new Map();
  for (const [, bound, count] of (await client.scrapeMetrics()).matchAll(
    /^koru_ingest_summary_freshness_seconds_bucket\{.*le="(.+)"\} (\S+)$/gm,
  )) {
    counts.set(bound, (counts.get(bound) ?? 0) + Number(count));
  }
  return counts;
}
