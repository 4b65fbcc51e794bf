/** @import {ClusterStatus, Stamp} from "api-types" */
import { addOrigins, fetchForView, isOutage } from "./api.js";
import { createElement, createTable, setContent } from "./dom.js";
import { formatAge, formatCount } from "./format.js";

import { startPolling } from "./poller.js";

/** @type {Stamp | undefined} */
let appliedStamp;

/** Returns the position of the decision log, which advances with every saved change. */
export function getAppliedStamp() {
  return appliedStamp;
}

/**
 * @param {AbortSignal} signal
 * @param {() => void} handleRestore called when a restore or a recovery has replaced the decision log
 */
export function pollCluster(signal, handleRestore) {
  const refresh = async () => {
    /** @type {ClusterStatus} */
    const cluster = await fetchForView("cluster", signal).catch((error) => {
      // Any running controller answers this request, also without a majority.
      if (isOutage(error) && !signal.aborted) {
        setContent(
          "cluster-summary",
          "No controller answers. To revert without one: ",
          createElement("code", "", "koru rollout suspend NAME"),
        );
      }
      throw error;
    });
    addOrigins(
      cluster.nodes
        .filter(({ node }) => node.roles?.includes("controller"))
        .map(
          ({ node: { host, base_port } }) =>
            new URL(`https://${host.includes(":") ? `[${host}]` : host}:${base_port}`).origin,
        ),
    );
    renderCluster(cluster);
    const previousStamp = appliedStamp;
    appliedStamp = cluster.stamp;
    if (previousStamp && cluster.stamp.generation > previousStamp.generation) {
      handleRestore();
    }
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
    node.region ? `${node.name} (${node.region})` : node.name,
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
  const siteNodes = (cluster.site_nodes ?? []).map((node) => [
    `${node.name} (${node.site})`,
    formatAge(node.contact_age_millis),
    node.connected_robot_count === null ? "" : formatCount(node.connected_robot_count),
    node.hold_count ? createElement("strong", "bad", formatCount(node.hold_count)) : "",
  ]);
  setContent(
    "cluster",
    ...cluster.warnings.map((warning) => createElement("p", "warning", warning)),
    createTable(["Node", "State", "Robots"], nodes),
    createTable(["Partition", "Leader", "Data age"], partitions),
    ...(siteNodes.length > 0 ? [createTable(["Site node", "Last contact", "Robots", "Holds"], siteNodes)] : []),
  );
}
