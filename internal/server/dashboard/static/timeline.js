// Chooses between the live map and one step, and loads the chosen positions.

import { coalesceCalls, hasBirths, sleep } from "./api.js";
import { createElement, createText, getElement, updateChildren } from "./dom.js";
import { formatCount, getLeadColor } from "./format.js";
import { addViewListener, updateView, view } from "./view.js";
import { loadFrame } from "./world.js";

// Bounds the servers' cost of the live map at any agent count.
const maxPositionsPerSecond = 20_000;
// Faster playback omits steps.
const maxFramesPerSecond = 10;
const retryDelayMilliseconds = 1000;
// A frame that takes longer is announced.
const loadingNoticeMilliseconds = 400;

export class Timeline {
  #slider = getElement("slider");
  #stepField = getElement("step");
  #onFrame;
  #run = null;
  #isLive = false;
  #frame = null;
  // The status at the request of #frame, and the time of that request.
  #frameRun = null;
  #frameTime = 0;
  #hasFailed = false;
  #isLoadingSlowly = false;
  // Whether the step field has text that the user has not committed.
  #isEditingStep = false;
  // Identifies the current playback loop; null while stopped.
  #playback = null;
  #refreshFrame = coalesceCalls(() => this.#loadFrame());

  /** onFrame receives the run and each loaded frame, and may be async. */
  constructor(onFrame) {
    this.#onFrame = onFrame;
    this.#slider.oninput = () => this.stopAtStep(this.#slider.valueAsNumber);
    this.#stepField.oninput = () => (this.#isEditingStep = true);
    this.#stepField.onblur = () => (this.#isEditingStep = false);
    this.#stepField.onchange = () => {
      this.#isEditingStep = false;
      const step = this.#stepField.value === "" ? null : this.#clampStep(Math.round(this.#stepField.valueAsNumber));
      this.#stepField.value = step ?? "";
      this.stopAtStep(step);
    };
    getElement("live").onclick = () => this.stopAtStep(null);
    getElement("play").onclick = () => (this.#playback ? this.#setPlayback(null) : this.#playSteps());
    addEventListener("popstate", () => {
      this.#setPlayback(null);
      this.#stepField.value = view.step ?? "";
    });
    addViewListener((previous) => {
      if (previous.step !== view.step) {
        this.#renderControls();
        this.#refreshFrame();
      }
    });
  }

  updateRun(run) {
    this.#run = run;
    if (view.step !== null && view.step !== this.#clampStep(view.step)) {
      updateView({ step: this.#clampStep(view.step) });
    }
    this.#renderControls();
    this.#refreshFrame();
  }

  /** The latest positions are called live only while the run is known to advance. */
  setLive(isLive) {
    this.#isLive = isLive;
    this.#renderLabel();
  }

  /** A step of null selects the latest positions. */
  stopAtStep(step) {
    this.#setPlayback(null);
    updateView({ step });
  }

  #clampStep(step) {
    return Math.min(hasBirths(this.#run) ? this.#run.min_step : this.#run.steps, Math.max(this.#run.first_step, step));
  }

  #setPlayback(playback) {
    this.#playback = playback;
    getElement("play").textContent = playback ? "Stop" : "Play";
  }

  async #playSteps() {
    const playback = Symbol();
    this.#setPlayback(playback);
    let step = view.step === null || view.step >= this.#run.min_step ? this.#run.first_step : view.step;
    while (this.#playback === playback) {
      const speed = Number(getElement("speed").value);
      const stride = Math.ceil(speed / maxFramesPerSecond);
      updateView({ step });
      await Promise.all([this.#refreshFrame(), sleep(1000 * stride / speed)]);
      if (this.#hasFailed) {
        await sleep(retryDelayMilliseconds); // An outage delays playback, and skips no step.
      } else if (step < this.#run.min_step) {
        step = Math.min(step + stride, this.#run.min_step);
      } else if (this.#playback === playback) {
        this.#setPlayback(null);
      }
    }
  }

  #needsFrame(step) {
    const [run, frameRun] = [this.#run, this.#frameRun];
    if (this.#hasFailed || step !== this.#frame?.step) {
      return true;
    }
    const isFinal = step !== null && step <= frameRun.min_step;
    const isDue = Date.now() - this.#frameTime >= 1000 * this.#frame.x.length / maxPositionsPerSecond && !document.hidden;
    const counter = hasBirths(run) ? "min_step" : "saved_steps";
    return !isFinal && (run.state !== frameRun.state || run[counter] !== frameRun[counter] && isDue);
  }

  async #loadFrame() {
    const [run, requestTime] = [this.#run, Date.now()];
    const step = run && view.step !== null ? this.#clampStep(view.step) : null;
    if (!run || !this.#needsFrame(step)) {
      return;
    }
    const timer = setTimeout(() => {
      this.#isLoadingSlowly = step !== this.#frame?.step; // A refresh of the live map needs no notice.
      this.#renderLabel();
    }, loadingNoticeMilliseconds);
    const frame = await loadFrame(run, step).catch(() => null);
    clearTimeout(timer);
    [this.#hasFailed, this.#isLoadingSlowly] = [!frame, false];
    if (frame) {
      [this.#frame, this.#frameRun, this.#frameTime] = [frame, run, requestTime];
      renderClocks(frame);
    }
    this.#renderLabel();
    await (frame && this.#onFrame(run, frame));
  }

  #renderControls() {
    const { first_step: firstStep = 0, min_step: minStep = 0 } = this.#run ?? {};
    Object.assign(this.#slider, { min: firstStep, max: minStep, value: view.step ?? minStep });
    getElement("live").ariaPressed = view.step === null;
    // An assignment drops the text selection, even of an equal value.
    if (!this.#isEditingStep && this.#stepField.value !== String(view.step ?? "")) {
      this.#stepField.value = view.step ?? "";
    }
  }

  #renderLabel() {
    updateChildren("map-label",
      createText("failed", this.#hasFailed && "Out of date. "), createText("degraded", this.#isLoadingSlowly && "Loading… "),
      this.#frame && this.#describeFrame(this.#frame));
  }

  #describeFrame({ lowestClock, highestClock, agentsByLead, clocks }) {
    const [lowest, highest] = [formatCount(lowestClock), formatCount(highestClock)];
    if (lowestClock < highestClock) {
      return `${this.#isLive && !this.#hasFailed ? "Live" : "Last known"}, mixing steps ${lowest} to ${highest}`;
    }
    return agentsByLead[0].length === clocks.length ? `Snapshot: every agent is at step ${lowest}` :
      `Only the ${formatCount(agentsByLead[0].length)} of ${formatCount(clocks.length)} agents that have reached step ${lowest}`;
  }
}

/** The histogram has a square-root scale. It is also the legend of the map's colors. */
function renderClocks({ agentsByLead, lowestClock }) {
  const maxLead = agentsByLead.length - 1;
  const maxCount = Math.max(...agentsByLead.map((agents) => agents.length));
  getElement("histogram").hidden = maxLead === 0;
  updateChildren("histogram", ...agentsByLead.map((agents, lead) => {
    const bar = createElement("div", { title: `${formatCount(agents.length)} at step ${formatCount(lowestClock + lead)}` });
    bar.style.height = `${100 * Math.sqrt(agents.length / maxCount)}%`;
    bar.style.background = getLeadColor(lead, maxLead);
    return bar;
  }));
}
