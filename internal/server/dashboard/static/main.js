// Connects the panels and polls the server. One page load shows one submission of one run.

import { coalesceCalls, fetchJSON, formatRunPath, moveTokenFromURL, sleep, storeToken } from "./api.js";
import { createNote, getElement, updateChildren } from "./dom.js";
import { Inspector } from "./inspector.js";
import { WorldMap } from "./map.js";
import { renderClocks, renderCluster, renderRun, renderRunList } from "./panels.js";
import { followServers, renderAlternatives } from "./servers.js";
import { ThroughputChart } from "./throughput.js";
import { Timeline } from "./timeline.js";

const statusIntervalMilliseconds = 1000;
const clusterIntervalMilliseconds = 2000;
const runListIntervalMilliseconds = 10_000;
// Bounds the servers' cost of the live map at any agent count.
const maxPositionsPerSecond = 20_000;

let runID = new URLSearchParams(location.search).get("run");
let run = null;

const throughput = new ThroughputChart();
const map = new WorldMap((index) => inspector.selectAgent({ index }));
const inspector = new Inspector((index) => map.highlightAgent(index));
const timeline = new Timeline((frameRun, frame) => {
  map.showFrame(frameRun, frame);
  renderClocks(frame);
  return inspector.showFrame(frameRun, frame);
});

/** Repeats refresh for as long as the page is open, except while its tab is hidden. */
async function startPolling(intervalMilliseconds, refresh) {
  for (;;) {
    if (!document.hidden) {
      await refresh().catch(console.warn);
    }
    await sleep(intervalMilliseconds);
  }
}

async function refreshRunList() {
  const { runs } = await fetchJSON("runs");
  runID ||= (runs.find(({ state }) => state === "running") ?? runs[0])?.id;
  renderRunList(runs, runID);
}

async function loadStatus() {
  if (!run) {
    await refreshRunList();
  }
  if (!runID) {
    throw new Error("This cluster has no runs yet; start one with outstep submit");
  }
  const previous = run;
  run = await fetchJSON(formatRunPath(runID));
  if (!previous) {
    startPolling(1000 * Math.max(1, run.agent_count / maxPositionsPerSecond), () => timeline.updateRun(run));
  } else if (previous.uid !== run.uid) {
    location.reload();
  }
  throughput.addSample(run.saved_steps, run.saved_steps - run.idle_steps);
  renderRun(run, throughput.getRate("savedSteps"), throughput.getRate("savedCalls"));
}

const refreshStatus = coalesceCalls(async () => {
  const error = await loadStatus().catch((failure) => failure);
  getElement("sign-in").hidden = error?.code !== "unauthenticated";
  getElement("connection-error").textContent = error ? `${error.message}. Retrying.` : "";
  renderAlternatives(Boolean(error) && (error.code ?? "unavailable") === "unavailable");
});

async function refreshCluster() {
  try {
    const health = await fetchJSON("cluster/health");
    renderCluster(health);
    followServers(health);
  } catch (error) {
    updateChildren("replicas", createNote(`Unknown: ${error.message}.`));
  }
}

getElement("runs").onchange = (event) => location.assign(`?${new URLSearchParams({ run: event.target.value })}`);
getElement("sign-in").onsubmit = (event) => {
  event.preventDefault();
  storeToken(getElement("token").value);
  refreshStatus();
};
getElement("search").onsubmit = (event) => {
  event.preventDefault();
  inspector.selectAgent({ id: getElement("search-id").value });
};
document.addEventListener("click", ({ target }) => {
  if (target.name === "agent") {
    inspector.selectAgent({ id: target.value });
  }
});
addEventListener("hashchange", moveTokenFromURL);

moveTokenFromURL();
startPolling(statusIntervalMilliseconds, refreshStatus);
startPolling(clusterIntervalMilliseconds, refreshCluster);
startPolling(runListIntervalMilliseconds, refreshRunList);
