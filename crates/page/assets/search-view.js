// Searches the attacks, open and past. The search is in the address, so it can be linked.

import { attackLink, entrances } from "./attack-list.js";
import { sleep } from "./clock.js";
import { Refusal } from "./cluster.js";
import { byId, el, table } from "./dom.js";
import { Pager, ROWS } from "./pager.js";
import { UnconfirmedList } from "./unconfirmed-list.js";
import * as words from "./words.js";

const FIELDS = ["prefix", "customer", "since", "until"];
const HEADINGS = ["victim", "customer", "vectors", "peak", "began (UTC)", "for", "region", "entrances"];

/** @param {string} name */
const field = (name) => /** @type {HTMLInputElement} */ (byId(`search-${name}`));

byId("search").addEventListener("submit", (event) => {
  event.preventDefault();
  const given = FIELDS.map((name) => [name, field(name).value.trim()]).filter(([, value]) => value);
  const hash = `#/search?${new URLSearchParams(given)}`;
  if (location.hash === hash) dispatchEvent(new Event("hashchange"));
  location.hash = hash;
});

/**
 * A time with no zone is UTC, as the whole page is.
 * @param {string} text
 */
function unixMs(text) {
  const time = /^\d+$/.test(text) ? Number(text) : /^\d{4}-\d\d-\d\d(T|$)/.test(text) ? Date.parse(/T[\d:.]+$/.test(text) ? `${text}Z` : text) : NaN;
  return new Date(time).getUTCFullYear() < 10_000 ? Math.max(0, time) : undefined;
}

export class SearchView {
  title = "Search";
  /** @type {Attack[]} */
  #found = [];
  /** @type {string | null | undefined} where the next page starts; null at the end */
  #next;
  pager = new Pager();
  #error = "";
  #isRefused = false;
  #isIncomplete = false;
  #query = new URLSearchParams();
  #floor;
  #unconfirmed;

  /**
   * @param {Floor} floor
   * @param {URLSearchParams} query
   */
  constructor(floor, query) {
    this.#floor = floor;
    for (const name of FIELDS) {
      const value = query.get(name) ?? "";
      const time = field(name).type === "datetime-local" ? unixMs(value) : undefined;
      field(name).value = time === undefined ? value : new Date(time).toISOString().slice(0, -1);
      // To 15:02 takes in all of that minute.
      const slack = name !== "until" ? 0 : /T\d\d:\d\d$/.test(value) ? 59_999 : /T\d\d:\d\d:\d\d$/.test(value) ? 999 : 0;
      if (value) this.#query.set(name, time === undefined ? value : String(time + slack));
    }
    this.#unconfirmed = new UnconfirmedList(floor, this.#query);
  }

  get #wanted() {
    return this.pager.first + ROWS;
  }

  get #isSearching() {
    return !this.#isRefused && this.#next !== null && this.#found.length < this.#wanted;
  }

  /**
   * A server's page may be short or empty, so it goes on until there are enough.
   * @param {import("./cluster.js").Cluster} cluster
   */
  async poll(cluster) {
    while (this.#isSearching && this.#floor.view === this) {
      this.#query.set("limit", String(this.#wanted - this.#found.length));
      if (this.#next) this.#query.set("before", this.#next);
      try {
        /** @type {{attacks: Attack[], next: string | null, incomplete?: boolean}} */
        const page = await cluster.ask(`/v1/attacks?${this.#query}`);
        [this.#next, this.#error] = [page.next, ""];
        this.#found.push(...page.attacks);
        this.#isIncomplete ||= page.incomplete === true;
      } catch (error) {
        this.#isRefused = error instanceof Refusal && error.status === 400;
        this.#error = error instanceof Refusal && this.#isRefused ? error.message : "No server can vouch for the history just now. Trying again.";
        await sleep(1000);
      }
    }
    await this.#unconfirmed.poll(cluster);
    // What was open when it was found has grown since, and only the ledger knows how it ended.
    for (const attack of this.pager.rows(this.#found).filter(({ ended_ms }) => ended_ms === null)) {
      const latest = this.#floor.attacks.get(attack.id) ?? (await cluster.get(`/v1/attacks/${attack.id}`));
      Object.assign(attack, latest);
      if (!latest) return sleep(1000);
    }
  }

  draw() {
    const found = `${this.#next === null ? "" : "The newest "}${words.count(this.#found.length, "attack")}.${this.pager.first ? ` These are from number ${words.number(this.pager.first + 1)} on.` : ""}`;
    const status = this.#error || (this.#isSearching ? "Searching…" : this.#found.length ? found : "No attack matches.");
    const caveat = this.#isIncomplete ? " Every server has lost a part of the history, so some attacks may be missing." : "";
    const rows = this.pager.rows(this.#found).map((attack) => this.#row(attack));
    return [
      el("p", { role: "status", class: this.#error || caveat ? "advisory" : "quiet" }, status + caveat),
      el("div", {}, rows.length > 0 && table(HEADINGS, rows)),
      this.pager.buttons("Newer", rows.length > 0 && (Boolean(this.#next) || this.#found.length > this.#wanted) && "Older"),
      el("section", { id: "unconfirmed" }, el("h3", {}, "Unconfirmed floods"), ...this.#unconfirmed.draw()),
    ];
  }

  /** @param {Attack} attack */
  #row(attack) {
    const isOpen = this.#floor.attacks.isFresh && this.#floor.attacks.get(attack.id) !== undefined;
    return [
      attackLink(attack),
      attack.customer,
      words.vectors(attack),
      attack.victim && words.size(attack.peak_bps, attack.peak_pps),
      el("time", {}, words.date(attack.began_ms)),
      isOpen ? el("span", { class: "badge attack" }, "▲ open") : attack.ended_ms === null ? "?" : words.age(attack.ended_ms - attack.began_ms, true),
      attack.region,
      entrances(this.#floor, attack),
    ];
  }
}
