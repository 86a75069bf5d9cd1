// What a trial shows under its wall: each exporter's traffic, and what is wrong with its export.

import { byId, el, show, table } from "./dom.js";
import { chartWidth, sizeChart } from "./size-chart.js";
import * as words from "./words.js";

const FORMATS = { sflow: "sFlow", ipfix: "IPFIX", netflow5: "NetFlow 5", netflow9: "NetFlow 9" };
/** A chart with fewer steps is padded to this, so that its time axis stands still. */
const LEAST_STEPS = 60;

/** @param {import("./cluster.js").Cluster} cluster */
export async function pollTrial(cluster) {
  /** @type {Trial | undefined} */
  const trial = cluster.view?.cluster === "trial" ? await cluster.get("/v1/trial") : undefined;
  byId("trial").hidden = !trial;
  if (trial) showTrial(trial);
}

/** @param {import("./cluster.js").Cluster} cluster */
export function offerRoster(cluster) {
  byId("trial-roster").addEventListener("click", async () => {
    const response = await fetch("v1/trial/roster.csv", { headers: cluster.token ? { Authorization: `Bearer ${cluster.token}` } : {} });
    if (response.ok) el("a", { href: URL.createObjectURL(await response.blob()), download: "roster.csv" }).dispatchEvent(new MouseEvent("click"));
  });
}

/** @param {Trial} trial */
function showTrial({ listen, exporters, ignored_datagrams: ignored, traffic }) {
  const routers = exporters.filter(({ vantage }) => vantage !== null);
  /** @param {"bps" | "pps"} key */
  const sum = (key) => routers.reduce((total, router) => total + router[key], 0);
  const port = listen.replace(/^(0\.0\.0\.0|\[::\]):/, "this machine's port ");
  show(byId("trial-title"), routers.length ? `${words.count(routers.length, "router")}: ${words.size(sum("bps"), sum("pps"))}` : "No router yet");
  byId("trial-roster").hidden = !routers.length;
  const headings = ["exporter", "router", "format", "sampling", "samples a second", "traffic", "export"];
  show(
    byId("trial-body"),
    el("p", { class: "quiet" }, `Send sFlow, IPFIX or NetFlow to ${port}, by UDP. A trial believes every exporter that it hears.`),
    el("div", {}, ignored > 0 && el("p", { class: "advisory" }, `Too many new senders came at once, so ${words.count(ignored, "datagram")} of theirs went unread.`)),
    el("div", { class: "pair" }, ...(routers.length ? charts(traffic) : [])),
    exporters.length > 0 && table(headings, exporters.map(row), exporters.map(({ exporter, agent }) => `${exporter} ${agent}`)),
  );
}

/** @param {Trial["traffic"]} traffic */
function charts({ from_ms, step_ms, pps, bps }) {
  const before = Array(Math.max(0, LEAST_STEPS - pps.length)).fill(null);
  /** @param {(number | null)[]} values */
  const padded = (values) => ({ from_ms: from_ms - before.length * step_ms, step_ms, values: [...before, ...values] });
  const width = chartWidth(byId("trial-body"));
  return [sizeChart(padded(bps), "bps", [], width), sizeChart(padded(pps), "pps", [], width)];
}

/** @param {TrialExporter} exporter */
function row({ vantage, name, exporter, agent, format, sampling_rate: rate, samples_per_s: samples, pps, bps, problems }) {
  const own = name ?? agent;
  return [
    own && own !== exporter ? `${own} (from ${exporter})` : exporter,
    vantage === null ? "not taken" : `#${vantage}`,
    format && FORMATS[format],
    rate ? `1 in ${words.number(rate)}` : "",
    samples === null ? "" : words.number(samples),
    pps > 0 && words.size(bps, pps),
    problems.length ? el("ul", { class: "problems" }, ...problems.map(({ text }) => el("li", {}, text))) : vantage !== null && "good",
  ];
}
