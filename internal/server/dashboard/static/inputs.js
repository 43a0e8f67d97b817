// The latest inputs of the selected agent, and the form that sends one.

import { createLatestCache, fetchText, formatRunPath } from "./api.js";
import { buildInputHeaders, storeToken } from "./credentials.js";
import { createElement, createText, getElement, updateChildren } from "./dom.js";
import { decodeEscapes, formatCount, splitRecord } from "./format.js";
import { isActive } from "./panels.js";

// A run can have millions of inputs, and they are listed only in the order of their acceptance.
const maxLoadedCount = 200;

export class InputPanel {
  #run = null;
  #agentID = null;
  #cache = createLatestCache();
  // The request whose outcome is unknown, or null. Sending the same input again repeats its id.
  #unconfirmed = null;

  constructor() {
    getElement("input-form").onsubmit = (event) => {
      event.preventDefault();
      this.#submitForm();
    };
  }

  /** Returns the run's latest inputs, each with the JSON text of its members. */
  loadInputs(run) {
    const count = run.input_count ?? 0;
    return this.#cache(count, async () => {
      const path = formatRunPath(run, "inputs", { first_index: Math.max(0, count - maxLoadedCount) });
      return count === 0 ? [] : (await fetchText(path)).split("\n").filter(Boolean).map(splitRecord);
    });
  }

  renderInputs(run, agentID, inputs) {
    if (agentID !== this.#agentID) {
      updateChildren("input-result");
    }
    [this.#run, this.#agentID] = [run, agentID];
    const rows = inputs.filter(({ agent }) => (JSON.parse(agent) ?? agentID) === agentID).reverse().map(({ agent, step, body }) =>
      createElement("div", { className: "output" }, createText("muted", formatCount(Number(step))),
        createText("", decodeEscapes(body) + (agent === "null" ? " (to all)" : ""))));
    getElement("inputs-section").hidden = rows.length === 0 && !isActive(run);
    getElement("input-form").hidden = !isActive(run);
    updateChildren("inputs-note", run.input_count > maxLoadedCount ? `among the run's latest ${maxLoadedCount}` : "with the step at which each is due");
    updateChildren("inputs", ...rows);
  }

  async #submitForm() {
    const [body, token, button] = ["input-body", "input-token", "send-input"].map(getElement);
    if (token.value) {
      storeToken(token.value);
      token.value = "";
    }
    button.disabled = true;
    try {
      const step = await this.#sendInput(getElement("input-all").checked ? null : this.#agentID, body.value);
      [body.value, token.hidden] = ["", true];
      updateChildren("input-result", createText("muted", `The input is due from step ${formatCount(step)}.`));
    } catch ({ code, message }) {
      token.hidden = code !== "unauthenticated" && code !== "forbidden";
      updateChildren("input-result", createText("failed", token.hidden ? `${message}.` : "Enter a token that may send inputs."));
    }
    button.disabled = false;
  }

  /** Returns the step from which the input is due. bodyText is sent as typed, which keeps long integers exact. */
  async #sendInput(agentID, bodyText) {
    try {
      JSON.parse(bodyText);
    } catch {
      throw new Error('The input must be JSON, such as "Hello" with its quotes');
    }
    const body = `{"agent":${JSON.stringify(agentID)},"body":${bodyText}}`;
    if (this.#unconfirmed?.body !== body) {
      this.#unconfirmed = { body, id: crypto.getRandomValues(new BigUint64Array(1))[0] };
    }
    const path = formatRunPath(this.#run, "inputs", { request_id: this.#unconfirmed.id });
    const { step } = JSON.parse(await fetchText(path, { method: "POST", body }, () => buildInputHeaders(path, body)));
    this.#unconfirmed = null;
    return step;
  }
}
