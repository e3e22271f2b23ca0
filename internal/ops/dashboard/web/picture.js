// @ts-check
// The stores, their groups and nodes, and the crossings between them.
import { byId, fill, html, number, svg } from "./dom.js";

/** @import { State, Store, StoreNode } from "./types.js" */
/** @typedef {{left: number, right: number, commits: number, keys: number}} Crossing */

const laneHeight = 22;

/** @type {(state: State) => void} */
export function drawPicture(state) {
  const cards = state.status.stores.map((store) => storeCard(state, store));
  fill(byId("stores"), ...cards);
  drawCrossings(findCrossings(state), [...byId("stores").children]);
}

/** @type {(state: State, store: Store) => HTMLElement} */
function storeCard({ status }, store) {
  const chips = status.groups.flatMap((group) => {
    const title = (group.tables ?? []).join(", ");
    if (group.store === store.name) return [html("span", { class: "chip", title }, group.name)];
    if (group.last_store === store.name) return [html("span", { class: "chip bad", title }, `${group.name} (unavailable)`)];
    if ((group.peer || group.last_peer) === store.name) return [html("span", { class: "chip copy", title }, `${group.name} (copy)`)];
    return [];
  });
  if (store === status.stores[0]) chips.unshift(html("span", { class: store.primary ? "chip rest" : "chip bad" }, "ungrouped tables"));
  const nodes = store.external
    ? [nodeLine(store.primary || "no primary", store.primary ? "good" : "bad", "external")]
    : store.nodes.map((node) => (node.role === "primary" && !store.primary
      ? nodeLine(node.name, "bad", "cannot commit")
      : nodeLine(node.name, nodeTone(node), nodeState(node))));
  return html("div", { class: store.primary ? "store" : "store bad" },
    html("h3", {}, store.name), html("div", { class: "chips" }, ...chips), html("div", {}, ...nodes));
}

/** @type {(node: StoreNode) => string} */
const nodeTone = (node) => (node.role === "down" ? "bad" : node.voting && node.role !== "joining" && !node.detail ? "good" : "warn");

/** @type {(node: StoreNode) => string} */
function nodeState(node) {
  if (node.role === "primary") return `primary, term ${node.term}`;
  return node.role === "standby" ? `${number(node.lag_bytes / 1000)} kB behind` : node.role;
}

/** @type {(name: string, tone: string, state: string) => HTMLElement} */
const nodeLine = (name, tone, state) =>
  html("div", { class: "node" }, html("span", { class: `dot ${tone}` }, name), html("span", { class: "quiet" }, state));

/** @type {(state: State) => Crossing[]} */
function findCrossings({ status, foreign_keys, samples }) {
  const stores = status.stores.map((store) => store.name);
  /** @type {Map<string, Crossing>} */
  const crossings = new Map();
  /** @type {(ends: string[], kind: "commits" | "keys", amount: number) => void} */
  const add = (ends, kind, amount) => {
    const [left, right] = ends.map((name) => stores.indexOf(name)).sort((a, b) => a - b);
    if (left < 0 || left === right) return;
    const crossing = crossings.get(`${left} ${right}`) ?? { left, right, commits: 0, keys: 0 };
    crossing[kind] += amount;
    crossings.set(`${left} ${right}`, crossing);
  };
  /** @type {(group: string) => string} */
  const home = (group) => (group === "" ? stores[0] : status.groups.find((g) => g.name === group)?.store ?? "");
  for (const keys of foreign_keys ?? []) add([home(keys.child), home(keys.parent)], "keys", keys.count);
  for (const [pair, rate] of Object.entries(samples?.at(-1)?.crossings ?? {})) add(pair.split(" "), "commits", rate);
  return [...crossings.values()].sort((a, b) => a.right - a.left - (b.right - b.left) || a.left - b.left);
}

/**
 * Draws a bracket over each pair of cards, in the lowest lane that is free. Wider ones start further out.
 * @type {(crossings: Crossing[], cards: Element[]) => void}
 */
function drawCrossings(crossings, cards) {
  /** @type {number[]} */
  const lanes = [];
  for (const c of crossings) {
    const under = lanes.filter((_, i) => crossings[i].left < c.right && c.left < crossings[i].right);
    lanes.push(Math.max(0, ...under) + 1);
  }
  const height = lanes.length ? Math.max(...lanes) * laneHeight + 12 : 0;
  const canvas = byId("crossings");
  canvas.style.height = `${height}px`;
  const origin = canvas.getBoundingClientRect().left;
  /** @type {(card: number, toward: number) => number} */
  const foot = (card, toward) => {
    const box = cards[card].getBoundingClientRect();
    return box.left - origin + box.width * (0.5 + 0.2 / (toward - card));
  };
  const brackets = crossings.map((c, i) => bracket(c, foot(c.left, c.right), foot(c.right, c.left), height - lanes[i] * laneHeight, height));
  fill(canvas, ...brackets.map((b) => b.line), ...brackets.map((b) => b.label));
}

/** @type {(c: Crossing, x1: number, x2: number, top: number, bottom: number) => {line: SVGElement, label: SVGElement}} */
function bracket(c, x1, x2, top, bottom) {
  const words = [c.commits > 0 && `${number(c.commits)}/s`, c.keys > 0 && `${c.keys} ${c.keys > 1 ? "keys" : "key"}`];
  return {
    line: svg("path", {
      d: `M${x1} ${bottom}V${top + 10}q0 -10 10 -10H${x2 - 10}q10 0 10 10V${bottom}`,
      class: c.commits > 0 ? "commits" : "keys",
      "stroke-width": 1.2 + Math.log10(1 + c.commits) / 2,
    }),
    label: svg("text", { x: (x1 + x2) / 2, y: top }, words.filter(Boolean).join(", ")),
  };
}
