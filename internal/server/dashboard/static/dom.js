// DOM construction. Strings only ever become text nodes.

export function getElement(id) {
  return document.getElementById(id);
}

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function createNote(text) {
  return createElement("p", { className: "muted" }, text);
}

/** Cells are strings or nodes. Their title shows text that the column cuts off. */
export function createTable(headings, rows) {
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, { title: cell.textContent ?? cell }, cell)));
  return createElement("table", {}, createRow("th", headings), ...rows.map((cells) => createRow("td", cells)));
}

/** Keeps each child that is unchanged, and with it the focus, selection and scroll position. */
export function updateChildren(id, ...children) {
  const parent = getElement(id);
  const previous = [...parent.children];
  children.forEach((child, index) => {
    if (!previous[index]) {
      parent.append(child);
    } else if (!previous[index].isEqualNode(child)) {
      previous[index].replaceWith(child);
    }
  });
  previous.slice(children.length).forEach((child) => child.remove());
}
