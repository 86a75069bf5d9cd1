// Searches the attacks, open and past. The search is in the address, so it can be linked.

import { attackLink, entrances, regions, upTo } from "./attack-list.js";
import { now, sleep } from "./clock.js";
import { Refusal } from "./cluster.js";
import { byId, el, table } from "./dom.js";
import { Pager, ROWS } from "./pager.js";
import { beganOf, rowsOf, totalPeak, vectorsOf } from "./totals.js";
import { UnconfirmedList } from "./unconfirmed-list.js";
import * as words from "./words.js";

/** Attacks are recorded late after an outage, and gaps are filled, so a search is made again after this time. */
const STANDS_MS = 5000;
/** Or after so many times as long as it took, so that a search through years does not keep a server busy. */
const RESTS = 10;
const FIELDS = ["prefix", "customer", "since", "until"];
const HEADINGS = ["victim", "customer", "vectors", "peak", "began (UTC)", "ended (UTC)", "for", "region", "entrances"];

/** @param {string} name */
const field = (name) => /** @type {HTMLInputElement} */ (byId(`search-${name}`));

byId("search").addEventListener("submit", (event) => {
  event.preventDefault();
  const given = FIELDS.map((name) => [name, field(name).value.trim()]).filter(([, value]) => value);
  const hash = `#/search?${new URLSearchParams(given)}`;
  if (location.hash !== hash) return void (location.hash = hash);
  history.replaceState(null, "");
  dispatchEvent(new Event("hashchange"));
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
  const list = await cluster.get(`/v1/prefixes?${new URLSearchParams({ name_part: part })}`);
  const names = list?.prefixes.map(({ customer }) => customer ?? "");
  return names?.filter((name) => name.length > part.length && name.toLowerCase().includes(part)).sort();
}

/** @param {string[]} customers */
function otherSearches(customers) {
  const query = Object.fromEntries(new URLSearchParams(location.hash.split("?")[1]));
  const items = customers.slice(0, ROWS).map((customer) => el("li", {}, el("a", { href: `#/search?${new URLSearchParams({ ...query, customer })}` }, customer)));
  return items.length ? [el("p", {}, `That is a part of the name of ${words.count(customers.length, "customer")}:`), el("ul", {}, ...items)] : [];
}

/** What one walk through the history has found so far. */
class Findings {
  /** @type {Attack[]} */
  attacks = [];
  /** @type {string | null | undefined} where the next page starts; null at the end */
  next;
  /** Why some attacks may be missing. */
  lack = "";
  /** @type {Unwatched[]} */
  unwatched = [];
  standsUntil = now().mono + STANDS_MS;

  /** @param {number} wanted */
  isShortOf(wanted) {
    return this.next !== null && this.attacks.length < wanted;
  }

  /**
   * @param {import("./cluster.js").Cluster} cluster
   * @param {URLSearchParams} search
   * @param {number} wanted
   */
  async addPage(cluster, search, wanted) {
    const [query, asked] = [new URLSearchParams(search), now().mono];
    query.set("limit", String(wanted - this.attacks.length));
    if (this.next) query.set("before", this.next);
    /** @type {{attacks: Attack[], next: string | null, incomplete?: boolean, unwatched?: Unwatched[]} & Listed} */
    const page = await cluster.ask(`/v1/attacks?${query}`);
    this.next = page.next;
    this.attacks.push(...page.attacks);
    if (page.incomplete) this.lack = page.missed ? words.outOfReach(page.missed) : "Every server has lost a part of the history";
    this.unwatched.push(...(page.unwatched ?? []));
    this.standsUntil += RESTS * (now().mono - asked);
  }
}

export class SearchView {
  title = "Search";
  #found = new Findings();
  #pager = new Pager();
  #error = "";
  #isRefused = false;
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
    this.#pager.first = history.state?.first ?? 0;
  }

  /**
   * @param {import("./cluster.js").Cluster} cluster
   * @param {HTMLElement} target
   */
  onClick(cluster, target) {
    if (target.closest("#unconfirmed")) this.#unconfirmed.onClick(cluster, target);
    // So that Back returns to this page.
    else if (this.#pager.turn(target)) history.replaceState({ first: this.#pager.first }, "");
  }

  get #wanted() {
    return this.#pager.first + ROWS;
  }

  get #isSearching() {
    return !this.#isRefused && this.#found.isShortOf(this.#wanted);
  }

  /**
   * A server's page may be short or empty, so it goes on until there are enough.
   * @param {import("./cluster.js").Cluster} cluster
   */
  async poll(cluster) {
    // Older pages stand still, so that no row moves to another page while a person reads through them.
    const found = !this.#pager.first && now().mono >= this.#found.standsUntil ? new Findings() : this.#found;
    while (!this.#isRefused && found.isShortOf(this.#wanted) && this.#floor.view === this) {
      try {
        await found.addPage(cluster, this.#query, this.#wanted);
        this.#error = "";
      } catch (error) {
        this.#isRefused = error instanceof Refusal && error.status === 400;
        this.#error = error instanceof Refusal && this.#isRefused ? error.message : "No server can vouch for the history just now. Trying again.";
        await sleep(1000);
      }
    }
    this.#found = found;
    await this.#unconfirmed.poll(cluster);
    if (!this.#found.attacks.length) this.#namesakes ??= await namesakes(cluster, this.#query.get("customer")?.toLowerCase());
    // What was open when it was found has grown since, and only the ledger knows how it ended.
    for (const attack of this.#pager.rows(this.#found.attacks).filter(({ ended_ms }) => ended_ms === null)) {
      const latest = this.#floor.attacks.get(attack.id) ?? (await cluster.get(`/v1/attacks/${attack.id}`));
      Object.assign(attack, latest);
      if (!latest) return sleep(1000);
    }
  }

  draw() {
    const { attacks, next, lack } = this.#found;
    const older = this.#pager.first ? ` These are from number ${words.number(rowsOf(attacks.slice(0, this.#pager.first)).length + 1)} on. Only the first page takes in what is recorded meanwhile.` : "";
    const found = `${next === null ? "" : "The newest "}${words.count(rowsOf(attacks).length, "attack")}.${older}`;
    const none = this.#found.unwatched.length ? "No recorded attack matches." : "No attack matches.";
    const status = this.#error || (this.#isSearching ? "Searching…" : attacks.length ? found : none);
    const caveat = lack && ` ${lack}, so some attacks may be missing.`;
    const rows = rowsOf(this.#pager.rows(attacks).sort((a, b) => b.began_ms - a.began_ms)).map((parts) => this.#row(parts));
    return [
      el("p", { role: "status", class: this.#error || caveat ? "advisory" : "quiet" }, status + caveat),
      el("div", { id: "namesakes" }, ...otherSearches(this.#namesakes ?? [])),
      el("div", { id: "unwatched" }, ...this.#gaps()),
      el("div", {}, rows.length > 0 && table(HEADINGS, rows)),
      this.#pager.buttons("Newer", rows.length > 0 && (Boolean(next) || attacks.length > this.#wanted) && "Older"),
      el("section", { id: "unconfirmed", tabindex: -1 }, el("h3", {}, "Unconfirmed floods"), ...this.#unconfirmed.draw()),
    ];
  }

  #gaps() {
    if (!this.#found.unwatched.length) return [];
    const items = this.#found.unwatched.map((gap) => el("li", {}, words.unwatched(gap)));
    return [el("p", { class: "advisory" }, "Nobody was watching at these times (UTC), so a flood would be missing:"), el("ul", {}, ...items)];
  }

  /** @param {import("./totals.js").Row} parts */
  #row(parts) {
    const { attacks } = this.#floor;
    const isOpen = attacks.isFresh && parts.some(({ id }) => attacks.get(id));
    const [began, ended] = [beganOf(parts), Math.max(...parts.map(({ ended_ms }) => ended_ms ?? Infinity))];
    const [{ explained_by }] = parts;
    return [
      explained_by ? el("span", {}, attackLink(parts[0]), ", see ", el("a", { href: `#/attack/${explained_by}` }, explained_by)) : el("span", {}, attackLink(parts[0]), parts.every(({ dismissed }) => dismissed) && ", dismissed"),
      parts[0].customer,
      words.vectors(vectorsOf(parts)),
      parts[0].victim && upTo(parts) + words.bothSizes(totalPeak(parts)),
      el("time", {}, words.date(began)),
      ended < Infinity && el("time", {}, words.date(ended)),
      isOpen ? el("span", { class: "badge attack" }, "▲ open") : ended === Infinity ? "?" : words.age(ended - began, true),
      regions(parts),
      entrances(this.#floor, parts),
    ];
  }
}
