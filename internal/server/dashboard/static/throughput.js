// The rate of saved steps, from the samples that this page has taken.

import { getElement } from "./dom.js";
import { formatCount, formatDuration } from "./format.js";

const chartSeconds = 180;
const averagedSampleCount = 15;

const computeRate = (earlier, later, counter = "savedSteps") =>
  Math.max(0, later[counter] - earlier[counter]) / (later.seconds - earlier.seconds);

export class ThroughputChart {
  #samples = [];

  addSample(savedSteps, savedCalls) {
    const seconds = performance.now() / 1000;
    this.#samples = [...this.#samples.filter((sample) => sample.seconds >= seconds - chartSeconds), { seconds, savedSteps, savedCalls }];
    if (this.#samples.length > 2) {
      this.#drawChart();
    }
  }

  /** Returns the recent growth per second of "savedSteps" or "savedCalls", or null before the second sample. */
  getRate(counter) {
    const recent = this.#samples.slice(-averagedSampleCount);
    return recent.length < 2 ? null : computeRate(recent[0], recent.at(-1), counter);
  }

  #drawChart() {
    const rates = this.#samples.slice(1).map((sample, index) => ({ ...sample, rate: computeRate(this.#samples[index], sample) }));
    const duration = rates.at(-1).seconds - rates[0].seconds;
    const peakRate = Math.max(...rates.map(({ rate }) => rate));
    const points = rates.map(({ seconds, rate }) => [100 * (seconds - rates[0].seconds) / duration, 100 - 100 * rate / (peakRate || 1)]).join(" ");
    getElement("throughput-line").setAttribute("points", points);
    getElement("throughput-area").setAttribute("points", `0,100 ${points} 100,100`);
    getElement("throughput-note").textContent = `last ${formatDuration(duration)}, peak ${formatCount(peakRate)} steps/s`;
  }
}
