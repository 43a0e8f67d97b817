// The health of the servers and shards.

import { createTable, createText, updateChildren } from "./dom.js";
import { formatQuantity } from "./format.js";

const classesByStatus = { healthy: "muted", degraded: "degraded", unavailable: "failed" };

function describeServer(server) {
  if (!server.up) {
    return createText("failed", "unreachable");
  }
  if (server.state !== "active") {
    return createText("degraded", server.state);
  }
  return server.ready ? createText("healthy", "ready") : createText("degraded", "not ready");
}

function describeTolerance(failureCount, replicaCount) {
  return failureCount < 0 ? createText("failed", "unavailable") :
    createText(2 * failureCount + 1 < replicaCount ? "degraded" : "healthy", formatQuantity(failureCount, "failure"));
}

/** Names every server that is down, or else the first problem, so that it is visible in a window of any size. */
function summarizeProblems(problems, servers) {
  const downIDs = servers.filter(({ up, state }) => !up && state === "active").map(({ id }) => String(id));
  return downIDs.length > 1 ? `servers ${new Intl.ListFormat("en-US").format(downIDs)} are down` : problems[0];
}

export function renderCluster({ status, problems, servers: allServers, shards, replica_count: replicaCount }) {
  const servers = allServers.filter(({ state }) => state !== "removed");
  updateChildren("cluster-state",
    createText(`badge ${classesByStatus[status]}`, summarizeProblems(problems, servers) ?? `${servers.length} servers ready`));
  updateChildren("replicas",
    createTable(["Id", "Address", "State", "Free disk"], servers.map((server) => [
      server.zone ? `${server.id} (${server.zone})` : String(server.id), server.address, describeServer(server),
      server.free_disk_bytes ? `${(server.free_disk_bytes / 2 ** 30).toFixed(1)} GiB` : "–",
    ])),
    createTable(["Shard", "Leader", "Voters", "Survives"], shards.map((shard) => [
      String(shard.id),
      shard.leader ? `server ${shard.leader}` : createText("failed", "none"),
      (shard.voters.join(", ") || "–") + (shard.moving ? ` → ${shard.desired.join(", ")}` : ""),
      describeTolerance(shard.tolerated_failures, replicaCount),
    ])),
  );
}

export function renderUnknownCluster() {
  updateChildren("cluster-state");
  updateChildren("replicas", createText("muted", "Unknown."));
}
