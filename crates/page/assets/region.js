// The panel for one region: its evidence, its cells' gauges and its history.

import { SPAN_MS, chart } from "./chart.js";
import { now } from "./clock.js";
import { byId, el, show, table } from "./dom.js";
import * as words from "./words.js";

const PAGE = 8;
const STALE_MS = 1500;
const GROUPS = /** @type {const} */ (["calm", "anomalous", "late", "silent"]);

export class RegionPanel {
  /** @type {{at: number, cells: CellView[]}[]} oldest first */
  #samples = [];
  /** @type {Verdict[]} oldest first */
  #history = [];
  /** @type {number | undefined} the last seq of the history's page; unset to follow the newest */
  #until;
  /** The charted cell; unset for the one nearest an alarm. */
  cell = "";

  /** @param {string} region */
  constructor(region) {
    this.region = region;
  }

  /** @param {import("./cluster.js").Cluster} cluster */
  async pollGauges(cluster) {
    /** @type {{cells: CellView[]} | undefined} */
    const view = await cluster.get(`/v1/regions/${this.region}`);
    if (view) this.#samples.push({ at: now(), cells: view.cells });
    this.#samples = this.#samples.filter(({ at }) => now() - at < SPAN_MS);
  }

  /**
   * @param {import("./cluster.js").Cluster} cluster
   * @param {number} newest
   */
  async pollHistory(cluster, newest) {
    const last = this.#until ?? newest;
    if (last === (this.#history.at(-1)?.seq ?? 0)) return;
    const after = Math.max(0, last - PAGE);
    /** @type {{verdicts: Verdict[]} | undefined} */
    const page = await cluster.get(`/v1/regions/${this.region}/verdicts?after=${after}&limit=${last - after}`);
    this.#history = page?.verdicts ?? this.#history;
  }

  /**
   * @param {number} pages towards the newest
   * @param {number} newest
   */
  turn(pages, newest) {
    const until = Math.max(PAGE, (this.#until ?? newest) + pages * PAGE);
    this.#until = until < newest ? until : undefined;
  }

  /** @param {Reading} reading */
  show(reading) {
    const cells = this.#samples.findLast(({ at }) => now() - at < STALE_MS)?.cells ?? [];
    show(byId("region-name"), this.region);
    show(byId("region-status"), el("span", { class: `badge ${reading.status}` }, words.label(reading.status)));
    show(byId("region-facts"), ...facts(reading), ...cells.map(advisory));
    show(byId("cells"), cells.length ? table(["cell", "", ...GROUPS, "to clear"], cells.map(cellRow)) : "No judge's gauges are arriving.");
    show(byId("charts"), ...this.#charts());
    show(byId("suspects"), ...cells.map(suspects));
    const rows = this.#history.toReversed().map(verdictRow);
    show(byId("history"), rows.length ? table(["seq", "time (UTC)", "verdict", "kind", "targets"], rows) : "None yet.");
    byId("older").hidden = (this.#history[0]?.seq ?? 1) === 1;
    byId("newer").hidden = this.#until === undefined;
  }

  #charts() {
    const all = this.#samples.flatMap(({ at, cells }) => cells.map((view) => ({ at, view })));
    /** @param {{view: CellView}} sample */
    const alarming = ({ view }) => view.witnesses / view.witnesses_needed;
    const name = this.cell || all.reduce((best, next) => (!best || alarming(next) > alarming(best) ? next : best), all[0])?.view.cell;
    const series = all.filter(({ view }) => view.cell === name);
    const witnesses = series.map(({ at, view }) => ({ at, value: view.witnesses, threshold: view.witnesses_needed }));
    const distance = series.map(({ at, view }) => ({ at, value: view.distance, threshold: view.distance_threshold }));
    return name ? [chart(`Witnesses in ${name}`, witnesses, now()), chart(`Distance from normal in ${name}`, distance, now())] : [];
  }
}

/** @param {Reading} reading */
function facts({ status, reason, alarmOpen, verdict }) {
  const unknown = status === "unknown" && el("p", { class: "advisory" }, `Unknown: ${reason}.`, alarmOpen && " An alarm is open.");
  if (verdict?.status !== "attack") return [unknown];
  const { evidence } = verdict;
  const pairs = [
    ["Kind", words.kind(evidence) || "none that enough witnesses name"],
    ["Size", `at least ${words.rate(evidence.pps, "pps")}, ${words.rate(evidence.bps, "bit/s")}`],
    ["Targets", words.targets(evidence, Infinity) || "none that enough witnesses name"],
    ["Witnesses", `${words.number(evidence.witnesses)} of ${words.number(evidence.roster)}, when the verdict was made`],
  ];
  return [unknown, el("dl", {}, ...pairs.flatMap(([name, value]) => [el("dt", {}, name), el("dd", {}, value)]))];
}

/** @param {CellView} view */
function advisory({ cell, unconfirmed, witnesses_needed }) {
  if (!unconfirmed) return undefined;
  const claim = [words.kind(unconfirmed), "flood", unconfirmed.targets.length ? `on ${words.targets(unconfirmed, 4)}` : ""];
  return el(
    "p",
    { class: "advisory" },
    el("b", {}, "Unconfirmed"),
    ` in ${cell}: ${unconfirmed.witnesses} of the ${witnesses_needed} witnesses needed claim a ${claim.join(" ").trim()}.`,
    " Liars could fake this, so do not scrub on it.",
  );
}

/** @param {CellView} view */
function cellRow(view) {
  let left = 0;
  const bars = GROUPS.map((group) => el("rect", { class: group, x: (left += view[group]) - view[group], width: view[group], height: 1 }));
  return [
    el("button", { "data-cell": view.cell, title: "Chart this cell" }, view.cell),
    el("svg", { class: "bar", viewBox: `0 0 ${view.roster} 1`, preserveAspectRatio: "none", "aria-hidden": "true" }, ...bars),
    ...GROUPS.map((group) => el("span", { class: group }, words.number(view[group]))),
    words.number(view.clear_quorum),
  ];
}

/** @param {CellView} view */
function suspects({ cell, suspect_count, suspects }) {
  const more = suspect_count > suspects.length ? ` and ${suspect_count - suspects.length} more` : "";
  const summary = el("b", {}, `${words.number(suspect_count)} suspect in ${cell}`);
  return suspect_count > 0 && el("p", {}, summary, ` (they keep contradicting the cell): ${suspects.join(", ")}${more}`);
}

/** @param {Verdict} verdict */
function verdictRow(verdict) {
  const { seq, status, evidence } = verdict;
  const badge = el("span", { class: `badge ${status}` }, words.label(status));
  return [String(seq), words.time(verdict), badge, words.kind(evidence), words.targets(evidence, 2)];
}
