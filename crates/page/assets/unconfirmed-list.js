// The unconfirmed floods of the last 30 days that a search finds, or that one router has shown.

import { now } from "./clock.js";
import { el, table } from "./dom.js";
import { Pager } from "./pager.js";
import * as words from "./words.js";

const POLL_MS = 5000;
const ENTRANCES = 3;
const PER_ROUTER = 3;
const LARGEST = 20;
const HEADINGS = ["victim", "customer", "vectors", "reported peak", "began (UTC)", "for", "region", "shown by"];

export class UnconfirmedList {
  /** @type {{unconfirmed: UnconfirmedFlood[], next: string | null} & Listed | undefined} */
  #page;
  /** @type {UnconfirmedFlood[]} of a list with several pages, in which many small claims could hide a large flood */
  #largest = [];
  #pager = new Pager(1);
  /** @type {string[]} where each page after the first begins */
  #starts = [];
  #askedAt = -Infinity;
  #floor;
  #query;

  /**
   * @param {Floor} floor
   * @param {URLSearchParams} query
   */
  constructor(floor, query) {
    this.#floor = floor;
    this.#query = new URLSearchParams(query);
    this.#query.set("links", "true");
  }

  get title() {
    const [vantage, region] = [this.#query.get("vantage"), this.#page?.unconfirmed[0]?.region];
    if (!vantage) return "Unconfirmed floods";
    return `Unconfirmed floods of router ${region ? this.#floor.routers.name(region, Number(vantage)) : `#${vantage}`}`;
  }

  get isPagedBack() {
    return this.#pager.first > 0;
  }

  /** @param {import("./cluster.js").Cluster} cluster */
  async poll(cluster) {
    if (now().mono - this.#askedAt >= POLL_MS) await this.#fetch(cluster);
  }

  /**
   * @param {import("./cluster.js").Cluster} cluster
   * @param {HTMLElement} target
   */
  async onClick(cluster, target) {
    if (!this.#pager.turn(target)) return;
    this.#page = undefined;
    await this.#fetch(cluster);
  }

  /** @param {import("./cluster.js").Cluster} cluster */
  async #fetch(cluster) {
    /** @param {Record<string, string>} more @returns {Promise<{unconfirmed: UnconfirmedFlood[], next: string | null} | undefined>} */
    const get = (more) => cluster.get(`/v1/unconfirmed?${new URLSearchParams({ ...Object.fromEntries(this.#query), ...more })}`);
    const number = this.#pager.first;
    const before = this.#starts[number - 1];
    const page = await get(before ? { before } : {});
    const largest = page?.next && !before ? await get({ per_router: String(PER_ROUTER), limit: String(LARGEST) }) : undefined;
    if (number !== this.#pager.first) return;
    if (page?.next) this.#starts[number] = page.next;
    [this.#page, this.#largest, this.#askedAt] = [page, largest?.unconfirmed ?? [], now().mono];
  }

  draw() {
    if (!this.#page) return [el("p", { class: "quiet" }, "Not known.")];
    const { unconfirmed, next, missed } = this.#page;
    const found = `${next && !this.isPagedBack ? "The newest " : ""}${words.count(unconfirmed.length, this.isPagedBack ? "older flood" : "flood")} that too few routers showed to rule out a lie or a harmless cause.`;
    const largest = this.#largest.toSorted((a, b) => b.peak_reported_bps - a.peak_reported_bps).map((flood) => this.#row(flood));
    return [
      el("div", { id: "largest-unconfirmed" }, ...(largest.length ? [el("p", { class: "quiet" }, "The largest of each router, from all pages."), table(HEADINGS, largest)] : [])),
      el("p", { class: "quiet" }, unconfirmed.length ? found : "None matches. They are kept for 30 days."),
      el("div", {}, missed && el("p", { class: "advisory" }, `${words.outOfReach(missed)}, so some may be missing.`)),
      el("div", {}, unconfirmed.length > 0 && table(HEADINGS, unconfirmed.map((flood) => this.#row(flood)))),
      this.#pager.buttons("Newer", Boolean(next) && "Older"),
    ];
  }

  /** @param {UnconfirmedFlood} flood */
  #row(flood) {
    const names = flood.entrances.map((vantage) => this.#floor.routers.name(flood.region, vantage));
    const lasted = words.age((flood.ended_ms ?? this.#floor.time()) - flood.began_ms, true);
    return [
      words.victim(flood),
      flood.customer,
      flood.vectors.length > 0 && words.vectors(flood),
      flood.victim ? words.size(flood.peak_reported_bps, flood.peak_reported_pps) : words.rate(flood.peak_reported_pps, "pps"),
      el("time", {}, words.date(flood.began_ms)),
      flood.ended_ms === null ? `${lasted} so far` : lasted,
      flood.region,
      el("span", { title: names.join(", ") }, words.someOf(names, ENTRANCES)),
    ];
  }
}
