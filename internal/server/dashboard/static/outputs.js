// The list of one agent's outputs and idle periods, latest first.

import { fetchJSON, formatAgentPath } from "./api.js";
import { createElement, createText, getElement, updateChildren } from "./dom.js";
import { decodeEscapes, formatCount, formatQuantity } from "./format.js";

const pageStepCount = 200;
const maxEntryCount = 2000;

export class OutputList {
  #agent = null;
  // Covers consecutive steps, in ascending order. Saved steps never change, so only new ones are fetched.
  #entries = [];
  // The inclusive range that #entries should cover, as far as it is saved.
  #firstStep = 0;
  #lastStep = 0;
  #shownStep = null;
  #renderedKey = "";

  /** direction is "earlier" or "later". */
  extendRange(direction) {
    if (direction === "earlier") {
      this.#firstStep -= pageStepCount;
    } else {
      this.#lastStep += pageStepCount;
    }
  }

  findEntry(step) {
    return this.#entries.find((entry) => entry.first_step <= step && step <= entry.last_step);
  }

  /** Loads the steps around step. agent is {id, index, firstStep}, and its clock is at most maxClock. */
  async loadEntries(run, agent, step, maxClock) {
    if (agent.id !== this.#agent?.id || step < this.#firstStep - pageStepCount || step > this.#lastStep + pageStepCount) {
      [this.#agent, this.#entries, this.#shownStep] = [agent, [], null];
      [this.#firstStep, this.#lastStep] = [step - pageStepCount, step + pageStepCount];
    }
    this.#firstStep = Math.max(agent.firstStep, step < this.#firstStep ? step - pageStepCount : this.#firstStep);
    if (step > this.#lastStep) {
      this.#entries = this.#entries.slice(-maxEntryCount);
      [this.#firstStep, this.#lastStep] = [this.#entries[0]?.first_step ?? step, step + pageStepCount];
    }
    const fetchRange = async (firstStep, lastStep) => firstStep > lastStep ? [] :
      (await fetchJSON(formatAgentPath(run, agent, "outputs", { first_step: firstStep, last_step: lastStep }))).outputs;
    const loadedFirstStep = this.#entries[0]?.first_step ?? this.#firstStep;
    const loadedLastStep = this.#entries.at(-1)?.last_step ?? this.#firstStep - 1;
    const maxStepCount = 4 * pageStepCount;
    const [earlier, later] = await Promise.all([
      fetchRange(Math.max(this.#firstStep, loadedFirstStep - maxStepCount), loadedFirstStep - 1),
      fetchRange(loadedLastStep + 1, Math.min(this.#lastStep, maxClock, loadedLastStep + maxStepCount)),
    ]);
    this.#entries = mergeIdleEntries([...earlier, ...this.#entries, ...later]);
  }

  /** Marks step. Unless isLatest, the list also scrolls to it when it changes. */
  renderEntries(run, step, isLatest) {
    const hasLater = this.#entries.at(-1)?.last_step === this.#lastStep && this.#lastStep < run.max_step;
    const key = [this.#agent.id, this.#entries[0]?.first_step, this.#entries.at(-1)?.last_step, step, hasLater].join();
    if (key === this.#renderedKey) {
      return;
    }
    const createPageButton = (value) => createElement("button", { className: "link", name: "outputs", value }, `Show ${value} steps`);
    // An idle period at either end of the loaded range may continue beyond it.
    const isPartial = (entry) =>
      entry === this.#entries[0] && entry.first_step > this.#agent.firstStep || entry === this.#entries.at(-1) && hasLater;
    const list = getElement("outputs");
    const topRow = list.querySelector(".output");
    const previousOffset = topRow?.offsetTop - list.scrollTop;
    updateChildren("outputs",
      createElement("div", {}, hasLater && createPageButton("later")),
      ...this.#entries.map((entry) => createEntryRow(entry, step, this.#agent.firstStep, isPartial(entry))).reverse(),
      createElement("div", {}, this.#firstStep > this.#agent.firstStep && createPageButton("earlier")));
    if (this.#shownStep === null || !isLatest && step !== this.#shownStep) {
      revealCurrentRow(list);
    } else if (!isLatest && topRow?.isConnected) {
      list.scrollTop = topRow.offsetTop - previousOffset; // Browsers do not anchor a list that is scrolled to its top.
    }
    [this.#renderedKey, this.#shownStep] = [key, step];
  }
}

/** The store splits an idle period into spans of at most 32 steps. */
function mergeIdleEntries(entries) {
  const merged = [];
  for (const entry of entries) {
    merged.push(entry.idle && merged.at(-1)?.idle ? { ...merged.pop(), last_step: entry.last_step } : entry);
  }
  return merged;
}

function describeEntry({ first_step: firstStep, last_step: lastStep, idle: isIdle, preview, truncated }, initialStep, isPartial) {
  if (isIdle) {
    return createText("muted", `idle for ${isPartial ? "at least " : ""}${formatQuantity(lastStep - firstStep + 1, "step")}`);
  }
  if (preview === "null") {
    return createText("muted", firstStep === initialStep ? "initial state" : "no output");
  }
  return createText("", decodeEscapes(preview) + (truncated ? "…" : ""));
}

function createEntryRow(entry, currentStep, initialStep, isPartial) {
  const { first_step: firstStep, last_step: lastStep } = entry;
  const ariaCurrent = firstStep <= currentStep && currentStep <= lastStep;
  return createElement("button", { className: "output", name: "step", value: firstStep, key: firstStep, ariaCurrent },
    createText("muted", formatCount(firstStep) + (lastStep > firstStep ? `–${formatCount(lastStep)}` : "")),
    describeEntry(entry, initialStep, isPartial));
}

/** scrollIntoView would also scroll the panel and the page. */
function revealCurrentRow(list) {
  const row = list.querySelector("[aria-current=true]");
  if (row) {
    list.scrollTop = Math.min(row.offsetTop, Math.max(list.scrollTop, row.offsetTop + row.offsetHeight - list.clientHeight));
  }
}
