// What the user has chosen to see. The URL holds it, so a link, a reload and Back all restore it.

// Browsers limit the rate of history updates, and playback would exceed it.
const urlDelayMilliseconds = 350;

/** runID and agentID may be null. step is null for the latest state, and camera for the whole world. Only updateView changes it. */
export const view = parseURL();

const listeners = [];
let urlTimer = null;

function parseURL() {
  const parameters = new URLSearchParams(location.search);
  return {
    runID: parameters.get("run") || null,
    agentID: parameters.get("agent") || null,
    step: /^\d+$/.test(parameters.get("step")) ? Number(parameters.get("step")) : null,
    isFollowing: parameters.has("follow"),
    camera: parseCamera(parameters),
  };
}

/** The center is in fractions of the world's size. */
function parseCamera(parameters) {
  const [zoom, x, y] = [parameters.get("zoom"), ...parameters.get("center")?.split(",") ?? []].map(Number);
  return zoom > 1 && [x, y].every((fraction) => fraction >= 0 && fraction <= 1) ? { zoom, x, y } : null;
}

function formatURL() {
  const parameters = {
    run: view.runID, agent: view.agentID, step: view.step, follow: view.isFollowing ? 1 : null,
    zoom: view.camera && view.camera.zoom, center: view.camera && `${view.camera.x},${view.camera.y}`,
  };
  return `?${new URLSearchParams(Object.entries(parameters).filter(([, value]) => value !== null))}`;
}

/** The URL lags behind view by urlDelayMilliseconds, so call this before every navigation or reload. */
export function saveViewInURL() {
  clearTimeout(urlTimer);
  urlTimer = null;
  history.replaceState(null, "", formatURL());
}

/** listener receives the previous view. */
export function addViewListener(listener) {
  listeners.push(listener);
}

function applyChanges(changes) {
  const previous = { ...view };
  Object.assign(view, changes);
  listeners.forEach((listener) => listener(previous));
}

/** Another agent is a new history entry. Other changes replace the current one. */
export function updateView(changes) {
  if ("agentID" in changes && changes.agentID !== view.agentID) {
    saveViewInURL();
    applyChanges(changes);
    history.pushState(null, "", formatURL());
  } else {
    applyChanges(changes);
    urlTimer ??= setTimeout(saveViewInURL, urlDelayMilliseconds);
  }
}

addEventListener("popstate", () => applyChanges(parseURL()));
