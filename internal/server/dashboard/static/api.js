// Requests to the server that served the page.

import { acceptChallenge, buildReadHeaders, hasToken, maxChallengeCount } from "./credentials.js";

const requestTimeoutMilliseconds = 15_000;

export function createUnreachableError(cause) {
  return Object.assign(new Error(`${location.host} does not answer`, { cause }), { code: "unreachable" });
}

// The cluster of the first response. Later requests name it, so that no other cluster at this address answers them.
let clusterId = null;

/** Whether outstep run or outstep dashboard has started the server. */
export let isSupervised = false;

/** Accepts the cluster of the next response. */
export function resetClusterID() {
  clusterId = null;
}

async function sendRequest(path, options, credentials) {
  const response = await fetch(`v1/${path}`, {
    ...options,
    // Outstep-Dashboard makes outstep run keep its servers up until this page has read the final status.
    headers: {
      "Outstep-Dashboard": "1",
      ...(clusterId && { "Outstep-Cluster": clusterId }),
      ...credentials,
    },
    signal: AbortSignal.timeout(requestTimeoutMilliseconds),
  });
  clusterId ??= response.headers.get("Outstep-Cluster");
  if (response.status !== 503) { // A server at its connection limit sends neither header.
    isSupervised = response.headers.has("Outstep-Supervised");
    acceptChallenge(response.headers.get("Outstep-Challenge"));
  }
  return { response, body: await (response.ok ? response.text() : response.json()) };
}

/** Returns a response body. A failure is thrown as an Error that has the API's error code, or "unreachable". */
export async function fetchText(path, options = {}, buildCredentials = buildReadHeaders) {
  let credentials = await buildCredentials();
  let response, body;
  try {
    ({ response, body } = await sendRequest(path, options, credentials));
    // Behind a proxy, each attempt can reach a server whose challenge is new.
    for (let retryCount = 0; response.status === 401 && retryCount < maxChallengeCount; retryCount++) {
      const renewed = await buildCredentials();
      if (renewed.Authorization === credentials.Authorization) {
        break;
      }
      credentials = renewed;
      ({ response, body } = await sendRequest(path, options, credentials));
    }
  } catch (cause) {
    throw createUnreachableError(cause);
  }
  if (response.ok) {
    return body;
  }
  const { code = "unavailable", message } = body?.error ?? {};
  // The server's message for these two addresses programs.
  const messages = {
    unavailable: /belongs to cluster/.test(message) && !response.headers.has("Outstep-Cluster") ?
      `${location.host} now serves another cluster; reload the page to see it` :
      `${location.host} cannot reach the rest of the cluster, or is overloaded`,
    unauthenticated: hasToken() ? "The server refused this token" :
      credentials.Authorization ? "The server has restarted, and this page has not kept the token" : "",
  };
  throw Object.assign(new Error(messages[code] ?? message, { cause: message }), { code });
}

export async function fetchJSON(path) {
  return JSON.parse(await fetchText(path));
}

/** The uid keeps the data of a later submission with the same id off the page. */
export function formatRunPath(run, suffix, parameters = {}) {
  return `runs/${encodeURIComponent(run.id)}/${suffix}?${new URLSearchParams({ ...parameters, uid: run.uid })}`;
}

/** Names the agent by its index if that is fixed, because browsers remove the ids "." and ".." from a path. */
export function formatAgentPath(run, { id, index }, suffix, parameters = {}) {
  return hasBirths(run) ? formatRunPath(run, `agents/${encodeURIComponent(id)}/${suffix}`, parameters) :
    formatRunPath(run, `agents/${index}/${suffix}`, { ...parameters, by: "index" });
}

/** In such a run, each step has its own agents, and only complete steps have a map. */
export function hasBirths(run) {
  return run.max_agents > 0;
}

/** Returns a function of (key, load) that calls load only if its latest result was for another key. */
export function createLatestCache() {
  let latest = null;
  return async (key, load) => {
    if (!latest || latest.key !== key) {
      latest = { key, value: await load() };
    }
    return latest.value;
  };
}

export function sleep(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}

/**
 * Wraps an async function so that its calls never overlap. All calls made during
 * one execution are served by one more, so the latest state is always shown last.
 */
export function coalesceCalls(execute) {
  let running = Promise.resolve();
  let queued = null;
  return () => {
    queued ??= running.then(() => {
      queued = null;
      return execute();
    });
    running = queued.catch(() => {});
    return queued;
  };
}
