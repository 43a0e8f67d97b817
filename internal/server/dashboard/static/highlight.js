// Draws the selected agent's radius, neighbors and blocker.

// Lines to more neighbors, or rings within a smaller radius, would hide the agents.
const maxLineCount = 40;
const minRadiusPixels = 20;

/** agentSize is in pixels. See WorldMap for transform and highlight. */
export function drawHighlight(context, { scale, locateAgent, locatePosition }, agentSize, highlight, frame) {
  const center = locateAgent(highlight.index);
  const radius = highlight.rules.radius * scale;
  const getColor = (name) => getComputedStyle(context.canvas).getPropertyValue(name);
  const drawRing = (point, ringRadius) => {
    context.beginPath();
    context.arc(...point, ringRadius, 0, 2 * Math.PI);
    context.stroke();
  };
  const drawLine = (point) => {
    context.beginPath();
    context.moveTo(...center);
    context.lineTo(...point);
    context.stroke();
  };

  if (radius >= minRadiusPixels) {
    // Fades the other agents, so that the marks stand out in a crowd.
    context.save();
    Object.assign(context, { globalCompositeOperation: "source-atop", globalAlpha: 0.45, fillStyle: getColor("--page") });
    context.fillRect(0, 0, context.canvas.clientWidth, context.canvas.clientHeight);
    context.restore();
  }
  Object.assign(context, { strokeStyle: "#ffffff70", fillStyle: "#ffffff10", lineWidth: 1 });
  if (highlight.rules.isChebyshev) {
    context.rect(center[0] - radius, center[1] - radius, 2 * radius, 2 * radius);
    context.stroke();
  } else {
    drawRing(center, radius);
  }
  context.fill();

  // A new frame is drawn before its neighbors are known.
  const showsNeighbors = highlight.step === frame.clocks[highlight.index] && radius >= minRadiusPixels;
  const points = showsNeighbors ? highlight.neighbors.map(({ x, y }) => locatePosition(x, y)) : [];
  if (points.length <= maxLineCount) {
    points.forEach(drawLine);
  }
  context.strokeStyle = "#ffffffc0";
  points.forEach((point) => drawRing(point, 0.7 * agentSize + 1));

  context.lineWidth = 2;
  if (highlight.blockerIndex >= 0 && frame.step === null) {
    context.strokeStyle = getColor("--blocker");
    drawLine(locateAgent(highlight.blockerIndex));
    drawRing(locateAgent(highlight.blockerIndex), agentSize + 4);
  }
  context.strokeStyle = "white";
  drawRing(center, agentSize + 4);
}
