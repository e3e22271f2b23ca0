// @ts-check
// Polls the cluster's state and redraws the page.
import { byId, html, number, table } from "./dom.js";
import { drawHot } from "./hot.js";
import { drawPicture } from "./picture.js";
import { drawPlots } from "./plots.js";

/** @import { AuditEntry, Group, State, Status } from "./types.js" */

const refreshMS = 1000;
const timeoutMS = 5000;

/** @type {Record<string, string>} */
const phaseTones = { declared: "", finished: "", following: "good", flipped: "good", unknown: "bad" };

/** @type {(tone: string, text: string) => void} */
function setHealth(tone, text) {
  byId("health").className = `pill ${tone}`;
  byId("health").textContent = text;
}

/** @type {(status: Status) => void} */
function drawHealth({ routers, coordinators, movers, control, ...status }) {
  const problems = [...status.problems, ...status.warnings];
  const count = problems.length;
  setHealth(count ? "bad" : "good", count ? `${count} ${count > 1 ? "problems" : "problem"}` : "healthy");
  byId("problems").hidden = count === 0;
  byId("problems").replaceChildren(...problems.map((problem) => html("li", {}, problem)));
  byId("processes").replaceChildren(...[...routers, ...coordinators, ...movers, ...control].map((p) =>
    html("span", { class: `dot ${p.ready ? "good" : p.pid ? "warn" : "bad"}`, title: p.detail ?? `${p.version}, pid ${p.pid}` }, p.name)));
}

/** @type {(group: Group) => (Node | string)[]} */
function groupRow(group) {
  const moving = group.peer !== "";
  return [
    html("b", { title: (group.tables ?? []).join(", ") }, group.name),
    group.owner,
    `${group.store || "?"}${moving ? ` → ${group.peer}` : ""}`,
    html("span", { class: `pill ${phaseTones[group.phase] ?? "warn"}` }, group.paused ? `${group.phase}, paused` : group.phase),
    moving ? html("span", {}, html("progress", { value: group.progress }), `${Math.floor(100 * group.progress)}%`) : "–",
    !moving ? "–" : group.lag_ms === null ? "unknown" : `${number(group.lag_ms)} ms`,
    group.last_stall_ms ? `${number(group.last_stall_ms)} ms` : "–",
    String(group.epoch),
    html("span", { class: "quiet" }, group.detail),
  ];
}

/** @type {(entry: AuditEntry) => string[]} */
const auditRow = (entry) => [new Date(entry.time).toLocaleString("sv"), entry.actor, entry.action, entry.outcome];

/** @type {(state: State) => void} */
function draw(state) {
  byId("database").textContent = `database ${state.database}`;
  drawHealth(state.status);
  drawPicture(state);
  byId("groups").replaceChildren(table(
    ["Group", "Team", "Owner → copy", "Phase", "Copied", "Lag", "Last stall", "Epoch", ""],
    state.status.groups.map(groupRow), "None to show. Declare one with: cleave group create"));
  drawPlots(state.samples ?? []);
  drawHot(state.hot ?? []);
  byId("audit").replaceChildren(table(["Time", "Who", "Action", "Outcome"], (state.audit ?? []).reverse().map(auditRow), "None to show."));
}

/** @type {() => Promise<void>} */
async function refresh() {
  try {
    // A URL that carries the password cannot be the base of a request.
    const url = new URL("api/state", location.origin + location.pathname);
    const response = await fetch(url, { signal: AbortSignal.timeout(timeoutMS) });
    if (!response.ok) throw new Error(await response.text());
    draw(await response.json());
    document.body.classList.remove("stale");
  } catch (error) {
    setHealth("bad", `out of date: ${error instanceof Error ? error.message : error}`);
    document.body.classList.add("stale");
  }
  setTimeout(refresh, refreshMS);
}

refresh();
