// Requests to the server that served the page.

const requestTimeoutMilliseconds = 15_000;

/** Keeps the token until the tab closes. */
export function storeToken(token) {
  sessionStorage.setItem("token", token.trim());
}

/** Stores the token of a URL that ends in #token=TOKEN, and removes it from the address bar. */
export function moveTokenFromURL() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token && /^[!-~]+$/.test(token)) {
    storeToken(token);
    history.replaceState(null, "", location.pathname + location.search);
  }
}

/** Returns what moveTokenFromURL reads, or "" without a token. */
export function formatTokenFragment() {
  const token = sessionStorage.getItem("token");
  return token ? `#${new URLSearchParams({ token })}` : "";
}

/** Returns a response body. A refusal is thrown as an Error that has the API's error code. */
export async function fetchText(path) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(`v1/${path}`, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(requestTimeoutMilliseconds),
  }).catch((cause) => {
    throw new Error(`${location.host} does not answer`, { cause });
  });
  if (!response.ok) {
    throw Object.assign(new Error(), (await response.json()).error);
  }
  return response.text();
}

export async function fetchJSON(path) {
  return JSON.parse(await fetchText(path));
}

export function formatRunPath(runID, ...segments) {
  return ["runs", runID, ...segments].map(encodeURIComponent).join("/");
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
