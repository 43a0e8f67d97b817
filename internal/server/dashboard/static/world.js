// Reads the ids, rules and positions of a run, and applies its neighbor rule.

import { createLatestCache, fetchJSON, fetchText, formatRunPath, hasBirths } from "./api.js";

const idCache = createLatestCache();
const rulesCache = createLatestCache();

/** Returns the ids that the indexes of frame, a result of loadFrame or null, refer to. */
export async function loadAgentIDs(run, frame) {
  return hasBirths(run) ? (frame ?? await loadFrame(run, null)).ids : idCache(run.uid, async () => (await fetchJSON(formatRunPath(run, "agents"))).ids);
}

export function loadRules(run) {
  return rulesCache(run.uid, async () => {
    const spec = await fetchJSON(formatRunPath(run, "spec"));
    return {
      radius: Number(spec.radius), maxSpeed: Number(spec.max_speed),
      isChebyshev: spec.metric === "METRIC_CHEBYSHEV", maxNeighbors: spec.max_neighbors, lookahead: spec.lookahead,
    };
  });
}

/**
 * Returns the positions at step, or the latest ones if that is null. An agent that has not saved step has the clock -1.
 * agentsByLead[n] lists the other agents that are n steps ahead of the slowest.
 */
export async function loadFrame(run, step) {
  const positions = await (hasBirths(run) ? loadSnapshot(run, step ?? run.min_step) :
    fetchJSON(formatRunPath(run, "map", step === null ? {} : { step, allow_unsaved: true })));
  const lowestClock = step ?? positions.step ?? positions.clocks.reduce((a, b) => Math.min(a, b));
  const highestClock = step ?? positions.step ?? positions.clocks.reduce((a, b) => Math.max(a, b));
  const agentsByLead = Array.from({ length: highestClock - lowestClock + 1 }, () => []);
  positions.clocks.forEach((clock, index) => agentsByLead[clock - lowestClock]?.push(index));
  return { ...positions, step, lowestClock, highestClock, agentsByLead };
}

/** Returns a map of the agents that exist at step, with their ids. */
async function loadSnapshot(run, step) {
  const text = await fetchText(formatRunPath(run, `snapshots/${step}`, { fields: "id,x,y,room" }));
  const records = JSON.parse(`[${text.trimEnd().replaceAll("\n", ",")}]`);
  const [ids, x, y, rooms] = ["id", "x", "y", "room"].map((key) => records.map((record) => record[key]));
  return { step, ids, x, y, rooms, clocks: records.map(() => step) };
}

/** A child's id begins with the step of its first record. */
export function getFirstStep(run, id) {
  return Math.max(run.first_step, hasBirths(run) ? Number(id.match(/^(\d+)-[0-9a-f]{20}$/)?.[1] ?? 0) : 0);
}

/** Returns an upper bound on the slower agents that can still become neighbors of the agent at its step. */
export function countPendingNeighbors({ x, y, clocks }, agentIndex, { radius, maxSpeed, lookahead }, followed) {
  const canArrive = (clock, index) => {
    const distance = Math.max(Math.abs(x[index] - x[agentIndex]), Math.abs(y[index] - y[agentIndex]));
    const ignoresDistance = clock < 0 || lookahead > 0 || followed.has(index); // With lookahead, any agent may travel.
    return clock < clocks[agentIndex] && (ignoresDistance || distance <= radius + (clocks[agentIndex] - clock) * maxSpeed);
  };
  return clocks.filter(canArrive).length;
}

/** Returns the agent's neighbors in a frame of one step, as {index, x, y}: nearest first, and then the other followed ones. */
export function findNeighbors(frame, agentIndex, { radius, isChebyshev, maxNeighbors }, followed) {
  const neighbors = [];
  for (const index of frame.agentsByLead[0]) {
    const [x, y] = [frame.x[index], frame.y[index]];
    const [dx, dy] = [Math.abs(x - frame.x[agentIndex]), Math.abs(y - frame.y[agentIndex])];
    if (index !== agentIndex && Math.max(dx, dy) <= radius && frame.rooms?.[index] === frame.rooms?.[agentIndex]) {
      // A square can exceed 2^53.
      const squaredDistance = isChebyshev ? BigInt(Math.max(dx, dy)) ** 2n : BigInt(dx) ** 2n + BigInt(dy) ** 2n;
      neighbors.push({ index, x, y, squaredDistance });
    }
  }
  const nearest = neighbors
    .filter(({ squaredDistance }) => squaredDistance <= BigInt(radius) ** 2n)
    .sort((a, b) => Number(a.squaredDistance - b.squaredDistance) || a.index - b.index)
    .slice(0, maxNeighbors || undefined);
  const nearestIndexes = new Set(nearest.map(({ index }) => index));
  const others = [...followed].filter((index) => frame.clocks[index] >= 0 && !nearestIndexes.has(index));
  return [...nearest, ...others.map((index) => ({ index, x: frame.x[index], y: frame.y[index] }))];
}
