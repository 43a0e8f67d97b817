// The canvas of agent positions, with panning, zooming and picking.

import { getElement } from "./dom.js";
import { getLeadColor } from "./format.js";
import { drawHighlight } from "./highlight.js";
import { addViewListener, updateView, view } from "./view.js";

const maxZoom = 2 ** 20;
const marginPixels = 6;
const pickRadiusPixels = 12;
// A pointer that travels farther than this between press and release drags instead of clicking.
const dragThresholdPixels = 4;
const keyPanPixels = 40;
// Following an agent begins with this many of its radii across the canvas.
const followedRadiusCount = 5;

const clampZoom = (zoom) => Math.min(maxZoom, Math.max(1, zoom));

export class WorldMap {
  #canvas = getElement("map");
  #world = { width: 1, height: 1 };
  #frame = { x: [], y: [], clocks: [], agentsByLead: [] };
  #highlight = null;
  #zoom = 1;
  // The point at the center of the canvas, as fractions of the world's size.
  #center = { x: 0.5, y: 0.5 };
  // Whether the camera is that of the URL, which the first highlight then leaves alone.
  #isCameraRestored = false;

  /** onPick receives the index, in id order, of a clicked agent, and its frame. */
  constructor(onPick) {
    const canvas = this.#canvas;
    let draggedPixels = 0;
    canvas.onpointerdown = (event) => {
      draggedPixels = 0;
      canvas.setPointerCapture(event.pointerId);
    };
    canvas.onpointermove = (event) => {
      if (canvas.hasPointerCapture(event.pointerId)) {
        draggedPixels += Math.hypot(event.movementX, event.movementY);
        if (draggedPixels > dragThresholdPixels) {
          this.#panView(-event.movementX, -event.movementY);
        }
      }
    };
    canvas.onclick = (event) => {
      const index = this.#findNearestAgent(event.offsetX, event.offsetY, pickRadiusPixels);
      if (index >= 0 && draggedPixels <= dragThresholdPixels) {
        onPick(index, this.#frame);
      }
    };
    canvas.addEventListener("wheel", (event) => {
      event.preventDefault();
      this.#zoomView(2 ** (-event.deltaY / 400), event.offsetX - canvas.clientWidth / 2, event.offsetY - canvas.clientHeight / 2);
    }, { passive: false });
    this.#connectControls(onPick);
    this.#restoreCamera();
    addEventListener("popstate", () => this.#restoreCamera());
    new ResizeObserver(() => this.#drawFrame()).observe(canvas);
  }

  #connectControls(onPick) {
    const canvas = this.#canvas;
    const actionsByKey = {
      "ArrowLeft": () => this.#panView(-keyPanPixels, 0),
      "ArrowRight": () => this.#panView(keyPanPixels, 0),
      "ArrowUp": () => this.#panView(0, -keyPanPixels),
      "ArrowDown": () => this.#panView(0, keyPanPixels),
      "+": () => this.#zoomView(2, 0, 0),
      "-": () => this.#zoomView(0.5, 0, 0),
      "0": () => {
        this.#zoom = 1;
        this.#panView(0, 0);
      },
      "Enter": () => {
        const index = this.#findNearestAgent(canvas.clientWidth / 2, canvas.clientHeight / 2, Infinity);
        if (index >= 0) {
          onPick(index, this.#frame);
        }
      },
    };
    canvas.onkeydown = (event) => {
      if (actionsByKey[event.key] && !event.ctrlKey && !event.metaKey && !event.altKey) {
        event.preventDefault();
        actionsByKey[event.key]();
      }
    };
    getElement("zoom-in").onclick = actionsByKey["+"];
    getElement("zoom-out").onclick = actionsByKey["-"];
    getElement("zoom-reset").onclick = actionsByKey["0"];
    getElement("follow").onclick = () => updateView({ isFollowing: !view.isFollowing });
    getElement("follow").ariaPressed = view.isFollowing;
    addViewListener((previous) => {
      getElement("follow").ariaPressed = view.isFollowing;
      if (view.isFollowing && !previous.isFollowing && this.#highlight) {
        this.#zoomToRadius();
        this.#drawFrame();
      }
    });
  }

  #restoreCamera() {
    const { zoom, x, y } = view.camera ?? { zoom: 1, x: 0.5, y: 0.5 };
    [this.#zoom, this.#center, this.#isCameraRestored] = [clampZoom(zoom), { x, y }, view.camera !== null && view.agentID !== null];
    this.#drawFrame();
  }

  #saveCamera() {
    const round = (value) => Number(value.toPrecision(9));
    updateView({ camera: this.#zoom > 1 ? { zoom: round(this.#zoom), x: round(this.#center.x), y: round(this.#center.y) } : null });
  }

  /** frame is a result of loadFrame. */
  showFrame(world, frame) {
    this.#world = world;
    this.#frame = frame;
    this.#highlight = this.#adaptHighlight(this.#highlight);
    this.#drawFrame();
  }

  /** With births, indexes differ between frames. An absent agent gets -1, and is not drawn. */
  #adaptHighlight(highlight) {
    const { ids } = this.#frame;
    return highlight && ids && ids !== highlight.ids ? { ...highlight, ids, index: ids.indexOf(highlight.id), blockerIndex: -1 } : highlight;
  }

  /** highlight is {id, ids, index, step, rules, neighbors, blockerIndex}, or null. Its indexes refer to ids. */
  highlightAgent(original) {
    const [previous, highlight] = [this.#highlight, this.#adaptHighlight(original)];
    this.#highlight = highlight;
    const mayMove = highlight && !this.#isCameraRestored;
    this.#isCameraRestored &&= !highlight;
    if (mayMove && !previous && view.isFollowing) {
      this.#zoomToRadius();
    }
    if (mayMove && highlight.id !== previous?.id && !this.#isVisible(highlight.index)) {
      this.#centerAgent(highlight.index);
      this.#saveCamera();
    }
    if (highlight || previous) {
      this.#drawFrame();
    }
  }

  #isVisible(index) {
    const [x, y] = this.#getTransform().locateAgent(index);
    return x >= 0 && y >= 0 && x <= this.#canvas.clientWidth && y <= this.#canvas.clientHeight;
  }

  #centerAgent(index) {
    const { x, y, clocks } = this.#frame;
    if (clocks[index] >= 0) {
      this.#center = { x: (x[index] + 0.5) / this.#world.width, y: (y[index] + 0.5) / this.#world.height };
    }
  }

  #zoomToRadius() {
    const canvasSize = Math.min(this.#canvas.clientWidth, this.#canvas.clientHeight);
    const scale = canvasSize / (followedRadiusCount * Math.max(1, this.#highlight.rules.radius));
    this.#zoom = clampZoom(this.#zoom * scale / this.#getTransform().scale);
    this.#saveCamera();
  }

  #panView(pixelsX, pixelsY) {
    if (view.isFollowing) {
      updateView({ isFollowing: false });
    }
    this.#moveView(pixelsX, pixelsY);
  }

  /** The world's corner is at the CSS pixel (left, top), and an agent at the center of its unit square. */
  #getTransform() {
    const { clientWidth, clientHeight } = this.#canvas;
    const { width, height } = this.#world;
    const scale = this.#zoom * Math.min((clientWidth - 2 * marginPixels) / width, (clientHeight - 2 * marginPixels) / height);
    const left = clientWidth / 2 - this.#center.x * width * scale;
    const top = clientHeight / 2 - this.#center.y * height * scale;
    const locatePosition = (x, y) => [left + (x + 0.5) * scale, top + (y + 0.5) * scale];
    const locateAgent = (index) => locatePosition(this.#frame.x[index], this.#frame.y[index]);
    return { scale, left, top, locatePosition, locateAgent };
  }

  #moveView(pixelsX, pixelsY) {
    const { scale } = this.#getTransform();
    const clampFraction = (fraction) => Math.min(1 - 0.5 / this.#zoom, Math.max(0.5 / this.#zoom, fraction));
    this.#center = {
      x: clampFraction(this.#center.x + pixelsX / scale / this.#world.width),
      y: clampFraction(this.#center.y + pixelsY / scale / this.#world.height),
    };
    this.#saveCamera();
    this.#drawFrame();
  }

  /** Zooms about the point that is (offsetX, offsetY) pixels from the center of the canvas. */
  #zoomView(factor, offsetX, offsetY) {
    const previousZoom = this.#zoom;
    this.#zoom = clampZoom(previousZoom * factor);
    const growth = this.#zoom / previousZoom - 1;
    this.#moveView(offsetX * growth, offsetY * growth);
  }

  #findNearestAgent(pixelX, pixelY, maxPixels) {
    const { locateAgent } = this.#getTransform();
    let nearest = { index: -1, distance: maxPixels };
    for (const index of this.#frame.agentsByLead.flat()) {
      const [x, y] = locateAgent(index);
      const distance = Math.hypot(x - pixelX, y - pixelY);
      if (distance < nearest.distance) {
        nearest = { index, distance };
      }
    }
    return nearest.index;
  }

  #drawFrame() {
    const canvas = this.#canvas;
    if (Math.min(canvas.clientWidth, canvas.clientHeight) <= 2 * marginPixels) {
      return; // The scale of a hidden canvas is negative.
    }
    canvas.width = canvas.clientWidth * devicePixelRatio;
    canvas.height = canvas.clientHeight * devicePixelRatio;
    const context = canvas.getContext("2d");
    context.scale(devicePixelRatio, devicePixelRatio);
    if (view.isFollowing && this.#highlight) {
      this.#centerAgent(this.#highlight.index);
    }
    const transform = this.#getTransform();
    const { scale, left, top, locateAgent } = transform;
    context.fillStyle = getComputedStyle(canvas).getPropertyValue("--page");
    context.fillRect(left, top, this.#world.width * scale, this.#world.height * scale);

    const { agentsByLead } = this.#frame;
    const size = Math.min(6, Math.max(1, 0.4 * canvas.clientHeight * Math.sqrt(this.#zoom / this.#frame.x.length)));
    // The slowest agents are drawn last, so that nothing hides them.
    for (let lead = agentsByLead.length - 1; lead >= 0; lead--) {
      context.fillStyle = getLeadColor(lead, agentsByLead.length - 1);
      for (const index of agentsByLead[lead]) {
        const [x, y] = locateAgent(index);
        context.fillRect(x - size / 2, y - size / 2, size, size);
      }
    }
    const isHighlighted = this.#frame.clocks[this.#highlight?.index] >= 0;
    getElement("legend").hidden = !isHighlighted;
    if (isHighlighted) {
      drawHighlight(context, transform, size, this.#highlight, this.#frame);
    }
  }
}
