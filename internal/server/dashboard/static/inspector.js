// The panel of the selected agent, at the step at which the map shows it.

import { coalesceCalls, createLatestCache, fetchJSON, fetchText, formatAgentPath } from "./api.js";
import { createElement, createText, getElement, hasTextSelection, updateChildren } from "./dom.js";
import { decodeEscapes, formatAgentID, formatCount, splitRecord } from "./format.js";
import { InputPanel } from "./inputs.js";
import { OutputList } from "./outputs.js";
import { createAgentButton, createStepRow, isActive } from "./panels.js";
import { view } from "./view.js";
import { countPendingNeighbors, findNeighbors, getFirstStep, loadAgentIDs, loadFrame, loadRules } from "./world.js";

const neighborPageSize = 200;
// More neighbors than this get a taller list.
const maxSparseNeighborCount = 6;
// Laying out a value of 1 MiB at every step would freeze the page.
const maxValueLength = 20_000;
const valueKeys = ["error", "output", "public", "private", "room", "follows", "counters", "inbox", "send", "parent"];

export class Inspector {
  #onHighlight;
  #run = null;
  #isCurrent = false;
  #frame = null;
  // The result of the latest successful #loadDetails, or null.
  #details = null;
  #outputs = new OutputList();
  #inputs = new InputPanel();
  #recordCache = createLatestCache();
  #neighborCache = createLatestCache();
  #renderedID = null;
  #listedNeighborCount = neighborPageSize;
  // The step whose values are shown beyond maxValueLength, or null.
  #expandedStep = null;

  refreshPanel = coalesceCalls(async () => {
    let message = "";
    try {
      this.#details = view.agentID !== null && this.#frame ? await this.#loadDetails(view.agentID) : null;
    } catch (error) {
      // A saved step stays true, so it remains on the page.
      this.#details = this.#details?.id === view.agentID && error.code !== "absent" ? { ...this.#details, chain: null } : null;
      message = `${error.message}.`;
    }
    updateChildren("agent-error", message);
    this.#renderDetails();
  });

  /** onHighlight receives the argument of WorldMap.highlightAgent. */
  constructor(onHighlight) {
    this.#onHighlight = onHighlight;
    getElement("escapes").onchange = () => this.#renderDetails();
  }

  /** Unless isCurrent, run is an old status. */
  updateRun(run, isCurrent) {
    [this.#run, this.#isCurrent] = [run, isCurrent];
    if (!isCurrent) {
      this.#renderDetails();
    } else if (!document.hidden) {
      this.refreshPanel(); // The chain changes even while no step is saved.
    }
  }

  showFrame(frame) {
    this.#frame = frame;
    return this.refreshPanel();
  }

  extendOutputs(direction) {
    this.#outputs.extendRange(direction);
    this.refreshPanel();
  }

  extendNeighbors() {
    this.#listedNeighborCount += neighborPageSize;
    this.#renderDetails();
  }

  toggleWholeValues() {
    this.#expandedStep = this.#expandedStep === this.#details.step ? null : this.#details.step;
    getSelection().removeAllRanges();
    this.#renderDetails();
  }

  async #loadDetails(id) {
    const [run, frame] = [this.#run, this.#frame];
    const [ids, rules] = await Promise.all([loadAgentIDs(run, frame), loadRules(run)]);
    const index = ids.indexOf(id);
    if (index < 0) {
      const message = `No agent has the id ${JSON.stringify(id)}${frame.ids ? ` at step ${formatCount(frame.lowestClock)}` : ""}`;
      throw Object.assign(new Error(message), { code: "absent" });
    }
    const agent = { id, index, firstStep: Math.min(getFirstStep(run, id), Math.max(run.first_step, frame.clocks[index])) };
    const isLatest = frame.step === null;
    const [step, isSaved] = [frame.step ?? frame.clocks[index], frame.clocks[index] >= 0];
    const recordPath = formatAgentPath(run, agent, `steps/${step}`);
    const recordRequest = isSaved && this.#recordCache(recordPath, async () => ({
      ...splitRecord(await fetchText(recordPath)),
      inbox: rules.lookahead > 0 && step > agent.firstStep && await loadInbox(run, agent, step),
    }));
    const requests = [
      recordRequest,
      isSaved && this.#loadNeighborhood(run, frame, index, rules, recordRequest),
      // The rest is still worth showing while no coordinator answers.
      isLatest && isActive(run) && run.activity && fetchJSON(formatAgentPath(run, agent, "blockers")).catch(() => null),
      this.#outputs.loadEntries(run, agent, isSaved ? step : run.min_step, isLatest && isActive(run) ? step : run.max_step),
      this.#inputs.loadInputs(run),
    ];
    await Promise.allSettled(requests); // None may overlap those of the next call.
    const [record, neighborhood, explanation, , inputs] = await Promise.all(requests);
    return { ...agent, ids, rules, step, isLatest, record, inputs, neighbors: [], ...neighborhood, chain: explanation?.chain };
  }

  /** A frame that mixes steps cannot tell who met whom, so this reads the positions at the agent's own step. */
  async #loadNeighborhood(run, frame, index, rules, recordRequest) {
    const followedIDs = new Set(JSON.parse((await recordRequest).follows ?? "[]"));
    const followed = new Set(followedIDs.size > 0 ? (await loadAgentIDs(run, frame)).flatMap((id, other) => followedIDs.has(id) ? other : []) : []);
    const step = frame.clocks[index];
    const pendingCount = countPendingNeighbors(frame, index, rules, followed);
    return this.#neighborCache([index, step, frame.step, pendingCount].join(), async () => {
      const positions = frame.agentsByLead.length === 1 ? frame : await loadFrame(run, step);
      return { neighbors: findNeighbors(positions, index, rules, followed), isComplete: pendingCount === 0 };
    });
  }

  #renderDetails() {
    // While another agent loads, #outputs is already that agent's.
    const isLoaded = this.#details?.id === view.agentID;
    getElement("agent").hidden = !isLoaded;
    getElement("agent-hint").hidden = view.agentID !== null;
    if (!isLoaded) {
      this.#onHighlight(null);
      return;
    }
    const { id, ids, index, rules, step, isLatest, record, neighbors } = this.#details;
    const isNewAgent = id !== this.#renderedID;
    if (isNewAgent) {
      [this.#renderedID, this.#listedNeighborCount, this.#expandedStep] = [id, neighborPageSize, null];
      if (hasTextSelection(getElement("agent"))) {
        getSelection().removeAllRanges(); // It would keep the previous agent's text on the page.
      }
    }
    const chain = this.#isCurrent ? this.#details.chain : null;
    this.#onHighlight({ id, ids, index, step, rules, neighbors, blockerIndex: chain?.[1] ? ids.indexOf(chain[1].agent_id) : -1 });
    updateChildren("agent-id", formatAgentID(id));
    updateChildren("agent-step",
      record ? `step ${formatCount(step)} at (${record.x}, ${record.y})` : `has not reached step ${formatCount(step)}`,
      this.#outputs.findEntry(step)?.idle && " · idle", record?.error && " · skipped", record?.removed && " · removed");
    this.#outputs.renderEntries(this.#run, step, isLatest);
    this.#inputs.renderInputs(this.#run, id, this.#details.inputs);
    // The list shrinks only for another agent, so that what is below it does not move at every step.
    const { classList } = getElement("neighbors");
    classList.toggle("crowd", neighbors.length > maxSparseNeighborCount || !isNewAgent && classList.contains("crowd"));
    renderNeighbors(this.#details, this.#run, this.#listedNeighborCount);
    getElement("next-step").hidden = !isLatest || !isActive(this.#run);
    updateChildren("chain", ...(chain?.map(createStepRow) ?? [createText("muted", "Unknown.")]));
    if (isNewAgent) { // updateChildren keeps a row of the previous agent that has the focus.
      getElement("agent").querySelectorAll(".outdated").forEach((row) => row.remove());
    }
    // Selected text stays until it is copied. Its heading names its step.
    if (!hasTextSelection(getElement("values"))) {
      updateChildren("values-heading", `State at step ${formatCount(step)}`);
      // An idle step receives no messages.
      const keys = valueKeys.filter((key) => record?.[key] && !(key === "inbox" && this.#outputs.findEntry(step)?.idle));
      updateChildren("values", ...keys.map((key) => this.#createValue(key, record[key])));
    }
  }

  #createValue(name, json) {
    const isLong = json.length > maxValueLength;
    const isCut = isLong && this.#expandedStep !== this.#details.step;
    const text = isCut ? json.slice(0, maxValueLength) : json;
    return createElement("div", {},
      createText("muted", name),
      createElement("pre", {}, getElement("escapes").checked ? text : decodeEscapes(text)),
      isLong && createElement("button", { className: "link", name: "values" },
        isCut ? `Show all ${formatCount(json.length)} characters` : "Show less"));
  }
}

/** Returns the due messages of a step, one a line. */
async function loadInbox(run, agent, step) {
  const { messages } = await fetchJSON(formatAgentPath(run, agent, `inbox/${step}`));
  return messages.map((message) => `${JSON.stringify(message.from)} at step ${message.step}: ${message.body_json}`).join("\n");
}

/** The neighbors are those on the map, and a call for a step receives the states of the step before. */
function renderNeighbors({ ids, rules, step, firstStep, record, neighbors, isComplete }, run, listedCount) {
  const omittedCount = neighbors.length - listedCount;
  updateChildren("neighbors-heading", `Neighbors after step ${formatCount(step)}`);
  updateChildren("neighbor-note", step < run.steps && !record?.removed && `Input of step ${formatCount(step + 1)}. `,
    step > firstStep && createElement("button", { className: "link", name: "step", value: step - 1 },
      `Show the input of step ${formatCount(step)}`));
  updateChildren("neighbor-count", `${formatCount(neighbors.length)}${isComplete ? "" : " so far"}, within ${formatCount(rules.radius)}`,
    Boolean(record?.follows) && " or followed");
  updateChildren("neighbors",
    ...neighbors.slice(0, listedCount).map(({ index }) => createAgentButton(ids[index], ids[index])),
    omittedCount > 0 && createElement("button", { className: "link", name: "neighbors" }, `and ${formatCount(omittedCount)} more`),
    neighbors.length === 0 && createText("muted", "None."));
}
