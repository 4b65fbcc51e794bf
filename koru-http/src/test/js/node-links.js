import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { connect, createServer } from "node:net";
import { join } from "node:path";

const PORTS_PER_NODE = 10;

/** Relays all traffic between the nodes of a cluster that has not started yet, so that a test can partition them. */
export class NodeLinks {
  /** The name of the node whose traffic is discarded in both directions, without closing any connection. */
  isolatedName = null;
  #servers = [];

  async start(clusterDirectory, nodes) {
    for (const [index, source] of nodes.entries()) {
      const host = `127.0.1.${index + 1}`;
      const peers = nodes.filter((node) => node !== source);
      for (const peer of peers) {
        for (let port = peer.base_port; port < peer.base_port + PORTS_PER_NODE; port++) {
          await this.#relayPort(host, port, [source.name, peer.name]);
        }
      }
      const file = join(clusterDirectory, "nodes", source.name, "node.yaml");
      const overrides = JSON.stringify(peers.map(({ name, base_port }) => ({ name, host, base_port })));
      await writeFile(
        file,
        (await readFile(file, "utf8")).replace("address_overrides: []", `address_overrides: ${overrides}`),
      );
    }
  }

  stop() {
    this.#servers.forEach((server) => server.close());
  }

  async #relayPort(host, port, nodeNames) {
    const server = createServer({ noDelay: true }, (incoming) => {
      const outgoing = connect({ host: "127.0.0.1", port, noDelay: true });
      for (const [from, to] of [
        [incoming, outgoing],
        [outgoing, incoming],
      ]) {
        from.on("data", (data) => nodeNames.includes(this.isolatedName) || to.write(data));
        from.on("error", () => to.destroy()).on("close", () => to.end());
      }
    }).listen(port, host);
    this.#servers.push(server);
    await once(server, "listening");
  }
}
