// The canvas of agent positions, with panning, zooming and picking.

import { getElement } from "./dom.js";
import { getLeadColor } from "./format.js";

const maxZoom = 2 ** 20;
const marginPixels = 6;
const pickRadiusPixels = 12;
// A pointer that travels farther than this between press and release drags instead of clicking.
const dragThresholdPixels = 4;

export class WorldMap {
  #canvas = getElement("map");
  #world = { width: 1, height: 1 };
  #frame = { x: [], y: [], agentsByLead: [] };
  #selectedIndex = -1;
  #zoom = 1;
  // The point at the center of the canvas, as fractions of the world's size.
  #center = { x: 0.5, y: 0.5 };

  /** onPick receives the index, in id order, of a clicked agent. */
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
        this.#moveView(-event.movementX, -event.movementY);
      }
    };
    canvas.onclick = (event) => {
      const index = this.#findNearestAgent(event.offsetX, event.offsetY);
      if (index >= 0 && draggedPixels <= dragThresholdPixels) {
        onPick(index);
      }
    };
    canvas.addEventListener("wheel", (event) => {
      event.preventDefault();
      this.#zoomView(2 ** (-event.deltaY / 400), event.offsetX - canvas.clientWidth / 2, event.offsetY - canvas.clientHeight / 2);
    }, { passive: false });
    getElement("zoom-in").onclick = () => this.#zoomView(2, 0, 0);
    getElement("zoom-out").onclick = () => this.#zoomView(0.5, 0, 0);
    getElement("zoom-reset").onclick = () => this.#zoomView(0, 0, 0);
    new ResizeObserver(() => this.#drawFrame()).observe(canvas);
  }

  /** frame.agentsByLead[n] lists the agents that are n steps ahead of the slowest. */
  showFrame(world, frame) {
    this.#world = world;
    this.#frame = frame;
    this.#drawFrame();
  }

  highlightAgent(index) {
    this.#selectedIndex = index;
    this.#drawFrame();
  }

  /** The world's corner is at the CSS pixel (left, top), and an agent at the center of its unit square. */
  #getTransform() {
    const { clientWidth, clientHeight } = this.#canvas;
    const { width, height } = this.#world;
    const scale = this.#zoom * Math.min((clientWidth - 2 * marginPixels) / width, (clientHeight - 2 * marginPixels) / height);
    const left = clientWidth / 2 - this.#center.x * width * scale;
    const top = clientHeight / 2 - this.#center.y * height * scale;
    const locateAgent = (index) => [left + (this.#frame.x[index] + 0.5) * scale, top + (this.#frame.y[index] + 0.5) * scale];
    return { scale, left, top, locateAgent };
  }

  #moveView(pixelsX, pixelsY) {
    const { scale } = this.#getTransform();
    const clampFraction = (fraction) => Math.min(1 - 0.5 / this.#zoom, Math.max(0.5 / this.#zoom, fraction));
    this.#center = {
      x: clampFraction(this.#center.x + pixelsX / scale / this.#world.width),
      y: clampFraction(this.#center.y + pixelsY / scale / this.#world.height),
    };
    this.#drawFrame();
  }

  /** Zooms about the point that is (offsetX, offsetY) pixels from the center of the canvas. */
  #zoomView(factor, offsetX, offsetY) {
    const previousZoom = this.#zoom;
    this.#zoom = Math.min(maxZoom, Math.max(1, previousZoom * factor));
    const growth = this.#zoom / previousZoom - 1;
    this.#moveView(offsetX * growth, offsetY * growth);
  }

  #findNearestAgent(pixelX, pixelY) {
    const { locateAgent } = this.#getTransform();
    let nearest = { index: -1, distance: pickRadiusPixels };
    for (const index of this.#frame.x.keys()) {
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
    canvas.width = canvas.clientWidth * devicePixelRatio;
    canvas.height = canvas.clientHeight * devicePixelRatio;
    const context = canvas.getContext("2d");
    context.scale(devicePixelRatio, devicePixelRatio);
    const { scale, left, top, locateAgent } = this.#getTransform();
    context.fillStyle = getComputedStyle(canvas).getPropertyValue("--page");
    context.fillRect(left, top, this.#world.width * scale, this.#world.height * scale);

    const { agentsByLead } = this.#frame;
    const size = Math.min(8, Math.max(1, 260 * Math.sqrt(this.#zoom / this.#frame.x.length)));
    // The slowest agents are drawn last, so that nothing hides them.
    for (let lead = agentsByLead.length - 1; lead >= 0; lead--) {
      context.fillStyle = getLeadColor(lead, agentsByLead.length - 1);
      for (const index of agentsByLead[lead]) {
        const [x, y] = locateAgent(index);
        context.fillRect(x - size / 2, y - size / 2, size, size);
      }
    }
    if (this.#selectedIndex >= 0) {
      context.strokeStyle = "white";
      context.lineWidth = 1.5;
      context.arc(...locateAgent(this.#selectedIndex), size + 5, 0, 2 * Math.PI);
      context.stroke();
    }
  }
}
