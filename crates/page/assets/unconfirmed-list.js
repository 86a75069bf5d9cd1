// The unconfirmed floods of the last 30 days that a search finds, or that one router has shown.

import { now } from "./clock.js";
import { el, table } from "./dom.js";
import * as words from "./words.js";

const POLL_MS = 5000;
const ENTRANCES = 3;
const HEADINGS = ["victim", "customer", "vectors", "reported peak", "began (UTC)", "for", "region", "shown by"];

export class UnconfirmedList {
  /** @type {{unconfirmed: UnconfirmedFlood[], next: string | null} & Listed | undefined} */
  #page;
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

  /** @param {import("./cluster.js").Cluster} cluster */
  async poll(cluster) {
    if (now().mono - this.#askedAt < POLL_MS) return;
    this.#page = await cluster.get(`/v1/unconfirmed?${this.#query}`);
    this.#askedAt = now().mono;
  }

  draw() {
    if (!this.#page) return [el("p", { class: "quiet" }, "Not known.")];
    const { unconfirmed, next, missed } = this.#page;
    const found = `${next ? "The newest " : ""}${words.count(unconfirmed.length, "flood")} that too few routers showed to rule out a lie or a harmless cause.`;
    return [
      el("p", { class: "quiet" }, unconfirmed.length ? found : "None matches. They are kept for 30 days."),
      el("div", {}, missed && el("p", { class: "advisory" }, `${words.outOfReach(missed)}, so some may be missing.`)),
      el("div", {}, unconfirmed.length > 0 && table(HEADINGS, unconfirmed.map((flood) => this.#row(flood)))),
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
