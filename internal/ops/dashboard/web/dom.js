// @ts-check
// Elements are built from nodes and text, never from markup, so no name in the cluster can inject any.

/** @typedef {Node | string} Child */

/**
 * @template {Element} E
 * @param {E} element
 * @param {Record<string, string | number>} attributes
 * @param {Child[]} children
 * @returns {E}
 */
function build(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/** @type {(tag: string, attributes: Record<string, string | number>, ...children: Child[]) => HTMLElement} */
export const html = (tag, attributes, ...children) => build(document.createElement(tag), attributes, children);

/** @type {(tag: string, attributes: Record<string, string | number>, ...children: Child[]) => SVGElement} */
export const svg = (tag, attributes, ...children) =>
  build(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** @type {(id: string) => HTMLElement} */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @type {(headings: string[], rows: Child[][], whenEmpty: string) => HTMLElement} */
export function table(headings, rows, whenEmpty) {
  if (rows.length === 0) return html("span", { class: "quiet" }, whenEmpty);
  return html("table", {},
    html("tr", {}, ...headings.map((heading) => html("th", {}, heading))),
    ...rows.map((row) => html("tr", {}, ...row.map((cell, i) => html("td", { "data-heading": headings[i] }, cell)))));
}

/** @type {(n: number) => string} */
export const number = (n) => n.toLocaleString("en", { maximumFractionDigits: n < 10 ? 1 : 0 });

/** @type {(seconds: number) => string} */
export const duration = (seconds) =>
  seconds < 100 ? `${Math.ceil(seconds)} s` : seconds < 6000 ? `${Math.round(seconds / 60)} min` : `${number(seconds / 3600)} h`;

/** @type {(time: string | number) => string} */
export const moment = (time) => new Date(time).toLocaleString("sv", { timeZoneName: "short" });

/**
 * Gives an element these children, and keeps each node that is the same. So a selection outlives a refresh.
 * @type {(parent: Element, ...children: Child[]) => void}
 */
export function fill(parent, ...children) {
  const had = [...parent.childNodes];
  children.forEach((child, i) => {
    const [old, fresh] = [had[i], typeof child === "string" ? new Text(child) : child];
    if (!old) parent.append(fresh);
    else if (!old.cloneNode().isEqualNode(fresh.cloneNode())) old.replaceWith(fresh);
    else if (old instanceof Element) fill(old, ...fresh.childNodes);
  });
  for (const old of had.slice(children.length)) old.remove();
}
