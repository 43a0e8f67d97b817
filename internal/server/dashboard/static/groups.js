// The list of runs by group, and the share and budgets of the shown run's group.

import { createElement, getElement, updateChildren } from "./dom.js";
import { escapeControlCharacters, formatAmount, formatQuantity } from "./format.js";

const defaultGroup = "default";

/** The list includes selectedID even if no such run exists, so the header never names another run. */
export function renderRunList(runs, selectedID) {
  const createOption = ({ id }) => createElement("option", { key: id }, id);
  const hasGroups = runs.some(({ group }) => group !== defaultGroup);
  const runsByGroup = Map.groupBy(runs, ({ group }) => group);
  const entries = !hasGroups ? runs.map(createOption) : [...runsByGroup.keys()].sort().map((label) =>
    createElement("optgroup", { label, key: label }, ...runsByGroup.get(label).map(createOption)));
  const isUnlisted = selectedID && !runs.some(({ id }) => id === selectedID);
  updateChildren("runs", ...entries, isUnlisted && createOption({ id: selectedID }));
  if (getElement("runs").value !== selectedID) {
    getElement("runs").value = selectedID;
  }
}

/** run may be null, and groups is empty unless it is current. A cluster that uses no groups shows nothing. */
export function renderGroup(run, groups) {
  const group = groups.find(({ name }) => name === run?.group);
  const budgets = Object.entries(group?.budget ?? {}).map(([name, limit]) =>
    `${formatAmount(group.usage[name] ?? 0)} of ${formatAmount(limit)} ${escapeControlCharacters(name)} spent`);
  const isUsed = run && (run.group !== defaultGroup || run.priority !== 0 || groups.length > 1 || budgets.length > 0);
  const figures = group ? [`weight ${group.weight}`, formatQuantity(group.running_call_count, "running call"), ...budgets] : [];
  updateChildren("group", isUsed && `Priority ${run.priority} in group ${[run.group, ...figures].join(" · ")}`);
}
