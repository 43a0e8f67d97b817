// Finds agents by a part of their id.

import { createText, getElement, updateChildren } from "./dom.js";
import { formatCount } from "./format.js";
import { createAgentButton } from "./panels.js";

const maxResultCount = 50;

/** Ignores case and surrounding whitespace. Whole ids come first, the most exact at the top. */
function findMatches(ids, text) {
  const part = text.trim().toLowerCase();
  const getRank = (id) => [id === text, id === text.trim(), id.trim().toLowerCase() === part, true].indexOf(true);
  return Object.values(Object.groupBy(ids.filter((id) => id.toLowerCase().includes(part)), getRank)).flat();
}

/** loadIDs returns a promise of all ids. onSelect receives the first match after Enter. */
export function connectSearch(loadIDs, onSelect) {
  const field = getElement("search-id");
  const renderMatches = async () => {
    try {
      const ids = await loadIDs();
      const matches = field.value ? findMatches(ids, field.value) : [];
      const omittedCount = matches.length - maxResultCount;
      updateChildren("matches", ...matches.slice(0, maxResultCount).map((id) => createAgentButton(id)),
        omittedCount > 0 && createText("muted", `and ${formatCount(omittedCount)} more`),
        field.value && matches.length === 0 && createText("muted", "No agent's id contains this text."));
      return matches;
    } catch (error) {
      updateChildren("matches", createText("failed", `${error.message}.`));
      return [];
    }
  };
  field.oninput = renderMatches;
  field.onkeydown = async (event) => {
    if (event.key === "ArrowDown") {
      event.preventDefault();
      getElement("matches").querySelector("button")?.focus();
    } else if (event.key === "Enter" && !event.isComposing) {
      (await renderMatches()).slice(0, 1).forEach((id) => onSelect(id));
    }
  };
  addEventListener("focusin", ({ target }) => {
    // Safari focuses the enclosing panel when a match is pressed.
    getElement("matches").hidden = !getElement("search").contains(target) && !target.contains(field);
  });
  addEventListener("keydown", (event) => {
    if (event.key === "/" && !event.target.matches("input:not([type=range])")) {
      event.preventDefault();
      field.focus();
    }
  });
}

export function clearSearch() {
  getElement("search-id").value = "";
  updateChildren("matches");
}
