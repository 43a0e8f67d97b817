// Connects the panels and polls the server. One page load shows one history of one run.

import { fetchJSON, isSupervised, resetClusterID } from "./api.js";
import { renderCluster, renderUnknownCluster } from "./cluster.js";
import { moveTokenFromURL, parseTokenFragment, storeToken } from "./credentials.js";
import { getElement, updateChildren } from "./dom.js";
import { renderGroup, renderRunList } from "./groups.js";
import { Inspector } from "./inspector.js";
import { WorldMap } from "./map.js";
import { getCondition, isActive, renderRun } from "./panels.js";
import { Poller } from "./poller.js";
import { clearSearch, connectSearch } from "./search.js";
import { followServers, openServer, renderAlternatives } from "./servers.js";
import { ThroughputChart } from "./throughput.js";
import { Timeline } from "./timeline.js";
import { addViewListener, saveViewInURL, updateView, view } from "./view.js";
import { loadAgentIDs } from "./world.js";

const throughput = new ThroughputChart();
const map = new WorldMap((index, frame) => loadAgentIDs(status.value, frame).then(
  (ids) => updateView({ agentID: ids[index] }),
  (error) => updateChildren("agent-error", `${error.message}.`)));
const inspector = new Inspector((highlight) => map.highlightAgent(highlight));
let shownFrame = null;
const timeline = new Timeline((run, frame) => {
  shownFrame = frame;
  map.showFrame(run, frame);
  return inspector.showFrame(frame);
});

const status = new Poller(1000, loadStatus, renderStatus);
const health = new Poller(2000, loadHealth, renderHealth);
const runList = new Poller(10_000, () => fetchJSON("runs"), renderRuns);
const groupList = new Poller(3000, () => fetchJSON("groups"), renderRuns);

// Whether the latest conclusive status response was not_found.
let isRunAbsent = false;

async function chooseRun() {
  const { runs } = await fetchJSON("runs");
  if (runs.length === 0) {
    throw Object.assign(new Error("This cluster has no runs yet; start one with outstep submit"), { code: "empty" });
  }
  updateView({ runID: (runs.find(({ state }) => state === "running") ?? runs[0]).id });
  saveViewInURL();
}

async function loadStatus(previous) {
  if (view.runID === null) {
    await chooseRun();
  }
  const run = await fetchJSON(`runs/${encodeURIComponent(view.runID)}`);
  if (previous && (previous.uid !== run.uid || previous.rewind_id !== run.rewind_id || previous.saved_steps > run.saved_steps)) {
    saveViewInURL();
    location.reload(); // A resubmission or a rewind has replaced the steps that the page has read.
  }
  if (runList.error) {
    runList.refreshValue();
  }
  if (previous?.state === "running" && run.state === "running" && previous.saved_steps === run.saved_steps) {
    // The server's count restarts at a failover.
    run.stalled_seconds = Math.max(run.stalled_seconds, previous.stalled_seconds + (Date.now() - status.updateTime) / 1000);
  }
  throughput.addSample(run, ["running", "stalled"].includes(getCondition(run, true)));
  timeline.updateRun(run);
  return run;
}

/** The servers of outstep run and outstep dashboard stop together, after their workers. */
function hasCommandExited(run) {
  return isSupervised && status.getFailure()?.code === "unreachable" && run?.activity?.worker_count === 0;
}

function describeConnection(run) {
  const { code, message } = status.getFailure();
  if (code === "not_found") {
    return `Run ${JSON.stringify(view.runID)} ${status.value ? "was deleted" : "does not exist"}.`;
  }
  if (!run) {
    return code === "unauthenticated" ? "" : `${message}.`;
  }
  const time = new Date(status.updateTime).toLocaleTimeString();
  const hasExited = hasCommandExited(run);
  if (hasExited && !isActive(run)) {
    return `The run has ended, and ${message} any more. After an outstep run, start outstep dashboard to continue on this page.`;
  }
  return `${message}. This is the run as of ${time}. ` +
    (hasExited ? "If outstep run has exited, this page continues once it or outstep dashboard is started." : "Retrying.");
}

function renderStatus() {
  const [code, isCurrent] = [status.getFailure()?.code, !status.getFailure()];
  const isOutage = code === "unreachable" || code === "unavailable";
  isRunAbsent = code === "not_found" || isRunAbsent && !isCurrent;
  const run = isCurrent || isOutage && !isRunAbsent ? status.value : null;
  if (!isCurrent) {
    throughput.markOutage();
  }
  const needsToken = code === "unauthenticated";
  if (getElement("sign-in").hidden === needsToken) {
    getElement("sign-in").hidden = !needsToken;
    getElement("token").focus();
  }
  updateChildren("token-error", needsToken && status.error.message);
  updateChildren("connection-error", !isCurrent && describeConnection(run));
  renderAlternatives(isOutage && !hasCommandExited(run));
  renderRuns();
  renderHealth();
  document.body.classList.toggle("stale", !isCurrent);
  document.body.classList.toggle("without-run", !run);
  if (run) {
    const condition = getCondition(run, isCurrent || hasCommandExited(run));
    renderRun(run, condition, isCurrent, throughput);
    timeline.setLive(condition === "running");
    inspector.updateRun(run, isCurrent);
  } else {
    document.title = "outstep";
  }
}

async function loadHealth() {
  const cluster = await fetchJSON("cluster/health");
  followServers(cluster);
  return cluster;
}

function renderHealth() {
  if (health.value && !health.getFailure() && status.getFailure()?.code !== "unreachable") {
    renderCluster(health.value);
  } else {
    renderUnknownCluster();
  }
}

function renderRuns() {
  renderRunList(runList.value?.runs ?? [], view.runID);
  renderGroup(status.value, groupList.getFailure() ? [] : groupList.value?.groups ?? []);
}

function selectAgent(agentID) {
  getSelection().removeAllRanges();
  getElement("details").focus();
  clearSearch();
  updateView({ agentID });
}

const actionsByButtonName = {
  agent: selectAgent,
  step: (step) => timeline.stopAtStep(Number(step)),
  outputs: (direction) => inspector.extendOutputs(direction),
  values: () => inspector.toggleWholeValues(),
  neighbors: () => inspector.extendNeighbors(),
  deselect: () => selectAgent(null),
  server: openServer,
};
addEventListener("click", ({ target }) => {
  const button = target.closest("button");
  actionsByButtonName[button?.name]?.(button.value);
});
getElement("runs").onchange = ({ target }) => {
  const run = target.value;
  renderRuns(); // Back may restore this page as it is left.
  saveViewInURL();
  location.assign(`?${new URLSearchParams({ run })}`);
};
getElement("sign-in").onsubmit = (event) => {
  event.preventDefault();
  storeToken(getElement("token").value);
  resetClusterID();
  event.target.reset();
  updateChildren("token-error");
  [status, health].forEach((poller) => poller.refreshValue());
};
connectSearch(() => loadAgentIDs(status.value, shownFrame), selectAgent);
addViewListener((previous) => previous.agentID !== view.agentID && inspector.refreshPanel());
// A URL that differs only in its token loads no page, although it may be that of another cluster.
addEventListener("hashchange", () => parseTokenFragment() && location.reload());

moveTokenFromURL();
// A hidden tab still shows the run in its title, and must not miss the end of an outstep run.
status.startPolling(() => true);
health.startPolling(() => !document.hidden);
runList.startPolling(() => !document.hidden);
groupList.startPolling(() => !document.hidden);
