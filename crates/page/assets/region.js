// The panel for one region: its unconfirmed floods, its routers, its cells' gauges and its history.

import { attackLink } from "./attack-list.js";
import { SPAN_MS, chart } from "./chart.js";
import { chips } from "./chips.js";
import { now, sleep } from "./clock.js";
import { byId, el, show, table } from "./dom.js";
import { isInContact } from "./poll.js";
import * as words from "./words.js";

const PAGE = 8;
const STALE_MS = 1500;
const TROUBLES = ["silent", "late", "abstaining", "suspect", "maintenance"];
const NAMES = 20;
const GROUPS = /** @type {const} */ (["calm", "anomalous", "late", "silent"]);
/** A judge's gauges count the routers that abstain as silent. */
const HEADINGS = ["cell", "", "calm", "anomalous", "late", "silent or abstaining", "to clear"];

export class RegionPanel {
  /** @type {{at: number, cells: CellView[]}[]} oldest first */
  #samples = [];
  /** @type {Verdict[]} oldest first */
  #history = [];
  /** The numbers that it covers. Those that it lacks are lost. */
  #range = { first: 1, last: 0 };
  /** @type {number | undefined} the last seq of the history's page; unset to follow the newest */
  #until;
  #historyFails = false;
  /** @type {Vantage[]} */
  #vantages = [];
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
    if (view) this.#samples.push({ at: now().mono, cells: view.cells });
    this.#samples = this.#samples.filter(({ at }) => now().mono - at < SPAN_MS);
  }

  /** @param {import("./cluster.js").Cluster} cluster */
  async pollVantages(cluster) {
    /** @type {{vantages: Vantage[]} | undefined} */
    const page = await cluster.get(`/v1/vantages?region=${this.region}&trouble=true`);
    this.#vantages = page?.vantages ?? [];
    await sleep(1000);
  }

  /**
   * @param {import("./cluster.js").Cluster} cluster
   * @param {number} newest
   */
  async pollHistory(cluster, newest) {
    const last = this.#until ?? newest;
    if (last === this.#range.last) return;
    const first = Math.max(0, last - PAGE) + 1;
    /** @type {Verdict[]} */
    const history = [];
    for (let after = first - 1; after < last; ) {
      /** @type {{verdicts: Verdict[], lost?: number} | undefined} */
      const page = await cluster.get(`/v1/regions/${this.region}/verdicts?after=${after}&limit=${last - after}`);
      const count = (page?.lost ?? 0) + (page?.verdicts.length ?? 0);
      this.#historyFails = !count;
      if (!page || !count) return;
      history.push(...page.verdicts.filter(({ seq }) => seq <= last));
      after += count;
    }
    [this.#history, this.#range] = [history, { first, last }];
  }

  /**
   * @param {number} pages towards the newest
   * @param {number} newest
   */
  turn(pages, newest) {
    const until = Math.max(PAGE, (this.#until ?? newest) + pages * PAGE);
    this.#until = until < newest ? until : undefined;
  }

  /**
   * @param {Reading} reading
   * @param {Floor} floor
   */
  show(reading, floor) {
    const cells = this.#samples.findLast(({ at }) => isInContact() && now().mono - at < STALE_MS)?.cells ?? [];
    show(byId("region-name"), this.region);
    show(byId("region-status"), el("span", { class: `badge ${words.look(reading)}` }, words.state(reading)));
    show(byId("region-facts"), unknown(reading), unconfirmed(reading, floor), ...cells.map(advisory));
    show(byId("cells"), cells.length ? table(HEADINGS, cells.map(cellRow)) : "No judge's gauges are arriving.");
    show(byId("charts"), ...this.#charts());
    show(byId("suspects"), ...TROUBLES.map((trouble) => isInContact() && troubled(trouble, this.#vantages)));
    const rows = this.#history.toReversed().map(verdictRow);
    const failure = this.#historyFails && el("p", { class: "advisory" }, "The latest verdicts cannot be fetched. Trying again.");
    const isEmpty = reading.seq === 0 && reading.status !== "unknown";
    const lost = this.#range.last + 1 - this.#range.first - rows.length;
    const loss = lost > 0 && el("p", { class: "advisory" }, `Every server has lost ${lost} of these verdicts.`);
    const none = !failure && !loss && (isEmpty ? "None yet." : "Waiting for a server to confirm the history.");
    show(byId("history"), failure, loss, rows.length ? table(["seq", "time (UTC)", "verdict", ""], rows) : none);
    byId("older").hidden = this.#range.first === 1;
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
    const [at, width] = [now().mono, byId("charts").clientWidth];
    return name ? [chart(`Witnesses in ${name}`, witnesses, at, width), chart(`Distance from normal in ${name}`, distance, at, width)] : [];
  }
}

/** @param {Reading} reading */
function unknown({ status, reason, calmAsOf, alarmOpen }) {
  return status === "unknown" && el("p", { class: "advisory" }, `Unknown: ${reason}.`, alarmOpen && " An alarm is open.", calmAsOf > 0 && ` It was calm as of ${words.date(calmAsOf)} UTC.`);
}

/**
 * @param {Reading} reading
 * @param {Floor} floor
 */
function unconfirmed({ unconfirmed }, floor) {
  const rows = unconfirmed.map((flood) => [words.victim(flood), words.number(flood.vantages), words.rate(flood.bps, "bit/s"), el("span", { class: "chips" }, ...chips(floor, flood))]);
  const why = " Too few routers show these floods to rule out a lie.";
  return rows.length > 0 && el("div", { class: "advisory" }, el("b", {}, "Unconfirmed."), why, table(["victim", "routers", "size", "mitigation"], rows));
}

/** @param {CellView} view */
function advisory({ cell, unconfirmed, witnesses_needed }) {
  const claim = ` in ${cell}: ${unconfirmed?.witnesses} of the ${witnesses_needed} witnesses needed see a flood on their whole links.`;
  return unconfirmed && el("p", { class: "advisory" }, el("b", {}, "Unconfirmed"), claim);
}

/**
 * @param {string} trouble
 * @param {Vantage[]} all
 */
function troubled(trouble, all) {
  const own = all.filter(({ state, suspect }) => (trouble === "suspect" ? suspect : state === trouble));
  const names = own.slice(0, NAMES).map(({ vantage, name }) => name ?? `#${vantage}`);
  const count = el("a", { href: `#/routers?region=${own[0]?.region}` }, `${words.number(own.length)} ${trouble}`);
  return own.length > 0 && el("p", {}, count, `: ${words.someOf(names, NAMES, own.length)}`);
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

/** @param {Verdict} verdict */
function verdictRow(verdict) {
  const { seq, status, began = [], changed = [], ended = [], evidence } = verdict;
  const news = [
    ...began.map((attack) => ({ attack, text: `began: ${words.vectors(attack)}` })),
    ...changed.map((attack) => ({ attack, text: `at ${words.rate(attack.peak_reported_bps ?? attack.peak_bps, "bit/s")}` })),
    ...ended.map((attack) => ({ attack, text: "ended" })),
  ];
  const lines = news.slice(0, 2).map(({ attack, text }) => el("div", {}, attackLink(attack), ` ${text}`));
  // Verdicts from before 0.4 list no attacks.
  const rest = news.length ? news.length > 2 && `+${news.length - 2}` : words.someOf(evidence.targets, 2);
  return [String(seq), words.time(verdict), el("span", { class: `badge ${status}` }, words.label(status)), el("div", {}, ...lines, rest)];
}
