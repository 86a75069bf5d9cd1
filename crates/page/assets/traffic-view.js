// A customer's traffic, attacks and what was done, in any period. With no customer: all traffic, and the busiest now.

import { now, sleep } from "./clock.js";
import { Refusal } from "./cluster.js";
import { byId, el, table } from "./dom.js";
import { attackTable, otherRoutes } from "./report-views.js";
import { chartWidth, chosenStep } from "./size-chart.js";
import { trafficCharts } from "./traffic-chart.js";
import { UnconfirmedList } from "./unconfirmed-list.js";
import * as words from "./words.js";

const POLL_MS = 3000;
/** Or after so many times as long as the answers took, so that a long period does not keep a server busy. */
const RESTS = 20;
const MINUTE_MS = 60_000;
const MOST_ATTACKS = 100;
/** In minutes. */
const PERIODS = new Map([[10, "10 minutes"], [60, "1 hour"], [1440, "1 day"], [10_080, "7 days"], [43_200, "30 days"], [570_240, "13 months"]]);
const SILENT = "No server has answered. Trying again.";

/** @param {string} name */
const field = (name) => /** @type {HTMLInputElement} */ (byId(`traffic-${name}`));
/** @param {Record<string, string>} query */
const given = (query) => new URLSearchParams(Object.entries(query).filter(([, value]) => value));
/** @param {Record<string, string>} query */
const hashOf = (query) => `#/traffic?${given(query)}`;

/**
 * @param {string | null} customer
 * @param {number} [at] a time to show, if not the present
 */
export const customerLink = (customer, at) => customer && el("a", { href: hashOf({ customer, at: at ? words.date(at).slice(0, 16).replace(" ", "T") : "" }) }, customer);

byId("traffic").addEventListener("submit", (event) => {
  event.preventDefault();
  const minutes = new URLSearchParams(location.hash.split("?")[1]).get("minutes") ?? "";
  location.hash = hashOf({ customer: field("customer").value.trim(), at: field("at").value, minutes });
});

/**
 * An answer, or in its place why there is none.
 * @template T
 * @param {import("./cluster.js").Cluster} cluster
 * @param {string} path
 * @param {Record<string, string>} query
 * @returns {Promise<(T & Listed) | string>}
 */
const ask = (cluster, path, query) => cluster.ask(`${path}?${given(query)}`).catch((error) => (error instanceof Refusal ? `${error.message[0]?.toUpperCase()}${error.message.slice(1)}.` : SILENT));

/**
 * @template T
 * @param {string} id
 * @param {(T & Listed) | string | undefined} answer
 * @param {(answer: T & Listed) => import("./dom.js").Child[]} draw
 */
function section(id, answer, draw) {
  if (!answer || typeof answer === "string") return el("section", { id }, answer && el("p", { class: "advisory", role: "alert" }, answer));
  return el("section", { id }, el("div", {}, answer.missed && el("p", { class: "advisory" }, `${words.outOfReach(answer.missed)}, so its traffic is missing.`)), ...draw(answer));
}

export class TrafficView {
  /** @type {TrafficSeries | string | undefined} */
  #series;
  /** @type {CustomerReport | string | undefined} */
  #report;
  /** @type {Top | string | undefined} */
  #top;
  /** @type {UnconfirmedList | undefined} */
  #unconfirmed;
  /** @type {unknown[]} what the last drawing rests on. Charts of a thousand steps take long to draw. */
  #drawn = [];
  #query;
  #floor;

  /**
   * @param {Floor} floor
   * @param {URLSearchParams} query
   */
  constructor(floor, query) {
    const [customer = "", at = "", minutes = "", by = ""] = ["customer", "at", "minutes", "by"].map((name) => query.get(name) ?? "");
    // The field drops what is no time.
    [field("customer").value, field("at").value] = [customer, at];
    this.#query = { customer, at: field("at").value, minutes: PERIODS.has(Number(minutes)) ? minutes : "60", by: by === "pps" ? by : "bps" };
    this.#floor = floor;
  }

  get title() {
    const name = (typeof this.#series === "object" && this.#series.customer) || this.#query.customer;
    return name ? `Customer ${name}` : "Traffic";
  }

  get #period() {
    const length = Number(this.#query.minutes) * MINUTE_MS;
    const until = Math.floor(Math.min(this.#floor.time(), Date.parse(`${this.#query.at}Z`) + length / 2 || Infinity));
    return { since: String(Math.max(0, until - length)), until: String(Math.max(0, until)) };
  }

  /** @param {import("./cluster.js").Cluster} cluster */
  async poll(cluster) {
    const [{ customer, at, by }, period, began] = [this.#query, this.#period, now().mono];
    const series = (this.#series = await ask(cluster, "/v1/traffic", { customer, ...period }));
    if (customer) {
      const name = (typeof series === "object" && series.customer) || customer;
      const unconfirmed = this.#unconfirmed?.isPagedBack ? this.#unconfirmed : new UnconfirmedList(this.#floor, given({ customer: name, ...period }));
      const [report] = await Promise.all([ask(cluster, "/v1/report", { customer: name, ...period, limit: String(MOST_ATTACKS) }), unconfirmed.poll(cluster)]);
      // A misspelt name must not read as a customer with no attacks.
      if (typeof series === "object" || series === SILENT || report.attack_count) [this.#report, this.#unconfirmed] = [report, unconfirmed];
    } else if (!at) this.#top = await ask(cluster, "/v1/top", { by });
    const pause = Math.max(POLL_MS, series === SILENT ? 0 : RESTS * (now().mono - began));
    for (const end = now().mono + pause; now().mono < end && this.#floor.view === this; ) await sleep(250);
  }

  /**
   * @param {import("./cluster.js").Cluster} cluster
   * @param {HTMLElement} target
   */
  async onClick(cluster, target) {
    await this.#unconfirmed?.onClick(cluster, target);
    this.#drawn = [];
  }

  draw() {
    const width = chartWidth(byId("view-body"));
    const grounds = [this.#series, this.#report, this.#top, width, chosenStep()];
    if (byId("view-body").hasChildNodes() && grounds.every((ground, k) => Object.is(ground, this.#drawn[k]))) return undefined;
    this.#drawn = grounds;
    const attacks = typeof this.#report === "object" ? this.#report.attacks : [];
    return [
      this.#choose("minutes", PERIODS),
      el("div", {}, Date.parse(`${this.#query.at}Z`) > this.#floor.time() && el("p", { class: "advisory" }, "That time is still to come, so this is the present.")),
      section("graph", this.#series, (series) => [trafficCharts({ ...series, incomplete: !series.missed && Boolean(series.incomplete) }, attacks, width)]),
      section("report", this.#report, (report) => this.#attacks(report)),
      this.#unconfirmed && el("section", { id: "unconfirmed", tabindex: -1 }, el("h3", {}, "Unconfirmed floods"), ...this.#unconfirmed.draw()),
      section("top", this.#top, (top) => this.#busiest(top)),
    ];
  }

  /**
   * @param {"minutes" | "by"} name
   * @param {Iterable<[string | number, string]>} choices
   */
  #choose(name, choices) {
    const links = Array.from(choices, ([value, label]) =>
      el("a", { href: hashOf({ ...this.#query, [name]: String(value) }), "aria-current": String(this.#query[name] === String(value)) }, label),
    );
    return el("p", { class: "choices" }, ...links);
  }

  /** @param {CustomerReport} report */
  #attacks(report) {
    const { customer, since_ms, until_ms, attacks, attack_count: count, dismissed_count: dismissed, under_attack_ms, incomplete } = report;
    const period = { customer, since: String(since_ms), until: String(until_ms) };
    const found = count ? `${words.count(count, "attack")}, for ${words.age(under_attack_ms, true)} in all.` : "No attack is on record.";
    const besides = dismissed ? ` That leaves out ${words.count(dismissed, "false alarm")}.` : "";
    const some = count > attacks.length ? ` These are the newest ${attacks.length}.` : "";
    return [
      el("h3", {}, "Attacks, and what was done"),
      el(
        "p",
        { class: incomplete ? "advisory" : "quiet" },
        `From ${words.date(since_ms)} to ${words.date(until_ms)} UTC. ${found}${besides}${some} ${incomplete ? "A part of the record cannot be read, so some may be missing. " : ""}`,
        el("a", { href: `#/search?${given(period)}` }, "Search"),
        " lists the times in which nobody was watching, and the ",
        el("a", { href: `report#${given(period)}` }, "printable report"),
        " can go to the customer.",
      ),
      el("div", {}, count > 0 && attackTable(attacks, (id, text) => el("a", { href: `#/attack/${id}` }, text))),
      otherRoutes(report),
    ];
  }

  /** @param {Top} top */
  #busiest({ from_ms, step_ms, customers, hosts, missing_routers }) {
    const heading = el("h3", {}, "The busiest now");
    if (from_ms === null) return [heading, el("p", { class: "quiet" }, "No step is complete yet.")];
    /** @param {TopRow} row */
    const cells = ({ customer, bps, pps }) => [customerLink(customer) ?? "no customer", words.rate(bps, "bit/s"), words.rate(pps, "pps")];
    const lack = missing_routers ? ` They lack the traffic of ${words.count(missing_routers, "router")}, which went unheard.` : "";
    return [
      heading,
      el("p", { class: lack ? "advisory" : "quiet" }, `Means of the ${words.age(step_ms)} from ${words.date(from_ms)} UTC.${lack}`),
      this.#choose("by", [["bps", "By bits"], ["pps", "By packets"]]),
      el(
        "div",
        { class: "pair" },
        el("div", { id: "top-customers" }, table(["customer", "bits", "packets"], customers.map(cells), customers.map(({ customer }) => customer ?? ""))),
        el("div", { id: "top-hosts" }, table(["host", "customer", "bits", "packets"], hosts.map((row) => [row.host, ...cells(row)]), hosts.map(({ host }) => host))),
      ),
    ];
  }
}
