// @ts-check
// How each hot statement is served, and what would lift it.
import { byId, fill, html, moment, number, table } from "./dom.js";

/** @import { Standing } from "./types.js" */

const mostShown = 8;
const longestStatement = 160;
const rough = new Intl.NumberFormat("en", { maximumSignificantDigits: 2 });

/** @type {Record<string, string>} */
const wayTones = { batched: "good", late: "warn", last: "warn", holder: "bad" };

/** @type {(standings: Standing[], unknown: boolean) => void} */
export function drawHot(standings, unknown) {
  byId("hot-section").hidden = standings.length === 0 && !unknown;
  const rest = standings.length - mostShown;
  fill(byId("hot"),
    table(["Statement", "Served", "Has the row", "One row allows", "Why, and what to change"], standings.slice(0, mostShown).map(row), "Unknown: the first store does not answer."),
    rest > 0 ? html("span", { class: "quiet" }, `and ${rest} more; see: cleave check`) : "");
}

/** @type {(s: Standing) => (Node | string)[]} */
function row(s) {
  const text = s.statement.length > longestStatement ? `${s.statement.slice(0, longestStatement)}…` : s.statement;
  const shared = s.way === "batched" || s.way === "late";
  return [
    html("div", {}, html("code", { title: s.statement }, text),
      html("div", { class: "quiet" }, `${s.application}, ${number(s.count)} times, last at ${moment(s.last_seen)}`)),
    html("span", { class: `pill ${wayTones[s.way]}` }, s.way),
    s.held_ms ? `${rough.format(s.held_ms)} ms${shared ? " of a batch" : ""}` : "–",
    s.held_ms ? `${rough.format(s.allows_per_second)}/s${shared ? " or more" : ""}` : "–",
    html("div", {}, html("div", { class: "quiet" }, ...withCode(s.why)), ...withCode(s.change ?? "")),
  ];
}

/** @type {(text: string) => (Node | string)[]} */
const withCode = (text) => text.split("`").map((part, i) => (i % 2 ? html("code", {}, part) : part));
