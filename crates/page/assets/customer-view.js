// What a customer sees: its traffic and attacks for a period, or one attack. An operator sees the same as a report.

import { sleep } from "./clock.js";
import { Refusal } from "./cluster.js";
import { byId, el, show, table } from "./dom.js";
import { percent, profileSection } from "./profile.js";
import { chartWidth, sizeChart } from "./size-chart.js";
import { beganOf, rowsOf, totalPeak, vectorsOf } from "./totals.js";
import * as words from "./words.js";

const POLL_MS = 3000;
const HOUR_MS = 3_600_000;
const PERIODS = new Map([["1", "1 hour"], ["24", "1 day"], ["168", "7 days"], ["720", "30 days"], ["8760", "1 year"]]);
const HEADINGS = ["victim", "vectors", "began (UTC)", "lasted", "peak", "what was done", "matched by rules", "discarded"];
/** An attack's files are complete this long after its end. */
const SETTLED_MS = 60_000;

export class CustomerView {
  title = "Report";
  /** @type {CustomerAttack[][]} each flood's attacks, one for each region */
  #floods = [];
  /** @type {Map<string, CustomerAttack>} those that will not change */
  #settled = new Map();
  /** @type {(TrafficSeries & {before?: TrafficSeries}) | undefined} */
  #series;
  /** @type {AttackProfile | undefined} */
  #profile;
  #trouble = "Loading…";
  #query;

  /** @param {URLSearchParams} query a customer's own token needs no `customer` */
  constructor(query) {
    const [customer = "", attack = "", hours = ""] = ["customer", "attack", "hours"].map((name) => query.get(name) ?? "");
    this.#query = { customer, attack, hours: PERIODS.has(hours) ? hours : "720" };
  }

  /** @param {import("./cluster.js").Cluster} cluster */
  async poll(cluster) {
    const { customer, attack } = this.#query;
    /** @type {Ask} */
    const ask = (path, query = {}) => cluster.ask(`/v1/${path}?${new URLSearchParams(customer ? { ...query, for_customer: customer } : query)}`);
    try {
      this.#trouble = await (attack ? this.#readAttack(ask, `attacks/${encodeURIComponent(attack)}`) : this.#readPeriod(ask));
    } catch (error) {
      this.#trouble = error instanceof Refusal ? error.message : "No server has answered, so this may be out of date. Trying again.";
    }
    await sleep(POLL_MS);
  }

  /**
   * @param {Ask} ask
   * @param {string} path
   */
  async #readAttack(ask, path) {
    /** @type {[CustomerAttack, Sizes, AttackProfile]} */
    const [attack, sizes, profile] = await Promise.all([ask(path), ask(`${path}/sizes`), ask(`${path}/profile`)]);
    [this.#floods, this.#profile, this.#series] = [[[attack]], profile, { ...sizes, pps: sizes.reported_pps, bps: sizes.reported_bps }];
    this.title = `${words.vectors(attack)} on ${words.victim(attack)}`;
    return "";
  }

  /** @param {Ask} ask */
  async #readPeriod(ask) {
    const since = String(Date.now() - Number(this.#query.hours) * HOUR_MS);
    /** @type {{customer: string, attacks: Attack[], next: string | null, incomplete?: boolean}[]} */
    const pages = [await ask("attacks", { since })];
    for (let before; (before = pages.at(-1)?.next); ) pages.push(await ask("attacks", { since, before }));
    const attacks = [];
    for (const { id } of pages.flatMap((page) => page.attacks)) {
      /** @type {CustomerAttack} */
      const attack = this.#settled.get(id) ?? (await ask(`attacks/${id}`));
      if (Date.now() - (attack.ended_ms ?? Infinity) > SETTLED_MS && !attack.mitigation.some(({ in_force }) => in_force)) this.#settled.set(id, attack);
      attacks.push(attack);
    }
    this.#floods = /** @type {CustomerAttack[][]} */ (/** @type {Attack[][]} */ (rowsOf(attacks)));
    this.title = `Attacks on ${pages[0]?.customer}`;
    this.#series = await ask("traffic", { since }).catch(() => undefined);
    return pages.some(({ incomplete }) => incomplete) ? "A part of the history cannot be read, so some attacks may be missing." : "";
  }

  /**
   * @param {Record<string, string>} change
   * @param {string} text
   */
  #link(change, text) {
    const query = new URLSearchParams(Object.entries({ ...this.#query, ...change }).filter(([, value]) => value));
    return el("a", { href: `#/report?${query}`, "aria-current": String(change["hours"] === this.#query.hours) }, text);
  }

  draw() {
    const [series, attack, rows] = [this.#series, this.#query.attack && this.#floods[0]?.[0], this.#floods.map(cells)];
    const width = chartWidth(byId("view-body"));
    const choices = this.#query.attack ? [this.#link({ attack: "" }, "All attacks")] : Array.from(PERIODS, ([hours, label]) => this.#link({ hours }, label));
    const csv = [HEADINGS, ...rows].map((row) => `${row.map((text) => `"${text.replaceAll('"', '""')}"`).join(",")}\r\n`).join("");
    const download = el("a", { href: `data:text/csv;charset=utf-8,${encodeURIComponent(csv)}`, download: "attacks.csv", "data-key": "csv" }, "Download as CSV");
    const linked = rows.map(([victim = "", ...rest], k) => [this.#link({ attack: this.#floods[k]?.[0]?.id ?? "" }, victim), ...rest]);
    const count = `${words.count(rows.length, "attack")} in the ${PERIODS.get(this.#query.hours)} up to ${words.date(Date.now()).slice(0, 16)} UTC`;
    return [
      el("div", {}, this.#trouble && el("p", { class: "advisory", role: "alert" }, this.#trouble)),
      el("p", { class: "choices" }, ...choices, !this.#trouble && download),
      el("div", { class: "pair" }, ...(series?.pps.length ? [sizeChart(series, "bps", [], width), sizeChart(series, "pps", [], width)] : [])),
      el("section", { id: "report" }, !this.#query.attack && !this.#trouble && el("h3", {}, count), rows.length > 0 && table(HEADINGS, linked)),
      attack && profileSection(attack, this.#profile),
    ];
  }
}

/** @typedef {(path: string, query?: Record<string, string>) => Promise<any>} Ask */

/** @param {CustomerAttack[]} flood */
function cells(flood) {
  const parts = /** @type {import("./totals.js").Row} */ (/** @type {Attack[]} */ (flood));
  const [began, ended, peak] = [beganOf(parts), Math.max(...flood.map(({ ended_ms }) => ended_ms ?? Infinity)), totalPeak(parts)];
  const steps = flood.flatMap(({ mitigation }) => mitigation);
  const done = steps.map(({ action, prefix, rule, since_ms }) => `${action} ${prefix}${rule ? ` (${rule})` : ""}${since_ms ? ` after ${(Math.max(0, since_ms - began) / 1000).toFixed(1)} s` : ""}`);
  // Each region's share counts by its peak, and all must be known.
  const shares = /** @type {const} */ (["matched_share", "discarded_share"]).map((key) => flood.reduce((sum, part) => sum + ((part[key] ?? NaN) * totalPeak([part]).pps) / peak.pps, 0));
  return [
    words.victim(parts[0]),
    words.vectors(vectorsOf(parts)),
    words.date(began),
    ended < Infinity ? words.age(ended - began, true) : "still open",
    words.size(peak.bps, peak.pps),
    [...new Set(done)].join("; ") || "nothing",
    ...shares.map((share) => (Number.isNaN(share) ? "not known" : share || steps.some(({ rule }) => rule) ? percent(share) : "-")),
  ];
}

/**
 * Runs the page for a customer's token, which can read nothing else.
 * @param {import("./cluster.js").Cluster} cluster
 */
export function serveCustomer(cluster) {
  [byId("views").hidden, byId("floor").hidden, byId("view").hidden] = [true, true, false];
  /** @type {CustomerView} */
  let view;
  async function turn() {
    const own = (view = new CustomerView(new URLSearchParams(location.hash.split("?")[1])));
    while (view === own) await own.poll(cluster);
  }
  addEventListener("hashchange", turn);
  turn();
  setInterval(() => {
    show(byId("view-title"), view.title);
    show(byId("view-body"), ...view.draw());
  }, 250);
}
