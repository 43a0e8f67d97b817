// The panel of the selected agent, at the step at which the map shows it.

import { coalesceCalls, fetchJSON, fetchText, formatRunPath } from "./api.js";
import { createElement, createNote, updateChildren } from "./dom.js";
import { splitRecord } from "./format.js";
import { createStepTable } from "./panels.js";

export class Inspector {
  #onSelect;
  #runID = null;
  #frame = null;
  // Loaded on the first selection.
  #agentIDs = null;
  // {id} or {index}, or null.
  #selection = null;
  #refreshPanel = coalesceCalls(async () => {
    if (this.#selection && this.#frame) {
      updateChildren("agent", ...(await this.#loadPanel().catch((error) => [createNote(error.message)])));
    }
  });

  /** onSelect receives the selected agent's index, or -1. */
  constructor(onSelect) {
    this.#onSelect = onSelect;
  }

  showFrame(run, frame) {
    this.#runID = run.id;
    this.#frame = frame;
    return this.#refreshPanel();
  }

  selectAgent(selection) {
    this.#selection = selection;
    return this.#refreshPanel();
  }

  async #loadPanel() {
    this.#agentIDs ??= (await fetchJSON(formatRunPath(this.#runID, "agents"))).ids;
    const index = this.#selection.index ?? this.#agentIDs.indexOf(this.#selection.id);
    const id = this.#agentIDs[index];
    this.#onSelect(index);
    if (index < 0) {
      return [createNote(`No agent has the id ${JSON.stringify(this.#selection.id)}.`)];
    }
    if (id === "." || id === "..") {
      return [createNote(`Browsers cannot put the id "${id}" in a URL path. Read this agent with outstep export.`)];
    }
    const [recordText, explanation] = await Promise.all([
      fetchText(formatRunPath(this.#runID, "agents", id, "steps", this.#frame.clocks[index])),
      // The record is still worth showing while no coordinator answers.
      this.#frame.isLive && fetchJSON(formatRunPath(this.#runID, "agents", id, "blockers")).catch(() => null),
    ]);
    const record = splitRecord(recordText);
    return [
      createElement("h3", {}, id),
      createNote(`step ${record.step} at (${record.x}, ${record.y})`),
      ...["output", "public", "private"].flatMap((key) => [createElement("h4", {}, key), createElement("pre", {}, record[key])]),
      ...(explanation ? [createElement("h4", {}, "next step; each row waits for the one below"), createStepTable(explanation.chain)] : []),
    ];
  }
}
