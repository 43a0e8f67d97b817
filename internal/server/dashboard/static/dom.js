// DOM construction and updates. Strings only ever become text nodes.

export function getElement(id) {
  return document.getElementById(id);
}

/** The property "key" identifies the element among its siblings across updates. Falsy children are omitted. */
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.filter(Boolean));
  return element;
}

export function createText(className, text) {
  return createElement("span", { className }, text);
}

export function createTable(headings, rows) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("table", {}, createRow("th", headings), ...rows.map((cells) => createRow("td", cells)));
}

export function hasTextSelection(node) {
  return !getSelection().isCollapsed && getSelection().containsNode(node, true);
}

/**
 * Edits the element's children until they equal the given ones. Nodes are reused, so the focus, the text selection
 * and scroll positions survive. Event handlers are not copied; main.js handles buttons by their name.
 */
export function updateChildren(id, ...children) {
  const parent = getElement(id);
  deferredUpdates.delete(id);
  if (parent.contains(pressedNode)) {
    deferredUpdates.set(id, children);
    return;
  }
  patchChildren(parent, createElement("div", {}, ...children));
  if (parent.matches(".list")) {
    assignTabStop(parent);
  }
}

// A click needs its target to stay in place from press to release, so updates around it wait.
let pressedNode = null;
const deferredUpdates = new Map();

function releasePointer() {
  pressedNode = null;
  deferredUpdates.forEach((children, id) => updateChildren(id, ...children));
}

/** Nodes without a key are identified by their type and order. */
function indexChildren(parent) {
  let unkeyedCount = 0;
  return new Map([...parent.childNodes].map((node) =>
    [node.key === undefined ? `${node.nodeName} ${unkeyedCount++}` : `${node.nodeName}:${node.key}`, node]));
}

function patchChildren(parent, source) {
  const [previous, next] = [indexChildren(parent), indexChildren(source)];
  const { anchorNode, isCollapsed } = getSelection();
  const isInUse = (node) =>
    node.key !== undefined && (node.contains(document.activeElement) || !isCollapsed && node.contains(anchorNode));
  const nodes = [...next].map(([key, node]) => previous.has(key) ? patchNode(previous.get(key), node) : node);
  [...previous].forEach(([key, node], index) => {
    if (!next.has(key) && isInUse(node)) {
      node.classList.add("outdated");
      nodes.splice(index, 0, node);
    } else if (!next.has(key)) {
      node.remove();
    }
  });
  // Moving a node drops its focus and selection, so the others are moved around the one in use.
  let successor = null;
  for (const node of nodes.reverse()) {
    if (node.parentNode !== parent || node.nextSibling !== successor && !isInUse(node)) {
      parent.insertBefore(node, successor);
    }
    successor = node;
  }
}

function patchNode(node, source) {
  if (node.isEqualNode(source)) {
    return node;
  }
  if (node instanceof Text) {
    return Object.assign(node, { data: source.data });
  }
  for (const name of new Set([...node.getAttributeNames(), ...source.getAttributeNames()])) {
    if (name === "style") {
      node.style.cssText = source.style.cssText; // The content security policy forbids setting the attribute.
    } else if (source.hasAttribute(name)) {
      node.setAttribute(name, source.getAttribute(name));
    } else {
      node.removeAttribute(name);
    }
  }
  patchChildren(node, source);
  return node;
}

/** A list is one tab stop, so neither its length nor its changes can trap the Tab key. */
function assignTabStop(list) {
  const buttons = [...list.querySelectorAll("button")];
  const stop = buttons.find((button) => button === document.activeElement) ??
    buttons.find((button) => button.ariaCurrent === "true") ?? buttons[0];
  buttons.forEach((button) => (button.tabIndex = button === stop ? 0 : -1));
}

function moveFocusInList(event) {
  const buttons = [...event.target.closest(".list")?.querySelectorAll("button") ?? []];
  const index = buttons.indexOf(event.target);
  const indexesByKey = {
    ArrowUp: index - 1, ArrowLeft: index - 1, ArrowDown: index + 1, ArrowRight: index + 1, Home: 0, End: buttons.length - 1,
  };
  const target = buttons[indexesByKey[event.key]];
  if (target && !event.altKey && !event.metaKey) {
    event.preventDefault();
    target.focus();
  }
}

addEventListener("pointerdown", (event) => (pressedNode = event.button === 0 ? event.target : null));
for (const type of ["pointerup", "pointercancel", "contextmenu", "blur"]) {
  addEventListener(type, () => setTimeout(releasePointer)); // after the click
}
addEventListener("keydown", moveFocusInList);
addEventListener("focusin", ({ target }) => target.closest(".list") && assignTabStop(target.closest(".list")));
