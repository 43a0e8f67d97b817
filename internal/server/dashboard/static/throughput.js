// Rates and the time left, from the samples that this page has taken.

import { getElement, updateChildren } from "./dom.js";
import { formatAmount, formatDuration } from "./format.js";

const chartSeconds = 180;
const rateSeconds = 15;
const estimateSeconds = 60;
// A longer time without a save is a stall, unless it recurs. progressMeter in the command has the same rule.
const minStallSeconds = 5;

const computeRate = (earlier, later, counter) =>
  (later[counter] - earlier[counter]) / (later.seconds - earlier.seconds);

export class ThroughputChart {
  #samples = [];
  // The time of the latest sample of a run that was not advancing, or was stalled. No rate covers earlier ones.
  #startSeconds = 0;
  // The time of the first sample with the latest count, and the latest long time without a save.
  #changeSeconds = 0;
  #lastGap = null;
  #hasOutage = false;

  /** The next sample discards the earlier ones, because the throughput between them is unknown. */
  markOutage() {
    this.#hasOutage = true;
  }

  addSample(run, isAdvancing) {
    const seconds = performance.now() / 1000;
    if (this.#samples.at(-1)?.savedSteps !== run.saved_steps) {
      this.#excludeStall(this.#samples.at(-1)?.seconds ?? 0, run.activity?.mean_call_seconds ?? 0);
      this.#changeSeconds = seconds;
    }
    this.#samples = this.#hasOutage ? [] : this.#samples.filter((sample) => sample.seconds >= seconds - chartSeconds);
    this.#hasOutage = false;
    this.#samples.push({ seconds, savedSteps: run.saved_steps, savedCalls: run.saved_steps - run.idle_steps - (run.reused_steps ?? 0) });
    if (!isAdvancing) {
      this.#startSeconds = seconds;
    }
    if (this.#samples.length > 2) {
      this.#drawChart();
    } else {
      ["throughput-line", "throughput-area"].forEach((id) => getElement(id).removeAttribute("points"));
      updateChildren("throughput-note");
    }
  }

  /** endSeconds is the time of the last sample before a save. */
  #excludeStall(endSeconds, meanCallSeconds) {
    const gapSeconds = endSeconds - this.#changeSeconds;
    if (gapSeconds > Math.max(minStallSeconds, 3 * meanCallSeconds)) {
      const last = this.#lastGap;
      const recurs = last && this.#changeSeconds - last.endSeconds < estimateSeconds && gapSeconds < 3 * last.gapSeconds;
      this.#startSeconds = recurs ? this.#startSeconds : Math.max(this.#startSeconds, endSeconds);
      this.#lastGap = { gapSeconds, endSeconds };
    }
  }

  /** Returns NaN until two samples exist. */
  getStepsPerSecond() {
    return this.#getRate("savedSteps", rateSeconds);
  }

  /** Scales the work so far by the run's time_fraction. The result is not finite without recent progress. */
  estimateRemainingSeconds(run) {
    const counter = this.#getRate("savedCalls", estimateSeconds) > 0 ? "savedCalls" : "savedSteps";
    return this.#samples.at(-1)[counter] * (1 / run.time_fraction - 1) / this.#getRate(counter, estimateSeconds);
  }

  #getRate(counter, windowSeconds) {
    const latest = this.#samples.at(-1);
    const startSeconds = Math.max(this.#startSeconds, latest.seconds - windowSeconds);
    return computeRate(this.#samples.find(({ seconds }) => seconds >= startSeconds), latest, counter);
  }

  #drawChart() {
    const rates = this.#samples.slice(1).map((sample, index) =>
      ({ ...sample, rate: computeRate(this.#samples[index], sample, "savedSteps") }));
    const duration = rates.at(-1).seconds - rates[0].seconds;
    const peakRate = Math.max(...rates.map(({ rate }) => rate));
    const points = rates.map(({ seconds, rate }) =>
      [100 * (seconds - rates[0].seconds) / duration, 100 - 100 * rate / (peakRate || 1)]).join(" ");
    getElement("throughput-line").setAttribute("points", points);
    getElement("throughput-area").setAttribute("points", `0,100 ${points} 100,100`);
    updateChildren("throughput-note", `${formatDuration(duration)}, peak ${formatAmount(peakRate)} steps/s`);
  }
}
