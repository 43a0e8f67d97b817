// The header, notices and figures of a run.

import { hasBirths } from "./api.js";
import { createElement, createText, getElement, updateChildren } from "./dom.js";
import { escapeControlCharacters, formatAgentID, formatAmount, formatCount, formatDuration, formatPercent, formatQuantity } from "./format.js";

const stallNoticeSeconds = 15;
// Workers truncate a rejected response to this size.
const maxResponseSampleBytes = 4096;
const classesByCondition = { running: "healthy", completed: "finished", canceled: "failed", unknown: "failed" };
const bottleneckDetails = {
  slots: "steps wait for a worker",
  backend: "the model service takes no more calls",
  limit: "set in the scenario",
  dependencies: "agents wait for each other",
  outstep: "scheduling or saving",
};
const absent = "–";

export function isActive(run) {
  return run.state === "running" || run.state === "paused";
}

/** Calls that start together leave a gap of one call's latency between saves. */
function isStalled(run) {
  return run.stalled_seconds > Math.max(stallNoticeSeconds, 3 * (run.activity?.mean_call_seconds ?? 0));
}

/** Refines the state "running", which the catalog keeps whether or not anything runs. */
export function getCondition(run, isCurrent) {
  if (!isCurrent && isActive(run)) {
    return "unknown";
  }
  if (run.state !== "running") {
    return run.state;
  }
  if (run.activity?.worker_count === 0) {
    return "no workers";
  }
  if (!run.activity) {
    return "no coordinator";
  }
  if (run.activity.worker_count === run.activity.draining_worker_count) {
    return "draining";
  }
  return isStalled(run) ? "stalled" : "running";
}

/** Unless isCurrent, run is an old status, of which only the saved facts are shown. */
export function renderRun(run, condition, isCurrent, throughput) {
  const activity = isCurrent && isActive(run) ? run.activity : null;
  // With births, the number of steps to come is unknown, so the lowest clock is the measure.
  const [doneSteps, totalSteps] = hasBirths(run) ? [run.min_step - run.first_step, run.steps - run.first_step] :
    [run.saved_steps, run.agent_count * (run.steps - run.first_step)];
  const fraction = totalSteps === 0 || hasBirths(run) && run.state === "completed" ? 1 : doneSteps / totalSteps;
  document.title = `${condition === "running" ? formatPercent(fraction) : condition} · ${run.id} · outstep`;
  updateChildren("state", createText(`badge ${classesByCondition[condition] ?? "degraded"}`, condition));
  getElement("progress").value = fraction;
  updateChildren("progress-text",
    `${formatCount(run.saved_steps)}${hasBirths(run) ? "" : ` of ${formatCount(totalSteps)}`} steps saved (${formatPercent(fraction)})` +
    (run.idle_steps > 0 ? `, ${formatPercent(run.idle_steps / run.saved_steps)} of them idle` : "") +
    (run.reused_steps > 0 ? `, ${formatCount(run.reused_steps)} reused` : "") +
    (run.skipped_steps > 0 ? `, ${formatCount(run.skipped_steps)} skipped` : "") +
    (run.input_count > 0 ? `, ${formatQuantity(run.input_count, "input")}` : "") + describeCachedShare(run.usage));
  updateChildren("run-error", ...listNotices(run, condition).map((notice) => createElement("p", {}, escapeControlCharacters(notice))));
  renderFigures(run, activity, condition === "running" || condition === "stalled" ? throughput : null);
  const steps = activity?.blocking_steps ?? [];
  updateChildren("blockers", ...steps.map(createStepRow),
    steps.length === 0 && createText("muted", activity || !isActive(run) ? "Nothing." : "Unknown."));
  updateChildren("failure", ...(activity?.current_failure ? describeFailure(activity.current_failure) : []));
}

function describeCachedShare({ cached_tokens: cachedCount, prompt_tokens: promptCount }) {
  return cachedCount >= 0 && promptCount > 0 ? `, ${formatPercent(Math.min(1, cachedCount / promptCount))} of prompt tokens cached` : "";
}

function listNotices(run, condition) {
  const noticesByCondition = {
    "no coordinator": "No coordinator answers, so no call starts. The servers are choosing another.",
    "no workers": "No worker is connected, so nothing runs. If outstep run was interrupted, the same command resumes it.",
    "draining": "Every worker is stopping. The calls in flight are being saved, and no other starts.",
    "stalled": `No step has been saved for ${formatDuration(run.stalled_seconds)}.`,
  };
  const isTruncated = new TextEncoder().encode(run.rejected_response).length >= maxResponseSampleBytes;
  const rejection = run.rejected_response && `Rejected response${isTruncated ? " (first 4 KiB)" : ""}: ${run.rejected_response}`;
  return [run.reason, rejection, noticesByCondition[condition], run.activity?.cache_warning].filter(Boolean);
}

function describeFailure({ agent_id: id, step, age_seconds: ageSeconds, message }) {
  const origin = id ? [createAgentButton(id), `, step ${formatCount(step)}, ${formatDuration(ageSeconds)} ago:`] : [];
  return [createElement("p", {}, ...origin), createElement("p", { className: "degraded" }, escapeControlCharacters(message))];
}

/** activity and throughput are null unless they describe the present. */
function renderFigures(run, activity, throughput) {
  // The slot counts cover all runs, so they do not describe a paused run that has no call in flight.
  const capacity = run.state === "running" || activity?.running_call_count > 0 ? activity : null;
  const { slot_count: slotCount, busy_slot_count: busyCount, worker_count: workerCount } = capacity ?? {};
  const { calls = 0, ...otherUsage } = run.usage;
  const formatIfFinite = (format, value) => Number.isFinite(value) ? format(value) : absent;
  const bottleneck = throughput && activity.bottleneck;
  const remainingSeconds = !isStalled(run) && throughput?.estimateRemainingSeconds(run);
  const figures = [
    ["Saved steps/s", formatIfFinite(formatAmount, throughput?.getStepsPerSecond()),
      (hasBirths(run) ? `${formatCount(run.living_count)} living of ` : "") + formatQuantity(run.agent_count, "agent")],
    ["Slot use", slotCount ? formatPercent(busyCount / slotCount) : absent,
      slotCount ? `${formatCount(busyCount)} of ${formatCount(slotCount)}, ${formatQuantity(workerCount, "worker")}, all runs` : ""],
    ["Bottleneck", bottleneck || absent,
      bottleneck === "backend" && activity.current_failure ? "calls to the model service fail" : bottleneckDetails[bottleneck] ?? ""],
    ["World step", `${formatCount(run.min_step)} of ${formatCount(run.steps)}`,
      run.pause_step > run.min_step ? `pauses at ${formatCount(run.pause_step)}` : `skew ${run.max_step - run.min_step} of at most ${run.max_skew}`],
    ["Time left", formatIfFinite(formatDuration, remainingSeconds), throughput ? "at the last minute's rate" : ""],
    ["Model calls", formatCount(calls),
      Object.entries(otherUsage).map(([name, amount]) => `${formatAmount(amount)} ${escapeControlCharacters(name)}`).join(", ")],
  ];
  updateChildren("figures", ...figures.map(([name, value, detail]) => createElement("div", { className: "panel" },
    createElement("dt", { className: "muted" }, name),
    createElement("dd", { className: "value" }, value),
    createElement("dd", { className: "muted", title: detail }, detail),
  )));
}

/** Returns a button that selects the agent. */
export function createAgentButton(id, key) {
  return createElement("button", { className: "link", name: "agent", value: id, key }, formatAgentID(id));
}

// The causes nearby and max_skew are what the phases blocked and throttled normally mean.
const causeLabels = {
  followed: " by an agent that it follows", traveler: " by a traveler", lookahead: " by lookahead",
  message_delay: " by message_delay",
  min_step_duration: " by min_step_duration",
};

// When the first attempt at each recently shown step began, as Date.now(), from the least recently shown.
const startTimes = new Map();
const maxStartTimeCount = 1000;

/** A failover restarts the server's count, although the call goes on. */
function getAgeSeconds({ agent_id: id, step, age_seconds: ageSeconds }) {
  if (!(ageSeconds > 0)) {
    return 0;
  }
  const key = `${step} ${id}`;
  const startTime = Math.min(startTimes.get(key) ?? Infinity, Date.now() - 1000 * ageSeconds);
  startTimes.delete(startTimes.has(key) || startTimes.size < maxStartTimeCount ? key : startTimes.keys().next().value);
  startTimes.set(key, startTime);
  return (Date.now() - startTime) / 1000;
}

/** The id has a line of its own and wraps, because ids may differ in any part. */
export function createStepRow(step) {
  const ageSeconds = getAgeSeconds(step);
  const phase = `step ${formatCount(step.step)} · ${step.phase}${causeLabels[step.cause] ?? ""}${step.worker && ` on ${step.worker}`}`;
  return createElement("div", { className: "step", key: step.agent_id },
    createAgentButton(step.agent_id),
    createText("age", ageSeconds > 0 && formatDuration(ageSeconds)),
    createElement("small", { className: "muted" }, escapeControlCharacters(phase),
      step.failure_count > 0 && createText("degraded", ` · ${step.failure_count} failed`)));
}
