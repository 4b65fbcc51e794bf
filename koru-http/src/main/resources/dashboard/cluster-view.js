/** @import {ClusterStatus} from "api-types" */
import { addOrigins, fetchForView } from "./api.js";
import { createElement, createTable, setContent } from "./dom.js";
import { formatAge, formatCount } from "./format.js";

import { startPolling } from "./poller.js";

/** @param {AbortSignal} signal */
export function pollCluster(signal) {
  const refresh = async () => {
    /** @type {ClusterStatus} */
    const cluster = await fetchForView("cluster", signal);
    addOrigins(
      cluster.nodes
        .filter(({ node }) => node.roles?.includes("controller"))
        .map(
          ({ node: { host, base_port } }) =>
            new URL(`https://${host.includes(":") ? `[${host}]` : host}:${base_port}`).origin,
        ),
    );
    renderCluster(cluster);
  };
  startPolling("cluster", refresh, signal);
}

/** @param {ClusterStatus} cluster */
function renderCluster(cluster) {
  setContent(
    "cluster-summary",
    cluster.majority_available ? `Leader ${cluster.leader}, epoch ${cluster.stamp.epoch}` : "No majority",
  );
  const nodes = cluster.nodes.map(({ node, reachable, controller_state, connected_robot_count }) => [
    node.name,
    reachable === false
      ? createElement("strong", "bad", "unreachable")
      : (controller_state ?? (node.roles ?? []).join(", ")),
    connected_robot_count === null ? "" : formatCount(connected_robot_count),
  ]);
  const partitions = cluster.partitions.map((partition) => [
    String(partition.id),
    partition.leader ?? createElement("strong", "bad", "none"),
    formatAge(partition.data_age_millis),
  ]);
  setContent(
    "cluster",
    ...cluster.warnings.map((warning) => createElement("p", "warning", warning)),
    createTable(["Node", "State", "Robots"], nodes),
    createTable(["Partition", "Leader", "Data age"], partitions),
  );
}
