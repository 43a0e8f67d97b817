// Repeats a request, and knows whether its latest result still describes the present.

import { coalesceCalls, createUnreachableError, sleep } from "./api.js";

// A frozen server returns no error, so a result expires once its successor is this late.
const graceMilliseconds = 2000;

export class Poller {
  /** The latest result, or null. */
  value = null;
  /** The failure of the latest request, or null. */
  error = null;
  /** When value arrived, as Date.now(), which unlike performance.now() advances while the computer sleeps. */
  updateTime = Date.now();
  #intervalMilliseconds;

  /** render is called after each request, and every second while one is pending. */
  constructor(intervalMilliseconds, load, render) {
    this.#intervalMilliseconds = intervalMilliseconds;
    this.refreshValue = coalesceCalls(async () => {
      const timer = setInterval(render, 1000);
      try {
        Object.assign(this, { value: await load(this.value), error: null, updateTime: Date.now() });
      } catch (error) {
        this.error = error;
      }
      clearInterval(timer);
      render();
    });
  }

  /** Returns why value may be out of date, or null. */
  getFailure() {
    const hasExpired = Date.now() - this.updateTime >= this.#intervalMilliseconds + graceMilliseconds;
    return this.error ?? (hasExpired ? createUnreachableError() : null);
  }

  async startPolling(isNeeded) {
    for (;;) {
      if (isNeeded()) {
        await this.refreshValue().catch(reportError);
      }
      await sleep(this.#intervalMilliseconds);
    }
  }
}
