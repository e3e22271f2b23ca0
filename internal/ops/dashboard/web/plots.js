// @ts-check
// The last minutes of traffic.
import { byId, fill, html, number, svg } from "./dom.js";

/** @import { Sample } from "./types.js" */
/** @typedef {{name: string, value: (sample: Sample) => ?number, bars?: boolean}} Series */

const box = { left: 36, right: 278, top: 8, bottom: 108 };
const hottestShown = 4;
// Four characters at most, which is what fits left of the box.
const axisLabel = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 2 });

/** @type {(samples: Sample[]) => void} */
export function drawPlots(samples) {
  fill(byId("plots"),
    plot("Throughput", "transactions/s", samples, [
      { name: "cross-store", value: (s) => s.transactions.cross_store ?? 0 },
      { name: "one store", value: (s) => s.transactions.single_store ?? 0 },
      { name: "cleave's errors", value: (s) => s.own_errors },
      { name: "other errors", value: (s) => Math.max(0, s.errors - s.own_errors) },
    ]),
    plot("Latency", "ms", samples, [{ name: "median", value: (s) => s.p50_ms }, { name: "p99", value: (s) => s.p99_ms }]),
    plot("Flip stalls", "ms", samples, [{ name: "latest", value: (s) => s.stall_ms || null, bars: true }]),
    plot("Hot tables", "batched writes/s", samples, hottest(samples, (s) => s.hot)),
  );
  fill(byId("keys"), plot("Hot keys", "contended updates/s", samples, hottest(samples, (s) => s.keys)));
}

/**
 * Returns a series for each of the names with the highest peaks, so that a new spike shows at once.
 * @type {(samples: Sample[], rates: (sample: Sample) => Record<string, number>) => Series[]}
 */
function hottest(samples, rates) {
  const byRate = samples.flatMap((s) => Object.entries(rates(s))).sort((a, b) => b[1] - a[1]);
  const names = [...new Set(byRate.map(([name]) => name))].slice(0, hottestShown);
  return names.sort().map((name) => ({ name, value: (s) => rates(s)[name] ?? 0 }));
}

/** @type {(highest: number) => number} */
function axisTop(highest) {
  const power = 10 ** Math.floor(Math.log10(highest));
  return ([1, 2, 4, 6, 8].find((step) => step * power >= highest) ?? 10) * power;
}

/** @type {(title: string, unit: string, samples: Sample[], series: Series[]) => HTMLElement} */
function plot(title, unit, samples, series) {
  const end = samples.at(-1)?.time ?? 0;
  const minutes = Math.max(1, Math.ceil((end - (samples[0]?.time ?? 0)) / 60_000));
  const top = axisTop(Math.max(1, ...series.flatMap(({ value }) => samples.map((s) => value(s) ?? 0))));
  /** @type {(time: number) => number} */
  const x = (time) => box.right - ((end - time) / (minutes * 60_000)) * (box.right - box.left);
  /** @type {(value: number) => number} */
  const y = (value) => box.bottom - (value / top) * (box.bottom - box.top);

  const grid = [0, top / 2, top].flatMap((value) => [
    svg("line", { x1: box.left, x2: box.right, y1: y(value), y2: y(value) }),
    svg("text", { x: box.left - 5, y: y(value) + 3, "text-anchor": "end" }, axisLabel.format(value)),
  ]);
  const lines = series.map(({ value, bars }, i) => {
    const steps = samples.map((sample, n) => {
      const v = value(sample);
      if (v === null) return "";
      if (bars) return `M${x(sample.time)} ${box.bottom}V${y(v)}`;
      return `${n > 0 && value(samples[n - 1]) !== null ? "L" : "M"}${x(sample.time)} ${y(v)}h0`;
    });
    return svg("path", { d: steps.join(""), class: bars ? `c${i} bars` : `c${i}` });
  });
  return html("section", {},
    html("h2", {}, title, html("small", {}, unit)),
    svg("svg", { class: "plot", viewBox: "0 0 282 124", role: "img", "aria-label": title }, ...grid, ...lines.reverse(),
      svg("text", { x: box.left, y: 121 }, `${minutes} min ago`), svg("text", { x: box.right, y: 121, "text-anchor": "end" }, "now")),
    legend(samples, series));
}

/** @type {(samples: Sample[], series: Series[]) => HTMLElement} */
function legend(samples, series) {
  const entries = series.map(({ name, value, bars }, i) => {
    const latest = samples.map(value).filter((v) => !bars || v !== null).at(-1) ?? null;
    return html("span", { class: `dot c${i}` }, `${name}: ${latest === null ? "–" : number(latest)}`);
  });
  return html("div", { class: "legend" }, ...(entries.length ? entries : [html("span", { class: "quiet" }, "none")]));
}
