// All traffic to a customer, step by step, with its attacks shaded.

import { el } from "./dom.js";
import { sizeChart } from "./size-chart.js";
import * as words from "./words.js";

/**
 * @param {TrafficSeries} series
 * @param {{began_ms: number, ended_ms: number | null}[]} attacks
 * @param {number} width of each chart, in pixels
 */
export function trafficCharts({ from_ms, step_ms, bps, pps, incomplete, complete_from_ms }, attacks, width) {
  const before = complete_from_ms === undefined ? "" : ` before ${words.date(complete_from_ms)} UTC`;
  const lack = incomplete && el("p", { class: "advisory" }, `This lacks the traffic of a part of the network${before}.`);
  if (!bps.length) return el("div", {}, el("div", {}, lack), el("p", { class: "quiet" }, "No traffic is on record for this period."));
  const charts = [sizeChart({ from_ms, step_ms, values: bps, attacks }, "bps", [], width), sizeChart({ from_ms, step_ms, values: pps, attacks }, "pps", [], width)];
  const gaps = bps.includes(null) ? " A gap is a time in which too many routers went unheard." : "";
  const note = `Each step is the mean of ${words.age(step_ms)}, dropped packets included. Times are in UTC.${gaps}`;
  return el("div", {}, el("div", {}, lack), el("div", { class: "pair" }, ...charts), el("p", { class: "quiet" }, note));
}
