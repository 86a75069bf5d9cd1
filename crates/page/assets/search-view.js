// Searches the attacks, open and past. The search is in the address, so it can be linked.

import { attackLink, entrances, regions } from "./attack-list.js";
import { sleep } from "./clock.js";
import { Refusal } from "./cluster.js";
import { byId, el, table } from "./dom.js";
import { Pager, ROWS } from "./pager.js";
import { beganOf, rowsOf, totalPeak, vectorsOf } from "./totals.js";
import { UnconfirmedList } from "./unconfirmed-list.js";
import * as words from "./words.js";

const FIELDS = ["prefix", "customer", "since", "until"];
const HEADINGS = ["victim", "customer", "vectors", "peak", "began (UTC)", "ended (UTC)", "for", "region", "entrances"];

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

/**
 * The API takes only a customer's whole name.
 * @param {import("./cluster.js").Cluster} cluster
 * @param {string} [part] in lower case
 */
async function namesakes(cluster, part) {
  if (!part) return [];
  /** @type {{prefixes: {customer?: string | null}[]} | undefined} */
  const list = await cluster.get("/v1/prefixes");
  const names = list && [...new Set(list.prefixes.map(({ customer }) => customer ?? ""))];
  return names?.filter((name) => name.length > part.length && name.toLowerCase().includes(part)).sort();
}

/** @param {string[]} customers */
function otherSearches(customers) {
  const query = Object.fromEntries(new URLSearchParams(location.hash.split("?")[1]));
  const items = customers.slice(0, ROWS).map((customer) => el("li", {}, el("a", { href: `#/search?${new URLSearchParams({ ...query, customer })}` }, customer)));
  return items.length ? [el("p", {}, `That is a part of the name of ${words.count(customers.length, "customer")}:`), el("ul", {}, ...items)] : [];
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
  /** Why some attacks may be missing. */
  #lack = "";
  /** @type {Unwatched[]} */
  #unwatched = [];
  /** @type {string[] | undefined} the listed customers whose names contain the one that found nothing */
  #namesakes;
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
        /** @type {{attacks: Attack[], next: string | null, incomplete?: boolean, missed?: string[], unwatched?: Unwatched[]}} */
        const page = await cluster.ask(`/v1/attacks?${this.#query}`);
        [this.#next, this.#error] = [page.next, ""];
        this.#found.push(...page.attacks);
        if (page.incomplete) this.#lack = page.missed ? `Zone ${page.missed.join(", ")} is out of reach` : "Every server has lost a part of the history";
        this.#unwatched.push(...(page.unwatched ?? []));
      } catch (error) {
        this.#isRefused = error instanceof Refusal && error.status === 400;
        this.#error = error instanceof Refusal && this.#isRefused ? error.message : "No server can vouch for the history just now. Trying again.";
        await sleep(1000);
      }
    }
    await this.#unconfirmed.poll(cluster);
    if (!this.#found.length) this.#namesakes ??= await namesakes(cluster, this.#query.get("customer")?.toLowerCase());
    // What was open when it was found has grown since, and only the ledger knows how it ended.
    for (const attack of this.pager.rows(this.#found).filter(({ ended_ms }) => ended_ms === null)) {
      const latest = this.#floor.attacks.get(attack.id) ?? (await cluster.get(`/v1/attacks/${attack.id}`));
      Object.assign(attack, latest);
      if (!latest) return sleep(1000);
    }
  }

  draw() {
    const found = `${this.#next === null ? "" : "The newest "}${words.count(this.#found.length, "attack")}.${this.pager.first ? ` These are from number ${words.number(this.pager.first + 1)} on.` : ""}`;
    const none = this.#unwatched.length ? "No recorded attack matches." : "No attack matches.";
    const status = this.#error || (this.#isSearching ? "Searching…" : this.#found.length ? found : none);
    const caveat = this.#lack && ` ${this.#lack}, so some attacks may be missing.`;
    const rows = rowsOf(this.pager.rows(this.#found)).map((parts) => this.#row(parts));
    return [
      el("p", { role: "status", class: this.#error || caveat ? "advisory" : "quiet" }, status + caveat),
      el("div", { id: "namesakes" }, ...otherSearches(this.#namesakes ?? [])),
      el("div", { id: "unwatched" }, ...this.#gaps()),
      el("div", {}, rows.length > 0 && table(HEADINGS, rows)),
      this.pager.buttons("Newer", rows.length > 0 && (Boolean(this.#next) || this.#found.length > this.#wanted) && "Older"),
      el("section", { id: "unconfirmed" }, el("h3", {}, "Unconfirmed floods"), ...this.#unconfirmed.draw()),
    ];
  }

  #gaps() {
    if (!this.#unwatched.length) return [];
    const items = this.#unwatched.map((gap) => el("li", {}, words.unwatched(gap)));
    return [el("p", { class: "advisory" }, "Nobody was watching at these times (UTC), so a flood would be missing:"), el("ul", {}, ...items)];
  }

  /** @param {import("./totals.js").Row} parts */
  #row(parts) {
    const { attacks } = this.#floor;
    const isOpen = attacks.isFresh && parts.some(({ id }) => attacks.get(id));
    const [began, ended] = [beganOf(parts), Math.max(...parts.map(({ ended_ms }) => ended_ms ?? Infinity))];
    return [
      attackLink(parts[0]),
      parts[0].customer,
      words.vectors(vectorsOf(parts)),
      parts[0].victim && words.bothSizes(totalPeak(parts)),
      el("time", {}, words.date(began)),
      ended < Infinity && el("time", {}, words.date(ended)),
      isOpen ? el("span", { class: "badge attack" }, "▲ open") : ended === Infinity ? "?" : words.age(ended - began, true),
      regions(parts),
      entrances(this.#floor, parts),
    ];
  }
}
