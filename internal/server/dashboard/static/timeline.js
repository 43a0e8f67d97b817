// Chooses between the live map and a snapshot, and loads the chosen positions.

import { coalesceCalls, fetchJSON, formatRunPath, sleep } from "./api.js";
import { getElement } from "./dom.js";
import { formatCount } from "./format.js";

const frameIntervalMilliseconds = 80;

export class Timeline {
  #slider = getElement("slider");
  #onFrame;
  #run = null;
  // The step to show, or null for the latest positions.
  #step = null;
  // Identifies the current playback loop; null while stopped.
  #playback = null;
  #refreshFrame = coalesceCalls(() => this.#loadFrame());

  /** onFrame receives the run and each loaded frame, and may be async. */
  constructor(onFrame) {
    this.#onFrame = onFrame;
    this.#slider.oninput = () => this.#stopAtStep(this.#slider.valueAsNumber);
    getElement("live").onclick = () => this.#stopAtStep(null);
    getElement("play").onclick = () => (this.#playback ? this.#setPlayback(null) : this.#playSnapshots());
  }

  async updateRun(run) {
    const hasChanged = run.saved_steps !== this.#run?.saved_steps || run.state !== this.#run?.state;
    this.#run = run;
    Object.assign(this.#slider, { min: run.first_step, max: run.min_step, value: this.#step ?? run.min_step });
    if ((hasChanged && this.#step === null) || getElement("map-label").classList.contains("failed")) {
      await this.#refreshFrame();
    }
  }

  #setPlayback(playback) {
    this.#playback = playback;
    getElement("play").textContent = playback ? "Stop" : "Play";
  }

  #stopAtStep(step) {
    this.#setPlayback(null);
    this.#showStep(step);
  }

  #showStep(step) {
    this.#step = step;
    this.#slider.value = step ?? this.#slider.max;
    getElement("live").ariaPressed = step === null;
    return this.#refreshFrame();
  }

  async #playSnapshots() {
    const playback = Symbol();
    this.#setPlayback(playback);
    const isAtEnd = this.#slider.value === this.#slider.max;
    for (let step = Number(isAtEnd ? this.#slider.min : this.#slider.value); this.#playback === playback; step++) {
      if (step >= Number(this.#slider.max)) {
        this.#setPlayback(null);
      }
      await Promise.all([this.#showStep(step), sleep(frameIntervalMilliseconds)]);
    }
  }

  async #loadFrame() {
    const [run, step, label] = [this.#run, this.#step, getElement("map-label")];
    if (!run) {
      return;
    }
    try {
      const frame = groupByLead(await fetchJSON(formatRunPath(run.id, "map") + (step === null ? "" : `?step=${step}`)));
      frame.isLive = step === null && (run.state === "running" || run.state === "paused");
      const highestClock = frame.lowestClock + frame.agentsByLead.length - 1;
      label.className = "";
      label.textContent = frame.isLive
        ? `Live, mixing steps ${formatCount(frame.lowestClock)} to ${formatCount(highestClock)}: each agent is at its own latest step`
        : `Snapshot: every agent is at step ${formatCount(frame.lowestClock)}`;
      await this.#onFrame(run, frame);
    } catch (error) {
      label.className = "failed";
      label.textContent = `Out of date: ${error.message}`;
    }
  }
}

function groupByLead(positions) {
  const lowestClock = positions.clocks.reduce((a, b) => Math.min(a, b));
  const highestClock = positions.clocks.reduce((a, b) => Math.max(a, b));
  const agentsByLead = Array.from({ length: highestClock - lowestClock + 1 }, () => []);
  positions.clocks.forEach((clock, index) => agentsByLead[clock - lowestClock].push(index));
  return { ...positions, lowestClock, agentsByLead };
}
