import { execFile } from "node:child_process";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";

export const REPOSITORY_ROOT = resolve(import.meta.dirname, "../../../..");
export const runProgram = promisify(execFile);
export const MARKUP_TEXT = "<b id=injected>text</b>";

/** Three server processes in a temporary directory, driven through the command line. */
export class LocalCluster {
  /** With `links`, the nodes reach each other through those relays. */
  constructor(links) {
    this.links = links;
  }

  async start(...initOptions) {
    this.directory = await mkdtemp(join(tmpdir(), "koru-"));
    const { cluster } = await this.runCommand("cluster", "init", ...initOptions);
    await this.links?.start(join(this.directory, ".koru"), cluster.nodes);
    await this.runCommand("cluster", "start");
    const status = await this.runCommand("cluster", "status");
    const formatAddress = ({ node }) => `${node.host}:${node.base_port}`;
    this.addresses = status.nodes.map(formatAddress);
    this.followerUrl = `https://${formatAddress(status.nodes.find(({ node }) => node.name !== status.leader))}`;
    this.leaderUrl = `https://${formatAddress(status.nodes.find(({ node }) => node.name === status.leader))}`;
    this.adminToken = (await readFile(join(this.directory, ".koru/admin.token"), "utf8")).trim();
    this.caFile = join(this.directory, ".koru/operator/node-ca.crt");
  }

  async stop() {
    this.simulation?.child.kill();
    await Promise.allSettled([this.simulation]);
    await this.runCommand("cluster", "stop");
    this.links?.stop();
    await rm(this.directory, { recursive: true });
  }

  /** Returns a promise of the output, with the process as its `child`. */
  startCommand(...commandArguments) {
    // KORU_ variables could direct the commands at another cluster.
    const env = Object.fromEntries(
      Object.entries(process.env).filter(([name]) => name === "KORU_PORT_RANGE" || !name.startsWith("KORU_")),
    );
    return runProgram(join(REPOSITORY_ROOT, "koru"), commandArguments, { cwd: this.directory, env });
  }

  async runCommand(...commandArguments) {
    return JSON.parse((await this.startCommand(...commandArguments, "--json")).stdout);
  }

  async signalNode(name, signal) {
    process.kill(Number(await readFile(join(this.directory, ".koru/nodes", name, "server.pid"), "utf8")), signal);
  }

  async createFile(name, content) {
    await writeFile(join(this.directory, name), content);
    return join(this.directory, name);
  }

  /** Connects a simulated fleet, which starts the rollout "release-1". Returns the simulator's process. */
  async startSimulation(scenario) {
    const scenarioFile = await this.createFile("scenario.yaml", JSON.stringify(scenario));
    this.simulation = this.startCommand("sim", "run", scenarioFile, "--cluster-directory", ".koru");
    this.simulation.catch((error) => error.killed || console.error(error.message));
    return this.simulation.child;
  }

  createToken(role, ...options) {
    return this.createNamedToken(role, role, ...options);
  }

  async createNamedToken(name, role, ...options) {
    await this.runCommand("token", "create", name, "--role", role, "--secret-file", `${name}.token`, ...options);
    return readFile(join(this.directory, `${name}.token`), "utf8");
  }

  /** Registers the known-good model "v1" and the candidate "v2". */
  async registerModels() {
    await this.runCommand("model", "register", await this.createFile("v1.bin", "old"), "--name", "v1", "--known-good");
    await this.runCommand(
      "model",
      "register",
      await this.createFile("v2.bin", "new"),
      "--name",
      "v2",
      "--label",
      `ticket=${MARKUP_TEXT}`,
    );
  }

  /** Starts the rollout "picker" on one-robot cohorts, 150 to a site. No agent is connected. */
  async startRollout(cohortCount) {
    const rows = Array.from(
      { length: cohortCount },
      (_, index) =>
        `robot-${index},${index < 150 ? MARKUP_TEXT : `site-${Math.floor(index / 150)}`},rev-${index % 10},task-${Math.floor(index / 10) % 15}\n`,
    );
    await this.runCommand(
      "fleet",
      "import",
      await this.createFile("fleet.csv", `robot_id,site,hardware_revision,task\n${rows.join("")}`),
    );
    await this.registerModels();
    return this.startSpec({
      name: "picker",
      model: "v2",
      stages: [{ percent: 1, require_approval: true }, { percent: 100 }],
    });
  }

  /** Registers a new model and starts a rollout of it, both named `name`. */
  async startRelease(name) {
    await this.runCommand("model", "register", await this.createFile("model.bin", name), "--name", name);
    return this.startSpec({ name, model: name, stages: [{ percent: 50 }, { percent: 100 }] });
  }

  async startSpec(spec) {
    const file = await this.createFile("rollout.yaml", JSON.stringify(spec));
    return this.runCommand("rollout", "start", file);
  }
}

/** Repeats `assertion` until it passes, and rethrows its failure after a minute. */
export async function waitUntilPassing(assertion) {
  const deadline = performance.now() + 60_000;
  for (;;) {
    try {
      return await assertion();
    } catch (error) {
      if (performance.now() > deadline) {
        throw error;
      }
      await setTimeout(250);
    }
  }
}
