// @ts-check
// Polls the cluster's state and redraws the page.
import { byId, duration, fill, html, moment, number, table } from "./dom.js";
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
  fill(byId("health"), text);
}

/** @type {(count: number, word: string) => string} */
const plural = (count, word) => `${count} ${word}${count > 1 ? "s" : ""}`;

/** @type {(id: string, items: string[]) => void} */
function drawList(id, items) {
  byId(id).hidden = items.length === 0;
  fill(byId(id), ...items.map((item) => html("li", {}, item)));
}

/** @type {(status: Status) => void} */
function drawHealth({ routers, coordinators, movers, control, ...status }) {
  const [problems, warnings] = [status.problems.length, status.warnings.length];
  const counts = [problems && plural(problems, "problem"), warnings && plural(warnings, "warning")];
  setHealth(problems ? "bad" : warnings ? "warn" : "good", counts.filter(Boolean).join(", ") || "healthy");
  drawList("problems", status.problems);
  drawList("warnings", status.warnings);
  fill(byId("processes"), ...[...routers, ...coordinators, ...movers, ...control].map((p) =>
    html("span", { class: `dot ${p.ready ? "good" : p.pid ? "warn" : "bad"}`, title: p.detail ?? `${p.version}, pid ${p.pid}` }, p.name)));
}

/** @type {(group: Group, controlDown: boolean) => (Node | string)[]} */
function groupRow(group, controlDown) {
  const peer = group.peer || group.last_peer;
  const phase = group.store ? group.phase : "unavailable";
  const left = group.seconds_left ? `, ${duration(group.seconds_left)} left` : "";
  const copied = html("span", {}, html("progress", { value: group.progress }), `${Math.floor(100 * group.progress)}%${left}`);
  return [
    html("b", { title: (group.tables ?? []).join(", ") }, group.name),
    group.owner,
    `${group.store || group.last_store || "?"}${peer ? ` → ${peer}` : ""}`,
    html("span", { class: `pill ${phaseTones[group.phase] ?? "warn"}` }, group.paused ? `${phase}, paused` : phase),
    !peer ? "–" : group.phase === "unknown" ? "unknown" : copied,
    !peer ? "–" : group.lag_ms === null ? "unknown" : `${number(group.lag_ms)} ms`,
    group.last_stall_ms ? `${number(group.last_stall_ms)} ms` : controlDown ? "unknown" : "–",
    String(group.epoch || "–"),
    html("span", { class: "quiet" }, group.detail),
  ];
}

/**
 * Gives a row for each command, the latest first. One that has ended has two entries.
 * @type {(entries: AuditEntry[]) => string[][]}
 */
const auditRows = (entries) => entries
  .filter((e, i) => e.outcome !== "started" || !entries.slice(i + 1).some((later) => later.actor === e.actor && later.action === e.action))
  .reverse().map((e) => [moment(e.time), e.actor, e.action, e.outcome]);

/** What the page's own server last said, and when. */
const last = { time: 0, dashboards: /** @type {string[]} */ ([]) };

const newSecret = "If the cluster's secret has been rotated, load this page again with the password that `cleave dashboard` now prints.";

/** @type {(trouble: string) => void} */
function drawLost(trouble) {
  const others = last.dashboards.filter((address) => address !== location.host);
  setHealth("bad", "out of date");
  fill(byId("lost"),
    `This page's server, ${location.host}, ${trouble}. The cluster may still be working.`,
    location.protocol === "https:" ? ` ${newSecret}` : "", // its certificate changes too, which a script cannot tell from an outage
    last.time ? ` All below is as of ${moment(last.time)}.` : "",
    others.length ? " Try:" : "",
    ...others.flatMap((address) => [" ", html("a", { href: `${location.protocol}//${address}/` }, address)]));
  document.body.classList.add("stale");
}

/** @type {(state: State) => void} */
function draw(state) {
  fill(byId("database"), `database ${state.database}`);
  drawHealth(state.status);
  drawPicture(state);
  fill(byId("groups"), table(
    ["Group", "Team", "Owner → copy", "Phase", "Copied", "Lag", "Last stall", "Epoch", ""],
    state.status.groups.map((group) => groupRow(group, state.control_down)),
    state.status.groups_old ? "Unavailable: the first store does not answer." : "None to show. Declare one with: cleave group create"));
  fill(byId("groups-note"), state.status.groups_old && state.status.groups.length ? "as last known" : "");
  drawPlots(state.samples ?? []);
  drawHot(state.hot ?? [], state.hot_unknown);
  fill(byId("audit"), table(["Time", "Who", "Action", "Outcome"], auditRows(state.audit ?? []),
    state.control_down ? "Unavailable: most control members are down, or slow." : "None to show."));
}

/** @type {() => Promise<void>} */
async function refresh() {
  try {
    // A URL that carries the password cannot be the base of a request.
    const url = new URL("api/state", location.origin + location.pathname);
    const response = await fetch(url, { signal: AbortSignal.timeout(timeoutMS) });
    if (response.status === 401) return drawLost("no longer takes its password");
    if (!response.ok) throw new Error(await response.text());
    const state = await response.json();
    draw(state);
    Object.assign(last, { time: Date.now(), dashboards: state.dashboards });
    document.body.classList.remove("stale");
  } catch (error) {
    drawLost(`does not answer (${error instanceof Error ? error.message : error})`);
  }
  setTimeout(refresh, refreshMS);
}

refresh();
