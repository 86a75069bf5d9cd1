// Traffic outside an alarm: a customer's graph, the busiest destinations, and why an address is or is not under attack.

import { sleep } from "./clock.js";
import { Refusal } from "./cluster.js";
import { byId, el, table } from "./dom.js";
import { chartWidth, sizeChart } from "./size-chart.js";
import * as words from "./words.js";

const POLL_MS = 3000;
const HOUR_MS = 3_600_000;
const PERIODS = new Map([[1, "1 hour"], [24, "1 day"], [168, "7 days"], [840, "35 days"]]);
const SILENT = "No server has answered. Trying again.";

const field = /** @type {HTMLInputElement} */ (byId("traffic-subject"));

/** @param {Record<string, string>} query */
const hashOf = (query) => `#/traffic?${new URLSearchParams(Object.entries(query).filter(([, value]) => value))}`;

byId("traffic").addEventListener("submit", (event) => {
  event.preventDefault();
  const subject = field.value.trim();
  location.hash = hashOf(/^(\d+\.\d+\.[\d./]+|[\da-f]*:[\da-f]*:[\da-f:./]*)$/i.test(subject) ? { address: subject } : { customer: subject });
});

/** @typedef {{missed?: string[], missing_routers?: number}} Lacks */

/**
 * An answer, or in its place why there is none.
 * @template T
 * @param {import("./cluster.js").Cluster} cluster
 * @param {string} path
 * @param {Record<string, string>} query
 * @returns {Promise<(T & Lacks) | string>}
 */
const ask = (cluster, path, query) => cluster.ask(`${path}?${new URLSearchParams(query)}`).catch((error) => (error instanceof Refusal ? error.message : SILENT));

/**
 * @template T
 * @param {string} id
 * @param {(T & Lacks) | string | undefined} answer
 * @param {(answer: T) => import("./dom.js").Child[]} draw
 */
function section(id, answer, draw) {
  if (!answer || typeof answer === "string") return el("section", { id }, answer && el("p", { class: "advisory", role: "alert" }, answer));
  const lacks = [answer.missed && `zone ${answer.missed.join(", ")}`, answer.missing_routers && words.count(answer.missing_routers, "router")].filter(Boolean);
  return el("section", { id }, el("div", {}, lacks.length > 0 && el("p", { class: "advisory" }, `Out of reach, and missing from these figures: ${lacks.join(" and ")}.`)), ...draw(answer));
}

export class TrafficView {
  /** @type {TrafficSeries | string | undefined} */
  #series;
  /** @type {Top | string | undefined} */
  #top;
  /** @type {Explanation | string | undefined} */
  #explanation;
  #query;

  /** @param {URLSearchParams} query */
  constructor(query) {
    const [address = "", customer = "", hours = "", by = ""] = ["address", "customer", "hours", "by"].map((name) => query.get(name) ?? "");
    this.#query = { address, customer, hours: PERIODS.has(Number(hours)) ? hours : "1", by: by === "pps" ? by : "bps" };
    field.value = address || customer;
    this.title = field.value ? `Traffic to ${field.value}` : "Traffic";
  }

  /** @param {import("./cluster.js").Cluster} cluster */
  async poll(cluster) {
    const { address, customer, hours, by } = this.#query;
    const since = String(Date.now() - Number(hours) * HOUR_MS);
    if (address) this.#explanation = await ask(cluster, "/v1/explain", { address });
    else this.#series = await ask(cluster, "/v1/traffic", customer ? { customer, since } : { since });
    if (!address && !customer) this.#top = await ask(cluster, "/v1/top", { by });
    await sleep(POLL_MS);
  }

  draw() {
    return [
      section("explanation", this.#explanation, explain),
      section("graph", this.#series, (series) => this.#graph(series)),
      section("top", this.#top, (top) => this.#lists(top)),
    ];
  }

  /**
   * @param {"hours" | "by"} name
   * @param {Iterable<[string | number, string]>} choices
   */
  #choose(name, choices) {
    const links = Array.from(choices, ([value, label]) =>
      el("a", { href: hashOf({ ...this.#query, [name]: String(value) }), "aria-current": String(this.#query[name] === String(value)) }, label),
    );
    return el("p", { class: "choices" }, ...links);
  }

  /** @param {TrafficSeries} series */
  #graph(series) {
    const width = chartWidth(byId("view-body"));
    const charts = series.pps.length > 0 && el("div", { class: "pair" }, sizeChart(series, "bps", [], width), sizeChart(series, "pps", [], width));
    const note = charts ? `Each step is the mean of ${words.age(series.step_ms)}. Times are in UTC.` : "Nothing has been recorded for this period yet.";
    return [this.#choose("hours", PERIODS), charts, el("p", { class: "quiet" }, note)];
  }

  /** @param {Top} top */
  #lists({ hosts, prefixes, customers }) {
    /** @param {TopRow} row */
    const cells = ({ customer, bps, pps }) => [customerLink(customer), words.rate(bps, "bit/s"), words.rate(pps, "pps")];
    /** @param {string} address */
    const hostLink = (address) => el("a", { href: hashOf({ address }) }, address);
    const tables = [
      table(["host", "customer", "bits", "packets"], hosts.map((row) => [hostLink(words.victim({ victim: row.prefix })), ...cells(row)]), hosts.map(({ prefix }) => prefix ?? "")),
      table(["prefix", "customer", "bits", "packets"], prefixes.map((row) => [row.prefix, ...cells(row)]), prefixes.map(({ prefix }) => prefix ?? "")),
      customers.length > 0 && table(["customer", "bits", "packets"], customers.map(cells), customers.map(({ customer }) => customer ?? "")),
    ];
    return [el("h3", {}, "The busiest now"), this.#choose("by", [["bps", "By bits"], ["pps", "By packets"]]), el("div", { class: "lists" }, ...tables.map((list) => list && el("div", {}, list)))];
  }
}

/** @param {string | null} customer */
const customerLink = (customer) => customer && el("a", { href: hashOf({ customer }) }, customer);

/** @param {Explanation} explanation */
function explain({ reason, attacks, prefix, customer, bps, pps, routers, baseline_pps, floor, ceiling, kinds }) {
  /** @param {{bps: number, pps: number}} limit */
  const either = (limit) => `${words.rate(limit.bps, "bit/s")} or ${words.rate(limit.pps, "pps")}`;
  /** @type {[string, import("./dom.js").Child][]} */
  const facts = [
    ["Attacks", attacks.length > 0 && el("span", {}, ...attacks.flatMap((id) => [el("a", { href: `#/attack/${id}` }, id), " "]))],
    ["Prefix", prefix],
    ["Customer", customerLink(customer)],
    ["Now", `${words.size(bps, pps)}, at ${words.count(routers, "router")}`],
    ["Baseline", baseline_pps === null ? "None of its own: it is usually too quiet, or is still being learned" : words.rate(baseline_pps, "pps")],
    ["Floor", either(floor)],
    ["Ceiling", either(ceiling)],
  ];
  const rows = kinds.map((own) => [own.kind, words.rate(own.bps, "bit/s"), words.rate(own.pps, "pps"), own.baseline_pps !== null && words.rate(own.baseline_pps, "pps")]);
  return [
    el("p", { class: "victim" }, reason),
    el("dl", {}, ...facts.map(([name, fact]) => fact && el("div", { "data-key": name }, el("dt", {}, name), el("dd", {}, fact)))),
    rows.length > 0 && el("div", { class: "narrow" }, table(["kind of packet", "bits", "packets", "baseline"], rows)),
  ];
}
