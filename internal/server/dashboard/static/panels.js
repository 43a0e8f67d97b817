// The panels that show the state of a run and of the cluster.

import { createElement, createNote, createTable, getElement, updateChildren } from "./dom.js";
import { formatCount, formatDuration, formatPercent, getLeadColor } from "./format.js";

const stallNoticeSeconds = 15;
const classesByState = { running: "healthy", completed: "healthy", paused: "degraded", canceled: "failed" };
const bottleneckDetails = {
  slots: "steps wait for a worker",
  backend: "the model service is full",
  limit: "set in the scenario",
  dependencies: "agents wait for each other",
  outstep: "scheduling or saving",
};
const absent = "–";

export function renderRunList(runs, selectedID) {
  updateChildren("runs", ...runs.map(({ id }) => createElement("option", { defaultSelected: id === selectedID }, id)));
}

/** The rates are null until two samples exist. */
export function renderRun(run, stepsPerSecond, callsPerSecond) {
  const totalSteps = run.agent_count * (run.steps - run.first_step);
  const fraction = totalSteps === 0 ? 1 : run.saved_steps / totalSteps;
  document.title = `${formatPercent(fraction)} ${run.id} · outstep`;
  Object.assign(getElement("state"), { textContent: run.state, className: `badge ${classesByState[run.state]}` });
  getElement("progress").value = fraction;
  getElement("progress-text").textContent =
    `${formatCount(run.saved_steps)} of ${formatCount(totalSteps)} steps saved (${formatPercent(fraction)})` +
    (run.idle_steps > 0 ? `, ${formatCount(run.idle_steps)} of them idle` : "");
  getElement("run-error").textContent = [
    run.reason,
    run.rejected_response && `Rejected response: ${run.rejected_response}`,
    run.last_error && `Last error: ${run.last_error}`,
    run.stalled_seconds > stallNoticeSeconds && `No step has been saved for ${formatDuration(run.stalled_seconds)}.`,
  ].filter(Boolean).join("\n");
  // Calls take the time, so the estimate assumes their share so far and their recent rate.
  const expectedRate = callsPerSecond > 0 ? callsPerSecond * run.saved_steps / (run.saved_steps - run.idle_steps) : stepsPerSecond;
  renderFigures(run, stepsPerSecond, (totalSteps - run.saved_steps) / expectedRate);
  const blockers = run.activity?.blocking_steps ?? [];
  const isUnknown = !run.activity && run.state === "running";
  updateChildren("blockers", blockers.length > 0 ? createStepTable(blockers) : createNote(isUnknown ? "No coordinator answers." : "Nothing."));
}

function renderFigures(run, stepsPerSecond, remainingSeconds) {
  const { slot_count: slotCount = 0, busy_slot_count: busyCount = 0, worker_count: workerCount = 0 } = run.activity ?? {};
  const { calls = 0, ...otherUsage } = run.usage;
  const hasRate = run.state === "running" && stepsPerSecond !== null;
  const figures = [
    ["Saved steps/s", hasRate ? formatCount(stepsPerSecond) : absent, `${formatCount(run.agent_count)} agents`],
    ["Slot use", slotCount ? formatPercent(busyCount / slotCount) : absent,
      `${formatCount(busyCount)} of ${formatCount(slotCount)}; workers: ${formatCount(workerCount)}`],
    ["Bottleneck", run.activity?.bottleneck || absent, bottleneckDetails[run.activity?.bottleneck] ?? ""],
    ["World step", formatCount(run.min_step), `of ${formatCount(run.steps)}`],
    ["Clock skew", formatCount(run.max_step - run.min_step), `of at most ${run.max_skew}`],
    ["Time left", hasRate && stepsPerSecond > 0 ? formatDuration(remainingSeconds) : absent, "at the current rate"],
    ["Model calls", formatCount(calls),
      Object.entries(otherUsage).map(([name, amount]) => `${amount.toLocaleString("en-US")} ${name}`).join(", ")],
  ];
  updateChildren("figures", ...figures.map(([name, value, detail]) => createElement("div", { className: "panel" },
    createElement("dt", { className: "muted" }, name),
    createElement("dd", { className: "value" }, value),
    createElement("dd", { className: "muted", title: detail }, detail),
  )));
}

/** Each agent id is a button named "agent", which selects it. */
export function createStepTable(steps) {
  return createTable(["Agent", "Step", "Phase", "Worker", "Age"], steps.map((step) => [
    createElement("button", { className: "link", name: "agent", value: step.agent_id }, step.agent_id),
    formatCount(step.step),
    step.failure_count > 0 ? createElement("span", { className: "degraded" }, `${step.phase}, ${step.failure_count} failed`) : step.phase,
    step.worker || absent,
    step.worker ? formatDuration(step.age_seconds) : absent,
  ]));
}

/** The histogram is also the legend of the map's colors. */
export function renderClocks({ agentsByLead, lowestClock, isLive }) {
  const maxLead = agentsByLead.length - 1;
  const maxCount = Math.max(...agentsByLead.map((agents) => agents.length));
  getElement("clocks").hidden = !isLive;
  getElement("lowest-clock").textContent = `slowest: step ${formatCount(lowestClock)}`;
  getElement("highest-clock").textContent = `${maxLead} ahead`;
  updateChildren("histogram", ...agentsByLead.map((agents, lead) => {
    const bar = createElement("div", { title: `${formatCount(agents.length)} at step ${formatCount(lowestClock + lead)}` });
    Object.assign(bar.style, { height: `${100 * Math.sqrt(agents.length / maxCount)}%`, background: getLeadColor(lead, maxLead) });
    return bar;
  }));
}

export function renderCluster({ servers, shards, replica_count: replicaCount }) {
  const createHealth = (className, text) => createElement("span", { className }, text);
  const describeServer = (server) => {
    if (!server.up) {
      return createHealth("failed", "unreachable");
    }
    if (server.state !== "active") {
      return createHealth("degraded", server.state);
    }
    return server.ready ? createHealth("healthy", "ready") : createHealth("degraded", "not ready");
  };
  const describeTolerance = (count) => count < 0 ? createHealth("failed", "unavailable") :
    createHealth(2 * count + 1 < replicaCount ? "degraded" : "healthy", `${count} ${count === 1 ? "failure" : "failures"}`);
  updateChildren("replicas",
    createTable(["Server", "Address", "State", "Free disk"], servers.filter(({ state }) => state !== "removed").map((server) => [
      server.zone ? `${server.id} (${server.zone})` : server.id, server.address, describeServer(server),
      server.free_disk_bytes ? `${(server.free_disk_bytes / 2 ** 30).toFixed(1)} GiB` : absent,
    ])),
    createTable(["Shard", "Leader", "Voters", "Survives"], shards.map((shard) => [
      shard.id,
      shard.leader ? `server ${shard.leader}` : createHealth("failed", "none"),
      (shard.voters.join(", ") || absent) + (shard.moving ? ` → ${shard.desired.join(", ")}` : ""),
      describeTolerance(shard.tolerated_failures),
    ])),
  );
}
