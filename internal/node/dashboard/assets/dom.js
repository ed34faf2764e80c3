// The only code that creates elements. A string child always becomes a text node.

/** @typedef {Record<string, string | number>} Attributes */
/** @typedef {Node | string} Child */

/**
 * @template {Element} T
 * @param {T} element
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/** @type {(tag: string, attributes: Attributes, ...children: Child[]) => HTMLElement} */
export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/** @type {(tag: string, attributes: Attributes, ...children: Child[]) => SVGElement} */
export function createSvgElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** @type {(headings: string[], rows: Child[][]) => HTMLElement} */
export function createTable(headings, rows) {
  /** @type {(tag: string, cells: Child[]) => HTMLElement} */
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  const body = createElement("tbody", {}, ...rows.map((cells) => createRow("td", cells)));
  return createElement("table", {}, createElement("thead", {}, createRow("th", headings)), body);
}

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`index.html has no element with id "${id}"`);
  return element;
}

/**
 * Replaces the children of the element with `id`, unless they are equal: that keeps selections and tooltips.
 * @type {(id: string, ...children: Child[]) => void}
 */
export function setContent(id, ...children) {
  const element = getElement(id);
  const updated = fillElement(/** @type {HTMLElement} */ (element.cloneNode()), {}, children);
  if (!updated.isEqualNode(element)) element.replaceChildren(...updated.childNodes);
}
